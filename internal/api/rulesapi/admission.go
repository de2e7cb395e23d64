package rulesapi

import (
	"net/http"
	"time"

	"github.com/harborlight/tidemark/internal/api/rest"
	"github.com/harborlight/tidemark/internal/rules"
	"github.com/harborlight/tidemark/internal/scheduler"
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
	// requests counts each tenant's, bodies the bytes of posted groups, and parsers the groups that are being parsed.
	requests, bodies, parsers *scheduler.Queue
	// maxParsingBytes keeps one parse to a tenth of the memory on a node that has less than memoryPerParse, too.
	maxParsingBytes int64
}

func newAdmission(s *scheduler.Scheduler, memory int64) *admission {
	return &admission{
		requests:        s.NewQueue(scheduler.QueueConfig{}),
		bodies:          s.NewQueue(scheduler.QueueConfig{Places: max(memory/32, 2*requestsPerTenant*rules.MaxBytes)}),
		parsers:         s.NewQueue(scheduler.QueueConfig{Places: max(1, min(int64(s.Cores()/4), memory/memoryPerParse))}),
		maxParsingBytes: memory / 10,
	}
}

type handler = func(w http.ResponseWriter, r *http.Request, tenant string)

// flowOf keeps a tenant's posts apart from its reads.
func flowOf(r *http.Request, tenant string) scheduler.Flow {
	const posts = 1
	if r.Method == http.MethodPost {
		return scheduler.Flow{Tenant: tenant, Group: posts}
	}
	return scheduler.Flow{Tenant: tenant}
}

// limit returns a handler that runs serve when the request's turn has come.
func (a *admission) limit(serve handler) handler {
	return func(w http.ResponseWriter, r *http.Request, tenant string) {
		request, err := a.requests.Acquire(r.Context(), scheduler.Claim{Flow: flowOf(r, tenant), Limit: requestsPerTenant, MaxWait: queueTimeout})
		if err != nil {
			rest.Fail(w, http.StatusServiceUnavailable,
				"tenant %s has too many requests about rules under way; send %d at a time, or try again", tenant, requestsPerTenant)
			return
		}
		defer request.Release()
		if r.Method == http.MethodPost {
			size := r.ContentLength
			if size < 0 || size > rules.MaxBytes {
				size = rules.MaxBytes
			}
			body, err := a.bodies.Acquire(r.Context(), scheduler.Claim{Flow: flowOf(r, tenant), Size: size, MaxWait: queueTimeout})
			if err != nil {
				rest.Fail(w, http.StatusServiceUnavailable, "this node has too many rule groups to check; try again")
				return
			}
			defer body.Release()
		}
		serve(w, r, tenant)
	}
}

// withParser runs work, which parses one group, when a parser is free. If the request ends first,
// it breaks the connection: an answer may have begun, and the client must not take it for whole.
func (a *admission) withParser(r *http.Request, tenant string, work func()) {
	parser, err := a.parsers.Acquire(r.Context(), scheduler.Claim{Flow: flowOf(r, tenant)})
	if err != nil {
		panic(http.ErrAbortHandler)
	}
	defer parser.Release()
	work()
}
