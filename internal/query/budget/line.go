package budget

import (
	"context"
	"math/bits"
	"slices"
	"sync"
	"time"

	"github.com/harborlight/tidemark/internal/clock"
)

const (
	// large is the processor time from which a query stands in line.
	large = 8 * time.Millisecond
	// overdue is the wait after which a dashboard's query loses its place to a newcomer.
	overdue = 2 * time.Second
)

// Lines holds large queries back before they have cost any node anything. Each uses all
// the cores that it can get, so more than a few at once only make each other late.
//
// A tenant has a line for each size of query, and nobody waits behind another tenant or
// a much larger query. A burst is served in full, however long that takes. Only if more
// keep coming while some are overdue are those refused, so that what is
// served is still wanted, and a client that asks again at once is refused only slowly.
type Lines struct {
	clock clock.Clock

	mu    sync.Mutex
	lines map[lineKey]*line
}

type lineKey struct {
	tenant     string
	size       int
	background bool
}

type line struct {
	running int
	waiting []*place
}

type place struct {
	since  time.Duration
	called chan error
}

// NewLines returns empty Lines.
func NewLines(c clock.Clock) *Lines { return &Lines{clock: c, lines: map[lineKey]*line{}} }

// Enter waits until a query that is expected to take so much processor time may
// run. Unless it fails, leave must follow. Background work is never refused.
func (ls *Lines) Enter(ctx context.Context, tenant string, background bool, cost time.Duration) (leave func(), err error) {
	if cost < large || Trying().Gate == 0 {
		return func() {}, nil
	}
	key := lineKey{tenant, (bits.Len64(uint64(cost/large)) - 1) / 3, background}
	p := ls.join(key)
	select {
	case err = <-p.called:
	case <-ctx.Done():
		if !ls.withdraw(key, p) && <-p.called == nil {
			ls.leave(key)
		}
		err = context.Cause(ctx)
	}
	if err != nil {
		return nil, err
	}
	return func() { ls.leave(key) }, nil
}

func (ls *Lines) join(key lineKey) *place {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	p, l := &place{since: ls.clock.Mono(), called: make(chan error, 1)}, ls.lines[key]
	if l == nil {
		l = &line{}
		ls.lines[key] = l
	}
	if l.running < Trying().Gate {
		l.running++
		p.called <- nil
		return p
	}
	for !key.background && len(l.waiting) > 0 && p.since-l.waiting[0].since > overdue {
		l.call(ErrFull)
	}
	l.waiting = append(l.waiting, p)
	return p
}

func (l *line) call(err error) {
	l.waiting[0].called <- err
	l.waiting = l.waiting[1:]
}

// withdraw leaves the line, unless p has been called meanwhile.
func (ls *Lines) withdraw(key lineKey, p *place) bool {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	if len(p.called) > 0 {
		return false
	}
	l := ls.lines[key]
	l.waiting = slices.DeleteFunc(l.waiting, func(other *place) bool { return other == p })
	return true
}

func (ls *Lines) leave(key lineKey) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	if l := ls.lines[key]; len(l.waiting) > 0 {
		l.call(nil)
	} else if l.running--; l.running == 0 {
		delete(ls.lines, key)
	}
}
