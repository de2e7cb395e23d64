package plan

import (
	"context"
	"time"

	"github.com/harborlight/tidemark/internal/partition/pagerstate"
)

// A Standing is how a page fares at an outside Alertmanager, which mutes by the present alone.
type Standing struct {
	// Turn is the longest wait of the routes that would have told of it on time, or 0 if none would have.
	Turn time.Duration
	// Muted says that it is muted now on every route, and Unheard that it has been ever since it was sent.
	Muted, Unheard bool
	// Inhibits says that it matches the source of an inhibition rule.
	Inhibits bool
}

// Standings judges the wanted alerts of a state that stands for an outside Alertmanager's. Each alert is one page, with one spell.
func (p *Planner) Standings(
	ctx context.Context, state *pagerstate.Tenant, now int64, wanted func(*pagerstate.Alert) bool,
) (map[*pagerstate.Alert]Standing, error) {
	v, err := p.View(ctx, state, now)
	if err != nil {
		return nil, err
	}
	v.byArrival = true
	all := map[*pagerstate.Alert]Standing{}
	for _, g := range v.Groups {
		for _, a := range g.Alerts {
			if !wanted(a.Alert) {
				continue
			}
			s, seen := all[a.Alert]
			if !seen {
				s = Standing{Muted: true, Unheard: true, Inhibits: a.sourceOf != ruleSet{}}
			}
			deserved, heard := v.outsideFlushes(ctx, g, a)
			if deserved {
				s.Turn = max(s.Turn, g.Route.GroupWait, g.Route.GroupInterval)
			}
			s.Muted = s.Muted && v.isMuted(ctx, g, a, now)
			s.Unheard = s.Unheard && s.Muted && !heard
			all[a.Alert] = s
		}
	}
	return all, ctx.Err()
}

// outsideFlushes reports whether a flush would have told of a page on time, and whether one has since it was sent.
func (v *View) outsideFlushes(ctx context.Context, g *Group, a *Alert) (deserved, heard bool) {
	spell := a.Spells[0]
	there, past := v.onTime(a, spell), v.pastOf(ctx, g, a, spell.StartsAt)
	// Alertmanager counts group_wait from an alert's start.
	waited, interval := spell.StartsAt+g.Route.GroupWait.Milliseconds(), g.Route.GroupInterval.Milliseconds()
	first := max(there.from, waited)
	for at := range flushes(first, interval, span{first, min(there.to, v.now)}) {
		deserved = deserved || !past.mutedAt(at, there, spell.Lateness)
	}
	// A late page is not relied on to have got ahead of the others that were sent with it.
	first = a.ReceivedAt + max(g.Route.GroupWait, pagerstate.Punctuality).Milliseconds()
	for at := range flushes(first, interval, span{first, v.now}) {
		heard = heard || (!past.silencedAt(at) && v.InhibitedBy(ctx, a, at) == nil)
	}
	return deserved, heard
}
