// Package intake is the write path, from an agent's request to its acknowledgement. A write takes these steps:
//
//  1. Package api/writeapi works out the format from the HTTP headers and calls [Intake.Accept] (intake.go).
//  2. The Intake registers the request with the heartbeat sender (heartbeats.go), which holds the tenant's watermark
//     back until the request ends. (The watermark is the time up to which a tenant's data is known to be complete.)
//  3. It reads the body, waits for the node's scheduler (admit.go), decodes the body (decode.go), and checks the
//     tenant's rate (store.go).
//  4. The [Writer] hashes each series to a partition (sorter.go) and encodes a batch for each partition (writer.go).
//  5. Package forward sends each batch to its partition's leader, whose append handler proposes it to Raft and acks it
//     once a majority has it.
//
// Labels are most of a request's bytes, and a leader nearly always has them already, so a batch at first names its
// series by ID alone. A leader that does not know a series says so in its ack. That is when the tenant's series limits
// are applied: the Writer sends the batch again, and the series either has its labels or is left out.
//
// Invariants:
//   - A request is acknowledged only once all its valid points are stored. Otherwise it is refused, and the agent
//     sends all of it again. Storing a point twice is harmless.
//   - A point that does not count, because its series has another value for that time, is refused for good.
//   - So is a point of a series that has another writer, and answers warn of that first. See package variant.
//   - The heartbeat sender learns of every live request before its body is read, and of its outcome before the agent
//     does.
//   - A request's memory is counted against the node's for as long as the request lasts.
package intake

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/harborlight/tidemark/internal/budget"
	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/crashguard"
	"github.com/harborlight/tidemark/internal/heartbeat"
	"github.com/harborlight/tidemark/internal/intake/forward"
	"github.com/harborlight/tidemark/internal/intake/limits"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/partition"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/scheduler"
	"github.com/harborlight/tidemark/internal/tenant"
)

const (
	// Each partition is told to forget its idle series once in forgetPeriod. The partitions are spread over
	// forgetSteps steps, so that they do not all do so at once.
	forgetPeriod = limits.SeriesIdle / 4
	forgetSteps  = 64
)

// Network is the part of rpc.Network that the write path uses.
type Network interface {
	forward.Network
	rpc.Caller
	Reachable(id rpc.NodeID) bool
}

// Config configures a Service.
type Config struct {
	// Seed is the cluster's, for hashing series.
	Seed    uint64
	Catalog Catalog
	// NoteRejected, if set, must succeed before a sender is told to drop new series.
	NoteRejected func(context.Context, *tenant.Tenant, tenant.Rejection) error
	// Tags and Stored are needed only for Datadog's formats.
	Tags   TagCatalog
	Stored Reader
	// AllowFor is catalog.Catalog.AllowFor.
	AllowFor func(context.Context, string, tenant.Pace) (*tenant.Tenant, error)
	// Containment may be nil if no tenant has max_series_per_metric or metric_relabel_configs.
	Containment Containment
	// CatchUp may be nil if every replica is current.
	CatchUp limits.CatchUp
	// Inherited, if set, is catalog.Catalog.Inherited. A partition takes no writes until it holds.
	Inherited func(model.Partition, multiraft.Status) bool
	// Intakes lists the members that have the intake role.
	Intakes   func() []rpc.NodeID
	Leaders   forward.Leaders
	Network   Network
	Replicas  *partition.Set
	Scheduler *scheduler.Scheduler
	Memory    *budget.Budget
	Clock     clock.Clock
	Metrics   prometheus.Registerer // optional
	Guard     *crashguard.Guard     // optional
	// Prompt is as in forward.Config.
	Prompt bool
}

// A Service holds one node's parts of the write path. Every node runs one, even without the intake role, because any
// node may lead partitions or write the output of rules.
type Service struct {
	cfg     Config
	writer  *Writer
	limiter *limits.Limiter
}

