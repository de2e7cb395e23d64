package rules

import (
	"context"
	"slices"
	"time"

	"github.com/prometheus/prometheus/promql"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query"
)

// A recorder adds up deltas over its interval, so that each is in one window. A new interval, or a move to another group,
// leaves a *seam*: two windows that are not an interval apart. The window after it adds up the deltas since the one before.

// queryRecorder is query for a recording rule, whose window may follow a seam.
func (w *Window) queryRecorder(ctx context.Context, store Store, r *Rule) (promql.Vector, error) {
	vector, err := w.query(ctx, store, r)
	since := time.Duration(w.state.Next-w.previousWindow(r)) * time.Millisecond
	isDelta := func(s promql.Sample) bool { return s.Metric.Has(model.TemporalityLabel) }
	if err != nil || since == w.group.Interval || r.setsTemporality() || !slices.ContainsFunc(vector, isDelta) {
		return vector, err
	}
	expr, _ := query.Parse(r.Expr.String()) // It was parsed with its group.
	return instant(ctx, store, query.PrepareRecorded(r.Expr.String(), expr, since), w.state.Next)
}

// previousWindow returns the last window of a recording rule, in this group or in the one that it has just left.
func (w *Window) previousWindow(r *Rule) int64 {
	usual := w.state.Next - w.group.Interval.Milliseconds()
	if len(w.state.Rule(r.Key).Outputs) > 0 {
		// Windows that are further apart come from a wrong date.
		if w.state.Last < w.state.Next && w.state.Last > usual-longestHold.Milliseconds() {
			return w.state.Last
		}
		return usual
	}
	for _, id := range w.out.graph.records[r.Name] {
		f := w.out.graph.flows[id]
		if until, ends := f.until[r.Key]; ends && id != w.state.GroupID() && usual < until && until <= w.state.Next {
			return (&Group{Interval: f.Interval}).WindowFrom(id, until) - f.Interval.Milliseconds()
		}
	}
	return usual
}
