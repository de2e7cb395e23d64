package plan

import (
	"context"
	"slices"
	"sort"
	"time"

	"github.com/harborlight/tidemark/internal/partition/pagerstate"
)

// unknownMute is for how much longer an inhibition or a time interval is taken to last. Only a silence tells its end.
const unknownMute = 15 * time.Minute

// A Standing is how a page fares at an outside Alertmanager, which mutes by the present alone.
type Standing struct {
	// MutedUntil is when the mutes end, or ended, that have kept the page from every route. It is 0 if some route heard it without waiting.
	MutedUntil int64
	// Turn is the longest wait of the routes that would have told of it before then, had it come on time, or 0 if none would have.
	Turn time.Duration
	// MissedUntil is when the last mute ends, or ended, that has kept the page from one of those routes.
	MissedUntil int64
	// Inhibits says that it matches the source of an inhibition rule.
	Inhibits bool
	// MutedThroughout says that every route was muted for all of its spell, by the time of the data, and that no other alert
	// of the state needs it as a source.
	MutedThroughout bool
	// StaysMuted says that every route will still be silenced in muteEndsSoon.
	StaysMuted bool
}

// muteEndsSoon leaves time for a few surveys.
const muteEndsSoon = 20 * time.Second

// Standings judges some alerts of a state that stands for an outside Alertmanager's. Each alert is one page, with one spell.
// unheardAt has those alerts, each with the last time at which it was found muted and unheard, or 0. The state cannot
// always show that, because a source of inhibition leaves no trace once it is resolved.
func (p *Planner) Standings(
	ctx context.Context, state *pagerstate.Tenant, now int64, unheardAt map[*pagerstate.Alert]int64,
) (map[*pagerstate.Alert]Standing, error) {
	v, err := p.View(ctx, state, now)
	if err != nil {
		return nil, err
	}
	v.byArrival = true
	all, targets := map[*pagerstate.Alert]Standing{}, v.targets(ctx)
	for _, g := range v.Groups {
		for _, a := range g.Alerts {
			since, wanted := unheardAt[a.Alert]
			if !wanted {
				continue
			}
			s, seen := all[a.Alert]
			if !seen {
				s = Standing{MutedUntil: unended, Inhibits: a.sourceOf != ruleSet{}, MutedThroughout: !v.inhibitsAny(ctx, a, targets), StaysMuted: true}
			}
			page := outsidePage{v.pastOf(ctx, g, a, a.Spells[0].StartsAt), a}
			until := page.mutedUntil(ctx, since)
			if page.wasDueBefore(until) {
				s.Turn = max(s.Turn, g.Route.GroupWait, g.Route.GroupInterval)
				s.MissedUntil = max(s.MissedUntil, until)
			}
			s.MutedThroughout = s.MutedThroughout && page.wasMutedThroughout()
			s.StaysMuted = s.StaysMuted && page.silencedAt(now+muteEndsSoon.Milliseconds())
			s.MutedUntil = min(s.MutedUntil, until)
			all[a.Alert] = s
		}
	}
	return all, ctx.Err()
}

// targets returns the keys of the sources that would inhibit some alert.
func (v *View) targets(ctx context.Context) map[sourceKey]bool {
	keys := map[sourceKey]bool{}
	for _, a := range v.Alerts {
		for rule := range v.planner.config.Inhibits {
			if a.targetOf.has(rule) {
				keys[v.sourceKey(ctx, rule, a)] = true
			}
		}
	}
	return keys
}

func (v *View) inhibitsAny(ctx context.Context, a *Alert, targets map[sourceKey]bool) bool {
	for rule := range v.planner.config.Inhibits {
		if a.sourceOf.has(rule) && targets[v.sourceKey(ctx, rule, a)] {
			return true
		}
	}
	return false
}

// An outsidePage is one page on one route of an outside Alertmanager.
type outsidePage struct {
	past
	alert *Alert
}

// waited is the end of group_wait, which Alertmanager counts from an alert's start.
func (p outsidePage) waited() int64 {
	return p.alert.Spells[0].StartsAt + p.group.Route.GroupWait.Milliseconds()
}

