package rules

import (
	"slices"

	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/watermark"
)

// Cluster version 8 had no lanes. Where a recording rule now owes a window, it went on without its output, and noted a gap.
// No build begins one any more. Those that are stored count as holes, like the points that a recovery has lost.

// An Unrecorded is a time for which version 8, or a restore, left some recorded metrics short.
type Unrecorded struct {
	watermark.Span
	Covers func(metric string) bool
	// OfRestore spares the ranges that are many times as long, as Holes.Restored does.
	OfRestore bool
}

// MetricOf returns what one of the group's rules records, or "".
func (f Flow) MetricOf(key rulestate.RuleKey) string {
	if i := slices.Index(f.keys[:len(f.records)], key); i >= 0 {
		return f.records[i]
	}
	return ""
}

// readsUnrecordedUntil returns the last window in which such a time may start the rule's alerts, or 0 if none may now.
// isWithin says that even the newest points which it reads are lacking, so that there is nothing to judge.
func (j *holeJudge) readsUnrecordedUntil(window int64) (until int64, isWithin bool) {
	for _, u := range j.Unrecorded {
		for _, d := range j.Dependences.of(j.rule, present) {
			if u.OfRestore && d.length.Milliseconds() >= gapLengthsHeld*(u.To-u.From) {
				continue
			}
			offset := d.offset.Milliseconds()
			last := u.To + offset + min(d.length.Milliseconds(), heededAfter(u.To-u.From), mostHeld)
			if u.From+offset <= window && window <= last && (d.metric == "" || u.Covers(d.metric)) {
				until, isWithin = max(until, last), isWithin || window-offset <= u.To
			}
		}
	}
	return until, isWithin
}
