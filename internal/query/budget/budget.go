// Package budget shares a node's processors and memory between queries.
//
// What a tenant asks for decides only how long its own queries wait and which of
// them are refused. Every refusal but ErrFull wraps ErrExceeded and names the limit.
package budget

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"
)

// ErrExceeded is wrapped by the error of every query that is over a limit.
var ErrExceeded = errors.New("query over a limit")

// Excess is a limit that a query ran into.
type Excess struct {
	Limit  string // the setting's name
	Detail string // what was too much, and what to do
}

// Exceeded returns an Excess.
func Exceeded(limit, format string, args ...any) *Excess {
	return &Excess{Limit: limit, Detail: fmt.Sprintf(format, args...)}
}

func (e *Excess) Error() string { return "query over the limit " + e.Limit + ": " + e.Detail }
func (e *Excess) Unwrap() error { return ErrExceeded }

// ErrFull refuses a query because the node has as many as it can work on.
var ErrFull = errors.New("this node has more queries than it can answer in time; try again shortly")

// A tenant's queue is bounded in length, as a multiple of its permits, and in time. A
// dashboard that opens asks for all its panels at once, and should see no error.
const (
	waitingPerPermit = 4
	maxWait          = 5 * time.Second
)

// ConcurrencyLimit bounds how many queries run at once, for each tenant and in all. As with
// Memory, a tenant may take as many as it leaves free, so overload is shed from
// those who have most.
type ConcurrencyLimit struct {
	mu      sync.Mutex
	free    int
	tenants map[string]*tenantPermits
}

// NewConcurrencyLimit returns a limit of so many queries.
func NewConcurrencyLimit(count int) *ConcurrencyLimit {
	return &ConcurrencyLimit{free: count, tenants: map[string]*tenantPermits{}}
}

type tenantPermits struct {
	taken   int
	waiting []chan struct{}
}

// Take waits for one of a tenant's permits, of which 0 means any number, and returns the function
// that leaves it. It calls beforeWaiting if there is none at once.
func (s *ConcurrencyLimit) Take(ctx context.Context, tenant string, permits int, beforeWaiting func()) (leave func(), err error) {
	leave = func() { s.leave(tenant) }
	turn, err := s.join(tenant, permits)
	if err != nil {
		return nil, err
	} else if turn == nil {
		return leave, nil
	}
	beforeWaiting()
	select {
	case <-turn:
		return leave, nil
	case <-ctx.Done():
		err = context.Cause(ctx)
	case <-time.After(maxWait):
		err = tooMany(permits)
	}
	if !s.withdraw(tenant, turn) {
		leave()
	}
	return nil, err
}

func tooMany(permits int) error {
	return Exceeded("max_concurrent_queries", "%d queries of this tenant are running on this node, and more are waiting; try again, with fewer at once", permits)
}

func (s *ConcurrencyLimit) join(tenant string, permits int) (turn chan struct{}, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	r := cmp.Or(s.tenants[tenant], &tenantPermits{})
	switch {
	case permits == 0 || r.taken < permits:
		if r.taken >= s.free {
			return nil, ErrFull
		}
		s.tenants[tenant] = r
		s.free--
		r.taken++
		return nil, nil
	case len(r.waiting)/waitingPerPermit >= permits:
		return nil, tooMany(permits)
	}
	turn = make(chan struct{})
	r.waiting = append(r.waiting, turn)
	return turn, nil
}

// withdraw leaves the queue, unless the turn has come meanwhile.
func (s *ConcurrencyLimit) withdraw(tenant string, turn chan struct{}) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	r := s.tenants[tenant]
	i := slices.Index(r.waiting, turn)
	if i >= 0 {
		r.waiting = slices.Delete(r.waiting, i, i+1)
	}
	return i >= 0
}

// leave passes a permit on to the tenant's longest-waiting query.
func (s *ConcurrencyLimit) leave(tenant string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	r := s.tenants[tenant]
	if len(r.waiting) > 0 {
		close(r.waiting[0])
		r.waiting = r.waiting[1:]
		return
	}
	s.free++
	r.taken--
	if r.taken == 0 {
		delete(s.tenants, tenant)
	}
}
