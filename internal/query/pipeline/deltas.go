package pipeline

import (
	"context"
	"time"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query/kernel"
)

// AddDeltas is AddPoints for a series whose points are changes, and not running totals. Its increase over a window
// is the sum of the window's points. Package promengine does the same for the queries that it evaluates.
func (w *Worker) AddDeltas(ctx context.Context, t []int64, v []float64, labels func() model.Labels) (effort int, err error) {
	window := w.run.Window
	switch {
	case window.Func == "irate":
		return 0, kernel.ErrNeedsEngine
	case window.Func != "rate" && window.Func != "increase":
		return w.AddPoints(ctx, t, v, labels)
	}
	if w.deltaSums == nil {
		grid, _ := w.run.InputGrid()
		w.deltaSums = kernel.NewWindowEvaluator(kernel.Window{Func: "sum_over_time", Range: window.Range, Offset: window.Offset}, grid)
	}
	w.effort, err = w.deltaSums.Evaluate(t, v, w.row)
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
