package plan

import (
	"cmp"
	"context"
	"iter"
	"slices"
	"time"

	"github.com/prometheus/alertmanager/notify"

	"github.com/harborlight/tidemark/internal/partition/pagerstate"
)

// Whether a rule's alert pages goes by the time of its data, and only when it pages goes by the present. So where
// an alert, its end or the end of what inhibits it has come late, this file plays the flushes that there would have been.
// If one of those would have told of the alert, a page is owed, and is sent as soon as nothing mutes it.

const (
	// A flush that has only an awaited alert to tell of is tried again after askAgainAfter, until it is overdue by askAgainFor.
	askAgainAfter, askAgainFor = 5 * time.Second, 30 * time.Second
	// longestAwaited bounds for how long after its mute an alert waits for its rule. It is longer than the wait for a silent source.
	longestAwaited = 3 * time.Hour
)

// Checked makes a plan by the given function, which calls Plan. If that would page for alerts whose mute is over, it asks
// until what time of the data their spells are known to fire, and plans again by the answers. Their ends may only be late.
func (p *Planner) Checked(plan func() (Plan, error), firesUntil func([]*pagerstate.Spell) []int64) (Plan, error) {
	first, err := plan()
	if err != nil || len(first.questions) == 0 {
		return first, err
	}
	p.answers = map[*pagerstate.Spell]int64{}
	defer func() { p.answers = nil }()
	for i, until := range firesUntil(first.questions) {
		p.answers[first.questions[i]] = until
	}
	return plan()
}

// A verdict is what the time of its data says of an alert that an integration has not been told of.
type verdict struct {
	// owed says that it would have paged. void says that it would not have, and awaited that only its rule can tell.
	owed, void, awaited bool
	// assumed are the spells that are taken to fire still, if that makes a difference.
	assumed []*pagerstate.Spell
	// leftOut is what to remember if it is not told of now, or nil.
	leftOut *pagerstate.LeftOut
}

// A review judges the alerts of a group for one integration.
type review struct {
	*planning
	group   *Group
	record  *pagerstate.Record
	leftOut map[uint64]*pagerstate.LeftOut
	// untold is as in the record's failure.
	untold map[uint64]bool
	// openSince is when the oldest alert arrived that kept the group open at its last flush, or else unended.
	openSince int64
}

func (w *planning) review(g *Group, r *pagerstate.Record) review {
	v := review{planning: w, group: g, record: r, leftOut: make(map[uint64]*pagerstate.LeftOut, len(r.LeftOut)), openSince: unended}
	v.untold = setOf(r.Failure.GetUntold())
	for _, l := range r.LeftOut {
		v.leftOut[l.Alert] = l
	}
	if i := slices.IndexFunc(g.Alerts, func(a *Alert) bool { return a.FiresAt(r.FlushedAt) }); i >= 0 && r.Open {
		v.openSince = g.Alerts[i].ReceivedAt
	}
	return v
}

// unseen reports whether a spell has come since the last flush.
func (v review) unseen(s *pagerstate.Spell) bool {
	if v.record.SeenThrough == 0 {
		return s.ReceivedAt > v.record.FlushedAt
	}
	return s.ReceivedAt > v.record.SeenThrough
}

// A stay is the time of an alert that has yet to be judged.
type stay struct {
	from  int64
	there spans
	lag   int64
	// late says that the flushes so far have not seen it as it was.
	late bool
	open []*pagerstate.Spell
	// awaited says that it is not known to fire now, so that the last span ends where that knowledge does.
	awaited bool
}

