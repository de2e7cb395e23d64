package query

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/harborlight/tidemark/internal/budget"
	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/crashguard"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/multiraft/quorum"
	"github.com/harborlight/tidemark/internal/query/fanout"
	"github.com/harborlight/tidemark/internal/query/hosttags"
	"github.com/harborlight/tidemark/internal/query/probe"
	"github.com/harborlight/tidemark/internal/query/promengine"
	"github.com/harborlight/tidemark/internal/query/resultcache"
	"github.com/harborlight/tidemark/internal/query/scan"
	"github.com/harborlight/tidemark/internal/release"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/scheduler"
	"github.com/harborlight/tidemark/internal/shard"
	"github.com/harborlight/tidemark/internal/tenant"
)

const (
	// syncTimeout bounds the wait for a tenant or a layout that a partition knows, and this node does not.
	syncTimeout = 700 * time.Millisecond
	// trimInterval is how soon cached results give way to other uses of memory.
	trimInterval = 5 * time.Second
)

// Catalog is this node's cache of tenants and placement.
type Catalog interface {
	Tenant(id string) (*tenant.Tenant, bool)
	Replicas(p model.Partition) []rpc.NodeID
	// Sync catches up with every change made before the call.
	Sync(ctx context.Context) error
	// Confirm is a Sync that soon gives up, and reports whether it succeeded.
	Confirm(ctx context.Context) bool
	// ConfirmForAnswer is a Confirm that waits out an election, but not the loss of a majority.
	ConfirmForAnswer(ctx context.Context) bool
	// Version counts the changes that the cache has seen, and RetentionsVersion is one since which no retention has changed.
	Version() uint64
	RetentionsVersion() uint64
	// BoundRetention asks most voters of a tenant's first partition for its retention, which is 0 if it has been deleted.
	BoundRetention(ctx context.Context, id string, voters []rpc.NodeID) (time.Duration, bool)
	// ForgottenAt is the time of an open recovery that may have forgotten whole tenants, or 0.
	ForgottenAt() int64
	// Resharded waits for the newer layout of t that a partition has reported.
	Resharded(ctx context.Context, t *tenant.Tenant) (*tenant.Tenant, error)
}

// Log is this node's replicas of the partitions' logs.
type Log interface {
	Positions(groups []multiraft.Group) []quorum.Position
	WaitApplied(ctx context.Context, g multiraft.Group, readIndex quorum.ReadIndex) error
}

// Replica is this node's copy of a partition.
type Replica = scan.Replica

// Config configures an Engine. Clock, Logger, Metrics, ClusterVersion and AccountChildren are optional.
type Config struct {
	Clock   clock.Clock
	Logger  *slog.Logger
	Metrics prometheus.Registerer
	Network rpc.Caller
	Catalog Catalog
	Log     Log
	Store   *shard.Store
	Replica func(model.Partition) (Replica, bool)
	// SureTime, if set, returns shard.Selection's for a retention, or 0 if the node has none. Without one, points are
	// hidden only by their partition's clock.
	SureTime func(context.Context, time.Duration) int64
	// Ago returns the latest time that is surely so old. If it is nil, the Clock's date tells.
	Ago func(time.Duration) int64
	// Copies, if set, knows what a standby has. Recorded must then be set too, and is rules.Reaches of a tenant's groups.
	Copies   Copies
	Recorded func(tenant string) map[string]time.Duration
	// Selected, if set, is told of each selector of a read that is no background work. It returns a Coverage.Notice.
	// The matchers' regular expressions may not be compiled, so it must not call Matches.
	Selected func(t *tenant.Tenant, matchers []*labels.Matcher, minT int64) string
	// Exemplars is needed only by the method of that name.
	Exemplars ExemplarStore
	// ClusterVersion says which formats the other nodes can read.
	ClusterVersion func() release.Version
	// Scheduler and Memory are the node's.
	Scheduler *scheduler.Scheduler
	Memory    *budget.Budget
	// Guard, if set, keeps other nodes' rules from crashing this one again and again.
	Guard *crashguard.Guard
	// AccountChildren is told of each change in the bytes that the engine's child processes may hold.
	AccountChildren func(bytes int64)
	// Spent is as in scan.Config. It is also told of the sandboxes' time.
	Spent func(tenant string, background bool, points int64, busy time.Duration)
	// Weights is as in probe.Config.
	Weights func() map[rpc.NodeID]float64
}

