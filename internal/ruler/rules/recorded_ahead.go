package rules

import "slices"

// An aggregate of recorded series cannot usually be evaluated early, since one of them may not have been written yet. But a group that
// waits for a block has windows behind its tenant's watermark. For those, its recorders can write all that they ever will, and say so.

// noteWhole takes the latest window up to which a replay of a recording rule has found every point decided, and written it.
func (e *replay) noteWhole(through int64) {
	p := e.progress
	if !p.short && e.base.next <= max(e.State.Next, p.whole+e.Group.Interval.Milliseconds()) {
		p.whole = max(p.whole, min(through, e.lastBehind(e.Outlook.Tenant)))
	}
}

// recordedThrough returns the latest window up to which earlier passes have stored all the recorded series that an alerting rule reads, or 0.
// Those must come from rules of its own group, which read no other rule and have not been edited since its last window.
func (e *EarlyPass) recordedThrough(r *Rule, recorders map[string][]*Rule, progress *EarlyProgress) int64 {
	if !e.WaitsForBlock || r.Recording || e.EndedAt != 0 || e.EditedAt >= e.State.Last {
		return 0
	}
	through := e.lastBehind(e.Outlook.Tenant)
	for _, s := range r.reads {
		if !e.Graph.seesRecorded(s) {
			continue
		}
		elsewhere := slices.ContainsFunc(e.Graph.records[s.name], func(id uint64) bool { return id != e.State.ID })
		if elsewhere || len(recorders[s.name]) == 0 || s.ahead > 0 || s.fixed != 0 {
			return 0
		}
		for _, recorder := range recorders[s.name] {
			p := progress.rules[recorder.Key]
			if p == nil || e.Graph.readsRules(recorder.reads) {
				return 0
			}
			through = min(through, p.whole)
		}
	}
	if through < e.State.Next {
		return 0
	}
	return through
}
