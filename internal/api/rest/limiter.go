package rest

import (
	"context"
	"fmt"
	"sync"

	"golang.org/x/sync/semaphore"
)

// A Limiter serves a few of each tenant's requests at once. The others wait behind those.
type Limiter struct {
	perTenant int64
	requests  string

	mu     sync.Mutex
	queues map[string]*queue
}

type queue struct {
	serving *semaphore.Weighted
	// requests counts those that are served or waiting. The Limiter's lock guards it.
	requests int
}

// NewLimiter returns a Limiter whose refusals call its requests by the given name, such as "deletions".
func NewLimiter(perTenant int64, requests string) *Limiter {
	return &Limiter{perTenant: perTenant, requests: requests, queues: map[string]*queue{}}
}

// Do runs serve when a request's turn has come, and refuses the request if ctx ends before that.
func (l *Limiter) Do(ctx context.Context, tenant string, serve func() error) error {
	l.mu.Lock()
	q := l.queues[tenant]
	if q == nil {
		q = &queue{serving: semaphore.NewWeighted(l.perTenant)}
		l.queues[tenant] = q
	}
	q.requests++
	l.mu.Unlock()
	defer func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		q.requests--
		if q.requests == 0 {
			delete(l.queues, tenant)
		}
	}()
	if q.serving.Acquire(ctx, 1) != nil {
		return fmt.Errorf("tenant %s has too many %s under way; send %d at a time, or try again", tenant, l.requests, l.perTenant)
	}
	defer q.serving.Release(1)
	return serve()
}
