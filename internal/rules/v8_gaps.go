package rules

import (
	"cmp"
	"slices"
	"time"

	"github.com/harborlight/tidemark/internal/partition/rulestate"
)

// When a tenant is far over max_series, even the new series that other rules read are left out. A rule
// that read such an output would miss a breach, or see an absence that is not real. So the windows in
// which a rule's output was short are kept in its state, as its gap. While a rule can see another's gap,
// it shows an error and has a gap of its own. If it is an alerting rule, its alerts stay as they were,
// unless each of them depends only on series of its own. Those that are stored are then judged as usual. See also left_out.go.

const (
	// longestHold is how long after the last series was left out its gap can still suspend a rule. Without it, a range
	// of a month would be suspended for a month, and rules that read each other for ever. See old_gaps.go for what follows.
	longestHold = time.Hour
	// gapMemory is how long a gap is extended rather than replaced, for the sake of readers that are behind.
	gapMemory = 24 * time.Hour
	// maxEarlierGaps bounds those that a rule keeps beside its latest. With a day between each two, an offset of a week sees each apart.
	maxEarlierGaps = 7
)

// A ShortOutput is a rule that has a gap, as other rules need to know it.
type ShortOutput struct {
	rule      rulestate.RuleID
	name      string
	recording bool
	interval  time.Duration
	// gap is one of the rule's, without its Earlier.
	gap rulestate.Gap
	// derived says that the rule may read others, so that what it did store may be wrong.
	derived bool
	// dropped says that the rule has left its group, so that the graph may not know its metric for a recorded one.
	dropped bool
	// covers, if set, says which metrics the gap may be of. The name is then only for errors.
	covers func(metric string) bool
}

// isSeenBy reports whether a selector may read the series that have the gap.
func (o ShortOutput) isSeenBy(s selector) bool {
	if o.covers != nil {
		return s.name == "" || o.covers(s.name)
	}
	return s.sees(o.name, o.recording)
}

// onlyLacksSeries reports whether all that the rule did store is right. A gap whose cause lies before its end is not of series that the rule left out.
func (o ShortOutput) onlyLacksSeries() bool {
	return o.recording && !o.derived && !o.dropped && o.gap.Cause == o.gap.To
}

// isWorseThan chooses the gap that a rule's error names, in the same way each time.
func (o ShortOutput) isWorseThan(other ShortOutput) bool {
	return cmp.Or(cmp.Compare(o.gap.Cause, other.gap.Cause), cmp.Compare(other.name, o.name)) > 0
}

// ownOutput names the gap of one of the window's own rules.
func (w *Window) ownOutput(r *Rule, gap rulestate.Gap) ShortOutput {
	return ShortOutput{
		rule: rulestate.RuleID{Group: w.state.GroupID(), Key: r.Key}, name: r.Name, recording: r.Recording,
		interval: w.group.Interval, gap: gap, derived: w.out.graph.readsRules(r.reads),
	}
}

// ShortOutputs names the gaps of a group's rules.
func (g *Graph) ShortOutputs(id uint64, gaps map[rulestate.RuleKey]rulestate.Gap) (short []ShortOutput) {
	if len(gaps) == 0 {
		return nil
	}
	f := g.flows[id]
	derived := g.readsRules(f.reads)
	for i, name := range slices.Concat(f.records, f.alerts) {
		if latest, ok := gaps[f.keys[i]]; ok {
			for gap := range latest.All {
				short = append(short, ShortOutput{
					rule: rulestate.RuleID{Group: id, Key: f.keys[i]}, name: name, recording: i < len(f.records), interval: f.Interval, gap: gap, derived: derived,
				})
			}
		}
	}
	return short
}

// Feeds reports whether a rule may read what a group records.
func (g *Graph) Feeds(id uint64, r *Rule) bool {
	return slices.ContainsFunc(g.flows[id].records, func(name string) bool {
		return slices.ContainsFunc(r.reads, func(s selector) bool { return s.sees(name, true) })
	})
}

