package pipeline

import (
	"context"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query/buckets"
	"github.com/harborlight/tidemark/internal/query/kernel"
)

// CanSumHistograms reports whether the pipeline is one for which Histograms may be set: a sum of rates or increases.
func (p *Pipeline) CanSumHistograms() bool {
	return (p.Window.Func == "rate" || p.Window.Func == "increase") && len(p.Stages) == 0 && p.Aggregation.Op == "sum"
}

// AddHistograms is AddPoints for a series of native histograms, in a pipeline that takes them.
func (w *Worker) AddHistograms(ctx context.Context, series buckets.Series, l model.Labels) (effort int, err error) {
	// One step of Prometheus's function takes about as long as reading so many floats.
	const effortPerStep = 100
	if w.splitter == nil {
		w.splitter = buckets.NewSplitter(w.run.Window, w.run.Grid, w.run.memory.Grow)
	}
	metric, nameless := kernel.SplitMetric(l, nil, nil)
	// The mark keeps this metric apart from one of floats that has the same name.
	metric = model.AppendLabel(metric, buckets.LayoutLabel, "any")
	err = w.splitter.Split(ctx, series, func(part model.Labels, row []float64) error {
		w.metrics.Add(metric)
		w.nameless = append(append(w.nameless[:0], nameless...), part...)
		return w.runStages(ctx, 0, w.nameless, row)
	})
	return effortPerStep * w.run.Grid.Count, err
}
