package pipeline

import (
	"context"

	"github.com/prometheus/prometheus/model/value"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query/buckets"
	"github.com/harborlight/tidemark/internal/query/kernel"
	"github.com/harborlight/tidemark/internal/query/raw"
	"github.com/harborlight/tidemark/internal/shard/chunk"
)

// Rows hold only floats, so a pipeline takes native histograms in four cases: if it sums their rates, as the rows of
// package buckets; if it takes only their counts and sums; if it takes a quantile of each one's rate; and if it asks only when a series has points.

// CanSumHistograms reports whether the pipeline is one for which Histograms may be set: a sum of rates, increases or irates.
func (p *Pipeline) CanSumHistograms() bool {
	return (p.isRate() || p.Window.Func == "irate") && len(p.Stages) == 0 && p.Aggregation.Op == "sum"
}

// MakesFloatsOfHistograms reports whether the pipeline takes native histograms though Histograms is not set.
func (p *Pipeline) MakesFloatsOfHistograms() bool { return p.takesTotals() || p.ignoresValues() }

// TakesRatesOfHistograms reports whether a series of native histograms is for AddHistogramRates.
func (p *Pipeline) TakesRatesOfHistograms() bool {
	return p.Histograms || (p.takesTotals() && p.isRate()) || p.TakesQuantiles()
}

// TakesQuantiles reports whether the pipeline is a quantile of each series' rate, and no more. It takes no floats.
func (p *Pipeline) TakesQuantiles() bool {
	return len(p.Stages) == 1 && p.Stages[0].Op.Func == kernel.HistogramQuantile && (p.isRate() || p.Window.Func == "irate")
}

// OnlyTotals is the K of a sum of histograms that needs only their counts and sums. Earlier releases send the buckets too.
const OnlyTotals = 1

func (p *Pipeline) isRate() bool { return p.Window.Func == "rate" || p.Window.Func == "increase" }

// takesTotals reports whether the first stage makes a float of a histogram, or of its rate.
func (p *Pipeline) takesTotals() bool {
	return len(p.Stages) > 0 && p.Stages[0].Op.TakesHistograms() && (p.isRate() || p.Window.Func == kernel.Latest)
}

// ignoresValues reports whether the result depends only on when each series has points.
func (p *Pipeline) ignoresValues() bool {
	switch p.Window.Func {
	case kernel.Timestamp, "count_over_time", "present_over_time", "ts_of_first_over_time", "ts_of_last_over_time":
		return true
	case kernel.Latest, "first_over_time", "last_over_time":
		if len(p.Stages) > 0 {
			return p.Stages[0].Op.Func == kernel.Exists
		}
		return p.Aggregation.Op == "count" || p.Aggregation.Op == "group"
	}
	return false
}

// AddHistogramRates is AddPoints for a series of native histograms, which has no floats but stale markers.
func (w *Worker) AddHistogramRates(ctx context.Context, series raw.Series, isDelta bool, l model.Labels) (effort int, err error) {
	// One step of all of a histogram's buckets takes about as long as reading so many floats.
	const effortPerStep = 20
	if w.splitter == nil {
		grid, _ := w.run.InputGrid()
		w.splitter = buckets.NewSplitter(w.run.Window, grid, w.run.memory.Grow)
	}
	w.splitter.OfDeltas = isDelta
	w.effort = effortPerStep * max(len(w.row), len(series.Histograms))
	w.metric, w.nameless = kernel.SplitMetric(l, w.metric[:0], w.nameless[:0])
	// The mark keeps this metric apart from one of floats that has the same name.
	w.metric = model.AppendLabel(w.metric, buckets.LayoutLabel, "any")
	if !w.run.Histograms {
		if op := w.run.Stages[0].Op; w.run.TakesQuantiles() {
			err = w.splitter.Quantile(ctx, series, op.Arg, w.row)
		} else {
			err = w.splitter.Totals(ctx, series, op, w.row)
		}
		if err == nil && !kernel.Empty(w.row) {
			w.metrics.Add(w.metric)
			err = w.runStages(ctx, 1, w.nameless, w.row)
		}
		return w.effort, err
	}
	// The labels that the sum drops are dropped once, and not for each bucket.
	w.nameless = w.run.Aggregation.Append(w.nameless[:0], w.nameless)
	grouped := len(w.nameless)
	err = w.splitter.Split(ctx, series, w.run.Aggregation.K == OnlyTotals, func(part model.Labels, row []float64) error {
		if kernel.Empty(row) {
			return nil
		}
		w.metrics.Add(w.metric)
		w.nameless = append(w.nameless[:grouped], part...)
		return w.runStages(ctx, 0, w.nameless, row)
	})
	return w.effort, err
}

// AddHistograms is AddPoints for a series with native histograms, in a pipeline that takes no rates of them.
func (w *Worker) AddHistograms(ctx context.Context, series raw.Series, labels func() model.Labels) (effort int, err error) {
	points := &w.flattened
	points.Reset()
	switch p := w.run.Pipeline; {
	case !p.MakesFloatsOfHistograms() || len(series.Skipped) > 0:
		return 0, kernel.ErrNeedsEngine
	case series.Pair == nil:
		series.AddTo(points)
	case p.ignoresValues():
		for _, half := range series.Pair.Halves {
			flatten(half, kernel.Op{Func: kernel.HistogramCount}) // The choice between halves goes by the count too.
		}
		return w.AddPoints(ctx, Points{Pair: series.Pair}, labels)
	default:
		grid, _ := p.InputGrid()
		minT, maxT := p.Window.Span(grid)
		series.Pair.Instants(minT, maxT, points)
	}
	if w.run.ignoresValues() {
		flatten(points, kernel.Op{Func: kernel.HistogramCount})
		return w.AddPoints(ctx, Points{T: points.T, V: points.V}, labels)
	}
	kernel.Fill(points.V, kernel.Absent())
	flatten(points, w.run.Stages[0].Op)
	if w.effort, err = w.window.Evaluate(points.T, points.V, w.row); err == nil && !kernel.Empty(w.row) {
		err = w.runStages(ctx, 1, w.dropName(labels()), w.row)
	}
	return w.effort, err
}

// flatten replaces each histogram by what an op makes of it. A stale marker stays one.
func flatten(points *chunk.Points, op kernel.Op) {
	for i, data := range points.H {
		if data == nil {
			continue
		}
		v := model.HistogramSum(data)
		if !value.IsStaleNaN(v) {
			v = op.OfHistogram(model.HistogramCount(data), v)
		}
		points.V[i], points.H[i] = v, nil
	}
	points.H = points.H[:0]
}
