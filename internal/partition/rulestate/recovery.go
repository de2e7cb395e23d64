package rulestate

import (
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/rulestate/rulestatepb"
)

// A recovery may have lost points, and the record of pages that were sent. So a spell that began before it, and is
// found afterwards, may be false or a repetition. Its page is opened as Held. It then goes one of two ways: a Release
// has it sent while it still fires, or a Report lists it once it has ended.

// Recover sets a lane's DoubtedUntil, after the recovery of a partition that it reads or lives on.
type Recover struct {
	Group uint64
	At    int64
}

func (r Recover) apply(s *State) bool {
	old := s.groups[r.Group]
	if old == nil || old.DoubtedUntil >= r.At {
		return false
	}
	g := *old
	g.DoubtedUntil = r.At
	s.groups[g.ID] = &g
	return true
}

// HeldPages returns the held pages of a lane's firing alerts, and apart from them those of its early transitions.
func (s *State) HeldPages(g *Group) (ofWindows, early []uint64) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	pages := s.outbox.pages[g.Tenant]
	for _, r := range g.Rules {
		for _, a := range r.Alerts {
			if p := pages[a.page]; p != nil && p.Held {
				ofWindows = append(ofWindows, p.ID)
			}
		}
		for _, t := range r.Early {
			if p := pages[t.page]; p != nil && p.Held {
				early = append(early, p.ID)
			}
		}
	}
	return ofWindows, early
}

// Release has held pages sent like any other, unless they have ended.
type Release struct {
	Tenant string
	Pages  []uint64
}

func (r Release) apply(s *State) bool {
	for _, id := range r.Pages {
		s.outbox.edit(r.Tenant, id, func(p *Page) { p.Held = p.Held && p.EndsAt != 0 })
	}
	s.outbox.news++
	return true
}

// Report opens one page in the place of some others. It is refused unless all of those are held and have ended.
type Report struct {
	Tenant              string
	Pages               []uint64
	Labels, Annotations model.Labels
	StartsAt, EndsAt    int64
}

func (r Report) apply(s *State) bool {
	for _, id := range r.Pages {
		if p := s.outbox.pages[r.Tenant][id]; p == nil || !p.Held || p.EndsAt == 0 {
			return false
		}
	}
	for _, id := range r.Pages {
		s.outbox.edit(r.Tenant, id, func(p *Page) { p.Held, p.Listed = false, true })
	}
	s.outbox.add(r.Tenant, Page{Labels: r.Labels, Annotations: r.Annotations, StartsAt: r.StartsAt, EndsAt: r.EndsAt})
	return true
}

func (r Recover) toProto() *rulestatepb.Op {
	return &rulestatepb.Op{Op: &rulestatepb.Op_Recover{Recover: &rulestatepb.Recover{Group: r.Group, At: r.At}}}
}

func (r Release) toProto() *rulestatepb.Op {
	return &rulestatepb.Op{Op: &rulestatepb.Op_Release{Release: &rulestatepb.Release{Tenant: r.Tenant, Pages: r.Pages}}}
}

func (r Report) toProto() *rulestatepb.Op {
	return &rulestatepb.Op{Op: &rulestatepb.Op_Report{Report: &rulestatepb.Report{
		Tenant: r.Tenant, Pages: r.Pages, Labels: r.Labels, Annotations: r.Annotations,
		StartsAt: r.StartsAt, EndsAt: r.EndsAt,
	}}}
}

func (d *decoder) report(m *rulestatepb.Report) Report {
	return Report{
		Tenant: m.Tenant, Pages: m.Pages, Labels: d.labels(m.Labels), Annotations: d.labels(m.Annotations),
		StartsAt: m.StartsAt, EndsAt: m.EndsAt,
	}
}
