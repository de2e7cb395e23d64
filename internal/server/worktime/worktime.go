// Package worktime says what a node spends its processors on.
//
// Go keeps no processor time for a goroutine, and timing each piece of work would cost every write and miss whatever nobody
// had thought of timing. So the process profiles itself for one second in twenty, and the time that it has used since the
// last such sample is divided as that sample's was. The sum is exact. The parts are estimates, good over some minutes.
package worktime

import (
	"bytes"
	"context"
	"math/rand/v2"
	"net/http"
	"runtime/pprof"
	"time"

	"github.com/google/pprof/profile"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/harborlight/tidemark/internal/clock"
)

const (
	// A sample spans a whole round of heartbeats. The pauses between are random, so that they meet no other period.
	sampleLength, meanPause = time.Second, 19 * time.Second
	// A process that has used less than leastUsed in a pause is not worth a sample, which takes some milliseconds.
	leastUsed = time.Second
)

// A Sampler exports the processor time of a process that has one node, while Run runs.
type Sampler struct {
	used    func() time.Duration
	seconds *prometheus.CounterVec
	// profiler has one place, since a process can take only one profile at a time.
	profiler chan struct{}
}

// New returns a Sampler. used says how much processor time the process has used in all.
func New(metrics prometheus.Registerer, used func() time.Duration) *Sampler {
	s := &Sampler{used: used, profiler: make(chan struct{}, 1), seconds: promauto.With(metrics).NewCounterVec(prometheus.CounterOpts{
		Name: "tidemark_processor_seconds_total", Help: "Processor time by kind of work, estimated from one second in twenty.",
	}, []string{"work"})}
	s.seconds.WithLabelValues(Other)
	for _, k := range kinds() {
		s.seconds.WithLabelValues(k.Name)
	}
	return s
}

// Run samples until ctx ends.
func (s *Sampler) Run(ctx context.Context) error {
	for counted := s.used(); clock.Sleep(ctx, meanPause/2+rand.N(meanPause)); {
		shares := map[string]float64{Other: 1}
		if s.used()-counted >= leastUsed {
			if sampled := s.sample(ctx); len(sampled) > 0 {
				shares = sampled
			}
		}
		used := s.used()
		for work, share := range shares {
			s.seconds.WithLabelValues(work).Add(share * (used - counted).Seconds())
		}
		counted = used
	}
	return nil
}

// sample returns each kind's share of the next second, once no other profile is being taken. It may return none.
func (s *Sampler) sample(ctx context.Context) map[string]float64 {
	var encoded bytes.Buffer
	s.alone(ctx, func() {
		if pprof.StartCPUProfile(&encoded) == nil {
			clock.Sleep(ctx, sampleLength)
			pprof.StopCPUProfile()
		}
	})
	p, err := profile.Parse(&encoded)
	if err != nil {
		return nil
	}
	return SharesOf(p, kinds())
}

// Alone returns a handler that takes a profile only between two samples.
func (s *Sampler) Alone(takesProfile http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) { s.alone(r.Context(), func() { takesProfile(w, r) }) }
}

func (s *Sampler) alone(ctx context.Context, f func()) {
	select {
	case s.profiler <- struct{}{}:
		defer func() { <-s.profiler }()
		f()
	case <-ctx.Done():
	}
}
