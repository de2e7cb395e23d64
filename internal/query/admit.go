package query

import (
	"cmp"
	"context"
	"errors"
	"math/bits"
	"sync"
	"time"

	"github.com/harborlight/tidemark/internal/budget"
	"github.com/harborlight/tidemark/internal/query/scan"
	"github.com/harborlight/tidemark/internal/scheduler"
	"github.com/harborlight/tidemark/internal/tenant"
)

const (
	// Most of a query's time is spent waiting for other nodes, so a core serves several.
	concurrencyPerCore, minConcurrency = 4, 192
	// A dashboard that opens asks for all its panels at once, and should see no error. So some queries may wait for
	// each one that max_concurrent_queries allows.
	waitingPerPermit, maxPermitWait = 4, 5 * time.Second
	// largeQuery is the processor time from which a query waits for its tenant's others of about its size, and is
	// spread over all replicas that are keeping up.
	largeQuery = 8 * time.Millisecond
	// These are the Groups of the claims for a sandbox, for a lookup of exemplars, and for reading across a resharding.
	// The Group of a large query is its size class.
	sandboxGroup, exemplarGroup, slicesGroup = -1, -2, -3
)

// queues are where a query waits besides its turns on the processors.
type queues struct {
	// running bounds the queries that have begun, by the tenant's max_concurrent_queries and in all.
	running *scheduler.Queue
	// perTenant lets each tenant have only a few large queries and sandboxes at once. Each of those takes all the cores
	// or much of the memory that it can get, so more would only make each other late, or fail.
	perTenant *scheduler.Queue
}

func newQueues(s *scheduler.Scheduler) queues {
	room := func() int64 { return int64(max(minConcurrency, concurrencyPerCore*s.Cores())) }
	return queues{
		running:   s.NewQueue(scheduler.QueueConfig{Room: room}),
		perTenant: s.NewQueue(scheduler.QueueConfig{}),
	}
}

// Parsing runs parse, which parses some texts for a query with the given options, once it is the tenant's
// turn. Texts that are not small go on to ParsingLarge.
func (e *Engine) Parsing(ctx context.Context, tenant string, o *Options, texts []string, parse func() error) error {
	if done, err := e.parseSmall(ctx, tenant, o, texts, parse); done || err != nil {
		return err
	}
	return e.ParsingLarge(ctx, tenant, o, texts, parse)
}

func (e *Engine) parseSmall(ctx context.Context, tenant string, o *Options, texts []string, parse func() error) (done bool, _ error) {
	if o.Timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeoutCause(ctx, o.Timeout-o.spent, timeLimit{"timeout", o.Timeout})
		defer cancel()
	}
	began := e.cfg.Clock.Mono()
	end, err := e.cfg.Scheduler.BeginParsing(ctx, tenant, o.Background)
	o.spent += e.cfg.Clock.Mono() - began
	if err != nil {
		return false, cmp.Or(context.Cause(ctx), unavailableIfFull(err))
	}
	defer end()
	if !isSmall(texts...) {
		return false, nil
	}
	return true, parse()
}

func unavailableIfFull(err error) error {
	if errors.Is(err, scheduler.ErrFull) {
		return failure{ErrUnavailable, err}
	}
	return err
}

// admit probes, waits for the scheduler and takes a permit to run. The probe comes first, so that waiting queries share
// probes, and hold nothing while a majority is known to be lost. A rule only probes, since its group has been admitted.
func (r *read) admit(ctx context.Context) (leave func(), err error) {
	r.leaveAdmission = func() {}
	if err := r.beginProbe(ctx); err != nil || r.options.Background {
		return func() {}, err
	}
	stopTiming := r.timed(&r.stats.Queue)
	r.leaveAdmission, err = r.cfg.Scheduler.AdmitQuery(ctx, r.id)
	stopTiming()
	if err != nil {
		return nil, unavailableIfFull(err)
	}
	if err := r.acquirePermit(ctx); err != nil {
		r.leaveAdmission()
		return nil, err
	}
	return func() {
		r.releasePermit()
		r.leaveAdmission()
	}, nil
}

// AdmitRules waits until a group's queries may start. See scheduler.Scheduler.AdmitRules.
func (e *Engine) AdmitRules(ctx context.Context, tenant string, class scheduler.Class) (leave func(), err error) {
	return e.cfg.Scheduler.AdmitRules(ctx, tenant, class)
}

// choosePermit says among which reads this one is counted. Reads of several tenants take turns only with those of the
// same tenants. They wait for each tenant's permit to fetch, so holding another's meanwhile would spread one's load to it.
func (r *read) choosePermit(settings tenant.Settings) {
	r.permitOf, r.maxConcurrent = r.id, settings.MaxConcurrentQueries
	if tenant.IsSeveral(r.id) {
		r.permitOf, r.maxConcurrent = tenant.ConcurrencyAcross(r.id, r.cfg.Catalog.Tenant)
	}
}

