package rules

import (
	"slices"
	"time"

	"github.com/harborlight/tidemark/internal/partition/rulestate"
)

// A DroppedGap is the gap of a recording rule that has left its group, with the fields of catalog.DroppedGap.
type DroppedGap struct {
	Metric, Hashes            string
	From, To, Cause, Interval int64
	Derived                   bool
}

// ShortOutput returns the gap as readers need it. It belongs to no group, and so to no circle of groups.
func (d DroppedGap) ShortOutput() ShortOutput {
	return ShortOutput{
		name: d.Metric, recording: true, interval: time.Duration(d.Interval) * time.Millisecond,
		gap: rulestate.Gap{From: d.From, To: d.To, Cause: d.Cause}, derived: d.Derived, dropped: true,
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

// intervalAfter returns for how long after its end a rule's gap has the newest points. A rule that leaves its group while it is failing
// cannot say that it still is. Its successor may fail too, so its last points count for as long as a query can see them.
func (f Flow) intervalAfter(key rulestate.RuleKey, gap rulestate.Gap) time.Duration {
	if until, ceases := f.until[key]; ceases && gap.Failed != 0 && gap.Failed+f.Interval.Milliseconds() >= until {
		return max(f.Interval, lookback-time.Duration(gap.Failed-gap.To)*time.Millisecond)
	}
	return f.Interval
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
					Metric: name, From: gap.From, To: gap.End(), Cause: gap.Cause, Interval: f.intervalAfter(f.keys[i], gap).Milliseconds(), Derived: derived,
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
