package scan

import (
	"context"
	"slices"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query/kernel"
	"github.com/harborlight/tidemark/internal/query/pipeline"
	"github.com/harborlight/tidemark/internal/query/raw"
	"github.com/harborlight/tidemark/internal/shard"
	"github.com/harborlight/tidemark/internal/shard/downsample"
)

func (x *execution) runPipeline(ctx context.Context, t *Task) (pieces, error) {
	set, err := x.selectSeries(ctx, t)
	if err != nil {
		return nil, err
	}
	defer set.Close()
	switch {
	case set.Len() == 0:
		return nil, nil
	case t.DeferAbove > 0 && set.Len() > t.DeferAbove:
		return pieces{pipeline.DeferredResult(set.Len())}, nil
	}
	run, err := pipeline.NewRun(ctx, t.Pipeline, x)
	if err != nil {
		return nil, err
	}
	if t.Split != (SplitSteps{}) {
		run.Mask = t.Split.clear
	}
	err = x.visitSeries(ctx, set, func() (visitor, error) {
		w, err := run.NewWorker()
		_, estimator := x.need(t)
		return &pipelineVisitor{Worker: w, estimator: estimator, histograms: t.Pipeline.Histograms, x: x}, err
	})
	if err != nil {
		return nil, err
	}
	return run.Finish(ctx, set.Len())
}

// pipelineVisitor takes each series through a pipeline.
type pipelineVisitor struct {
	*pipeline.Worker
	x          *execution
	histograms bool                  // whether the pipeline takes them
	estimator  *downsample.Estimator // nil unless downsampled points need one
	// paid is the memory that it has for decoding one series of histograms.
	paid int
}

func (w *pipelineVisitor) visit(ctx context.Context, c *cursor) (effort int, err error) {
	samples, err := c.points(ctx)
	if err != nil {
		return 0, err
	}
	w.x.withholdJunctions(samples)
	if c.set.ID(c.index).IsDelta() {
		if len(samples.Histograms) > 0 {
			return 0, kernel.ErrNeedsEngine
		}
		return w.AddDeltas(ctx, samples.T, samples.V, c.labels)
	}
	if len(samples.Histograms) > 0 {
		return w.visitHistograms(ctx, samples, c.labels())
	}
	if samples.ChangesHalves() {
		return w.visitPair(ctx, samples, c.labels)
	}
	if len(samples.Skipped) > 0 {
		w.x.downsampled.Store(true)
		if w.estimator != nil {
			t, v, skipped := w.estimator.Fill(samples.T, samples.V, samples.Skipped)
			return w.AddDownsampled(ctx, t, v, skipped, c.labels)
		}
	}
	return w.AddDownsampled(ctx, samples.T, samples.V, samples.Skipped, c.labels)
}

func (x *execution) withholdJunctions(samples *shard.Samples) {
	if len(samples.Junctions) > 0 && x.WithoutJunctions {
		samples.ForgetJunctions()
	}
}

// visitPair takes a series of floats that changes halves.
func (w *pipelineVisitor) visitPair(ctx context.Context, samples *shard.Samples, labels func() model.Labels) (effort int, err error) {
	pair, err := raw.Pair(samples)
	if err != nil {
		return 0, err
	}
	return w.AddPair(ctx, samples.T, samples.V, pair, labels)
}

func (w *pipelineVisitor) visitHistograms(ctx context.Context, samples *shard.Samples, l model.Labels) (effort int, err error) {
	// A decoded histogram takes so many bytes, and so many more for each of its encoding. Decoding cannot pause, so a large series is left to the engine.
	const bytesPerPoint, growth, maxBytes = 256, 9, 64 << 20
	bytes := 0
	for _, h := range samples.Histograms {
		bytes += bytesPerPoint + growth*len(h.Data)
	}
	for _, half := range samples.Halves {
		for _, h := range half.Histograms {
			bytes += bytesPerPoint + growth*len(h.Data)
		}
	}
	if !w.histograms || bytes > maxBytes || slices.ContainsFunc(samples.V, kernel.Present) {
		return 0, kernel.ErrNeedsEngine
	}
	if err := w.x.Grow(int64(max(0, bytes-w.paid))); err != nil {
		return 0, err
	}
	w.paid = max(w.paid, bytes)
	points, err := raw.Histograms(samples)
	if err != nil {
		return 0, err
	}
	pair, err := raw.Pair(samples)
	if err != nil {
		return 0, err
	}
	return w.AddHistograms(ctx, points, pair, l)
}
