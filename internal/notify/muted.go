package notify

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/harborlight/tidemark/internal/crashguard"
	"github.com/harborlight/tidemark/internal/model"
	pagerplan "github.com/harborlight/tidemark/internal/notify/pager/plan"
	"github.com/harborlight/tidemark/internal/partition/pagerstate"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
)

// An outside Alertmanager mutes by the present. So it may swallow a page that would have got through on time: by a later silence or
// time interval, or by a source of inhibition that is only left firing. While pages or rules are late, a survey in the
// background finds such pages. Each is left firing until its mute is over and it has had a turn. No punctual page waits for a survey.
//
// A survey works out a time: when the page will have had its turn. It does so from the silences, expired ones included, so a new
// leader comes to the same time. A survey that fails changes nothing.
//
// That must cost no punctual page. So a page is not kept if some route can hear it, since that route would miss the alert's
// end and its next start, and a copy is sent later in its place. Nor is a source of inhibition kept for its own mute, since it inhibits even while it is muted.

const (
	surveyEvery = 4 * time.Second
	// sourceGrace is how long a source whose end was awaited is left firing, so that the pages which it did cover are resolved first.
	sourceGrace = 3 * surveyEvery
	// longestMuted bounds the wait for a mute to end. Alertmanager has then forgotten the silences of the page's own time.
	longestMuted = pagerplan.KeepExpiredFor
	// maxSurveyed is how many of a tenant's newest pages in each partition a survey looks at.
	maxSurveyed = 2000
)

// A Showing is a page, as a survey needs to know it.
type Showing struct {
	// Labels are as they are sent.
	Labels model.Labels      `json:"labels"`
	Spell  *pagerstate.Spell `json:"spell"`
	// Awaited says that the page is open, and the spell ends where its rule has got to.
	Awaited bool `json:"awaited,omitempty"`
	// SentAt is when any destination first took it, if this one has it as firing, and otherwise 0.
	SentAt int64 `json:"sent_at,omitempty"`

	resolved, ofRule bool
	// missedAt is set if the page is a copy, and unsent if the destination has yet to take that.
	missedAt int64
	unsent   bool
}

// Showings returns a tenant's pages in this partition, as an outside destination has them. It is safe for concurrent use.
func (d *Dispatcher) Showings(tenant string, to uint64) (all []Showing) {
	pages := slices.DeleteFunc(d.State.Pages(tenant), func(page *rulestate.Page) bool { return !page.IsToFire() })
	for _, page := range pages[max(0, len(pages)-maxSurveyed):] {
		sent := d.Client.encode("", tenant, []Alert{notification{Page: page}.alert("")})[0]
		s := Showing{Labels: model.FromPrometheus(labels.FromMap(sent.Labels)), Spell: d.spellOf(tenant, page)}
		if until := d.FiresUntil(page); page.EndsAt == 0 && pagerstate.IsLate(s.Spell, until, d.latestTime()) {
			s.Spell.EndsAt, s.Awaited = max(until, page.StartsAt+1), true
		}
		s.missedAt, s.unsent, s.ofRule = missedAt(page), isUnsentCopy(page, to), page.Rule != rulestate.RuleID{}
		delivery, taken := page.Delivery(to)
		if s.resolved = delivery.Resolved || page.Settled; taken && !s.resolved {
			s.SentAt = page.Deliveries[0].At
		}
		all = append(all, s)
	}
	return all
}

// A muteSurvey is what this leader has found of the mutes at one destination.
type muteSurvey struct {
	// Surveys go on until surveyUntil. The next is due at surveyAt, and the result of an open one comes on surveying.
	surveyUntil, surveyAt time.Duration
	surveying             <-chan map[uint64]finding
	// blind says that the last one failed.
	blind bool
	// unheardAt has when each page that is kept was last found muted and unheard.
	unheardAt map[uint64]int64
	// keepUntil has when those pages and their sources may be resolved.
	keepUntil map[uint64]time.Duration
	// lateEnds has, for each page whose end is late, until when its resolution waits for a survey that knows of that end.
	lateEnds map[uint64]time.Duration
	// lateStarts is the same for the first sending of a late page, and quiet has the last survey's word. See quiet.go.
	lateStarts map[uint64]time.Duration
	quiet      map[uint64]quiet
	// missedAt has the pages that a muted route has yet to hear, and released the copies that may be sent. See resend.go.
	missedAt map[uint64]int64
	released map[uint64]bool
}

// A finding is what a survey says of one page. keepUntil and unheardAt are 0 unless the page is kept for its own mute.
type finding struct {
	keepUntil                          time.Duration
	unheardAt, missedAt                int64
	inhibits, awaited, ended, released bool
	quiet                              quiet
}

