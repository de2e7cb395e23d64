package scan

import (
	"context"

	"github.com/harborlight/tidemark/internal/query/pipeline"
	"github.com/harborlight/tidemark/internal/query/raw"
	"github.com/harborlight/tidemark/internal/shard"
	"github.com/harborlight/tidemark/internal/shard/outline"
)

// shortRange is the longest window that is not worth keeping. See journal/rules-that-keep-their-windows.md.
const shortRange = 60_000

// runOf returns the neighbouring points of which a function needs only the ends and their number, or 0 if it needs all.
func runOf(function string) outline.Run {
	switch function {
	case "rate", "increase", "resets":
		return outline.Rising
	case "changes":
		return outline.Level
	case "delta", "count_over_time", "present_over_time", "first_over_time", "last_over_time", "ts_of_last_over_time":
		return outline.Any
	}
	return 0
}

// openWindows returns nil unless the task is a long window of a rule, and that can be kept.
func (x *execution) openWindows(t *Task, set *shard.Set) *shard.WindowReader {
	window := t.Pipeline.Window
	what := shard.Repeated{Group: x.Group, Range: window.Range, Offset: window.Offset, Run: runOf(window.Func)}
	if x.Group == 0 || x.tenant == nil || !x.Background || what.Run == 0 || what.Range <= shortRange || t.Tags != nil {
		return nil
	}
	grid, _ := t.Pipeline.InputGrid()
	spread := grid.At(grid.Count-1) - grid.Start
	if minT, maxT := window.Span(grid); minT != t.MinT || maxT != t.MaxT || spread >= window.Range {
		return nil
	}
	what.Revision = x.tenant.Revision
	// An early pass may be ahead of its group, which must still find the outlines of its own last window.
	return x.cfg.Windows.Open(set, what, spread, x.Outlook == nil)
}

func (w *pipelineVisitor) visitKept(ctx context.Context, c *cursor) (effort int, _ error) {
	s := &c.samples
	leftOut, err := w.windows.Read(ctx, c.index, s)
	if err != nil {
		return 0, err
	}
	c.read += len(s.T) + len(s.Histograms)
	c.kept += leftOut
	if len(s.Histograms) > 0 {
		return w.add(ctx, raw.Series{Samples: s}, false, 0, c.neededLabels)
	}
	return w.AddPoints(ctx, pipeline.Points{T: s.T, V: s.V, Skipped: s.Skipped, Class: c.class()}, c.neededLabels)
}