// Engine answers queries for any tenant, and serves this node's part in those
// of other nodes. It is safe for concurrent use.
type Engine struct {
	cfg         Config
	prober      *probe.Prober
	fanout      *fanout.Fanout
	server      *scan.Server
	promEngine  *promengine.Engine
	sandboxes   *sandboxes
	costs       costCache
	aheadBudget aheadBudget
	recent      recentPlans
	histories   *hosttags.Cache
	cache       *resultcache.Cache[*resultcache.Entry]
	standing    *resultcache.Cache[*scan.Standing]
	windows     *shard.Windows
	queues      queues
	memory      *budget.Pool
	metrics     *metrics
	// reserve is separate from the scan server's, because its holder waits for scans that may need that one.
	reserve *scan.Reserve
	// These are fields so that tests can have small answers kept.
	worthCaching, worthStanding func(points, values int64) bool
}

// New returns an Engine that serves its peers from now on.
func New(cfg Config) *Engine {
	if cfg.Clock == nil {
		cfg.Clock = clock.System()
	}
	if cfg.AccountChildren == nil {
		cfg.AccountChildren = func(int64) {}
	}
	if cfg.ClusterVersion == nil {
		cfg.ClusterVersion = func() release.Version { return release.Supported().Newest }
	}
	cfg.Logger = cmp.Or(cfg.Logger, slog.New(slog.DiscardHandler))
	e := &Engine{cfg: cfg, queues: newQueues(cfg.Scheduler), memory: cfg.Memory.Queries, worthCaching: worthCaching, worthStanding: scan.WorthStanding}
	e.metrics = newMetrics(cfg.Metrics, cfg.Memory)
	e.cache = resultcache.New[*resultcache.Entry](cfg.Clock, cfg.Memory.Results)
	e.standing = resultcache.New[*scan.Standing](cfg.Clock, cfg.Memory.Standing)
	e.windows = shard.NewWindows(cfg.Clock, cfg.Memory.Windows)
	e.histories = hosttags.NewCache(e.memory.Most() / 8)
	e.reserve = scan.NewReserve(cfg.Scheduler, e.memory)
	e.promEngine = promengine.NewEngine(promQL)
	e.sandboxes = newSandboxes(cfg, e.memory)
	e.prober = probe.New(probe.Config{
		Clock: cfg.Clock, Network: cfg.Network, Replicas: cfg.Catalog.Replicas, Positions: e.positions,
		RetentionsVersion: cfg.Catalog.RetentionsVersion, Weights: cfg.Weights,
	})
	e.fanout = fanout.New(fanout.Config{
		Self: cfg.Network.Self(), Clock: cfg.Clock, Silence: e.prober.Silence, LostToHedge: e.prober.Suspect, Stuck: e.prober.Stuck, Usual: e.prober.Usual,
	})
	e.server = scan.NewServer(scan.Config{
		Clock: cfg.Clock, Logger: cfg.Logger, Store: cfg.Store, Scheduler: cfg.Scheduler, Memory: e.memory, Replica: cfg.Replica,
		Guard: cfg.Guard, Self: cfg.Network.Self(), Fetch: e.fetchWitnesses, Windows: e.windows, Spent: cfg.Spent,
		Standing: e.standing, WorthStanding: func(points, values int64) bool { return e.worthStanding(points, values) }, Stood: e.metrics.stood.Inc,
		Tenant: func(ctx context.Context, id string) *tenant.Tenant {
			ctx, cancel := context.WithTimeout(ctx, syncTimeout/8)
			defer cancel()
			t, _ := e.lookUp(ctx, id)
			return t
		},
		Positions: e.positions,
		WaitApplied: func(ctx context.Context, p model.Partition, readIndex quorum.ReadIndex) error {
			return cfg.Log.WaitApplied(ctx, multiraft.Group(p), readIndex)
		},
	})
	cfg.Network.Handle(scan.Method, e.server.Serve)
	return e
}

// Run trims the cached results and the kept windows until ctx ends, and then ends the engine's idle child processes.
func (e *Engine) Run(ctx context.Context) error {
	for clock.Sleep(ctx, trimInterval) {
		e.cache.Trim()
		e.standing.Trim()
		e.windows.Trim()
	}
	e.sandboxes.Close()
	return nil
}

func (e *Engine) positions(partitions []uint32) []quorum.Position {
	groups := make([]multiraft.Group, len(partitions))
	for i, p := range partitions {
		groups[i] = multiraft.Group(p)
	}
	return e.cfg.Log.Positions(groups)
}

