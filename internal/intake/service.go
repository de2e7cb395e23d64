// Package intake is the write path, from a sender's request to its acknowledgement.
//
// An [Intake] admits a request, decodes it, hashes its series, and hands one
// parcel for each partition to the courier. Parcels name series by ID alone. A
// leader that does not know one says so, and that is the moment at which the
// tenant's series limits are applied: the series is sent again with its labels,
// or left out. Invariants:
//   - A request is acknowledged only once every valid point of it is stored.
//     Anything less is a refusal, and the sender sends it all again.
//   - The beacon hears of every live request before its body is read, and of
//     its outcome before its sender does.
//   - A request holds its share of the node's memory for as long as it lasts.
package intake

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/harborlight/tidemark/internal/admit"
	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/courier"
	"github.com/harborlight/tidemark/internal/heartbeat"
	"github.com/harborlight/tidemark/internal/partition"
	"github.com/harborlight/tidemark/internal/series"
)

const (
	watchMemoryEvery = 100 * time.Millisecond
	// Each partition is told to forget its idle series once in a round.
	forgetRound = admit.SeriesIdle / 4
	forgetTurns = 64
)

// Network is the part of peer.Network that the write path uses.
type Network interface {
	courier.Network
	admit.Network
}

// Config configures a Service.
type Config struct {
	// Seed is the cluster's, for hashing series.
	Seed     uint64
	Catalog  Catalog
	Leaders  courier.Leaders
	Network  Network
	Replicas *partition.Set
	// Memory is the most that the node may use, and MemoryUsed measures what it does, in bytes.
	Memory     int64
	MemoryUsed func() int64
	Clock      clock.Clock
	Metrics    prometheus.Registerer // optional
}

// A Service is one node's part in the write path, as a sender of parcels and as a leader. Every node runs one.
type Service struct {
	cfg     Config
	writer  *Writer
	limiter *admit.Limiter
	guard   *admit.Guard
}

// New returns a Service, which answers its peers from now on, and sends while Run runs.
func New(cfg Config) *Service {
	s := &Service{cfg: cfg, guard: admit.NewGuard(cfg.Memory, cfg.Clock)}
	s.limiter = admit.NewLimiter(admit.Config{Network: cfg.Network, Placement: cfg.Catalog, Active: s.active, Clock: cfg.Clock})
	s.writer = &Writer{
		seed: cfg.Seed, catalog: cfg.Catalog,
		courier: courier.New(courier.Config{Network: cfg.Network, Leaders: cfg.Leaders, Clock: cfg.Clock, Metrics: cfg.Metrics}),
	}
	courier.NewDesk(courier.DeskConfig{
		Network: cfg.Network, Replicas: cfg.Replicas, Tenant: cfg.Catalog.Tenant, Guard: s.guard, Metrics: cfg.Metrics,
	})
	return s
}

// Writer returns the node's Writer.
func (s *Service) Writer() *Writer { return s.writer }

// NewIntake returns the Intake of a node that has that role. It is called at most once.
func (s *Service) NewIntake(beacon *heartbeat.Beacon) *Intake {
	return &Intake{
		writer: s.writer, limiter: s.limiter, guard: s.guard, beacon: beacon,
		clock: s.cfg.Clock, metrics: newMetrics(s.cfg.Metrics, s.guard.Requests),
	}
}

// Run works until ctx ends. That must not be before the last request has been answered.
func (s *Service) Run(ctx context.Context) error {
	parts, ctx := errgroup.WithContext(ctx)
	parts.Go(func() error { return s.writer.courier.Run(ctx) })
	parts.Go(func() error { return s.limiter.Run(ctx) })
	parts.Go(func() error { return every(ctx, forgetRound/forgetTurns, s.forget) })
	parts.Go(func() error {
		return every(ctx, watchMemoryEvery, func(int) { s.guard.Observe(s.cfg.MemoryUsed()) })
	})
	return parts.Wait()
}

func every(ctx context.Context, interval time.Duration, do func(turn int)) error {
	tick := time.NewTicker(interval)
	defer tick.Stop()
	for turn := 0; ; turn++ {
		select {
		case <-tick.C:
			do(turn)
		case <-ctx.Done():
			return nil
		}
	}
}

// forget has some of the partitions that this node leads let go of their idle series.
// A proposal that fails is made up for in the next round.
func (s *Service) forget(turn int) {
	for _, r := range s.cfg.Replicas.All() {
		if int(r.ID())%forgetTurns != turn%forgetTurns || !r.Status().Leading {
			continue
		}
		if now := r.Watermark().Clock(); now > 0 {
			r.ProposeForget(now-admit.SeriesIdle.Milliseconds(), func(any, error) {})
		}
	}
}

func (s *Service) active(p series.Partition, tenant string) (int, bool) {
	r, ok := s.cfg.Replicas.Get(p)
	if !ok {
		return 0, false
	}
	return r.Shard().Active(tenant), true
}
