package pagerapi

import (
	"context"
	"fmt"
	"sync"

	"golang.org/x/sync/semaphore"
)

// requestsPerTenant is how many of a tenant's requests a node serves at once. Each may fetch the pager's whole state.
const requestsPerTenant = 4

// An admission has a tenant's requests wait behind its own, with their bodies unread.
type admission struct {
	mu     sync.Mutex
	queues map[string]*queue
}

type queue struct {
	serving *semaphore.Weighted
	// requests counts those that are served or waiting. The admission's lock guards it.
	requests int
}

// admit runs serve when a request's turn has come.
func (a *admission) admit(ctx context.Context, tenant string, serve func() error) error {
	a.mu.Lock()
	q := a.queues[tenant]
	if q == nil {
		q = &queue{serving: semaphore.NewWeighted(requestsPerTenant)}
		a.queues[tenant] = q
	}
	q.requests++
	a.mu.Unlock()
	defer func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		q.requests--
		if q.requests == 0 {
			delete(a.queues, tenant)
		}
	}()
	if q.serving.Acquire(ctx, 1) != nil {
		return fmt.Errorf("tenant %s has too many requests to its pager under way; send %d at a time, or try again", tenant, requestsPerTenant)
	}
	defer q.serving.Release(1)
	return serve()
}
