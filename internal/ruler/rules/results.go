package rules

import (
	"context"
	"fmt"
	"time"

	"github.com/prometheus/prometheus/promql"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/query"
)

// When a recording rule leaves its group, its series go on for five minutes, unless the other rules of its metric replace or end them.
// A series that was left out would have done so too, but has no point to show it. So each recording rule keeps when it has had results.

// Recordings are what a group's state says of its recording rules.
type Recordings struct {
	// Last is the group's last window.
	Last  int64                           `json:"last"`
	Rules map[rulestate.RuleKey]Recording `json:"rules"`
}

// A Recording has those fields of a rulestate.Rule.
type Recording struct {
	Since   int64             `json:"since"`
	Results rulestate.Results `json:"results"`
}

// RecordingsOf leaves out the rules that are known to be alerting rules, and those that are retired.
func RecordingsOf(state *rulestate.Group) Recordings {
	all := Recordings{Last: state.Last, Rules: map[rulestate.RuleKey]Recording{}}
	for _, r := range state.Rules {
		if r.Name == 0 && !r.Retired {
			all.Rules[r.Key] = Recording{r.Since, r.Results}
		}
	}
	return all
}

// Successors tell a window of the rules that may take over from one that has left its group.
type Successors struct {
	// Of returns those of a group that the window depends on, as of that window or later.
	Of func(ctx context.Context, group uint64) (Recordings, error)
	// Recorders returns the rules by which such a group now records a metric.
	Recorders func(group uint64, metric string) []*Rule
	// Lateness is how long after a rule has left another may be made, and still be handed its series.
	Lateness time.Duration
}

// SetSuccessors also lets the window write what release.KnownResults has added. It must not be called before that version.
func (w *Window) SetSuccessors(s Successors) { w.successors = &s }

// awaitsSuccessor reports whether a rule that may have been handed the series of a gap has had no result between the gap's end and a time.
func (w *Window) awaitsSuccessor(ctx context.Context, store Store, o ShortOutput, s selector, at int64) (bool, error) {
	if w.successors == nil || at > max(o.gap.Cause, o.gap.Result)+lookback.Milliseconds() {
		return false, nil
	}
	name := o.name
	if o.covers != nil {
		name = s.name
	}
	madeBy := o.gap.End() + (o.interval + w.successors.Lateness).Milliseconds()
	for _, id := range w.out.graph.Recorders(name) {
		f := w.out.graph.flows[id]
		for i, key := range f.keys[:len(f.records)] {
			until, ceases := f.until[key]
			if f.records[i] != name || (ceases && until <= at) || o.rule == (rulestate.RuleID{Group: id, Key: key}) {
				continue
			}
			known, err := w.recordingsOf(ctx, id)
			if err != nil {
				return false, err
			}
			r, defined := known.Rules[key]
			if !defined && !ceases {
				r.Since = known.Last // The group has yet to come to the revision that adds it.
			}
			switch {
			case r.Since > madeBy:
			case !r.Results.WorkedBetween(o.gap.End(), at):
				return true, nil
			case known.windowAfter(o.gap.End(), f.Interval) >= at:
				if owes, err := w.owesSeries(ctx, store, debt{id, name, o.gap.End(), at}); owes || err != nil {
					return owes, err
				}
			}
		}
	}
	return false, nil
}

// windowAfter returns the first window after a time, of a group with the given interval.
func (r Recordings) windowAfter(t int64, interval time.Duration) int64 {
	step := max(interval.Milliseconds(), 1)
	return t + 1 + ((r.Last-t-1)%step+step)%step
}

// A debt is what a group would have recorded of a metric at a gap's end, and is not stored at a later time.
type debt struct {
	group   uint64
	metric  string
	end, at int64
}

// owesSeries reports whether there is any. It tells a slow rule that takes over at its next window from one that only shares the metric.
// If a query fails by its own fault, there may be.
func (w *Window) owesSeries(ctx context.Context, store Store, d debt) (bool, error) {
	if owes, asked := w.debts[d]; asked {
		return owes, nil
	}
	owed, err := seriesOf(ctx, store, w.successors.Recorders(d.group, d.metric), d.end)
	if len(owed) > 0 {
		var stored promql.Vector
		stored, err = newestOf(ctx, store, d.metric, d.at)
		for _, s := range stored {
			delete(owed, string(model.FromPrometheus(s.Metric)))
		}
	}
	if err != nil && !isFault(err) {
		return false, err
	}
	w.debts[d] = len(owed) > 0 || err != nil
	return w.debts[d], nil
}

func newestOf(ctx context.Context, store Store, metric string, at int64) (promql.Vector, error) {
	expr, err := query.Prepare(fmt.Sprintf("{__name__=%q}", metric))
	if err != nil {
		return nil, fault{err}
	}
	return instant(ctx, store, expr, at)
}

// recordingsOf asks each group once for all of the window's rules.
func (w *Window) recordingsOf(ctx context.Context, id uint64) (known Recordings, err error) {
	if known, asked := w.recordings[id]; asked {
		return known, nil
	}
	if id == w.state.ID {
		known = RecordingsOf(w.state)
	} else if known, err = w.successors.Of(ctx, id); err != nil {
		return known, err
	}
	w.recordings[id] = known
	return known, nil
}

// withResult returns a rule's gap with its Result as of this window.
func (w *Window) withResult(r *Rule, gap rulestate.Gap) rulestate.Gap {
	mends := gap.End() < w.state.Next && gap.Result <= gap.End() && w.recorded[r]
	if w.successors == nil || !r.Recording || (gap.End() != w.state.Next && !mends) {
		return gap
	}
	before := w.state.Rule(r.Key)
	switch results := before.Results.With(w.state.Last, w.state.Next, true); {
	case w.recorded[r]:
		gap.Result = w.state.Next
	case results.To != 0:
		gap.Result = results.To
	case len(before.Outputs) == 0:
		gap.Result = gap.From - 1 // It has no last points, so any earlier time will do.
	}
	return gap
}
