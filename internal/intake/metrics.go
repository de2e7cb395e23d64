package intake

import (
	"errors"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/harborlight/tidemark/internal/intake/limits"
	"github.com/harborlight/tidemark/internal/scheduler"
)

type metrics struct {
	requests       *prometheus.CounterVec
	accepted       prometheus.Counter
	live, backfill prometheus.Counter
	dropped        prometheus.Counter
	repeatedDeltas prometheus.Counter
	swept, inLane  prometheus.Counter
	seconds        prometheus.Histogram
}

func newMetrics(registerer prometheus.Registerer, s *scheduler.Scheduler) *metrics {
	auto, queue := promauto.With(registerer), s.Writes()
	auto.NewGaugeFunc(prometheus.GaugeOpts{Name: "tidemark_intake_stalled_bytes", Help: "Memory held by the write requests that wait for a slow partition."},
		func() float64 { bytes, _ := s.StalledWrites().Load(); return float64(bytes) })
	auto.NewGaugeFunc(prometheus.GaugeOpts{Name: "tidemark_intake_held_bytes", Help: "Memory held by the write requests under way."},
		func() float64 { bytes, _ := queue.Load(); return float64(bytes) })
	auto.NewGaugeFunc(prometheus.GaugeOpts{Name: "tidemark_intake_waiting_requests", Help: "Write requests that wait for the scheduler."},
		func() float64 { _, waiting := queue.Load(); return float64(waiting) })
	requests := auto.NewCounterVec(prometheus.CounterOpts{
		Name: "tidemark_intake_requests_total", Help: "Write requests by outcome: accepted, invalid, or the reason for refusing them.",
	}, []string{"outcome"})
	points := auto.NewCounterVec(prometheus.CounterOpts{
		Name: "tidemark_intake_points_total", Help: "Points acknowledged, native histograms included.",
	}, []string{"class"})
	return &metrics{
		requests: requests, accepted: requests.WithLabelValues("accepted"),
		live: points.WithLabelValues("live"), backfill: points.WithLabelValues("backfill"),
		dropped: auto.NewCounter(prometheus.CounterOpts{
			Name: "tidemark_intake_dropped_points_total", Help: "Points that their tenants' metric_relabel_configs dropped.",
		}),
		repeatedDeltas: auto.NewCounter(prometheus.CounterOpts{
			Name: "tidemark_intake_repeated_delta_requests_total",
			Help: "Write requests with deltas that were taken for a retry, though no request is known to have failed.",
		}),
		swept: auto.NewCounter(prometheus.CounterOpts{
			Name: "tidemark_intake_swept_requests_total", Help: "Write requests that were read together with others, because the node was crowded.",
		}),
		inLane: auto.NewCounter(prometheus.CounterOpts{
			Name: "tidemark_intake_lane_requests_total", Help: "Swept write requests that were plain enough for the cheapest path.",
		}),
		seconds: auto.NewHistogram(prometheus.HistogramOpts{
			Name: "tidemark_intake_request_seconds", Help: "Time from the headers of a live write to its acknowledgement.",
			Buckets: []float64{.005, .01, .025, .05, .075, .1, .25, .5, 1, 2.5, 5, 10},
		}),
	}
}

func (m *metrics) observe(backfill bool, written Written, err error, took time.Duration) {
	points := float64(written.Points + written.Histograms)
	if backfill {
		m.backfill.Add(points)
	} else {
		m.live.Add(points)
	}
	if dropped := written.Dropped.Points + written.Dropped.Histograms; dropped > 0 {
		m.dropped.Add(float64(dropped))
	}
	if refusal, ok := errors.AsType[*limits.Refusal](err); ok {
		m.requests.WithLabelValues(refusal.Reason).Inc()
		return
	}
	if err != nil {
		m.requests.WithLabelValues("invalid").Inc()
		return
	}
	m.accepted.Inc()
	if written.Warning != "" {
		m.repeatedDeltas.Inc()
	}
	if !backfill {
		m.seconds.Observe(took.Seconds())
	}
}
