// Package balancer keeps the cluster in shape with no operator: it notices dead
// nodes, moves replicas and leaders, and widens tenants.
//
// It works on whichever node leads the catalog, by comparing the catalog with a
// survey. All that it decides goes through the catalog's log, conditional on what
// it saw, so a deposed steward does no harm, and a new one needs nothing from the
// last. Nothing that serves a client waits for it.
package balancer

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/cluster/statuspoll"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/tenant"
)

const (
	tick = 500 * time.Millisecond
	// minIdleInterval is the time between rounds while nothing is rearranged and nothing moves.
	// It is longer in a cluster so large that surveying it is work.
	minIdleInterval, idlePerMember = 3 * time.Second, 20 * time.Millisecond
	loadUpdateInterval             = time.Minute
	// caughtUpTimeout keeps silent replicas from slowing a round that asks about many tenants.
	caughtUpTimeout = time.Second
)

// Config connects a steward to its node.
type Config struct {
	Catalog *catalog.Catalog
	Network *rpc.Network
	// Leading reports whether this node leads the catalog.
	Leading func() bool
	// CaughtUp is heartbeat.Watermarks.CaughtUp.
	CaughtUp func(ctx context.Context, t *tenant.Tenant, since int64) (at int64)
	// DeadAfter is how long a node may be silent before its replicas are rebuilt elsewhere.
	DeadAfter time.Duration
	Clock     clock.Clock
	Logger    *slog.Logger
	Metrics   prometheus.Registerer // optional
}

// Balancer runs on every node, and acts on one.
type Balancer struct {
	cfg    Config
	health *health

	policy                        *policy
	lastReconcile, lastLoadUpdate time.Duration
	// convergedVersion is the catalog's Arranged at the last round that left nothing under way.
	convergedVersion uint64
}

// New returns a steward, which does nothing until Run.
func New(cfg Config) *Balancer {
	return &Balancer{cfg: cfg, health: newHealth(cfg.Metrics)}
}

// Run works until ctx ends.
func (s *Balancer) Run(ctx context.Context) error {
	for clock.Sleep(ctx, tick) {
		switch now := s.cfg.Clock.Mono(); {
		case !s.cfg.Leading():
			s.policy = nil
			s.health.last.Store(nil)
		case s.policy == nil:
			s.policy = newPolicy(s.cfg.DeadAfter)
			s.lastReconcile = now
			s.lastLoadUpdate = now
		case s.convergedVersion != s.cfg.Catalog.TopologyVersion() || now-s.lastReconcile >= s.idleInterval():
			if err := s.reconcile(ctx, now); err != nil && ctx.Err() == nil && s.cfg.Leading() {
				s.cfg.Logger.Warn("the cluster's upkeep is delayed", "error", err)
			}
		}
	}
	return nil
}

func (s *Balancer) idleInterval() time.Duration {
	return max(minIdleInterval, time.Duration(len(s.cfg.Catalog.Members()))*idlePerMember)
}

func (s *Balancer) reconcile(ctx context.Context, now time.Duration) error {
	c := s.cfg.Catalog
	version := c.TopologyVersion()
	updateLoad := now-s.lastLoadUpdate >= loadUpdateInterval
	v := view{cluster: c.Cluster(), members: c.Members(), placements: c.Placements()}
	v.reports = statuspoll.Poll(ctx, s.cfg.Network, v.members, statuspoll.Request{AllTenants: updateLoad})
	v.groups = v.reports.Groups()
	s.health.last.Store(v.countStates())

	// Time in which this node was itself stalled counts against nobody.
	changes := s.policy.members(v, min(now-s.lastReconcile, 2*s.idleInterval()))
	s.lastReconcile = now
	if updateLoad {
		s.policy.updateLoad(v, loadUpdateInterval)
		changes = append(changes, s.policy.reshardings(v, c.Tenants(), loadUpdateInterval)...)
		s.lastLoadUpdate = now
	}
	if moves := s.policy.moves(v); moves != nil {
		changes = append(changes, catalog.Change{Moves: moves})
	}
	changes = append(changes, s.finishedReshardings(ctx)...)
	var errs []error
	for _, change := range changes {
		if err := c.Apply(ctx, change); err != nil {
			errs = append(errs, err)
		} else if m := change.SetState; m != nil {
			s.cfg.Logger.Info("a node's state has changed", "node", m.ID, "from", m.From, "to", m.To)
		}
	}
	busy := false
	for _, t := range c.Tenants() {
		if t.Settings.Partitions > t.Layout.ShardSize() {
			errs = append(errs, s.reshard(ctx, v, t))
			busy = true
		}
	}
	for _, p := range v.placements {
		busy = busy || p.Moving
	}
	if !busy {
		s.convergedVersion = version
	}
	return errors.Join(errs...)
}

// reshard enters a tenant's next span in the catalog. A fence turns writes back, so it sets none unless all can be set.
func (s *Balancer) reshard(ctx context.Context, v view, t *tenant.Tenant) error {
	partitions := t.Layout.Partitions()
	if slices.ContainsFunc(partitions, func(p model.Partition) bool { return v.groups[multiraft.Group(p)].Leader == 0 }) {
		return nil
	}
	resharded, err := s.cfg.Catalog.Resharded(ctx, t)
	if err != nil {
		return fmt.Errorf("widening tenant %s: %w", t.ID, err)
	}
	span := resharded.Layout.Spans[len(t.Layout.Spans)]
	s.cfg.Logger.Info("widening a tenant", "tenant", t.ID, "partitions", span.ShardSize, "from", time.UnixMilli(span.From))
	return s.cfg.Catalog.Apply(ctx, catalog.Change{Reshard: &catalog.Reshard{Tenant: t.ID, Span: span}})
}

// finishedReshardings ends the hand-over of each widening that its tenant has caught up with.
func (s *Balancer) finishedReshardings(ctx context.Context) (changes []catalog.Change) {
	ctx, cancel := context.WithTimeout(ctx, caughtUpTimeout)
	defer cancel()
	for _, t := range s.cfg.Catalog.Tenants() {
		for _, span := range t.Layout.Spans[1:] {
			if span.Settled != 0 || ctx.Err() != nil {
				continue
			}
			span.Settled = s.cfg.CaughtUp(ctx, t, span.From)
			if span.Settled != 0 {
				s.cfg.Logger.Info("a tenant has caught up with its widening", "tenant", t.ID, "partitions", span.ShardSize)
				changes = append(changes, catalog.Change{Reshard: &catalog.Reshard{Tenant: t.ID, Span: span}})
			}
		}
	}
	return changes
}
