package notify

import (
	"cmp"
	"context"
	"slices"
	"time"

	pagerplan "github.com/harborlight/tidemark/internal/notify/pager/plan"
	"github.com/harborlight/tidemark/internal/partition/pagerstate"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
)

// An outside Alertmanager pages for any alert that it has when a mute ends. So a late page that was muted for all of its
// time, as far as that is known, is kept from it:
//   - One that has yet to be sent waits a moment for a survey. It stays unsent while its end is awaited, and is dropped once that has come.
//   - One that has been sent, and that no route has heard of, is withdrawn just before its mute ends. It then counts as unsent.
//   - One that has been sent, and has ended, is not left firing for a turn.
//
// Such a page is sent as soon as a survey fails, or shows that it went on beyond the mute.

const (
	// startWaitsFor bounds the wait of a late page for its first survey.
	startWaitsFor = 2 * time.Second
	// longestQuiet bounds the wait for a page's end, as in a tenant's own pager.
	longestQuiet = 3 * time.Hour
)

// A quiet says what to do about a page that was muted throughout.
type quiet uint8

const (
	notQuiet quiet = iota
	keepUnsent
	drop
	withdraw
	resolveAtOnce
)

func quietOf(s Showing, standing pagerplan.Standing, now int64) quiet {
	switch {
	case !standing.MutedThroughout || !s.ofRule || (s.Awaited && now-s.Spell.EndsAt > longestQuiet.Milliseconds() && !standing.StaysMuted):
	case s.SentAt == 0 && s.Awaited:
		return keepUnsent
	case s.SentAt == 0:
		return drop
	case !s.Awaited:
		return resolveAtOnce
	case standing.MutedUntil > now && !standing.StaysMuted:
		return withdraw
	}
	return notQuiet
}

// followUnsent has a late page that the destination lacks wait for a survey. It reports whether surveys are needed for it.
func (d *Dispatcher) followUnsent(tenant string, s *muteSurvey, page *rulestate.Page, waited map[uint64]time.Duration, mono time.Duration) bool {
	if page.Rule == (rulestate.RuleID{}) || page.Settled || page.Listed {
		return false
	}
	if !s.blind && pagerstate.IsLate(d.spellOf(tenant, page), page.StartsAt, d.latestTime()) {
		s.lateStarts[page.ID] = cmp.Or(waited[page.ID], mono+startWaitsFor)
	}
	if s.lateStarts[page.ID] > mono {
		s.surveyAt = mono
	}
	return s.lateStarts[page.ID] > mono || s.quiet[page.ID] != notQuiet
}

// planUnsent adds to a plan a page that is next to be sent.
func (s *muteSurvey) planUnsent(p *plan, page *rulestate.Page, mono time.Duration) {
	switch left := s.lateStarts[page.ID] - mono; {
	case s.quiet[page.ID] == drop:
		p.dropped = append(p.dropped, page.ID)
	case s.quiet[page.ID] != notQuiet:
	case left > 0:
		p.wait = min(cmp.Or(p.wait, left), left)
	default:
		p.firing = append(p.firing, page)
	}
}

// keepQuiet drops and withdraws what a plan says. confirmed is as for send.
func (d *Dispatcher) keepQuiet(ctx context.Context, r route, state *routeState, p plan, confirmed time.Duration) error {
	op := rulestate.Deliver{Tenant: r.tenant, To: d.Client.destinationID(r.destination), At: d.latestTime(), Firing: p.dropped, Resolved: p.dropped}
	if len(p.dropped) > 0 {
		if err := d.Log.Commit(ctx, op); err != nil {
			return err
		}
	}
	if len(p.withdrawn) == 0 {
		return nil
	}
	namesakes := Namesakes(d.State.Pages(r.tenant), op.To, labelsOf(p.withdrawn))
	if d.Namesakes != nil {
		namesakes = append(namesakes, d.Namesakes(ctx, r.tenant, op.To, p.withdrawn)...)
	}
	alone := slices.DeleteFunc(slices.Clone(p.withdrawn), func(page *rulestate.Page) bool {
		state.quiet[page.ID] = notQuiet // The next survey asks again, if this fails.
		return slices.ContainsFunc(namesakes, func(n Namesake) bool { return n.isOf(page) })
	})
	ctx, cancel := context.WithTimeout(ctx, confirmed+postTimeout-d.Clock.Mono())
	defer cancel()
	for _, batch := range batchesOf(notificationsOf(alone, asResolved)) {
		op := rulestate.Deliver{Tenant: op.Tenant, To: op.To}
		var alerts []Alert
		for _, n := range batch {
			a := n.alert("")
			a.EndsAt = a.StartsAt // Alertmanager merges no such end with the alert that it has.
			alerts, op.Withdrawn = append(alerts, a), append(op.Withdrawn, n.ID)
			delete(state.sentAt, n.ID) // If this is not recorded, the next repeat undoes it.
		}
		if err := d.Client.Post(ctx, r.destination, r.tenant, alerts); err != nil {
			return err
		}
		if err := d.Log.Commit(ctx, op); err != nil {
			return err
		}
		for _, id := range op.Withdrawn {
			state.quiet[id] = keepUnsent
		}
	}
	return nil
}