// surveyAfresh has the late resolutions wait for a new survey. It follows a failed post, since the destination may come back
// without its alerts.
func (s *muteSurvey) surveyAfresh() { s.surveying, s.blind, s.lateEnds = nil, false, nil }

// keptFor returns for how much longer a page must be left firing.
func (s *muteSurvey) keptFor(page uint64, mono time.Duration) time.Duration {
	return max(s.keepUntil[page], s.lateEnds[page], mono) - mono
}

// takeFindings takes in the result of the open survey, if that has come.
func (s *muteSurvey) takeFindings(mono time.Duration) {
	var findings map[uint64]finding
	select {
	case findings = <-s.surveying:
		s.surveying, s.blind, s.quiet = nil, findings == nil, map[uint64]quiet{}
	default:
	}
	for page, f := range findings {
		s.missedAt[page], s.released[page], s.quiet[page] = f.missedAt, f.released, f.quiet
		if s.lateStarts[page] > mono {
			s.lateStarts[page] = mono
		}
		if !f.inhibits || s.unheardAt[page] != 0 {
			s.keepUntil[page], s.unheardAt[page] = f.keepUntil, f.unheardAt
		}
		endIsNews := f.ended && s.lateEnds[page] > mono
		if endIsNews {
			s.lateEnds[page] = mono
		}
		if f.inhibits && (f.awaited || endIsNews) {
			s.keepUntil[page] = max(s.keepUntil[page], mono+sourceGrace)
		}
	}
	maps.DeleteFunc(s.keepUntil, func(_ uint64, until time.Duration) bool { return until <= mono })
	if findings != nil {
		maps.DeleteFunc(s.unheardAt, func(page uint64, _ int64) bool { return findings[page].unheardAt == 0 && s.keepUntil[page] == 0 })
	}
}

// followMutes keeps a route's survey up to date with its pages. It returns when to look again.
func (d *Dispatcher) followMutes(ctx context.Context, r route, s *muteSurvey, pages []*rulestate.Page) time.Duration {
	if IsPager(r.destination) || d.OtherShowings == nil {
		return maxBackoff
	}
	to, now, mono := d.Client.destinationID(r.destination), d.latestTime(), d.Clock.Mono()
	s.takeFindings(mono)
	isGone := func(page uint64) bool { return d.State.Page(r.tenant, page) == nil }
	maps.DeleteFunc(s.missedAt, func(page uint64, at int64) bool { return at == 0 || isGone(page) })
	maps.DeleteFunc(s.released, func(page uint64, released bool) bool { return !released || isGone(page) })
	before, waited, shown := s.lateEnds, s.lateStarts, false
	s.lateEnds, s.lateStarts = map[uint64]time.Duration{}, map[uint64]time.Duration{}
	for _, page := range pages {
		delivery, taken := page.Delivery(to)
		if isUnsentCopy(page, to) || (!taken && d.followUnsent(r.tenant, s, page, waited, mono)) {
			shown, s.surveyUntil = true, mono+maxShown
		}
		if !taken || delivery.Resolved {
			continue
		}
		shown = true
		spell := d.spellOf(r.tenant, page)
		endsLate := page.EndsAt != 0 && pagerstate.IsLate(spell, page.EndsAt, now)
		if endsLate || s.unheardAt[page.ID] != 0 || s.missedAt[page.ID] != 0 || d.isBehind(page, spell, now) {
			s.surveyUntil = mono + maxShown // Late sources are left firing for so long.
		}
		if endsLate && !s.blind {
			s.lateEnds[page.ID] = cmp.Or(before[page.ID], mono+surveyEvery)
		}
		if s.lateEnds[page.ID] > before[page.ID] {
			s.surveyAt = mono
		}
	}
	switch {
	case !shown || mono >= s.surveyUntil:
		return maxBackoff
	case mono < s.surveyAt: // Also if a survey is under way, since one that fails again wakes nobody.
	case s.surveying != nil:
		return maxBackoff
	default:
		d.survey(ctx, r, s, mono)
	}
	return s.surveyAt - mono
}

// survey starts one in the background, and wakes the dispatcher if it brings news.
func (d *Dispatcher) survey(ctx context.Context, r route, state *muteSurvey, mono time.Duration) {
	if state.unheardAt == nil {
		state.unheardAt, state.keepUntil = map[uint64]int64{}, map[uint64]time.Duration{}
		state.missedAt, state.released = map[uint64]int64{}, map[uint64]bool{}
	}
	result := make(chan map[uint64]finding, 1)
	state.surveyAt, state.surveying = mono+surveyEvery, result
	wasBlind, unheardAt := state.blind, maps.Clone(state.unheardAt)
	d.tasks.Go(func() {
		var findings map[uint64]finding
		// The Guard reports a crash. After any failure, the next survey tries again.
		_ = d.Guard.Run(ctx, crashguard.Work{Kind: "delivery", Tenant: r.tenant, Name: "mutes"}, func(ctx context.Context) (err error) {
			findings, err = d.findMuted(ctx, r, unheardAt)
			return err
		})
		result <- findings
		if findings != nil || !wasBlind {
			d.Wake()
		}
	})
}

