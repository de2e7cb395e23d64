package pipeline

import (
	"context"
	"time"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query/kernel"
	"github.com/harborlight/tidemark/internal/shard/pair"
)

// Points are the floats of a series: its halves if it is a pair, and otherwise T and V.
type Points struct {
	Pair *pair.Pair
	T    []int64
	V    []float64
	// Skipped is empty, or counts the points that downsampling has left out before each.
	Skipped []int64
	// Class may be set only if the pipeline has NeededLabels.
	Class uint32
}

func (p Points) evaluate(ctx context.Context, window *kernel.WindowEvaluator, row []float64) (effort int, err error) {
	if p.Pair != nil {
		return window.EvaluatePair(ctx, p.Pair, row)
	}
	return window.EvaluateDownsampled(p.T, p.V, p.Skipped, row)
}

// AddPoints takes a series' points, which it may change. It asks for the labels only if it needs them.
// It returns the effort taken, in units of about one point read.
func (w *Worker) AddPoints(ctx context.Context, p Points, labels func() model.Labels) (effort int, err error) {
	if p.Pair == nil && len(p.T) == 0 {
		return 0, nil
	}
	w.effort, err = p.evaluate(ctx, w.window, w.row)
	if err != nil || kernel.Empty(w.row) {
		return w.effort, err
	}
	var l model.Labels
	if w.run.indexes == nil {
		w.class = p.Class // A join needs the labels of each series.
	}
	if w.knownPlace() == nil {
		l = labels()
	}
	if !w.run.Window.KeepsName() {
		l = w.dropName(l)
	}
	err = w.runStages(ctx, 0, l, w.row)
	w.class = 0
	return w.effort, err
}

// AddDeltas is AddPoints for a series whose points are changes, and not running totals. Its increase over a window
// is the sum of the window's points. Package promengine does the same for the queries that it evaluates.
func (w *Worker) AddDeltas(ctx context.Context, p Points, labels func() model.Labels) (effort int, err error) {
	window := w.run.Window
	switch {
	case window.Func == "irate" && (p.Pair != nil || len(p.T) > 0):
		return 0, kernel.ErrNeedsEngine
	case window.Func != "rate" && window.Func != "increase":
		return w.AddPoints(ctx, p, labels)
	}
	if w.deltaSums == nil {
		grid, _ := w.run.InputGrid()
		w.deltaSums = kernel.NewWindowEvaluator(kernel.Window{Func: "sum_over_time", Range: window.Range,
			Offset: window.Offset}, grid)
	}
	w.effort, err = p.evaluate(ctx, w.deltaSums, w.row)
	if err != nil || kernel.Empty(w.row) {
		return w.effort, err
	}
	for i, sum := range w.row {
		if window.Func == "rate" && kernel.Present(sum) {
			w.row[i] = sum / (time.Duration(window.Range) * time.Millisecond).Seconds()
		}
	}
	err = w.runStages(ctx, 0, w.dropName(labels()), w.row)
	return w.effort, err
}