// New returns a Service. It answers other nodes from now on, but forwards batches only while Run runs.
func New(cfg Config) *Service {
	s := &Service{cfg: cfg}
	forwarder := forward.New(forward.Config{
		Network: cfg.Network, Leaders: cfg.Leaders, Clock: cfg.Clock, Version: cfg.Replicas.ClusterVersion, Metrics: cfg.Metrics, Prompt: cfg.Prompt,
	})
	s.limiter = limits.NewLimiter(limits.Config{
		Network: cfg.Network, Placement: cfg.Catalog, Active: s.activeSeries, Unresponsive: forwarder.Unresponsive, Clock: cfg.Clock,
		Unknown: s.unknownSeries, Ended: s.endedSeries, CatchUp: cfg.CatchUp, Containment: cfg.Containment,
	})
	s.writer = &Writer{limiter: s.limiter, seed: cfg.Seed, catalog: cfg.Catalog, forwarder: forwarder, version: cfg.Replicas.ClusterVersion}
	forward.NewAppendHandler(forward.AppendHandlerConfig{
		Network: cfg.Network, Replicas: cfg.Replicas, Tenant: cfg.Catalog.Tenant,
		Inherited: cfg.Inherited, Clock: cfg.Clock, Scheduler: cfg.Scheduler, Memory: cfg.Memory, Metrics: cfg.Metrics, Guard: cfg.Guard,
	})
	return s
}

// Writer returns the node's Writer.
func (s *Service) Writer() *Writer { return s.writer }

// Pace is that of the node's forward.Forwarder.
func (s *Service) Pace() (wait time.Duration, crowded bool) { return s.writer.forwarder.Pace() }

// NewIntake returns the Intake of a node that has that role. It is called at most once.
func (s *Service) NewIntake(heartbeats *heartbeat.Sender, metadata MetadataStore, exemplars ExemplarStore) *Intake {
	return &Intake{
		guard:  s.cfg.Guard,
		ended:  endedContext(),
		date:   newDateWitnesses(&s.cfg),
		writer: s.writer, limiter: s.limiter, scheduler: s.cfg.Scheduler, memory: s.cfg.Memory, heartbeats: heartbeats, metadata: metadata,
		exemplars: exemplars, clock: s.cfg.Clock, metrics: newMetrics(s.cfg.Metrics, s.cfg.Scheduler),
		containment:  s.cfg.Containment,
		noteRejected: s.cfg.NoteRejected,
		tags:         s.cfg.Tags,
		stored:       s.cfg.Stored,
		awaited:      newAwaited(),
		allowFor:     s.cfg.AllowFor,
		version:      s.cfg.Replicas.ClusterVersion,
	}
}

// Run works until ctx ends. That must not be before the last request has been answered.
func (s *Service) Run(ctx context.Context) error {
	parts, ctx := errgroup.WithContext(ctx)
	parts.Go(func() error { return s.writer.forwarder.Run(ctx) })
	parts.Go(func() error { return s.limiter.Run(ctx) })
	parts.Go(func() error { return s.forgetIdleSeries(ctx) })
	parts.Go(func() error { return s.forgetHistory(ctx) })
	return parts.Wait()
}

// forgetIdleSeries proposes to each partition that this node leads that it drop the series that have had no point for
// limits.SeriesIdle. Errors are ignored, because the proposal is repeated in the next period.
func (s *Service) forgetIdleSeries(ctx context.Context) error {
	for turn := 0; clock.Sleep(ctx, forgetPeriod/forgetSteps); turn = (turn + 1) % forgetSteps {
		for _, r := range s.cfg.Replicas.All() {
			if now := r.Watermark().Clock(); int(r.ID())%forgetSteps == turn && now > 0 && r.Status().Leading {
				r.ProposeForget(now-limits.SeriesIdle.Milliseconds(), func(any, error) {})
			}
		}
	}
	return nil
}

func (s *Service) activeSeries(p model.Partition, tenant string) (int, bool) {
	r, ok := s.cfg.Replicas.Get(p)
	if !ok {
		return 0, false
	}
	return r.Shard().Active(tenant), true
}

func (s *Service) endedSeries(p model.Partition, tenant string, before int64) int {
	if r, ok := s.cfg.Replicas.Get(p); ok {
		return r.Shard().Ended(tenant, before)
	}
	return 0
}

func (s *Service) unknownSeries(p model.Partition, tenant string, series []model.Series) (positions []int, leading bool) {
	r, ok := s.cfg.Replicas.Get(p)
	if !ok {
		for i := range series {
			positions = append(positions, i)
		}
		return positions, false
	}
	leading = r.Status().Leading
	_, positions = r.Shard().Identify(tenant, series, nil)
	return positions, leading
}
