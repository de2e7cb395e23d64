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
	"runtime"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/errgroup"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/heartbeat"
	"github.com/harborlight/tidemark/internal/intake/forward"
	"github.com/harborlight/tidemark/internal/intake/limits"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition"
)

const (
	// Not a divisor of the courier's beat, so that samples fall on all parts of it.
	sampleLagEvery = 23 * time.Millisecond
	// A node that has had no request in a stretch of paceFor looks only at its memory, every measureEvery.
	paceFor, measureEvery = time.Minute, 500 * time.Millisecond
	// Each partition is told to forget its idle series once in a round.
	forgetPeriod = limits.SeriesIdle / 4
	forgetSteps  = 64
)

// Network is the part of rpc.Network that the write path uses.
type Network interface {
	forward.Network
	limits.Network
}

// Config configures a Service.
type Config struct {
	// Seed is the cluster's, for hashing series.
	Seed     uint64
	Catalog  Catalog
	Leaders  forward.Leaders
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
	limiter *limits.Limiter
	memory  *limits.MemoryLimiter
	lag     prometheus.Histogram
	// requested holds a token if there has been a request since watch last looked.
	requested chan struct{}
}

// New returns a Service, which answers its peers from now on, and sends while Run runs.
func New(cfg Config) *Service {
	s := &Service{cfg: cfg, memory: limits.NewMemoryLimiter(cfg.Memory, cfg.Clock), requested: make(chan struct{}, 1)}
	s.lag = promauto.With(cfg.Metrics).NewHistogram(prometheus.HistogramOpts{
		Name: "tidemark_processor_wait_seconds", Help: "How long work that is ready waits for a processor. Heavy writers are slowed when it rises.",
		Buckets: prometheus.ExponentialBuckets(0.0005, 2, 10),
	})
	s.limiter = limits.NewLimiter(limits.Config{Network: cfg.Network, Placement: cfg.Catalog, Active: s.activeSeries, Clock: cfg.Clock})
	s.writer = &Writer{
		limiter: s.limiter, seed: cfg.Seed, catalog: cfg.Catalog,
		forwarder: forward.New(forward.Config{Network: cfg.Network, Leaders: cfg.Leaders, Clock: cfg.Clock, Metrics: cfg.Metrics}),
	}
	forward.NewAppendHandler(forward.AppendHandlerConfig{
		Network: cfg.Network, Replicas: cfg.Replicas, Tenant: cfg.Catalog.Tenant, MemoryLimiter: s.memory, Metrics: cfg.Metrics,
	})
	return s
}

// Writer returns the node's Writer.
func (s *Service) Writer() *Writer { return s.writer }

// NewIntake returns the Intake of a node that has that role. It is called at most once.
func (s *Service) NewIntake(heartbeats *heartbeat.Sender, metadata MetadataStore) *Intake {
	return &Intake{
		writer: s.writer, limiter: s.limiter, memory: s.memory, heartbeats: heartbeats, metadata: metadata,
		clock: s.cfg.Clock, metrics: newMetrics(s.cfg.Metrics, s.memory.Requests), requested: s.requested,
	}
}

// Run works until ctx ends. That must not be before the last request has been answered.
func (s *Service) Run(ctx context.Context) error {
	parts, ctx := errgroup.WithContext(ctx)
	parts.Go(func() error { return s.writer.forwarder.Run(ctx) })
	parts.Go(func() error { return s.limiter.Run(ctx) })
	parts.Go(func() error { return s.forgetIdleSeries(ctx) })
	parts.Go(func() error { return s.monitorLoad(ctx) })
	return parts.Wait()
}

// monitorLoad tells the guard how short the node is of memory and of processors.
func (s *Service) monitorLoad(ctx context.Context) error {
	var paceUntil time.Duration
	for lags := []time.Duration(nil); ; lags = lags[:0] {
		if s.cfg.Clock.Mono() >= paceUntil {
			if !s.awaitRequest(ctx) {
				return nil
			}
			paceUntil = s.cfg.Clock.Mono() + paceFor
		}
		for end := s.cfg.Clock.Mono() + limits.TickInterval; s.cfg.Clock.Mono() < end; {
			due := s.cfg.Clock.Mono() + sampleLagEvery
			if !clock.Sleep(ctx, sampleLagEvery) {
				return nil
			}
			// A timer's goroutine jumps the queue. This puts it at the back, where requests wait.
			runtime.Gosched()
			lags = append(lags, s.cfg.Clock.Mono()-due)
		}
		slices.Sort(lags[:])
		s.lag.Observe(lags[len(lags)/2].Seconds())
		s.memory.Requests.Pace(lags[len(lags)/2], lags[len(lags)-1], s.writer.forwarder.StaggerDelay())
		s.memory.Observe(s.cfg.MemoryUsed())
	}
}

// awaitRequest watches only the memory until there has been a request. It is false if ctx ends first.
func (s *Service) awaitRequest(ctx context.Context) bool {
	for {
		s.memory.Observe(s.cfg.MemoryUsed())
		select {
		case <-s.requested:
			return true
		case <-time.After(measureEvery):
		case <-ctx.Done():
			return false
		}
	}
}

// forgetIdleSeries has the partitions that this node leads let go of their idle series, a few at a time.
// A proposal that fails is made up for in the next round.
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
