package rulestate

import "slices"

// A Gap spans the windows in which a rule's output lacked series, or was computed from an output that did.
type Gap struct {
	From, To int64
	// Cause is the latest window in which the series at the root of it were left out. After a lost block it
	// is put before To, by which readers know that what the rule did store is not to be judged either.
	Cause int64

	// The rest is zero in a gap from before cluster version 6.

	// Interval is the time between its windows, or 0 if that is not known. Revision is the group's in the last of them.
	Interval int64  `json:",omitempty"`
	Revision uint64 `json:",omitempty"`
	// Fed is the latest window in which it was taken over from a rule that its own does not feed in turn.
	Fed int64 `json:",omitempty"`
	// Failed is the last of the windows straight after To in which the rule failed while a query could
	// still see its last points. Those windows have no points, so unlike the gap's own they say nothing of which series are whole.
	Failed int64 `json:",omitempty"`
	// Result is the last window up to the gap's end in which its recording rule had a result, or
	// the first one after its end. In that case the rule has replaced its short points itself.
	Result int64 `json:",omitempty"`
	// Metric names a recording rule for a catalog that has never had it. Earlier gaps go by that of the latest.
	// A hash stands for a long name.
	Metric string `json:"-"`
	// Earlier are the rule's gaps before this one, oldest first. They have no Earlier of their own.
	Earlier []Gap `json:",omitempty"`
}

// IsZero reports whether there is no gap.
func (g Gap) IsZero() bool { return g.From == 0 && g.To == 0 && g.Cause == 0 }

// End returns the last window in which the rule's newest points were short.
func (g Gap) End() int64 { return max(g.To, g.Failed) }

// All yields the earlier gaps, and then this one without them.
func (g Gap) All(yield func(Gap) bool) {
	for _, earlier := range g.Earlier {
		if !yield(earlier) {
			return
		}
	}
	g.Earlier = nil
	yield(g)
}

// endedBy returns the gap without those of its parts that end after a time.
func (g Gap) endedBy(at int64) Gap {
	if g.To <= at {
		return g
	}
	for i, earlier := range slices.Backward(g.Earlier) {
		if earlier.To <= at {
			earlier.Metric = g.Metric
			earlier.Earlier = append([]Gap(nil), g.Earlier[:i]...)
			return earlier
		}
	}
	return Gap{}
}

// Gaps returns the gaps of the rules that have one, or nil if none has.
func (g *Group) Gaps() (gaps map[RuleKey]Gap) {
	for _, r := range g.Rules {
		if !r.Gap.IsZero() {
			if gaps == nil {
				gaps = map[RuleKey]Gap{}
			}
			gaps[r.Key] = r.Gap
		}
	}
	return gaps
}
