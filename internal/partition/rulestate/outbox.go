package rulestate

import (
	"cmp"
	"maps"
	"slices"

	"github.com/harborlight/tidemark/internal/model"
)

// A Page is one spell of firing of one alert, and who has been told of it.
type Page struct {
	// ID rises in the order in which a partition's pages were opened.
	ID                  uint64
	Rule                RuleID
	Labels, Annotations model.Labels
	StartsAt            int64
	// TakesOverAt is 0, unless the alert was firing when its rule moved here. The pages that it had ended no earlier than this.
	TakesOverAt int64
	// EndsAt is 0 while the alert fires, and later than StartsAt afterwards.
	EndsAt     int64
	Deliveries []Delivery
	// Settled marks a resolved page that is kept only to repeat its resolution. No further destination is to be told of it.
	Settled bool
	// External are the tenant's external labels as they were before the page was first sent. They count only if Stamped is set.
	External model.Labels
	Stamped  bool
	// DoubtedUntil is the lane's if the spell began by then, and otherwise 0. The page is then Held until it is released.
	DoubtedUntil int64
	Held         bool
	// Hole is the alert's.
	Hole Hole
	// Listed says that a report stands for the page. While the alert fires, that is the page with the ID report, which
	// awaits so many of them.
	Listed bool
	report uint64
	awaits uint32
}

// A Delivery says that a destination has taken a page as firing.
type Delivery struct {
	To uint64
	// At is when it first did.
	At int64
	// Resolved is set once it has taken the resolution too.
	Resolved bool
	// Checked is set and read only by leaders of the last release, until an upgrade is finalized.
	Checked bool
}

// IsToFire reports whether destinations are to have the page as firing.
func (p *Page) IsToFire() bool { return !p.Held && p.Hole.Until == 0 && !p.Listed }

// Delivery returns what a destination has taken of the page, if anything.
func (p *Page) Delivery(to uint64) (Delivery, bool) {
	for _, r := range p.Deliveries {
		if r.To == to {
			return r, true
		}
	}
	return Delivery{}, false
}

// Pages returns a tenant's pages, oldest first.
func (s *State) Pages(tenant string) []*Page {
	s.mu.RLock()
	pages := slices.Collect(maps.Values(s.outbox.pages[tenant]))
	s.mu.RUnlock()
	slices.SortFunc(pages, func(a, b *Page) int { return cmp.Compare(a.ID, b.ID) })
	return pages
}

// Page returns one of a tenant's pages, or nil.
func (s *State) Page(tenant string, id uint64) *Page {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.outbox.pages[tenant][id]
}

// OpenPages returns the pages of the firing alerts of one of a lane's rules, oldest first.
func (s *State) OpenPages(g *Group, key RuleKey) (pages []*Page) {
	rule := g.Rule(key)
	var ids []uint64
	for _, a := range rule.Alerts {
		ids = append(ids, a.page)
	}
	for _, t := range rule.Early {
		ids = append(ids, t.page)
	}
	slices.Sort(ids)
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, id := range ids {
		if page := s.outbox.pages[g.Tenant][id]; page != nil {
			pages = append(pages, page)
		}
	}
	return pages
}

// Paging returns the tenants that have pages, in order.
func (s *State) Paging() []string {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return slices.Sorted(maps.Keys(s.outbox.pages))
}

// PageChanges counts the pages opened and resolved since this rule state was made or restored.
func (s *State) PageChanges() uint64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.outbox.news
}

type outbox struct {
	pages  map[string]map[uint64]*Page
	lastID uint64
	news   uint64
}

func (o *outbox) put(tenant string, p *Page) {
	if o.pages[tenant] == nil {
		o.pages[tenant] = map[uint64]*Page{}
	}
	o.pages[tenant][p.ID] = p
}

// edit replaces a page, if it exists, by a changed copy.
func (o *outbox) edit(tenant string, id uint64, change func(*Page)) {
	if old := o.pages[tenant][id]; old != nil {
		p := *old
		change(&p)
		o.pages[tenant][id] = &p
	}
}

func (o *outbox) open(g *Group, rule RuleKey, a Alert) uint64 {
	p := Page{Rule: RuleID{g.GroupID(), rule}, Labels: a.Labels, Annotations: a.Annotations, StartsAt: a.FiredAt, Hole: a.Hole, TakesOverAt: a.TakesOverAt}
	if g.DoubtedUntil != 0 && a.ActiveAt <= g.DoubtedUntil {
		p.DoubtedUntil, p.Held = g.DoubtedUntil, true
	}
	return o.add(g.Tenant, p)
}

