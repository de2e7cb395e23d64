package scan

import (
	"slices"

	"github.com/harborlight/tidemark/internal/query/kernel"
	"github.com/harborlight/tidemark/internal/shard/downsample"
)

// Answers are estimated from downsampled points only for long ranges, in which an hour is a few pixels.
// A dashboard of 30 days across a wide screen has a step of 20 minutes.
const (
	minEstimatedStep = 20 * 60 * 1000
	minEstimatedSpan = 7 * 24 * 60 * 60 * 1000
)

// need says what a task needs of downsampled points. Unless they give exactly the result that raw
// points would, it also returns the Estimator that they must pass through.
func (q *Request) need(t *Task) (downsample.Need, *downsample.Estimator) {
	if q.Raw || q.Background || t.Kind != Pipeline || t.Tags != nil {
		return downsample.Raw, nil
	}
	grid, _ := t.Pipeline.InputGrid()
	window := t.Pipeline.Window
	if need := exactNeed(grid, window); need != downsample.Raw {
		return need, nil
	}
	need := estimatedNeed(grid, window)
	if need == downsample.Raw {
		return need, nil
	}
	windows := downsample.Windows{End: grid.Start - window.Offset, Range: window.Range, Step: grid.Step, Count: grid.Count}
	return need, &downsample.Estimator{Windows: windows, Counter: need == downsample.Resets}
}

// Estimates reports whether some task's result is an estimate, if it is made from downsampled points.
func (q *Request) Estimates() bool {
	return slices.ContainsFunc(q.Tasks, func(t Task) bool {
		_, estimator := q.need(&t)
		return estimator != nil
	})
}

func exactNeed(grid kernel.Grid, window kernel.Window) downsample.Need {
	end := grid.Start - window.Offset
	if grid.Count < 2 || grid.Step%downsample.Resolution != 0 || !downsample.IsBoundary(end) {
		return downsample.Raw
	}
	if window.LooksBack() || window.Func == "last_over_time" || window.Func == "present_over_time" {
		return downsample.Values // These look only at the newest point.
	}
	if !downsample.IsBoundary(end - window.Range) {
		return downsample.Raw
	}
	switch window.Func {
	case "rate", "increase", "resets":
		return downsample.Resets
	case "delta", "min_over_time", "max_over_time", "count_over_time", "first_over_time":
		return downsample.Values
	}
	return downsample.Raw
}

func estimatedNeed(grid kernel.Grid, window kernel.Window) downsample.Need {
	if grid.Step < minEstimatedStep || grid.At(grid.Count-1)-grid.Start < minEstimatedSpan {
		return downsample.Raw
	}
	switch window.Func {
	case "rate", "increase", "resets":
		return downsample.Resets
	case kernel.Latest, "last_over_time", "present_over_time", "count_over_time":
		return downsample.Values
	case "min_over_time", "max_over_time":
		// Only each hour's extremes are known. Most shorter windows would have none, and be too mild.
		if window.Range >= downsample.Resolution {
			return downsample.Values
		}
	}
	return downsample.Raw
}