// isBehind reports whether a page has just been sent late, or its group is late now.
func (d *Dispatcher) isBehind(page *rulestate.Page, spell *pagerstate.Spell, now int64) bool {
	sentAt := page.Deliveries[0].At
	if now-sentAt < maxShown.Milliseconds() && pagerstate.IsLate(spell, page.StartsAt, sentAt) {
		return true
	}
	g := d.State.Group(page.Rule.Group)
	return g != nil && pagerstate.IsLate(spell, g.Next, now)
}

// findMuted judges the pages of this partition that a destination has as firing.
func (d *Dispatcher) findMuted(ctx context.Context, r route, unheardAt map[uint64]int64) (map[uint64]finding, error) {
	m, err := d.Client.mutesAt(ctx, r, d.Clock.Mono())
	if err != nil {
		return nil, err
	}
	to, now, mono := d.Client.destinationID(r.destination), d.latestTime(), d.Clock.Mono()
	showings := d.Showings(r.tenant, to)
	own, partial := len(showings), false
	if len(m.config.Inhibits) > 0 {
		others, err := d.OtherShowings(ctx, r.tenant, to)
		showings, partial = append(showings, others...), err != nil
	}
	state := &pagerstate.Tenant{Silences: m.silences}
	wanted := map[*pagerstate.Alert]int64{}
	for i, s := range showings {
		a := &pagerstate.Alert{Labels: s.Labels, Spells: []*pagerstate.Spell{s.Spell}, ReceivedAt: cmp.Or(s.SentAt, now)}
		if s.SentAt != 0 {
			a.EndsAt = math.MaxInt64
		}
		if i < own && !s.resolved && now-a.ReceivedAt < longestMuted.Milliseconds() {
			wanted[a] = unheardAt[s.Spell.Page]
			if s.unsent {
				wanted[a] = s.missedAt
			}
		}
		state.Alerts = append(state.Alerts, a)
	}
	m.matching.Lock()
	defer m.matching.Unlock()
	standings, err := pagerplan.New(m.config, 0).Standings(ctx, state, now, wanted)
	if err != nil {
		return nil, err
	}
	findings := map[uint64]finding{}
	for i, a := range state.Alerts {
		standing, judged := standings[a]
		f := m.findingOf(showings[i], standing, wanted[a], now, mono)
		if f.quiet = quietOf(showings[i], standing, now); f.quiet == withdraw && d.Client.writesV11() {
			f.quiet = notQuiet
		}
		// Without the other partitions' sources, a survey can show that a page must be kept, but not that it may go.
		if judged && (!partial || f.unheardAt == now || (f.keepUntil > mono && wanted[a] == 0)) {
			findings[showings[i].Spell.Page] = f
		}
	}
	if partial && len(findings) == 0 {
		return nil, errMutesUnknown
	}
	return findings, nil
}

// findingOf works out until when a page is kept. now and mono are the same moment.
func (m *mutes) findingOf(s Showing, standing pagerplan.Standing, unheardAt, now int64, mono time.Duration) finding {
	f := finding{inhibits: standing.Inhibits, awaited: s.Awaited, ended: s.Spell.EndsAt != 0 && !s.Awaited}
	if s.unsent {
		return finding{released: standing.MissedUntil <= now}
	}
	// A punctual page is late too if it has been kept, since a source that was left firing has inhibited it.
	late := s.SentAt != 0 && (unheardAt != 0 || pagerstate.IsLate(s.Spell, s.Spell.StartsAt, s.SentAt))
	if late && s.missedAt == 0 && !standing.Inhibits && now < standing.MissedUntil+standing.Turn.Milliseconds() {
		f.missedAt = min(now, standing.MissedUntil-1)
	}
	if standing.MutedUntil == 0 || standing.Turn == 0 || standing.Inhibits {
		return f
	}
	if f.unheardAt = unheardAt; standing.MutedUntil > now {
		f.unheardAt = now
	}
	until := min(standing.MutedUntil, cmp.Or(s.SentAt, now)+longestMuted.Milliseconds())
	monoAt := func(at int64) time.Duration { return mono + time.Duration(at-now)*time.Millisecond }
	turnBegins := monoAt(until)
	if started := m.readAt - m.uptime; m.uptime > 0 && s.SentAt != 0 && started > monoAt(s.SentAt) {
		turnBegins = max(turnBegins, started+repeatEvery+betweenRepeats) // It has the page again only from the next repeat.
	}
	f.keepUntil = turnBegins + standing.Turn + turnSlack
	return f
}
