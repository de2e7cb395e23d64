package query

import (
	"errors"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/harborlight/tidemark/internal/budget"
)

type metrics struct {
	queries   *prometheus.CounterVec
	duration  *prometheus.HistogramVec
	calls     *prometheus.CounterVec
	sandboxed *prometheus.CounterVec
	reuses    *prometheus.CounterVec
	ahead     *prometheus.CounterVec
	points    prometheus.Counter
	stood     prometheus.Counter
}

func newMetrics(r prometheus.Registerer, memory *budget.Budget) *metrics {
	auto := promauto.With(r)
	auto.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tidemark_query_memory_bytes", Help: "Memory held by large queries on this node.",
	}, func() float64 { return float64(memory.Queries.Used()) })
	auto.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tidemark_query_cache_bytes", Help: "Memory held by the answers and scans that this node keeps for their next refresh.",
	}, func() float64 { return float64(memory.Results.Used() + memory.Standing.Used()) })
	auto.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tidemark_query_kept_windows_bytes", Help: "Memory held by the long windows that this node keeps for rules' next evaluation.",
	}, func() float64 { return float64(memory.Windows.Used()) })
	return &metrics{
		queries: auto.NewCounterVec(prometheus.CounterOpts{
			Name: "tidemark_queries_total", Help: "Queries that this node was asked, by class and outcome.",
		}, []string{"class", "outcome"}),
		duration: auto.NewHistogramVec(prometheus.HistogramOpts{
			Name: "tidemark_query_duration_seconds", Help: "Time to answer a query, by class.",
			Buckets: []float64{.001, .0025, .005, .01, .025, .05, .1, .2, .5, 1, 2.5, 10},
		}, []string{"class"}),
		calls: auto.NewCounterVec(prometheus.CounterOpts{
			Name: "tidemark_query_calls_total", Help: "Calls made to nodes for their part in a query, by why they were made.",
		}, []string{"why"}),
		sandboxed: auto.NewCounterVec(prometheus.CounterOpts{
			Name: "tidemark_query_sandbox_runs_total", Help: "Evaluations in a child process, by how they ended.",
		}, []string{"outcome"}),
		reuses: auto.NewCounterVec(prometheus.CounterOpts{
			Name: "tidemark_query_cache_reuses_total", Help: "Queries that tried to reuse steps of an earlier answer, by whether those still held.",
		}, []string{"outcome"}),
		ahead: auto.NewCounterVec(prometheus.CounterOpts{
			Name: "tidemark_query_reads_ahead_total", Help: "Small queries that read without waiting for their probe, by whether they had to read again.",
		}, []string{"outcome"}),
		stood: auto.NewCounter(prometheus.CounterOpts{
			Name: "tidemark_query_scan_reuses_total", Help: "Scans of one partition on this node that read only their newest steps.",
		}),
		points: auto.NewCounter(prometheus.CounterOpts{
			Name: "tidemark_query_points_total", Help: "Points read for the queries that this node was asked.",
		}),
	}
}

func (m *metrics) observeReuse(held bool) {
	outcome := "changed"
	if held {
		outcome = "reused"
	}
	m.reuses.WithLabelValues(outcome).Inc()
}

func (m *metrics) observeAhead(held bool) {
	outcome := "again"
	if held {
		outcome = "once"
	}
	m.ahead.WithLabelValues(outcome).Inc()
}

func (m *metrics) observe(o Options, c Coverage, s Stats, err error) {
	class := "dashboard"
	outcome := "cancelled"
	if o.Background {
		class = "background"
	}
	switch {
	case err == nil && (c.Complete || c.LacksOnlySecondWriters()): // The cluster has done all that it can.
		outcome = "complete"
	case err == nil:
		outcome = "incomplete"
	case errors.Is(err, ErrLimit):
		outcome = "limit"
	case errors.Is(err, ErrBadQuery) || errors.Is(err, ErrExecution):
		outcome = "bad"
	case errors.Is(err, ErrUnavailable):
		outcome = "unavailable"
	}
	m.queries.WithLabelValues(class, outcome).Inc()
	m.duration.WithLabelValues(class).Observe(s.Total.Seconds())
	m.points.Add(float64(s.Points))
}