// judgesSeriesApart reports whether a series that is left out can change no alert of a rule but its own, even once it is stored.
func (g *Graph) judgesSeriesApart(r *Rule) bool {
	return r.analysis.keepsSeriesApart() && !g.mayOverwriteRecorded(r) &&
		!slices.ContainsFunc(r.reads, func(s selector) bool { return s.back > 0 && g.seesRecorded(s) })
}

// affects reports whether a selector can see the gap from a window. The last short window's output is
// the newest up to and including the next window, since a reader may come first in that one.
func (o ShortOutput) affects(s selector, window int64) bool {
	// The group may have been made faster since. The gap then says when its next window was.
	latest := window - max(o.interval.Milliseconds(), min(o.gap.Interval, o.gap.Result-o.gap.End()))
	return o.gap.From <= window+s.ahead.Milliseconds() &&
		o.gap.End() >= latest-s.back.Milliseconds() &&
		o.gap.Cause >= latest-longestHold.Milliseconds() &&
		o.isSeenBy(s)
}

// SetDependencyGaps tells the window of the gaps in the other groups whose output it may read, and of those that have been dropped.
func (w *Window) SetDependencyGaps(short []ShortOutput) { w.dependencyGaps = short }

// SetGapNames tells the window the Metric for a gap of each recording rule's name, which may be empty.
func (w *Window) SetGapNames(name func(metric string) string) { w.gapName = name }

// noteFailure says in a recording rule's gap that the rule has failed in this window too, if its last points are of that gap and can still be seen.
func (w *Window) noteFailure(r *Rule) {
	at := w.state.Next
	if gap, known := w.gaps[r]; known && gap.End() == w.state.Last && at-gap.To <= lookback.Milliseconds() {
		gap.Failed = at
		w.gaps[r] = gap
	}
}

// noteGap adds this window to a rule's gap. cause is the latest window in which series were left out.
func (w *Window) noteGap(r *Rule, cause int64) {
	at := w.state.Next
	gap, known := w.gaps[r]
	// After a recovery of the catalog, a group may evaluate windows from before a gap that it has taken back.
	ended := !known || at-gap.To > gapMemory.Milliseconds() || at < gap.To
	if r.Recording {
		// Readers count a series' points in a gap, so its windows must be evenly spaced. An edit may have changed that for a while.
		interval := w.group.Interval.Milliseconds()
		if ended || gap.Interval != interval || (gap.Revision != w.state.Revision && at-gap.To > interval) {
			gap = rulestate.Gap{From: at, Interval: interval, Earlier: asEarlier(gap)}
		}
		gap.Revision = w.state.Revision
	} else if ended {
		gap = rulestate.Gap{From: at}
	}
	if r.Recording && w.gapName != nil {
		gap.Metric = cmp.Or(w.gapName(r.Name), gap.Metric)
	}
	gap.To, gap.Failed, gap.Result = at, 0, 0
	gap.Cause = max(gap.Cause, cause)
	w.gaps[r] = gap
}

// asEarlier returns the Earlier of the gap that follows one. None is forgotten: beyond the bound, the oldest two become one.
func asEarlier(gap rulestate.Gap) []rulestate.Gap {
	if gap.IsZero() {
		return nil
	}
	gap.Metric = ""
	all := slices.Collect(gap.All)
	if len(all) <= maxEarlierGaps {
		return all
	}
	first, second := all[0], all[1]
	joined := rulestate.Gap{From: min(first.From, second.From), To: max(first.To, second.To), Cause: max(first.Cause, second.Cause), Fed: max(first.Fed, second.Fed)}
	joined.Failed, joined.Result = max(first.Failed, second.Failed), second.Result
	if first.Revision == second.Revision && first.Interval == second.Interval {
		// Its windows are evenly spaced, so readers can still tell which series have all their points.
		joined.Interval, joined.Revision = second.Interval, second.Revision
	}
	// These two causes would have readers count the points in it, or tell them that it lacks nothing.
	if (joined.Cause == joined.To && joined.Interval == 0) || joined.Cause == joined.To-longestHold.Milliseconds() {
		joined.Cause--
	}
	all[1] = joined
	return all[1:]
}

