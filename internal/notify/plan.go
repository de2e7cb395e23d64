package notify

import (
	"cmp"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/harborlight/tidemark/internal/partition/rulestate"
)

const (
	// maxShown is a little more than Alertmanager's default group_interval, which is the longest that it
	// waits before it passes on a new alert. If the alert is resolved during that wait, nobody is notified.
	maxShown = 5*time.Minute + 10*time.Second
	// reckoningSlack is by how much two leaders may differ on how long a page has been shown.
	reckoningSlack = 4 * time.Second
	// anyTurn is longer than any route waits.
	anyTurn = 365 * 24 * time.Hour
	// otherDestinationsTimeout is how long a page that one destination has taken as firing and as resolved
	// is kept for the destinations that have not heard of it. Sending it later would only notify someone twice.
	otherDestinationsTimeout = time.Hour
	// maxResolved bounds the resolved pages of a tenant in one partition. The oldest are given up.
	maxResolved = 50_000
)

// destinationID identifies a destination in the rule state. Its URL is not stored there, as it may hold a password.
//
// One of the cluster's Alertmanagers is known by its place in --alertmanager, counted from 1, because each node may reach it by
// a different URL. A new leader would otherwise send as firing what its predecessor had sent as resolved.
func (c *Client) destinationID(destination string) uint64 {
	if i := slices.Index(c.cfg.URLs, destination); i >= 0 {
		return uint64(i + 1)
	}
	return xxh3.HashString(destination)
}

// MayBeLostWithCluster reports whether a delivery may still be waiting in one of the cluster's Alertmanagers. Another cluster may
// have a different one in that place, which would take a resolution and notify nobody.
func MayBeLostWithCluster(d rulestate.Delivery, now int64) bool {
	const mostPlaces = 1 << 10
	return d.To <= mostPlaces && !d.Resolved && now-d.At < maxShown.Milliseconds()
}

// A plan is what one destination is to be told now.
type plan struct {
	// firing are to be sent as firing for the first time, and resolved as resolved. repeats have been taken and still fire.
	firing, resolved, repeats []*rulestate.Page
	// finished have been taken as resolved, and their alerts have not fired since.
	finished []*rulestate.Page
	// lingering have ended, but are left firing for now.
	lingering []*rulestate.Page
	// owed are those of them that are known to be left firing for a reason. The others have had their time, and only
	// wait for an answer. A resolution that was never recorded may have been sent for them, so a repeat could page again.
	owed []*rulestate.Page
	// queued has, by their labels, the pages that wait for an earlier one to be resolved.
	queued map[string][]*rulestate.Page
	// unverified are still shown, and no answer has told whether the destination restarted during their turn.
	unverified []turnUnderWay
	// dropped and withdrawn were muted throughout.
	dropped   []uint64
	withdrawn []*rulestate.Page
	// cutShort await a report.
	cutShort []cutShort
	// wait is the time until a delayed resolution is due, or 0 if there is none.
	wait time.Duration
}

// A spellLine has the spells of each alert sent in turn. It holds, by their labels, the ended pages that have yet to be resolved.
type spellLine map[string][]*rulestate.Page

// admit takes the unresolved pages oldest first, and reports whether one has its turn. A page that still fires need
// not wait for another rule's with which it overlaps, since the alert never stopped: see namesake.go.
func (l spellLine) admit(page *rulestate.Page, taken bool) bool {
	holdsUp := func(earlier *rulestate.Page) bool {
		return page.EndsAt != 0 || page.Rule == earlier.Rule || cmp.Or(page.TakesOverAt, page.StartsAt) > earlier.EndsAt || earlier.Listed
	}
	admitted := taken || !slices.ContainsFunc(l[string(page.Labels)], holdsUp)
	if page.EndsAt != 0 {
		l[string(page.Labels)] = append(l[string(page.Labels)], page)
	}
	return admitted
}

// A turnUnderWay is a page, and the time until it has had its turn.
type turnUnderWay struct {
	page *rulestate.Page
	left time.Duration
}

// A shownTimer tells for how long, at least, a destination has had each page. It
// never reads the wall clock, as a step forwards would resolve a page too soon.
type shownTimer struct {
	// seen is when this leader first saw the record of each page's delivery.
	seen map[uint64]time.Duration
	// longestTurn takes the place of maxShown if it is longer. turnUnknown says that nothing has told of it.
	longestTurn time.Duration
	turnUnknown bool
	// needsReport is nil for a pager, which judges every spell by its true length. See cut_short.go.
	needsReport func(*rulestate.Page) bool
	statusPoll
	muteSurvey
}

// planFor looks through a tenant's pages, oldest first. now is the cluster's time.
//
// After an outage, a page may be over before it is first sent. Resolving it at once would notify nobody,
// so its resolution is delayed: it stays firing at the destination for as long as it really fired, up to maxShown.
// The delay is skipped if later pages of the same alert will together be shown for maxShown, so that an alert
// that flapped for hours is not replayed for hours. A report lists it instead.
func (h *shownTimer) planFor(pages []*rulestate.Page, to uint64, now int64, mono time.Duration) (p plan) {
	turn := max(maxShown, h.longestTurn)
	before := h.seen
	h.seen = make(map[uint64]time.Duration, len(pages))
	newest := make(map[string]uint64, len(pages))
	ahead := make(map[string]time.Duration, len(pages)) // for how long an alert's pages after this one are shown
	for _, page := range pages {
		newest[string(page.Labels)] = page.ID
		ahead[string(page.Labels)] += leastShown(page, turn)
	}
	line := spellLine{}
	p.queued = map[string][]*rulestate.Page{}
	for _, page := range pages {
		ahead[string(page.Labels)] -= leastShown(page, turn)
		delivery, taken := page.Delivery(to)
		if delivery.Resolved && newest[string(page.Labels)] == page.ID {
			p.finished = append(p.finished, page)
		}
		if delivery.Resolved || page.Settled || (isUnsentCopy(page, to) && !h.released[page.ID]) {
			continue
		}
		if !line.admit(page, taken) {
			p.queued[string(page.Labels)] = append(p.queued[string(page.Labels)], page)
			if ahead[string(page.Labels)] >= turn {
				h.noteCutShort(&p, page, 0)
			}
			continue
		}
		if page.Listed {
			p.resolved = append(p.resolved, page)
			continue
		}
		if !taken {
			h.planUnsent(&p, page, mono)
			continue
		}
		if h.quiet[page.ID] == withdraw {
			p.withdrawn = append(p.withdrawn, page)
			continue
		}
		since, ok := before[page.ID]
		if !ok {
			since = mono
		}
		h.seen[page.ID] = since
		h.planShown(&p, page, delivery, showing{max(mono-since, time.Duration(now-delivery.At)*time.Millisecond), ahead[string(page.Labels)], turn}, mono)
	}
	return p
}