func (v review) stayOf(a *Alert) stay {
	before := v.leftOut[a.id]
	st := stay{from: unended, late: before.GetAwaited()}
	if before != nil {
		st.from = before.From
	}
	for _, s := range a.Spells {
		there := v.onTime(a, s)
		if v.unseen(s) {
			// A new pager is told at once of all that fires, which is not late for that.
			if s.ReceivedAt < v.planner.configuredAt+2*pagerstate.Punctuality.Milliseconds() {
				there.from = max(there.from, s.ReceivedAt)
			}
			st.from = min(st.from, there.from)
			st.late = st.late || s.ReceivedAt > there.from+pagerstate.Punctuality.Milliseconds()
		} else if before == nil || (s.ReceivedAt == 0 && s.EndsAt != 0) || (there.to <= before.From && s.EndReceivedAt < before.From) {
			continue
		}
		st.lag, st.late = pagerstate.Lag(s), st.late || endedLate(s)
		if there.to == unended {
			st.open = append(st.open, s)
		}
		if until, answered := v.planner.answers[s]; answered && pagerstate.IsLate(s, until, v.now) {
			there.to = max(until+pagerstate.Lag(s), there.from+1, before.GetFrom()+1)
		}
		st.there = append(st.there, there)
	}
	st.there = joined(st.there)
	st.awaited = len(st.open) > 0 && st.last().to != unended
	return st
}

func (st stay) last() span { return st.there[len(st.there)-1] }

// flushesIn yields the times since from at which the group would have been flushed with an alert that was there for a span.
func (v review) flushesIn(there span, from int64) iter.Seq[int64] {
	wait, interval := v.group.Route.GroupWait.Milliseconds(), v.group.Route.GroupInterval.Milliseconds()
	first := there.from + wait
	beat := first
	if v.openSince < there.from {
		first, beat = max(there.from, v.openSince+wait), v.record.FlushedAt
	}
	return flushes(beat, interval, span{max(first, from), v.knownEnd(there)})
}

// knownEnd returns how far a span is sure to have got by now. The news of its end may take a moment, even on time.
func (v review) knownEnd(there span) int64 {
	if there.to == unended {
		return v.now - pagerstate.Punctuality.Milliseconds() - 1
	}
	return min(there.to, v.now)
}

func (v review) judge(ctx context.Context, a *Alert) (d verdict) {
	before := v.leftOut[a.id]
	if before.GetOwed() {
		return verdict{owed: true, leftOut: before}
	}
	st := v.stayOf(a)
	if len(st.there) == 0 {
		// All its time has been judged. It is remembered for as long as it is left firing.
		if before != nil && a.FiresAt(v.now) {
			return verdict{void: a.isLeftOver(v.now), leftOut: before}
		}
		return verdict{void: before != nil}
	}
	last, sureUntil := st.last(), v.now
	for _, in := range v.inhibitionsOf(ctx, a) {
		st.late = st.late || in.mistaken.overlap(span{st.from, last.to})
		sureUntil = min(sureUntil, in.unsureFrom)
	}
	wasMuted := before != nil
	if st.late || st.awaited {
		p := v.pastOf(ctx, v.group, a, min(st.from, last.to)-st.lag-1)
		inhibited := p.inhibitedAt(last.to - 1)
		for _, there := range st.there {
			for at := range v.flushesIn(there, st.from) {
				muted := p.mutedAt(at, there, st.lag)
				d.owed, wasMuted, inhibited = d.owed || !muted, wasMuted || muted, inhibited || p.inhibitedAt(at)
			}
		}
		longAgo := v.now - longestAwaited.Milliseconds()
		d.awaited = st.awaited && !d.owed && p.mutedAt(last.to-1, last, st.lag) &&
			(longAgo < last.to || p.inhibitedAt(longAgo) || p.silencedAt(longAgo))
		d.void = len(st.open) == 0 && !d.owed && (before != nil || inhibited)
	}
	if wasMuted || (len(st.open) > 0 && v.mayHaveBeenMuted(ctx, a, st)) {
		d.assumed = st.open
	}
	if d.awaited {
		sureUntil = st.from
	} else if len(st.open) > 0 { // The rest of its spell has yet to be judged.
		sureUntil = min(sureUntil, v.knownEnd(last))
	}
	if d.owed || a.FiresAt(v.now) || sureUntil < last.to {
		d.leftOut = &pagerstate.LeftOut{Alert: a.id, From: max(st.from, sureUntil), Owed: d.owed, Awaited: d.awaited || (st.awaited && !d.owed)}
	}
	return d
}

