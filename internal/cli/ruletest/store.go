package ruletest

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/util/annotations"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/query/plan"
)

// A store holds one test's series in memory, and evaluates expressions on them.
type store struct {
	storage.LabelQuerier // The engine never lists labels.
	engine               *promql.Engine
	series               map[string]*promql.Series
}

func newStore() *store {
	return &store{series: map[string]*promql.Series{}, engine: promql.NewEngine(promql.EngineOpts{
		Parser: query.Parser(), MaxSamples: 50_000_000, Timeout: time.Minute, EnableAtModifier: true, EnableNegativeOffset: true,
		NoStepSubqueryIntervalFn: func(int64) int64 { return plan.SubqueryStep.Milliseconds() },
	})}
}

// load adds a series in promtool's notation, such as "1+2x3 _ stale".
func (s *store) load(name, values string, start, step int64) error {
	ls, sequence, err := query.Parser().ParseSeriesDesc(name + " " + values)
	if err != nil {
		return fmt.Errorf("input_series %s: %w", name, err)
	}
	series := model.Series{Labels: model.FromPrometheus(ls)}
	for i, v := range sequence {
		if at := start + int64(i)*step; v.Histogram != nil {
			series.Histograms = append(series.Histograms, model.Histogram{T: at, Data: model.AppendHistogram(nil, v.Histogram)})
		} else if !v.Omitted {
			series.Points = append(series.Points, model.Point{T: at, V: v.Value})
		}
	}
	delete(s.series, string(series.Labels)) // In promtool, a later entry takes the place of an earlier one.
	s.add(series)
	return nil
}

func floatTime(p promql.FPoint) int64     { return p.T }
func histogramTime(p promql.HPoint) int64 { return p.T }

// from returns the position of the first point at or after a time.
func from[P any](points []P, timeOf func(P) int64, t int64) int {
	return sort.Search(len(points), func(i int) bool { return timeOf(points[i]) >= t })
}

// insert keeps the first value for a time, as a shard does.
func insert[P any](points []P, timeOf func(P) int64, p P) []P {
	i := from(points, timeOf, timeOf(p))
	if i < len(points) && timeOf(points[i]) == timeOf(p) {
		return points
	}
	return slices.Insert(points, i, p)
}

func (s *store) add(written model.Series) {
	series := s.series[string(written.Labels)]
	if series == nil {
		series = &promql.Series{Metric: written.Labels.Prometheus()}
		s.series[string(written.Labels)] = series
	}
	for _, p := range written.Points {
		series.Floats = insert(series.Floats, floatTime, promql.FPoint{T: p.T, F: p.V})
	}
	for _, h := range written.Histograms {
		point := promql.HPoint{T: h.T, H: new(histogram.FloatHistogram)}
		_ = model.DecodeHistogram(h.Data, point.H) // It has just been encoded.
		series.Histograms = insert(series.Histograms, histogramTime, point)
	}
}

// Query implements rules.Querier.
func (s *store) Query(ctx context.Context, expr *query.Prepared, at int64) (parser.Value, error) {
	return s.evaluate(ctx, expr.String(), at)
}

// evaluate gives a scalar as a sample without labels.
func (s *store) evaluate(ctx context.Context, expr string, at int64) (promql.Vector, error) {
	q, err := s.engine.NewInstantQuery(ctx, s, nil, expr, time.UnixMilli(at))
	if err != nil {
		return nil, err
	}
	result := q.Exec(ctx) // It is not closed, since that would give its histograms back to a pool.
	if scalar, ok := result.Value.(promql.Scalar); ok {
		return promql.Vector{{T: scalar.T, F: scalar.V}}, nil
	}
	return result.Vector()
}

// Querier implements storage.Queryable.
func (s *store) Querier(_, _ int64) (storage.Querier, error) { return s, nil }

// Close implements storage.Querier.
func (s *store) Close() error { return nil }

// Select implements storage.Querier.
func (s *store) Select(_ context.Context, _ bool, hints *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
	start := int64(math.MinInt64)
	if hints != nil {
		start = hints.Start
	}
	found := &seriesSet{next: -1}
	for _, series := range s.series {
		if !slices.ContainsFunc(matchers, func(m *labels.Matcher) bool { return !m.Matches(series.Metric.Get(m.Name)) }) {
			found.series = append(found.series, promql.Series{
				Metric:     series.Metric,
				Floats:     series.Floats[from(series.Floats, floatTime, start):],
				Histograms: series.Histograms[from(series.Histograms, histogramTime, start):],
			})
		}
	}
	slices.SortFunc(found.series, func(a, b promql.Series) int { return labels.Compare(a.Metric, b.Metric) })
	return found
}

type seriesSet struct {
	series []promql.Series
	next   int
}

func (s *seriesSet) Next() bool                        { s.next++; return s.next < len(s.series) }
func (s *seriesSet) At() storage.Series                { return promql.NewStorageSeries(s.series[s.next]) }
func (s *seriesSet) Err() error                        { return nil }
func (s *seriesSet) Warnings() annotations.Annotations { return nil }
