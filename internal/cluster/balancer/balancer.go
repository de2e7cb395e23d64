// Package balancer is the control loop that keeps a cluster healthy without an operator. It marks silent nodes as
// dead, moves replicas and leaders, and raises the shard size of large tenants (resharding). It also notes which
// tenants have reached max_stored_bytes, and tells the nodes which are large.
//
// It runs on every node, but acts only on the one that leads the catalog's Raft group. There it polls all nodes for
// their status, compares the result with what the catalog asks for, and proposes changes to the catalog. The nodes
// follow the catalog, and so carry the changes out.
//
// Changes to members and placements are conditional on the state that the balancer saw. One that has lost the
// leadership therefore does no harm, and its successor needs no state from it. No client request waits for it.
package balancer

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/cluster/statuspoll"
	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/tenant"
)

const (
	tick = 500 * time.Millisecond
	// While the topology is unchanged and nothing is moving, the balancer reconciles only every minIdleInterval. In
	// a large cluster, where a poll costs more, it waits idlePerMember for each member.
	minIdleInterval, idlePerMember = 3 * time.Second, 20 * time.Millisecond
	loadUpdateInterval             = time.Minute
	// caughtUpTimeout bounds the time spent asking whether tenants have caught up with their resharding, so that
	// silent replicas cannot slow the loop.
	caughtUpTimeout = time.Second
)

// Config connects a Balancer to its node.
type Config struct {
	Catalog *catalog.Catalog
	Network *rpc.Network
	// Leading reports whether this node leads the catalog.
	Leading func() bool
	// CaughtUp is heartbeat.Watermarks.CaughtUp.
	CaughtUp func(ctx context.Context, t *tenant.Tenant, since int64) (at int64)
	// DeadAfter is how long a node may be silent before its replicas are rebuilt elsewhere.
	DeadAfter time.Duration
	// MovesPerSecond, unless it is 0, replaces movesPerSecond, so that a test can spread the resharding of a small tenant.
	MovesPerSecond int
	Clock          clock.Clock
	Logger         *slog.Logger
	Metrics        prometheus.Registerer // optional
}

// Balancer runs on every node, and acts on one.
type Balancer struct {
	cfg    Config
	health *health
	// published is what Waits returns.
	published atomic.Pointer[[]statuspoll.Wait]

	policy                        *policy
	lastReconcile, lastLoadUpdate time.Duration
	// convergedVersion is the catalog's TopologyVersion at the last reconciliation that left nothing in progress.
	convergedVersion uint64
	// wholeShares says that every partition had a leader in the poll that gave the shares.
	shares      statuspoll.Shares
	wholeShares bool
}

// New returns a Balancer, which does nothing until Run.
func New(cfg Config) *Balancer {
	return &Balancer{cfg: cfg, health: newHealth(cfg.Metrics)}
}

// Run works until ctx ends.
func (b *Balancer) Run(ctx context.Context) error {
	for clock.Sleep(ctx, tick) {
		switch now := b.cfg.Clock.Mono(); {
		case !b.cfg.Leading():
			b.policy = nil
			b.shares, b.wholeShares = nil, false
			b.health.last.Store(nil)
			b.published.Store(nil)
		case b.policy == nil:
			b.policy = newPolicy(b.cfg.DeadAfter)
			b.lastReconcile = now
			// Without the load, its first plan would undo those of the last leader.
			b.lastLoadUpdate = now - loadUpdateInterval
		case b.convergedVersion != b.cfg.Catalog.TopologyVersion() || now-b.lastReconcile >= b.idleInterval():
			if err := b.reconcile(ctx, now); err != nil && ctx.Err() == nil && b.cfg.Leading() {
				b.cfg.Logger.Warn("the balancer could not apply its changes, and will try again", "error", err)
			}
		}
	}
	return nil
}

func (b *Balancer) idleInterval() time.Duration {
	return max(minIdleInterval, time.Duration(len(b.cfg.Catalog.Members()))*idlePerMember)
}

// reconcile polls the nodes once, and applies the changes that the policy derives from their reports.
func (b *Balancer) reconcile(ctx context.Context, now time.Duration) error {
	c := b.cfg.Catalog
	version := c.TopologyVersion()
	updateLoad := now-b.lastLoadUpdate >= loadUpdateInterval
	v := view{cluster: c.Cluster(), members: c.Members(), placements: c.Placements()}
	limited := slices.DeleteFunc(c.Tenants(), func(t *tenant.Tenant) bool { return t.Settings.MaxStoredBytes == 0 })
	widths := b.policy.widths(c.Tenants(), now)
	v.reports, v.groups = b.poll(ctx, v, updateLoad || len(limited) > 0, widths)
	b.health.last.Store(v.countStates())

	// The elapsed time is capped, so that a pause of this node is not counted as the silence of others.
	changes := b.policy.members(v, min(now-b.lastReconcile, 2*b.idleInterval()))
	b.lastReconcile = now
	if updateLoad {
		b.policy.load.update(v.groups, loadUpdateInterval)
		forecast := func(id string) int { return c.ShardSizeFor(id, c.Overrides(id)) }
		b.policy.wishes = b.policy.reshardings(v, c.Tenants(), forecast, loadUpdateInterval)
		b.lastLoadUpdate = now
	}
	if moves := b.policy.moves(v); moves != nil {
		changes = append(changes, catalog.Change{Moves: moves})
	}
	changes = append(changes, b.finishedReshardings(ctx)...)
	changes = append(changes, storageChanges(v, limited)...)
	var errs []error
	for _, change := range changes {
		if err := c.Apply(ctx, change); err != nil {
			errs = append(errs, err)
		} else if m := change.SetState; m != nil {
			b.cfg.Logger.Info("a node's state has changed", "node", m.ID, "from", m.From, "to", m.To)
		}
	}
	busy, err := b.reshardAll(ctx, v, widths, now)
	for _, p := range v.placements {
		busy = busy || p.Moving
	}
	if !busy {
		b.convergedVersion = version
	}
	return errors.Join(append(errs, err)...)
}

// poll asks the nodes for their status, and tells them the tenants' shares of the series. Just after a start those
// are needed most, and partitions lack leaders. So it asks for all usage at every poll until each has had one.
func (b *Balancer) poll(ctx context.Context, v view, allTenants bool, widths map[string]int) (statuspoll.Result, statuspoll.Groups) {
	q := statuspoll.Request{AllTenants: allTenants || !b.wholeShares, Shares: b.shares, Widths: widths}
	reports := statuspoll.Poll(ctx, b.cfg.Network, v.members, q)
	groups := reports.Groups()
	whole := true
	for p := range multiraft.Group(v.cluster.Partitions) {
		whole = whole && groups[p].Leader != 0
	}
	if q.AllTenants && (whole || !b.wholeShares) {
		b.shares, b.wholeShares = groups.Shares(), whole
	}
	return reports, groups
}