// wasMutedThroughout leaves out no moment, since the answer may keep a page from everybody. It is false for a spell without an end.
func (p outsidePage) wasMutedThroughout() bool {
	const minute, week = int64(time.Minute / time.Millisecond), int64(7 * 24 * time.Hour / time.Millisecond)
	spell := p.alert.Spells[0]
	if spell.EndsAt == 0 || spell.EndsAt-spell.StartsAt > week {
		return false
	}
	lag := pagerstate.Lag(spell)
	for at := spell.StartsAt; at < spell.EndsAt; {
		next := p.silenced.endOf(at)
		for _, in := range p.inhibitions {
			next = max(next, in.fired.endOf(at+lag)-lag)
		}
		if next == at && p.silencedAt(at) { // Time intervals go by whole minutes.
			next += minute - at%minute
		}
		if next == at {
			return false
		}
		at = next
	}
	return true
}

// wasDueBefore reports whether a flush would have told of the page before some time, if nothing had been late.
func (p outsidePage) wasDueBefore(end int64) bool {
	spell := p.alert.Spells[0]
	there := p.onTime(p.alert, spell)
	first := max(there.from, p.waited())
	for at := range flushes(first, p.group.Route.GroupInterval.Milliseconds(), span{first, min(there.to, p.now, end)}) {
		if !p.mutedAt(at, there, pagerstate.Lag(spell)) {
			return true
		}
	}
	return false
}

// mutedUntil returns the end of the last mute before the first flush that tells of the page, or 0 if no flush has left it out.
func (p outsidePage) mutedUntil(ctx context.Context, unheardAt int64) int64 {
	arrival, interval := max(p.alert.ReceivedAt, p.waited()), p.group.Route.GroupInterval.Milliseconds()
	if unheardAt == 0 {
		// A new group is flushed on arrival. The beat of an older one is not known, so the page is given group_wait.
		unheardAt = arrival
		if !p.isLeftOut(ctx, arrival) && p.joinedAGroup() {
			unheardAt = p.alert.ReceivedAt + max(p.group.Route.GroupWait, pagerstate.Punctuality).Milliseconds()
		}
		if !p.isLeftOut(ctx, unheardAt) {
			return 0
		}
	}
	for {
		end := p.endOfMute(ctx, unheardAt)
		unheardAt = end + (interval-(end-arrival)%interval)%interval
		if end > p.now || !p.isLeftOut(ctx, unheardAt) || ctx.Err() != nil {
			return end
		}
	}
}

// joinedAGroup reports whether an earlier page is known to have begun the page's group.
func (p outsidePage) joinedAGroup() bool {
	return slices.ContainsFunc(p.group.Alerts, func(other *Alert) bool {
		if other.FiresAt(p.now) {
			return other.ReceivedAt < p.alert.ReceivedAt
		}
		return other.Spells[0].StartsAt < p.alert.Spells[0].StartsAt // A group outlasts its resolved alerts by a flush.
	})
}

// isLeftOut reports whether a flush at some time leaves out the page. The page is not relied on to have got ahead
// of a source of inhibition that was sent at about that time.
func (p outsidePage) isLeftOut(ctx context.Context, at int64) bool {
	soon := at + pagerstate.Punctuality.Milliseconds()
	return p.silencedAt(at) || p.InhibitedBy(ctx, p.alert, at) != nil || p.InhibitedBy(ctx, p.alert, soon) != nil
}

// endOfMute returns the end of what mutes the page at some time, or that time if nothing does.
func (p outsidePage) endOfMute(ctx context.Context, from int64) int64 {
	if end := p.silenced.endOf(from); end > from {
		return end
	}
	last := max(from, p.now)
	for _, at := range append(slices.Collect(flushes(from, p.group.Route.GroupInterval.Milliseconds(), span{from, last})), last) {
		if !p.isLeftOut(ctx, at) {
			return from + int64(sort.Search(int(at-from), func(ms int) bool { return !p.isLeftOut(ctx, from+int64(ms)) }))
		}
		from = at
	}
	return last + unknownMute.Milliseconds()
}
