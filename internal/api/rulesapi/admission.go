package rulesapi

import (
	"context"
	"net/http"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/harborlight/tidemark/internal/api/rest"
	"github.com/harborlight/tidemark/internal/ruler/rules"
)

const (
	// requestsPerTenant is how many of a tenant's reads, and how many of its changes, a node serves at once.
	requestsPerTenant = 4
	// queueTimeout is how long a request waits to be served before it gets 503.
	queueTimeout = 20 * time.Second
	// memoryPerParse is the node's memory for each group that it parses at once. The worst group takes about a tenth of it.
	memoryPerParse = 1 << 30
)

// An admission bounds the memory and the processors that requests about rules take.
//
// A request first waits behind those of its own tenant, with its body unread. So a tenant has only a few
// requests in the queues that all tenants share, and a slow client holds up nobody else.
type admission struct {
	// bodies counts the bytes of posted groups, and parsers the groups that are being parsed.
	bodies, parsers *semaphore.Weighted
	// maxParsingBytes keeps one parse to a tenth of the memory on a node that has less than memoryPerParse, too.
	maxParsingBytes int64

	mu     sync.Mutex
	queues map[queueKey]*queue
}

type queueKey struct {
	tenant  string
	reading bool
}

type queue struct {
	serving *semaphore.Weighted
	// requests counts those that are served or waiting. The admission's lock guards it.
	requests int
}

func newAdmission(memory int64) *admission {
	return &admission{
		bodies:  semaphore.NewWeighted(max(memory/32, 2*requestsPerTenant*rules.MaxBytes)),
		parsers: semaphore.NewWeighted(max(1, min(int64(runtime.GOMAXPROCS(0)/4), memory/memoryPerParse))),
		queues:  map[queueKey]*queue{},

		maxParsingBytes: memory / 10,
	}
}

type handler = func(w http.ResponseWriter, r *http.Request, tenant string)

// limit returns a handler that runs serve when the request's turn has come.
func (a *admission) limit(serve handler) handler {
	return func(w http.ResponseWriter, r *http.Request, tenant string) {
		key := queueKey{tenant: tenant, reading: r.Method != http.MethodPost}
		q := a.join(key)
		defer a.leave(key, q)
		ctx, cancel := context.WithTimeout(r.Context(), queueTimeout)
		defer cancel()
		if q.serving.Acquire(ctx, 1) != nil {
			rest.Fail(w, http.StatusServiceUnavailable,
				"tenant %s has too many requests about rules under way; send %d at a time, or try again", tenant, requestsPerTenant)
			return
		}
		defer q.serving.Release(1)
		if !key.reading {
			size := r.ContentLength
			if size < 0 || size > rules.MaxBytes {
				size = rules.MaxBytes
			}
			if a.bodies.Acquire(ctx, size) != nil {
				rest.Fail(w, http.StatusServiceUnavailable, "this node has too many rule groups to check; try again")
				return
			}
			defer a.bodies.Release(size)
		}
		serve(w, r, tenant)
	}
}

func (a *admission) join(key queueKey) *queue {
	a.mu.Lock()
	defer a.mu.Unlock()
	q := a.queues[key]
	if q == nil {
		q = &queue{serving: semaphore.NewWeighted(requestsPerTenant)}
		a.queues[key] = q
	}
	q.requests++
	return q
}

func (a *admission) leave(key queueKey, q *queue) {
	a.mu.Lock()
	defer a.mu.Unlock()
	q.requests--
	if q.requests == 0 {
		delete(a.queues, key)
	}
}

// withParser runs work, which parses one group, when a parser is free. If the request ends first,
// it breaks the connection: an answer may have begun, and the client must not take it for whole.
func (a *admission) withParser(ctx context.Context, work func()) {
	if a.parsers.Acquire(ctx, 1) != nil {
		panic(http.ErrAbortHandler)
	}
	defer a.parsers.Release(1)
	work()
}
