package notify

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/crashguard"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
)

// A resolution whose request had no answer may still arrive, and end a later page of its alert. Nothing can take it
// back, and Alertmanager keeps the last word. So while it may arrive, any such page is repeated within seconds.

// mendEvery leaves a second of the promised five for the log and the request.
const mendEvery = 4*time.Second - time.Microsecond

// An audience is a tenant, and the ID of one of its destinations.
type audience struct {
	tenant string
	to     uint64
}

type straggler struct {
	page  *rulestate.Page
	until time.Duration
}

// stragglers is safe for concurrent use.
type stragglers struct {
	mu sync.Mutex
	// own are the dispatcher's resolutions that may still arrive, by their labels.
	own map[audience]map[string]straggler
	// toRepeat has the labels that it has been told to repeat since its last round.
	toRepeat map[audience]map[string]bool
}

// watchStragglers takes note of some resolutions that may still arrive.
func (d *Dispatcher) watchStragglers(ctx context.Context, a audience, pages []*rulestate.Page) {
	s := &d.stragglers
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, page := range pages {
		if s.own[a] == nil {
			s.own[a] = map[string]straggler{}
			d.tasks.Go(func() { d.mend(ctx, a) })
		}
		s.own[a][string(page.Labels)] = straggler{page, d.Clock.Mono() + longestInFlight}
	}
}

// inheritStragglers takes the resolution of every page that has ended to be on their way from an earlier leader.
func (d *Dispatcher) inheritStragglers(ctx context.Context) {
	for _, tenant := range d.State.Paging() {
		for _, destination := range slices.DeleteFunc(slices.Clone(d.Client.Destinations(tenant)), IsPager) {
			to := d.Client.destinationID(destination)
			pages := slices.DeleteFunc(d.State.Pages(tenant), func(page *rulestate.Page) bool {
				_, taken := page.Delivery(to)
				return !taken || page.EndsAt == 0
			})
			d.watchStragglers(ctx, audience{tenant, to}, pages)
		}
	}
}

// mend has the later pages of an audience's stragglers repeated, in any partition, until none can arrive any more.
func (d *Dispatcher) mend(ctx context.Context, a audience) {
	for clock.Sleep(ctx, mendEvery) {
		pages := d.stragglers.onTheirWay(a, d.Clock.Mono())
		if len(pages) == 0 {
			return
		}
		d.Repeat(a.tenant, a.to, labelsOf(pages))
		if d.RepeatNamesakes == nil {
			continue
		}
		d.tasks.Go(func() {
			// The Guard reports a crash, and the next round tries again.
			work := crashguard.Work{Kind: "delivery", Tenant: a.tenant, Name: "stragglers"}
			_ = d.Guard.Run(ctx, work, func(context.Context) error {
				d.RepeatNamesakes(ctx, a.tenant, a.to, pages)
				return nil
			})
		})
	}
}

// mayStraggle reports whether a page's resolution may still arrive. The page is kept for as long, since it is all that
// tells a new leader so.
func (d *Dispatcher) mayStraggle(tenant string, page *rulestate.Page) bool {
	s := &d.stragglers
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.ContainsFunc(page.Deliveries, func(delivery rulestate.Delivery) bool {
		late, ok := s.own[audience{tenant, delivery.To}][string(page.Labels)]
		return ok && late.page.ID == page.ID && late.until > d.Clock.Mono()
	})
}

func (s *stragglers) onTheirWay(a audience, mono time.Duration) (pages []*rulestate.Page) {
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.own[a], func(_ string, late straggler) bool { return late.until <= mono })
	for _, late := range s.own[a] {
		pages = append(pages, late.page)
	}
	if len(pages) == 0 {
		delete(s.own, a)
	}
	slices.SortFunc(pages, func(a, b *rulestate.Page) int { return cmp.Compare(a.ID, b.ID) })
	return pages
}

// Repeat has a tenant's pages with some labels sent again at once, if a destination is to have them as firing.
// It is safe for concurrent use.
func (d *Dispatcher) Repeat(tenant string, to uint64, labels []model.Labels) {
	unresolved, toRepeat := map[string]bool{}, map[string]bool{}
	for _, page := range d.State.Pages(tenant) {
		// One that has ended may be left firing.
		if delivery, _ := page.Delivery(to); !delivery.Resolved && !page.Settled {
			unresolved[string(page.Labels)] = true
		}
	}
	for _, ls := range labels {
		if unresolved[string(ls)] {
			toRepeat[string(ls)] = true
		}
	}
	if len(toRepeat) == 0 {
		return // A round looks at every tenant, so it is not begun for nothing.
	}
	s, a := &d.stragglers, audience{tenant, to}
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.Copy(toRepeat, s.toRepeat[a])
	s.toRepeat[a] = toRepeat
	d.Wake()
}

func (s *stragglers) takeRepeats() (repeats map[audience]map[string]bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	repeats, s.toRepeat = s.toRepeat, map[audience]map[string]bool{}
	return repeats
}

// hastenRepeats makes the repeats due that the route has been told of.
func (s *routeState) hastenRepeats(p plan) {
	if len(s.toRepeat) == 0 {
		return
	}
	for _, page := range slices.Concat(p.repeats, p.lingering) {
		if s.toRepeat[string(page.Labels)] {
			delete(s.sentAt, page.ID)
			s.repeatAt = 0
		}
	}
	clear(s.toRepeat)
}
