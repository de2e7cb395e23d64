package scheduler

import (
	"context"
	"errors"
	"sync"
	"time"
)

const (
	// MaxQueryWait is when a query that waits for its own tenant's others is refused.
	MaxQueryWait = 20 * time.Second
	// maxStartWait is when one that has not been able to start is.
	maxStartWait = 5 * time.Second
	// Work that is still under way after its hold, and after so many waits for a processor, is waiting for something else
	// or is taking turns. It then makes room for the next.
	queryHold, rulesHold, delaysHeld = 40 * time.Millisecond, 200 * time.Millisecond, 10
	// costPerQuery is what a query costs outside its turns, in HTTP, calls to other nodes and encoding.
	costPerQuery = turnLength / 2
	// parsing is the Group of the claims of BeginParsing.
	parsing = 1
)

// BeginParsing waits for the turn in which a query is parsed, and returns the function that ends it. That is a query's
// first turn, so it is here that a tenant's flood of small queries is paced. A parser cannot pause, so one tenant may
// have only a quarter of the processors for it.
func (s *Scheduler) BeginParsing(ctx context.Context, tenant string, background bool) (end func(), err error) {
	s.noteReader(tenant)
	permit, err := s.small.Acquire(ctx, Claim{
		Flow: Flow{Tenant: tenant, Background: background, Group: parsing}, Limit: int64(max(1, s.Cores()/4)),
		MaxWait: s.QueryWait(maxStartWait), Interactive: true, cost: costPerQuery,
	})
	began := s.clock.Mono()
	// The wall clock also runs while the process is paused.
	return func() { permit.settle(min(s.clock.Mono()-began, burstPerCore)) }, err
}

// AdmitQuery waits until a query may start, and returns a function that makes room for the next. That happens by
// itself after a while, and the function may be called more than once.
func (s *Scheduler) AdmitQuery(ctx context.Context, tenant string) (leave func(), err error) {
	claim := Claim{Flow: Flow{Tenant: tenant}, MaxWait: s.QueryWait(maxStartWait), Interactive: true}
	leave, err = s.admit(ctx, Dashboard, queryHold, claim)
	if errors.Is(err, ErrFull) {
		s.sheddingUntil.Store(int64(s.clock.Mono() + maxStartWait))
	}
	return leave, err
}

// QueryWait returns how long a query may wait in a queue that would otherwise let it wait so long. A burst is served in
// full. But once the node has had to refuse a query its start, waiting would only make the others late too.
func (s *Scheduler) QueryWait(usual time.Duration) time.Duration {
	if s.clock.Mono() < time.Duration(s.sheddingUntil.Load()) {
		return min(usual, longWait)
	}
	return usual
}

// AdmitRules is AdmitQuery for all the queries of a rule group's CurrentWindow, EarlyPass or OldWindow. It never refuses.
func (s *Scheduler) AdmitRules(ctx context.Context, tenant string, class Class) (leave func(), err error) {
	leave, err = s.admit(ctx, class, rulesHold, Claim{Flow: Flow{Tenant: tenant}})
	if err == nil && class > Dashboard {
		s.machine.StandBack()
	}
	return leave, err
}

func (s *Scheduler) admit(ctx context.Context, class Class, hold time.Duration, c Claim) (leave func(), err error) {
	permit, err := s.starts[class].Acquire(ctx, c)
	if err != nil {
		return nil, err
	}
	release := sync.OnceFunc(permit.Release)
	timer := time.AfterFunc(hold+delaysHeld*s.machine.Delay(), release)
	return func() {
		timer.Stop()
		release()
	}, nil
}