// checkFailedInputs returns an error if an alerting rule must stay suspended, because an earlier rule of its group has failed in each window since
// series were left out. That rule's last points are short, and a query sees them for a while yet. Its gap must not go on, since it would then
// have windows without points, and so suspend the readers that need only the series which are stored.
// From cluster version 7 on, the gap itself says that to every reader.
func (w *Window) checkFailedInputs(r *Rule) error {
	at := w.state.Next
	if own, held := w.gaps[r]; r.Recording || !held || own.To < w.state.Last {
		return nil
	}
	for _, writer := range w.group.Rules[:w.done] {
		gap, known := w.gaps[writer]
		// A rule that has stored all its series in the last window has no error.
		if !known || !writer.Recording || w.recorded[writer] || w.state.Rule(writer.Key).Error == "" || gap.Cause != gap.To || at-gap.To > lookback.Milliseconds() {
			continue
		}
		o := w.ownOutput(writer, gap)
		goesOn := o.onlyLacksSeries() && w.out.graph.judgesSeriesApart(r)
		o.gap.To = at
		if !goesOn && slices.ContainsFunc(r.reads, func(s selector) bool { return o.affects(s, at) }) {
			w.noteGap(r, gap.Cause)
			return faultf("max_series: the last output of %s lacks series, and that rule now fails, so for now its alerts neither fire nor resolve", clipTo(writer.Name, maxErrorBytes/2))
		}
	}
	return nil
}

// checkInputs returns an error if the rule can see a gap, and then gives the rule a gap of its own. A rule that
// is suspended must not be evaluated.
func (w *Window) checkInputs(r *Rule) (suspended bool, _ error) {
	var worst ShortOutput
	onlyLacksSeries := true
	consider := func(o ShortOutput) {
		if !slices.ContainsFunc(r.reads, func(s selector) bool { return o.affects(s, w.state.Next) }) {
			return
		}
		onlyLacksSeries = onlyLacksSeries && o.onlyLacksSeries()
		if worst.name == "" || o.isWorseThan(worst) {
			worst = o
		}
	}
	for _, o := range w.dependencyGaps {
		consider(o)
	}
	for writer, latest := range w.gaps {
		o := w.ownOutput(writer, latest)
		for o.gap = range latest.All {
			// A rule that reads its own output is not held for having been held.
			if writer != r || o.gap.Cause == latest.To {
				consider(o)
			}
		}
	}
	if worst.name == "" {
		return false, nil
	}
	w.noteGap(r, worst.gap.Cause)
	outcome := "its alerts neither fire nor resolve"
	switch {
	case r.Recording:
		outcome = "what it records may be wrong"
	case onlyLacksSeries && w.out.graph.judgesSeriesApart(r):
		outcome = "it has no alerts for those; its others go on"
	default:
		suspended = true
	}
	name := clipTo(worst.name, maxErrorBytes/2)
	if worst.gap.Cause != worst.gap.To { // The gap does not say which cause it had.
		return suspended, faultf("the output of %s has a gap, after a rule was set aside, a block was lost or max_series was reached, so for now %s", name, outcome)
	}
	return suspended, faultf("max_series: the output of %s lacks series, so until the tenant has room, %s", name, outcome)
}

// keepGaps adds to the changes the gaps that this window has extended, each of whose rules has an error.
func (w *Window) keepGaps() {
	if len(w.gaps) == 0 {
		return
	}
	changeOf := w.indexChanges()
	for _, r := range w.group.Rules {
		gap, ok := w.gaps[r]
		if !ok || gap.End() != w.state.Next {
			continue
		}
		if i, changed := changeOf[r.Key]; changed {
			w.changes[i].Gap = gap
		} else {
			w.keep(rulestate.Change{Rule: r.Key, Error: w.state.Rule(r.Key).Error, Gap: gap})
		}
	}
}
