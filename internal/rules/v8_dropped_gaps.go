package rules

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/query"
)

// A DroppedGap is the gap of a recording rule that has left its group, with the fields of catalog.DroppedGap.
type DroppedGap struct {
	Metric, Hashes                    string
	From, To, Cause, Result, Interval int64
	Derived                           bool
}

// ShortOutput returns the gap as readers need it. It belongs to no group, and so to no circle of groups.
func (d DroppedGap) ShortOutput() ShortOutput {
	return ShortOutput{
		name: d.Metric, recording: true, interval: time.Duration(d.Interval) * time.Millisecond,
		gap: rulestate.Gap{From: d.From, To: d.To, Cause: d.Cause, Result: d.Result}, derived: d.Derived, dropped: true,
	}
}

// MergedOutput is ShortOutput for a gap that stands for those of many metrics.
func (d DroppedGap) MergedOutput(covers func(metric string) bool) ShortOutput {
	o := d.ShortOutput()
	o.name, o.covers = "a recording rule that has left its group", covers
	if o.gap.Cause == o.gap.To-longestHold.Milliseconds() {
		o.gap.Cause++ // That cause would tell readers that it lacks nothing.
	}
	return o
}

// Ceases reports whether only superseded revisions of a group have a recording rule.
func (g *Graph) Ceases(id uint64, key rulestate.RuleKey) bool {
	_, ceases := g.flows[id].until[key]
	return ceases
}

// prolonged returns the gap of a rule that has left its group as it is if nothing has replaced its last points by the oldest time that
// a selector reads. It reports false if that would make no difference to the window.
func (g *Graph) prolonged(o ShortOutput, s selector, window int64) (_ ShortOutput, matters bool) {
	oldest := window - s.back.Milliseconds()
	if oldest > o.gap.To+lookback.Milliseconds() || o.gap.Result > o.gap.End() || o.affects(s, window) || !(o.dropped || g.Ceases(o.rule.Group, o.rule.Key)) {
		return o, false
	}
	o.gap.Failed = oldest
	return o, o.affects(s, window)
}

// prolongLeftGaps extends the gaps of rules that have left their groups to the times at which a rule still sees their last points.
// A successor takes over their series, but it may fail or begin later, and has no gap of its own to say so. So the points are asked.
func (w *Window) prolongLeftGaps(ctx context.Context, store Store, r *Rule) error {
	for i := range w.dependencyGaps {
		for _, s := range r.reads {
			o, matters := w.out.graph.prolonged(w.dependencyGaps[i], s, w.state.Next)
			if !matters {
				continue
			}
			// If the metric is too large to ask, the points may be there.
			seen, err := w.seesLastPoints(ctx, store, o, s)
			if err != nil && !isFault(err) {
				return err
			}
			if seen || err != nil {
				w.dependencyGaps[i] = o
			}
		}
	}
	return nil
}

// seesLastPoints reports whether a prolonged gap's last points are still the newest at its end. If all series were left out
// there are none. It then lasts until a successor has some, since nothing else tells that it works.
func (w *Window) seesLastPoints(ctx context.Context, store Store, o ShortOutput, s selector) (bool, error) {
	// The To of a dropped gap includes the windows in which its rule failed, so its last points may be as early as its cause.
	name, from, to := o.name, max(o.gap.From, o.gap.Cause), o.gap.To
	if o.covers != nil {
		name, from = s.name, o.gap.From
	}
	if o.gap.Result != 0 {
		from, to = o.gap.Result, o.gap.Result
	}
	if name == "" {
		return true, nil
	}
	metric := fmt.Sprintf("{__name__=%q}", name)
	text := fmt.Sprintf("count(timestamp(%s) >= %.3f <= %.3f)", metric, float64(from)/1000, float64(to)/1000)
	succeeded := slices.ContainsFunc(w.out.graph.records[name], func(id uint64) bool { return id != o.rule.Group })
	if succeeded && o.gap.End() <= o.gap.Cause+lookback.Milliseconds() {
		text += " or absent(" + metric + ")"
	}
	expr, err := query.Prepare(text)
	if err != nil {
		return false, fault{err}
	}
	vector, err := instant(ctx, store, expr, o.gap.End())
	return len(vector) > 0, err
}

// DroppedGaps names the gaps of recording rules that have left a group.
func (g *Graph) DroppedGaps(id uint64, gaps map[rulestate.RuleKey]rulestate.Gap) (dropped []DroppedGap) {
	if len(gaps) == 0 {
		return nil
	}
	f := g.flows[id]
	derived := g.readsRules(f.reads)
	for i, name := range f.records {
		if latest, ok := gaps[f.keys[i]]; ok {
			for gap := range latest.All {
				dropped = append(dropped, DroppedGap{
					Metric: name, From: gap.From, To: gap.End(), Cause: gap.Cause, Result: gap.Result, Interval: f.Interval.Milliseconds(), Derived: derived,
				})
			}
		}
	}
	return dropped
}

// Reads reports whether a group may read an output.
func (g *Graph) Reads(id uint64, o ShortOutput) bool {
	return slices.ContainsFunc(g.flows[id].reads, o.isSeenBy)
}

// HasRecorder reports whether the group has a recording rule with a key.
func (f Flow) HasRecorder(key rulestate.RuleKey) bool {
	return slices.Contains(f.keys[:len(f.records)], key)
}