// acquirePermit takes a permit to run, unless the read has one.
func (r *read) acquirePermit(ctx context.Context) (err error) {
	if r.returnPermit != nil {
		return nil
	}
	r.returnPermit, err = r.wait(ctx, r.queues.running, scheduler.Claim{
		Limit: int64(r.maxConcurrent), MaxWaiting: waitingPerPermit * r.maxConcurrent, MaxWait: maxPermitWait,
		Flow: scheduler.Flow{Tenant: r.permitOf}, BeforeWaiting: r.leaveAdmission,
	})
	if errors.Is(err, scheduler.ErrAtLimit) {
		return budget.Exceeded("max_concurrent_queries", "%d queries of this tenant are running on this node, and more are waiting; try again, with fewer at once", r.maxConcurrent)
	}
	return err
}

func (r *read) releasePermit() {
	if r.returnPermit != nil {
		r.returnPermit()
		r.returnPermit = nil
	}
}

// wait makes a claim by default in the name of the read's tenant, and returns a function that releases it and may be called
// again. A rule is never refused.
func (r *read) wait(ctx context.Context, queue *scheduler.Queue, claim scheduler.Claim) (release func(), err error) {
	defer r.timed(&r.stats.Queue)()
	claim.Tenant = cmp.Or(claim.Tenant, r.id)
	claim.Background = r.options.Background
	claim.MaxWait = r.cfg.Scheduler.QueryWait(claim.MaxWait)
	if claim.Background {
		claim.MaxWait = 0
		claim.Interactive = false
	}
	permit, err := queue.Acquire(ctx, claim)
	if err != nil {
		return nil, unavailableIfFull(err)
	}
	return sync.OnceFunc(permit.Release), nil
}

// admitLarge makes large tasks wait behind the tenant's others of about their size.
func (r *read) admitLarge(ctx context.Context, tasks []scan.Task) (leave func(), err error) {
	cost := r.costs.get(shapeOf(r.id, tasks))
	if r.options.Background || (cost > 0 && cost < largeQuery) {
		return func() {}, nil
	}
	if cost > 0 {
		r.leaveAdmission()
	}
	// The class is 0 if the cost is not known, and then one more for each factor of eight.
	class := (bits.Len64(uint64(cost/largeQuery)) + 2) / 3
	return r.waitWithoutPermit(ctx, scheduler.Claim{
		Flow: scheduler.Flow{Group: class}, Limit: max(2, int64(8)>>class), MaxWait: scheduler.MaxQueryWait, Interactive: true,
	})
}

// waitWithoutPermit makes a claim among the tenant's queries. While it waits, the read gives up its permit, so that a
// small query can use it.
func (r *read) waitWithoutPermit(ctx context.Context, claim scheduler.Claim) (leave func(), err error) {
	claim.BeforeWaiting = func() {
		r.leaveAdmission()
		r.releasePermit()
	}
	leave, err = r.wait(ctx, r.queues.perTenant, claim)
	if err != nil {
		return nil, err
	}
	if err := r.acquirePermit(ctx); err != nil {
		leave()
		return nil, err
	}
	return leave, nil
}

// admitSlices makes a dashboard's query wait behind the tenant's others, if it is about to fetch many bytes across a
// resharding. Together they would take the memory that queries need which have not come so far. The wait is bounded by
// the query's time. A rule does not wait here, since it can fall back on the reserve.
func (r *read) admitSlices(ctx context.Context, bytes float64) (leave func(), err error) {
	const atOnce, negligiblePart = 2, 256
	if r.options.Background || bytes < float64(r.memory.Most()/negligiblePart) {
		return func() {}, nil
	}
	r.leaveAdmission()
	return r.waitWithoutPermit(ctx, scheduler.Claim{Flow: scheduler.Flow{Group: slicesGroup}, Limit: atOnce})
}

// awaitSandbox waits until the tenant has few enough children. The holder of the reserve does not wait, since
// other tenants may be waiting for the reserve.
func (r *read) awaitSandbox(ctx context.Context) (leave func(), err error) {
	if r.lane != 0 {
		return func() {}, nil
	}
	r.leaveAdmission()
	return r.wait(ctx, r.queues.perTenant, scheduler.Claim{
		Flow: scheduler.Flow{Group: sandboxGroup}, Limit: int64(r.sandboxes.perTenant), MaxWait: scheduler.MaxQueryWait, Interactive: true,
	})
}

// awaitReserve gives the read a lease in one of the reserve's lanes.
func (r *read) awaitReserve(ctx context.Context, lane scan.Lane) (err error) {
	defer r.timed(&r.stats.Queue)()
	lease, err := r.reserve.Enter(ctx, r.id, r.options.wasQuick, lane)
	if err != nil {
		return unavailableIfFull(err)
	}
	r.lease = lease
	r.lane = lane
	return nil
}