// mayHaveBeenMuted is for an alert that no flush has left out. Its flushes may have been put off, or its mute may have ended within group_wait.
func (v review) mayHaveBeenMuted(ctx context.Context, a *Alert, st stay) bool {
	p, last := v.pastOf(ctx, v.group, a, st.from-st.lag-1), st.last()
	for at := range v.flushesIn(last, st.from) {
		if p.mutedAt(at, last, st.lag) {
			return true
		}
	}
	return p.mutedAt(max(last.from, st.from), last, st.lag)
}

// recalls reports whether an alert that was over by the last flush is to page now. If it may yet, it is kept.
func (v review) recalls(ctx context.Context, a *Alert) bool {
	if v.leftOut[a.id] == nil {
		return false
	}
	d := v.judge(ctx, a)
	if !d.owed {
		v.unsettled[a] = v.unsettled[a] || d.leftOut != nil
		return false
	}
	v.needed[a] = true
	const minute = int64(time.Minute / time.Millisecond)
	v.reached(v.now + minute - v.now%minute) // A time interval may end then.
	// A flush also writes down a new debt, which the pager could not work out again once it has forgotten the sources.
	return !v.leftOut[a.id].Owed || v.mayPay(ctx, a)
}

// missedByFailure reports whether an alert would have paged since a flush was due, had its receiver not been failing.
// An alert that the last attempt saw and did not list was muted until then, which the sources' times may no longer show.
func (v review) missedByFailure(ctx context.Context, a *Alert, due int64) bool {
	failure := v.record.Failure
	return failure != nil && (v.untold[a.id] || a.ReceivedAt > cmp.Or(failure.ListedAt, failure.AttemptedAt)) && a.wouldFireAt(due) &&
		v.wasUnmuted(ctx, v.group, a, due) && !v.wasMutedThroughout(ctx, v.group, a)
}

// mayPay reports whether a page that is owed may be sent now. A pager that is short of room does not keep it until its mute is over.
func (v review) mayPay(ctx context.Context, a *Alert) bool {
	return (v.crowded && !a.FiresAt(v.now)) || !v.isMutedNow(ctx, v.group, a)
}

// endedUnmuted reports whether an alert was not muted when it ended, though its resolution is. For an inhibition, that must be late.
func (v review) endedUnmuted(ctx context.Context, a *Alert) bool {
	if a.FiresAt(v.now) || len(a.Spells) == 0 {
		return false
	}
	s := slices.MaxFunc(a.Spells, func(s, other *pagerstate.Spell) int { return cmp.Compare(s.EndsAt, other.EndsAt) })
	there := v.onTime(a, s)
	return (endedLate(s) || v.InhibitedBy(ctx, a, v.now) == nil) && !v.pastOf(ctx, v.group, a, s.EndsAt-1).mutedAt(there.to-1, there, pagerstate.Lag(s))
}

// putOff leaves a flush due if it would notify nobody only for an awaited alert, or for one whose data has yet to pass the end
// of a mute, so that a short wait does not cost a whole group_interval.
func (v review) putOff(n *Notification, told map[uint64]bool, due int64) bool {
	awaits := slices.ContainsFunc(n.leftOut, (*pagerstate.LeftOut).GetAwaited)
	pause := askAgainAfter
	if n.unmutesSoon {
		pause = time.Second
	}
	if (!n.unmutesSoon && (!awaits || v.now-due >= askAgainFor.Milliseconds())) || v.reason(n, told) != notify.ReasonDoNotNotify {
		return false
	}
	v.planner.Postpone(n.Key, v.now, min(pause, n.Group.Route.GroupInterval))
	return !v.reached(v.planner.postponed[n.Key])
}