// lookUp finds a tenant, and catches up with the catalog if it does not know it. If it returns nil, sure says
// whether the tenant is known not to exist.
func (e *Engine) lookUp(ctx context.Context, id string) (t *tenant.Tenant, sure bool) {
	if t, ok := e.cfg.Catalog.Tenant(id); ok {
		return t, true
	}
	sure = e.cfg.Catalog.ConfirmForAnswer(ctx)
	t, _ = e.cfg.Catalog.Tenant(id)
	return t, sure
}

// run calls f with a new read of the tenant. It calls f again with a fresh one after any error that starting again
// can cure.
func (e *Engine) run(ctx context.Context, id string, o Options, f func(context.Context, *read) error) (Coverage, Stats, error) {
	r := &read{Engine: e, id: id, options: o, began: e.cfg.Clock.Mono(), lease: e.memory.Lease(id), partitionsPerRead: math.MaxInt}
	err := r.attempt(ctx, f)
	for err != nil {
		var next *read
		next, err = r.retry(ctx, err)
		if err != nil {
			break
		}
		r = next
		err = r.lane.Run(ctx, func(ctx context.Context) error { return r.attempt(ctx, f) })
	}
	if err == nil && o.HoldMemory {
		context.AfterFunc(ctx, r.lease.Release)
	} else {
		r.lease.Release()
	}
	r.coverRecoveries()
	r.coverUncopied()
	stats := r.finish()
	e.metrics.observe(o, r.coverage, stats, err)
	return r.coverage, stats, err
}

// retry returns the read that follows a failed one, or else the final error. Any query starts again if its tenant
// has been resharded, and a dashboard's does if it has been deleted. A rule also does so if it lacked memory that it could get by waiting for the reserve, or by
// reading fewer partitions at a time. Any query tries the second where a resharding has left its series in two partitions.
func (r *read) retry(ctx context.Context, err error) (*read, error) {
	r.lease.Release()
	next := &read{Engine: r.Engine, id: r.id, options: r.options, began: r.began, lease: r.memory.Lease(r.id), partitionsPerRead: r.partitionsPerRead}
	next.stats.Calls, next.options.looksSmall = r.finish().Calls, false
	next.lateHalves, next.lateAfter = r.lateHalves, r.lateAfter
	switch {
	case errors.Is(err, errLateHalf), errors.Is(err, errOldRetention):
	case errors.Is(err, errResharded):
		next.options.View = nil
	case errors.Is(err, tenant.ErrDeleted):
		if r.options.Background || !r.learnsOfDeletion(ctx) {
			return nil, failure{ErrUnavailable, tenant.ErrDeleted}
		}
		next.options.View = nil
	case errors.Is(err, ErrLimit) && r.learnsOfNewSettings(ctx):
		next.options.View = nil
	case !r.options.Background && !(r.straddles && errors.Is(err, errTooMuchForANode)):
		return nil, err
	case r.options.Background && r.lease.Contended():
		return next, next.awaitReserve(ctx, scan.FastLane)
	case errors.Is(err, scan.ErrTooSlow):
		return next, next.awaitReserve(ctx, scan.SlowLane)
	case errors.Is(err, errTooMuchForANode) && min(r.partitionsPerRead, r.tenant.Layout.ShardSize()) > 1:
		next.partitionsPerRead = max(1, min(r.partitionsPerRead, r.tenant.Layout.ShardSize())/8)
	default:
		return nil, err
	}
	return next, nil
}

// learnsOfDeletion reports whether this node's catalog now knows that the tenant which was read has been deleted.
func (r *read) learnsOfDeletion(ctx context.Context) bool {
	if r.tenant == nil || tenant.CheckCaller(ctx) != nil || !r.cfg.Catalog.Confirm(ctx) {
		return false
	}
	t, ok := r.cfg.Catalog.Tenant(r.id)
	return !ok || t.Generation != r.tenant.Generation
}

// learnsOfNewSettings reports whether a dashboard's read has gone by settings that had been changed, as on a node that has just woken.
func (r *read) learnsOfNewSettings(ctx context.Context) bool {
	return !r.options.Background && r.cfg.Catalog.Confirm(ctx) && r.revisionsNow() != r.revisions
}

// revisionsNow adds up those of the read's tenants, as this node has them.
func (r *read) revisionsNow() (sum uint64) {
	for _, id := range tenant.Split(r.id) {
		if t, ok := r.cfg.Catalog.Tenant(id); ok {
			sum += t.Revision
		}
	}
	return sum
}