func (o *outbox) add(tenant string, p Page) uint64 {
	o.lastID++
	o.news++
	p.ID = o.lastID
	o.put(tenant, &p)
	return p.ID
}

// update brings a page up to its alert. One that a hole has let go is never held again.
func (o *outbox) update(tenant string, id uint64, a Alert, at int64) {
	o.edit(tenant, id, func(p *Page) {
		p.Annotations = a.Annotations
		if p.Hole.Until != 0 && p.Hole != a.Hole {
			p.Hole = a.Hole
			o.news++
		}
		if p.report != 0 && p.Hole.Until == 0 {
			p.Listed = false
			o.leaveReport(tenant, p, at)
		}
	})
}

func (o *outbox) resolve(tenant string, id uint64, at int64) {
	o.edit(tenant, id, func(p *Page) {
		p.EndsAt = max(at, p.StartsAt+1)
		o.news++
		o.leaveReport(tenant, p, at)
	})
}

// Stamp gives external labels to those of a tenant's pages that have yet to be stamped. A destination knows an alert
// by all its labels, so the resolution must have the same ones as the page had.
type Stamp struct {
	Tenant   string
	External model.Labels
}

func (t Stamp) apply(s *State) bool {
	for id, p := range s.outbox.pages[t.Tenant] {
		if !p.Stamped {
			s.outbox.edit(t.Tenant, id, func(p *Page) { p.External, p.Stamped = t.External, true })
		}
	}
	return true
}

// Deliver records what a destination has taken.
type Deliver struct {
	Tenant           string
	To               uint64
	At               int64
	Firing, Resolved []uint64
	// Checked sets Delivery.Checked, and Unchecked takes it back.
	Checked, Unchecked []uint64
	// Withdrawn pages count as never sent there.
	Withdrawn []uint64
}

func (d Deliver) apply(s *State) bool {
	for _, id := range d.Firing {
		s.outbox.edit(d.Tenant, id, func(p *Page) {
			if _, ok := p.Delivery(d.To); !ok {
				p.Deliveries = append(slices.Clip(p.Deliveries), Delivery{To: d.To, At: d.At})
			}
		})
	}
	for _, id := range d.Resolved {
		s.outbox.edit(d.Tenant, id, func(p *Page) {
			p.Deliveries = slices.Clone(p.Deliveries)
			if _, taken := p.Delivery(d.To); p.Listed && !taken {
				p.Deliveries = append(p.Deliveries, Delivery{To: d.To, At: d.At})
			}
			for i, r := range p.Deliveries {
				p.Deliveries[i].Resolved = r.Resolved || (r.To == d.To && p.EndsAt != 0)
			}
		})
	}
	for _, id := range d.Withdrawn {
		s.outbox.edit(d.Tenant, id, func(p *Page) {
			p.Deliveries = slices.DeleteFunc(slices.Clone(p.Deliveries), func(r Delivery) bool { return r.To == d.To && !r.Resolved })
		})
	}
	d.setChecked(s, d.Checked, true)
	d.setChecked(s, d.Unchecked, false)
	return true
}

func (d Deliver) setChecked(s *State, pages []uint64, checked bool) {
	for _, id := range pages {
		s.outbox.edit(d.Tenant, id, func(p *Page) {
			p.Deliveries = slices.Clone(p.Deliveries)
			for i, r := range p.Deliveries {
				if r.To == d.To {
					p.Deliveries[i].Checked = checked
				}
			}
		})
	}
}

// Discard forgets some pages, and marks others as settled. One that still fires is left as it is.
type Discard struct {
	Tenant         string
	Pages, Settled []uint64
}

func (d Discard) apply(s *State) bool {
	for _, id := range d.Settled {
		s.outbox.edit(d.Tenant, id, func(p *Page) { p.Settled = p.EndsAt != 0 })
	}
	pages := s.outbox.pages[d.Tenant]
	for _, id := range d.Pages {
		if p := pages[id]; p != nil && p.EndsAt != 0 {
			delete(pages, id)
		}
	}
	if len(pages) == 0 {
		delete(s.outbox.pages, d.Tenant)
	}
	return true
}