// A showing is for how long a destination has had a page, for how long it will have the alert's later pages, and its turn.
type showing struct{ shown, ahead, turn time.Duration }

// planShown adds to a plan a page that the destination has as firing.
func (h *shownTimer) planShown(p *plan, page *rulestate.Page, delivery rulestate.Delivery, s showing, mono time.Duration) {
	wholeTurn := h.afterRestart(s.turn, s.shown, mono)
	knownTurn := wholeTurn
	if h.turnUnknown && page.EndsAt != 0 && page.EndsAt <= delivery.At {
		wholeTurn += unknownTurnGrace
	}
	if shownAtAnswer := s.shown - (mono - h.shownAt); h.shownTurn == 0 || shownAtAnswer < wholeTurn-checkTimeout {
		p.unverified = append(p.unverified, turnUnderWay{page, wholeTurn - s.shown})
	}
	if h.failed {
		knownTurn = wholeTurn
	}
	left := max(leastShown(page, wholeTurn), shownFor(page)) - s.shown
	surelyLeft := max(leastShown(page, knownTurn), shownFor(page)) - s.shown - reckoningSlack
	awaitsReport := false
	if h.quiet[page.ID] == resolveAtOnce {
		left, surelyLeft = 0, 0
	} else if s.ahead >= s.turn {
		awaitsReport = surelyLeft > 0 && h.noteCutShort(p, page, 0)
		left, surelyLeft = 0, 0
	} else if needs := h.hiddenTurn(page, s.shown); needs > 0 && left <= 0 {
		awaitsReport = h.noteCutShort(p, page, needs)
	}
	if awaitsReport {
		left = time.Second
	}
	switch left = max(left, h.keptFor(page.ID, mono)); {
	case page.EndsAt == 0:
		p.repeats = append(p.repeats, page)
	case left <= 0:
		p.resolved = append(p.resolved, page)
	default:
		p.lingering = append(p.lingering, page)
		p.wait = min(cmp.Or(p.wait, left), left)
		if surelyLeft > 0 || h.unheardAt[page.ID] != 0 {
			p.owed = append(p.owed, page)
		}
	}
}

// afterRestart returns for how long in all a page must be shown to have a turn. A destination that has restarted since it took
// the page has it only from the next repeat, and needs a whole turn from then.
func (h *shownTimer) afterRestart(turn, shown, mono time.Duration) time.Duration {
	if uptime := mono - h.started; h.knowsStart && uptime < shown {
		turn += shown - uptime + repeatEvery + betweenRepeats
	}
	return turn
}

// leastShown is for how long a destination must have had a page before it is resolved. That of a page that still fires is not yet known, and zero.
func leastShown(page *rulestate.Page, bound time.Duration) time.Duration {
	if page.Listed {
		return 0
	}
	return min(time.Duration(max(page.EndsAt-page.StartsAt, 0))*time.Millisecond, bound)
}

// discardable returns the pages that can be discarded or settled, and how many of them no destination has heard of.
func (c *Client) discardable(
	pages []*rulestate.Page, destinations []string, now int64, isNeeded func(*rulestate.Page) bool,
) (d rulestate.Discard, lost int) {
	waiting := 0
	for _, page := range slices.Backward(pages) {
		if page.EndsAt == 0 {
			continue
		}
		var finished, untold int
		old := false
		for _, destination := range destinations {
			switch delivery, taken := page.Delivery(c.destinationID(destination)); {
			case delivery.Resolved:
				finished++
				old = old || now-max(delivery.At, page.EndsAt) > otherDestinationsTimeout.Milliseconds()
			case !taken:
				untold++
			}
		}
		if at := missedAt(page); at != 0 {
			old = now-at > longestMuted.Milliseconds()
		}
		done := page.Settled || finished == len(destinations) || (old && finished+untold == len(destinations))
		if done && !isNeeded(page) {
			d.Pages = append(d.Pages, page.ID)
			continue
		}
		if done && !page.Settled {
			d.Settled = append(d.Settled, page.ID)
		}
		waiting++
		if waiting > maxResolved {
			d.Pages = append(d.Pages, page.ID)
			if len(page.Deliveries) == 0 && !done && page.IsToFire() {
				lost++
			}
		}
	}
	return d, lost
}

// Waiting counts the pages of a rule state that have a destination, and of which none has heard.
func (c *Client) Waiting(state *rulestate.State) (n int) {
	for _, tenant := range state.Paging() {
		if len(c.Destinations(tenant)) == 0 {
			continue
		}
		for _, page := range state.Pages(tenant) {
			if len(page.Deliveries) == 0 && !page.Settled && page.IsToFire() && missedAt(page) == 0 {
				n++
			}
		}
	}
	return n
}
