package rules

import (
	"context"
	"fmt"
	"maps"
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
	Paces rulestate.Paces                 `json:"paces,omitempty"`
}

// A Recording has those fields of a rulestate.Rule.
type Recording struct {
	Since   int64             `json:"since"`
	Results rulestate.Results `json:"results"`
}

// RecordingsOf leaves out the rules that are known to be alerting rules, and those that are retired.
func RecordingsOf(state *rulestate.Group) Recordings {
	all := Recordings{Last: state.Last, Paces: state.Paces, Rules: map[rulestate.RuleKey]Recording{}}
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
	// Recorders returns the rules by which such a group has recorded a metric, each in its newest form as of a time.
	Recorders func(group uint64, metric string, at int64) []*Rule
	// MadeAt returns the earliest time at which such a group may have had one of its recording rules.
	MadeAt func(group uint64, key rulestate.RuleKey) int64
	// EditedAt returns when such a group's newest revision was made.
	EditedAt func(group uint64) int64
	// HadWindow reports whether such a group had a window between two times. That is not known once the catalog has finished a revision of that time.
	HadWindow func(group uint64, after, before int64) (had, known bool)
	// Graph has the groups that those functions know. A window that has waited has an older one.
	Graph *Graph
	// Lateness is how long after a rule has left another may be made, and still be handed its series.
	Lateness time.Duration
}

// SetSuccessors also has the window begin to keep its rules' Results.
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
	for _, id := range w.successors.Graph.Recorders(name) {
		f := w.successors.Graph.flows[id]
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
			retired := !defined && ceases
			if retired {
				r.Since = w.successors.MadeAt(id, key)
			}
			d := debt{group: id, metric: name, end: o.gap.End(), at: at, madeBy: madeBy}
			switch {
			case r.Since > madeBy:
				continue
			case !retired && !r.Results.WorkedBetween(d.end, at):
				return true, nil
			case known.windowAfter(d.end, f.Interval) >= at:
			case retired || known.windowAfter(w.successors.EditedAt(id), f.Interval) >= at:
				// The state has neither the results of a rule that is gone, nor the interval from before an edit.
				if d.lasting, err = w.mayHaveEnded(ctx, store, d, r.Results, known.Paces); err != nil {
					return false, err
				}
			default:
				continue
			}
			if owes, err := w.owesSeries(ctx, store, d); owes || err != nil {
				return owes, err
			}
		}
	}
	return false, nil
}

// mayHaveEnded reports whether a debt's group is taken to have had a window between its two times. If neither the catalog nor its state
// knows, a metric without any series is the only sign that it had none.
func (w *Window) mayHaveEnded(ctx context.Context, store Store, d debt, results rulestate.Results, paces rulestate.Paces) (bool, error) {
	if results.From > d.end {
		return true, nil // Its rule's first result was in such a window.
	}
	if had, known := w.successors.HadWindow(d.group, d.end, d.at); known {
		return had, nil
	}
	// A rule that is gone has no results to show that it was there for that window.
	if had, known := paces.HadWindow(d.end, d.at); known && results.From != 0 {
		return had, nil
	}
	stored, err := newestOf(ctx, store, d.metric, d.at)
	if err != nil && !isFault(err) {
		return false, err
	}
	return len(stored) > 0, nil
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
	// madeBy is the latest time at which a rule could be made, and be handed the gap's series.
	madeBy int64
	// lasting leaves out the series that it would not record at the later time, since it may have had a window that ended them.
	lasting bool
}

// owesSeries reports whether there is any. It tells a slow rule that takes over at its next window from one that only shares the metric.
// If a query fails by its own fault, there may be.
func (w *Window) owesSeries(ctx context.Context, store Store, d debt) (bool, error) {
	if owes, asked := w.debts[d]; asked {
		return owes, nil
	}
	owed, err := w.owedSeries(ctx, store, d)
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

// owedSeries evaluates each rule by itself, since one that gives nothing says nothing of the others.
func (w *Window) owedSeries(ctx context.Context, store Store, d debt) (map[string]bool, error) {
	owed := map[string]bool{}
	for _, r := range w.successors.Recorders(d.group, d.metric, max(d.at, d.madeBy)) {
		if until, ceases := w.successors.Graph.flows[d.group].until[r.Key]; ceases && until <= d.at {
			continue
		}
		series, err := seriesOf(ctx, store, []*Rule{r}, d.end)
		if err == nil && d.lasting {
			var later map[string]bool
			later, err = seriesOf(ctx, store, []*Rule{r}, d.at)
			maps.DeleteFunc(series, func(ls string, _ bool) bool { return !later[ls] })
		}
		if err != nil {
			return nil, err
		}
		maps.Copy(owed, series)
	}
	return owed, nil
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
	if id == w.state.GroupID() {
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
