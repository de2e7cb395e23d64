package scheduler

import (
	"context"
	"sync"
	"time"
)

const (
	// MaxQueryWait is when a query that waits for its own tenant's others is refused.
	MaxQueryWait = 20 * time.Second
	// maxStartWait is when one that has not been able to start is.
	maxStartWait = 5 * time.Second
	// A query that is still under way after queryHold is waiting for something other than this node's processors, or is
	// taking turns.
	queryHold = 40 * time.Millisecond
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
		MaxWait: maxStartWait, Interactive: true, cost: costPerQuery,
	})
	began := s.clock.Mono()
	// The wall clock also runs while the process is paused.
	return func() { permit.settle(min(s.clock.Mono()-began, burstPerCore)) }, err
}

// AdmitQuery waits until a query may start, and returns a function that makes room for the next. That happens by
// itself after queryHold, and the function may be called more than once.
func (s *Scheduler) AdmitQuery(ctx context.Context, tenant string) (leave func(), err error) {
	return s.queries.admit(ctx, Claim{Flow: Flow{Tenant: tenant}, MaxWait: maxStartWait, Interactive: true})
}

// AdmitRules is AdmitQuery for all the queries of one window of a rule group. It never refuses.
func (s *Scheduler) AdmitRules(ctx context.Context, tenant string, _ Class) (leave func(), err error) {
	return s.rules.admit(ctx, Claim{Flow: Flow{Tenant: tenant, Background: true}})
}

func (q *Queue) admit(ctx context.Context, c Claim) (leave func(), err error) {
	permit, err := q.Acquire(ctx, c)
	if err != nil {
		return nil, err
	}
	release := sync.OnceFunc(permit.Release)
	timer := time.AfterFunc(queryHold, release)
	return func() {
		timer.Stop()
		release()
	}, nil
}

// queryPlaces bounds the queries that are starting. Most of a small query's work takes no turns, so without this an
// overload of them would starve the logs, and no query would finish in time.
func (s *Scheduler) queryPlaces(q *Queue, _ *flow) int64 {
	return int64(overPressure(max(2, float64(s.Cores())/4), q.pressure))
}

// rulePlaces does the same for groups, all of which come due at once when a failed node's senders have caught up. It is
// wider, so that even a small node whose every window outlasts queryHold starts a hundred a second.
func (s *Scheduler) rulePlaces(q *Queue, _ *flow) int64 {
	return int64(overPressure(float64(max(4, s.Cores())), q.pressure))
}
