package notify

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
)

// A page that is opened just after another group has asked for namesakes must not overtake that group's resolution, which would
// then end it. So each side shows what it is about to send before it looks at the other: a page is in the rule state before its
// dispatcher asks for resolutions, and a resolution is noted here before its dispatcher asks for pages. At least one sees the
// other. If both do, the resolution steps back.

const (
	// LongestOnItsWay is how long after it was noted a resolution is given up, also by a node that relays it. No page waits for
	// longer, since a resolution that is noted later finds the page.
	LongestOnItsWay = postTimeout + clockTolerance
	// pageAsksAgainAfter is shorter than askAgainAfter, so that two which have seen each other do not meet again.
	pageAsksAgainAfter = 300 * time.Millisecond
)

// resolutionsUnderWay are those that a dispatcher is about to send, or has sent without an answer.
type resolutionsUnderWay struct {
	mu      sync.Mutex
	batches []*resolutionBatch
}

type resolutionBatch struct {
	tenant string
	to     uint64
	pages  []*rulestate.Page
	until  time.Duration
}

// note returns a function that takes the note back. Otherwise it lasts for LongestOnItsWay.
func (u *resolutionsUnderWay) note(tenant string, to uint64, batch []notification, mono time.Duration) (takeBack func()) {
	noted := &resolutionBatch{tenant, to, pagesSent(batch, asResolved), mono + LongestOnItsWay}
	if len(noted.pages) == 0 {
		return func() {}
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	u.batches = append(slices.DeleteFunc(u.batches, func(b *resolutionBatch) bool { return b.until <= mono }), noted)
	return func() {
		u.mu.Lock()
		defer u.mu.Unlock()
		u.batches = slices.DeleteFunc(u.batches, func(b *resolutionBatch) bool { return b == noted })
	}
}

func (u *resolutionsUnderWay) pages(tenant string, to uint64, mono time.Duration) (pages []*rulestate.Page) {
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, b := range u.batches {
		if b.tenant == tenant && b.to == to && mono < b.until {
			pages = append(pages, b.pages...)
		}
	}
	return pages
}

func pagesSent(batch []notification, p purpose) (pages []*rulestate.Page) {
	for _, n := range batch {
		if n.purpose == p {
			pages = append(pages, n.Page)
		}
	}
	return pages
}

// Resolving returns those of a tenant's pages with some labels whose resolutions may be on their way to a destination.
// It is safe for concurrent use.
func (d *Dispatcher) Resolving(tenant string, to uint64, labels []model.Labels) (found []Namesake) {
	mono := d.Clock.Mono()
	pages := d.underWay.pages(tenant, to, mono)
	if mono-d.inFlight.leaderSince < LongestOnItsWay {
		// An earlier leader may be sending any of these.
		for _, page := range d.State.Pages(tenant) {
			if _, taken := page.Delivery(to); taken && page.EndsAt != 0 {
				pages = append(pages, page)
			}
		}
	}
	wanted := make(map[string]bool, len(labels))
	for _, ls := range labels {
		wanted[string(ls)] = true
	}
	for _, page := range pages {
		if wanted[string(page.Labels)] {
			found = append(found, namesakeOf(page, to))
		}
	}
	return found
}

// noteNext takes the pages that are to be sent for the first time. Other groups can see those from now on.
func (t *namesakeTimer) noteNext(pages []*rulestate.Page, mono time.Duration) {
	before := t.nextSince
	t.nextSince = make(map[uint64]time.Duration, len(pages))
	for _, page := range pages {
		since, ok := before[page.ID]
		if !ok {
			since = mono
		}
		t.nextSince[page.ID] = since
	}
}

// takeTurn returns what may now be sent of a batch, and the resolutions that are left to namesakes. Those that may be
// sent count as on their way until answered is called.
func (d *Dispatcher) takeTurn(
	ctx context.Context, r route, state *routeState, batch []notification, own []*rulestate.Page,
) (rest []notification, left []uint64, answered func()) {
	batch = d.followResolutions(ctx, r, state, batch)
	to := d.Client.destinationID(r.destination)
	takeBack := d.underWay.note(r.tenant, to, batch, d.Clock.Mono())
	defer takeBack()
	rest, left = d.spareNamesakes(ctx, r, state, batch, own)
	return rest, left, d.underWay.note(r.tenant, to, rest, d.Clock.Mono())
}

// followResolutions takes out of a batch the new pages that could overtake another group's resolution.
func (d *Dispatcher) followResolutions(ctx context.Context, r route, state *routeState, batch []notification) []notification {
	mono := d.Clock.Mono()
	mayOvertake := func(page *rulestate.Page) bool { return mono-state.nextSince[page.ID] < LongestOnItsWay }
	opening := slices.DeleteFunc(pagesSent(batch, asFiring), func(page *rulestate.Page) bool { return !mayOvertake(page) })
	if len(opening) == 0 || d.Resolutions == nil {
		return batch
	}
	resolving := d.Resolutions(ctx, r.tenant, d.Client.destinationID(r.destination), opening)
	return slices.DeleteFunc(slices.Clone(batch), func(n notification) bool {
		waits := n.purpose == asFiring && mayOvertake(n.Page) && slices.ContainsFunc(resolving, func(other Namesake) bool { return other.isOf(n.Page) })
		if waits {
			state.wait(n.ID, d.Clock.Mono()+pageAsksAgainAfter)
		}
		return waits
	})
}
