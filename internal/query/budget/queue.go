package budget

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/harborlight/tidemark/internal/clock"
)

const (
	// A queue shorter than longLine may be only so many clients that each wait for their answer. It is served
	// in order, since putting the newest first would starve the rest. A newcomer has only the hopeless refused.
	longLine, hopeless = 256, 20 * time.Second
	// A longer one is overrun, as is one whose clients have lately given up. There a tenant whose oldest query has waited
	// for stale has its newest served first, so that some answers are prompt, and not all late. From overdue on, a newcomer has it refused.
	stale, overdue = 250 * time.Millisecond, 2 * time.Second
	// A queue holds so many queries of one tenant, and in all.
	longestRow, longestLine = 512, 4096
)

// admissionQueue is a few places, and the queries that wait for one. The next goes to the tenant that has
// fewest waiting. A burst is served in full, however long that takes: only more arrivals
// get a query refused, and so slowly that a client gains nothing by asking again at once.
type admissionQueue struct {
	clock clock.Clock
	room  func() int

	mu              sync.Mutex
	inside, waiting int
	busySince       time.Duration // when there was last nobody waiting
	impatientUntil  time.Duration
	rows            map[string][]*waiter
}

type waiter struct {
	since  time.Duration
	called chan error
}

// enter waits for a place, and returns the function that leaves it, which may be called again.
func (l *admissionQueue) enter(ctx context.Context, tenant string, beforeWaiting func()) (leave func(), err error) {
	w, err := l.join(tenant)
	if err != nil {
		return nil, err
	} else if w == nil {
		return sync.OnceFunc(l.leave), nil
	}
	beforeWaiting()
	select {
	case err = <-w.called:
	case <-ctx.Done():
		if !l.withdraw(tenant, w) && <-w.called == nil {
			l.leave()
		}
		l.abandonedAfter(l.clock.Mono() - w.since)
		err = context.Cause(ctx)
	}
	if err != nil {
		return nil, err
	}
	waited := l.clock.Mono() - w.since
	return sync.OnceFunc(func() {
		// In a queue served in order, it is here that clients give up: each one's place goes to the next, whose time is all but up too.
		if ctx.Err() != nil {
			l.abandonedAfter(waited)
		}
		l.leave()
	}), nil
}

// abandonedAfter notes that a client has given up a query that had waited so long.
func (l *admissionQueue) abandonedAfter(waited time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if waited > overdue {
		l.impatientUntil = l.clock.Mono() + waited
	}
}

func (l *admissionQueue) overrun() bool {
	return l.waiting >= longLine || l.clock.Mono() < l.impatientUntil
}

func (l *admissionQueue) join(tenant string) (*waiter, error) {
	room := l.room()
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.inside < room {
		l.inside++
		return nil, nil
	}
	now := l.clock.Mono()
	for row := l.rows[tenant]; len(row) == longestRow || (len(row) > 0 && now-row[0].since > l.timeout()); row = l.rows[tenant] {
		l.remove(tenant, 0).called <- ErrFull
	}
	if l.waiting == longestLine {
		return nil, ErrFull
	}
	if l.rows == nil {
		l.rows = map[string][]*waiter{}
	}
	if l.waiting == 0 {
		l.busySince = now
	}
	w := &waiter{since: now, called: make(chan error, 1)}
	l.rows[tenant] = append(l.rows[tenant], w)
	l.waiting++
	return w, nil
}

func (l *admissionQueue) timeout() time.Duration {
	if l.overrun() {
		return overdue
	}
	return hopeless
}

func (l *admissionQueue) overloaded() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.waiting > 0 && l.clock.Mono()-l.busySince > stale
}

func (l *admissionQueue) remove(tenant string, i int) *waiter {
	w := l.rows[tenant][i]
	l.rows[tenant] = slices.Delete(l.rows[tenant], i, i+1)
	if len(l.rows[tenant]) == 0 {
		delete(l.rows, tenant)
	}
	l.waiting--
	return w
}

// withdraw leaves the queue, unless w has been called meanwhile.
func (l *admissionQueue) withdraw(tenant string, w *waiter) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	i := slices.Index(l.rows[tenant], w)
	if i >= 0 {
		l.remove(tenant, i)
	}
	return i >= 0
}

func (l *admissionQueue) leave() {
	room := l.room()
	l.mu.Lock()
	defer l.mu.Unlock()
	for l.inside--; l.inside < room && l.waiting > 0; l.inside++ {
		l.remove(l.next()).called <- nil
	}
}

func (l *admissionQueue) next() (tenant string, i int) {
	var best []*waiter
	for name, row := range l.rows {
		if best == nil || len(row) < len(best) || (len(row) == len(best) && row[0].since < best[0].since) {
			tenant, best = name, row
		}
	}
	if l.overrun() && l.clock.Mono()-best[0].since > stale {
		return tenant, len(best) - 1
	}
	return tenant, 0
}
