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
	windows := x.openWindows(t, set)
	if windows != nil {
		defer windows.Close()
	}
	err = x.visitSeries(ctx, set, joining(t, func() (visitor, error) {
		w, err := run.NewWorker()
		_, estimator := x.need(t)
		return &pipelineVisitor{Worker: w, estimator: estimator, task: t, x: x, windows: windows}, err
	}))
	if err != nil {
		return nil, err
	}
	defer func() { x.finished = append(x.finished, run.Buffers()...) }()
	return run.Finish(ctx, set.Len())
}

// pipelineVisitor takes each series through a pipeline.
type pipelineVisitor struct {
	*pipeline.Worker
	x         *execution
	task      *Task
	estimator *downsample.Estimator // nil unless downsampled points need one
	windows   *shard.WindowReader   // nil unless the task is a rule's long window
	// paid is the memory that it has for decoding one series of histograms.
	paid int
}

func (w *pipelineVisitor) visit(ctx context.Context, c *cursor) (effort int, err error) {
	if w.windows.Has(c.index) {
		return w.visitKept(ctx, c)
	}
	s, err := c.series(ctx, w.x, w.task)
	if err != nil {
		return 0, err
	}
	return w.add(ctx, s, c.set.ID(c.index).IsDelta(), c.class(), c.neededLabels)
}

func (w *pipelineVisitor) add(ctx context.Context, s raw.Series, isDelta bool, class uint32, l func() model.Labels) (int, error) {
	points := pipeline.Points{Pair: s.Pair, T: s.T, V: s.V, Skipped: s.Skipped, Class: class}
	switch bytes := decodedHistogramBytes(s); {
	case isDelta && s.Pair != nil && bytes > 0 && w.task.Pipeline.TakesRatesOfHistograms():
		return 0, kernel.ErrNeedsEngine
	case isDelta && bytes == 0:
		return w.AddDeltas(ctx, points, l)
	case bytes > 0 && w.task.Pipeline.TakesRatesOfHistograms():
		return w.addHistogramRates(ctx, s, isDelta, bytes, l())
	case bytes > 0:
		return w.AddHistograms(ctx, s, l)
	}
	if len(s.Skipped) > 0 {
		w.x.downsampled.Store(true)
		if w.estimator != nil {
			points.T, points.V, points.Skipped = w.estimator.Fill(s.T, s.V, s.Skipped)
		}
	}
	return w.AddPoints(ctx, points, l)
}

// decodedHistogramBytes is about the memory that a series' native histograms take once they are decoded.
func decodedHistogramBytes(s raw.Series) (bytes int) {
	// A histogram takes so many bytes, and so many more for each of its encoding.
	const bytesPerPoint, growth = 256, 9
	if s.Pair == nil {
		for _, h := range s.Histograms {
			bytes += bytesPerPoint + growth*len(h.Data)
		}
		return bytes
	}
	for _, half := range s.Pair.Halves {
		bytes += bytesPerPoint*len(half.H) + growth*half.HistogramBytes(0)
	}
	return bytes
}

// hasFloats reports whether a series has floats other than stale markers.
func hasFloats(s raw.Series) bool {
	if s.Pair == nil {
		return slices.ContainsFunc(s.V, kernel.Present)
	}
	for _, half := range s.Pair.Halves {
		for i, v := range half.V {
			if (len(half.H) == 0 || half.H[i] == nil) && kernel.Present(v) {
				return true
			}
		}
	}
	return false
}

func (w *pipelineVisitor) addHistogramRates(ctx context.Context, s raw.Series, isDelta bool, bytes int, l model.Labels) (int, error) {
	// Decoding cannot pause, so a large series is left to the engine.
	const maxBytes = 64 << 20
	if bytes > maxBytes || hasFloats(s) {
		return 0, kernel.ErrNeedsEngine
	}
	if err := w.x.Grow(int64(max(0, bytes-w.paid))); err != nil {
		return 0, err
	}
	w.paid = max(w.paid, bytes)
	return w.AddHistogramRates(ctx, s, isDelta, l)
}
