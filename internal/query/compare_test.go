package query_test

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/query/querytest"
)

// defaultEngine is Prometheus's engine as a server without feature flags has it.
func defaultEngine() *promql.Engine {
	return promql.NewEngine(promql.EngineOpts{
		MaxSamples: 50_000_000, Timeout: time.Hour, Parser: query.Parser(),
		NoStepSubqueryIntervalFn: func(int64) int64 { return time.Minute.Milliseconds() },
		EnableAtModifier:         true, EnableNegativeOffset: true,
	})
}

// question is a range query, or with no step an instant one.
type question struct {
	expr       string
	start, end time.Time
	step       time.Duration
}

func (q question) String() string {
	return fmt.Sprintf("%s from %d to %d by %v", q.expr, q.start.UnixMilli(), q.end.UnixMilli(), q.step)
}

// askCluster asks until the answer is complete. On a busy machine a majority can take longer
// to answer than a query waits for it; when to mark is for the tests on fake time to check.
func (q question) askCluster(t testing.TB, n *querytest.Node, tenant string) (*promql.Result, query.Path) {
	for tries := 1; ; tries++ {
		a, err := q.askOnce(t.Context(), n, tenant)
		if err != nil {
			return &promql.Result{Err: err}, ""
		}
		if a.Complete {
			return &promql.Result{Value: a.Value, Warnings: a.Warnings}, a.Stats.Path
		}
		require.Greater(t, a.Stats.Total, 500*time.Millisecond, "marked without having waited: %v", q)
		require.Less(t, tries, 30, "never complete: %v", q)
	}
}

func (q question) askOnce(ctx context.Context, n *querytest.Node, tenant string) (*query.Answer, error) {
	if q.step == 0 {
		return n.Instant(ctx, tenant, q.expr, q.start, query.Options{})
	}
	return n.Range(ctx, tenant, q.expr, q.start, q.end, q.step, query.Options{})
}

func (q question) askPrometheus(ctx context.Context, e *promql.Engine, s storage.Queryable) *promql.Result {
	var prepared promql.Query
	var err error
	if q.step == 0 {
		prepared, err = e.NewInstantQuery(ctx, s, nil, q.expr, q.start)
	} else {
		prepared, err = e.NewRangeQuery(ctx, s, nil, q.expr, q.start, q.end, q.step)
	}
	if err != nil {
		return &promql.Result{Err: err}
	}
	return prepared.Exec(ctx)
}

// difference describes the first way in which two results differ, if there is one.
// Values may differ as sums do that were added in another order.
func difference(want, got *promql.Result) string {
	if want.Err != nil || got.Err != nil {
		if (want.Err == nil) != (got.Err == nil) {
			return fmt.Sprintf("want error %v, got %v", want.Err, got.Err)
		}
		return ""
	}
	if a, b := slices.Sorted(maps.Keys(want.Warnings)), slices.Sorted(maps.Keys(got.Warnings)); !slices.Equal(a, b) {
		return fmt.Sprintf("want annotations %q, got %q", a, b)
	}
	a, b := flatten(want), flatten(got)
	for key := range b {
		if _, ok := a[key]; !ok {
			return fmt.Sprintf("unwanted %s = %v", key, b[key])
		}
	}
	for key, x := range a {
		y, ok := b[key]
		if !ok || !slices.EqualFunc(x, y, near) {
			return fmt.Sprintf("%s: want %v, got %v", key, x, y)
		}
	}
	return ""
}

func near(a, b float64) bool {
	return a == b || (math.IsNaN(a) && math.IsNaN(b)) || math.Abs(a-b) <= 1e-9*max(1e-3, min(math.Abs(a), math.Abs(b)))
}

// flatten keys the numbers of a result by series and time.
func flatten(r *promql.Result) map[string][]float64 {
	flat := map[string][]float64{}
	add := func(name string, t int64, f float64, h *histogram.FloatHistogram) {
		key := fmt.Sprint(r.Value.Type(), " ", name, " @", t)
		if h == nil {
			flat[key] = append(flat[key], f)
			return
		}
		flat[key] = append(flat[key], h.Count, h.Sum)
		for it := h.AllBucketIterator(); it.Next(); {
			if b := it.At(); b.Count != 0 {
				flat[key] = append(flat[key], b.Lower, b.Upper, b.Count)
			}
		}
	}
	switch v := r.Value.(type) {
	case promql.Scalar:
		add("", v.T, v.V, nil)
	case promql.String:
		add(v.V, v.T, 0, nil)
	case promql.Vector:
		for _, s := range v {
			add(s.Metric.String(), s.T, s.F, s.H)
		}
	case promql.Matrix:
		for _, s := range v {
			name := s.Metric.String()
			add(name, 0, 0, nil)
			for _, p := range s.Floats {
				add(name, p.T, p.F, nil)
			}
			for _, p := range s.Histograms {
				add(name, p.T, 0, p.H)
			}
		}
	}
	return flat
}
