package scan

import "github.com/harborlight/tidemark/internal/shard/downsample"

// need says what a task needs of downsampled points. It is Raw unless they give exactly the same result.
func (q *Request) need(t *Task) downsample.Need {
	if q.Raw || q.Background || t.Kind != Pipeline {
		return downsample.Raw
	}
	grid, _ := t.Pipeline.InputGrid()
	window := t.Pipeline.Window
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
