package rules

import (
	"cmp"
	"context"
	"slices"
)

// A revision takes over only once the one before has finished its windows, and a rule that waits for confirmation has not.
// Its other alerts must not wait for that. So where the windows before an edit have all their points, a replay goes on
// from their end by the edited rule.

// successorOf returns the rule by which a replay of an edited one goes on, or nil.
func (e *EarlyPass) successorOf(r *Rule) *Rule {
	g, next := e.Group, e.Successor
	if next == nil || r.Recording || e.Lasting[r.Key] || e.EndedAt+e.Wait >= e.Outlook.Tenant ||
		next.Limit > 0 || next.Pinned != 0 || next.Ahead != g.Ahead || next.QueryOffset != g.QueryOffset {
		return nil
	}
	i := slices.IndexFunc(next.Rules, func(other *Rule) bool { return other.Key == r.Key })
	readsRules := func(s selector) bool { return s.seesAlerts() || e.Graph.seesRecorded(s) }
	// Nothing says how far the rules that only the new expression reads have come.
	if i < 0 || next.Rules[i].analysis.opaque || slices.ContainsFunc(next.Rules[i].reads, readsRules) {
		return nil
	}
	return next.Rules[i]
}

// successorWindow returns the successor's first window that a watermark has not passed.
func (e *EarlyPass) successorWindow(mark int64) int64 {
	return e.Successor.WindowFrom(e.State.GroupID(), mark-e.Wait)
}

// goOnBySuccessor follows a replay that has come to the rule's last window.
func (e *replay) goOnBySuccessor(ctx context.Context) error {
	r := e.successorOf(e.rule)
	if r == nil || e.reached == nil || e.reached.next < e.EndedAt {
		return nil
	}
	pass := *e.EarlyPass
	pass.Group = e.Successor
	outlook, ok := pass.outlookFor(r)
	if !ok {
		return nil
	}
	from := e.committedBase()
	from.next = e.Successor.WindowFrom(e.State.GroupID(), max(e.EndedAt, e.reached.next-e.Group.Interval.Milliseconds()+2))
	from.alerts, from.lingering, from.breachedSince = e.reached.alerts, e.reached.lingering, nil
	next := &replay{
		EarlyPass: &pass, store: e.store, batch: &Batch{}, rule: r, progress: &ruleProgress{}, outlook: &outlook, base: from,
		last: e.successorWindow(r.analysis.reach(&outlook)) - e.Successor.Interval.Milliseconds(),
	}
	err := next.fromBase(ctx)
	p := e.progress
	p.waiting = p.waiting || next.progress.waiting
	p.unconfirmed = min(cmp.Or(p.unconfirmed, next.progress.unconfirmed), cmp.Or(next.progress.unconfirmed, p.unconfirmed))
	e.maySleep = e.maySleep && next.maySleep
	return err
}
