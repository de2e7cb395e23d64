package rulestate

import (
	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/rulestate/rulestatepb"
	"github.com/harborlight/tidemark/internal/watermark"
)

// A page is held if it may be false, or a repetition, through Tidemark's fault. It is sent if its alert outlasts the
// doubt. A Report lists it if the alert ends first, or if the doubt lasts. So no spell goes untold. There are two doubts:
//
//   - A recovery may have lost points, and the record of pages that were sent. So the page of any spell that began
//     before it is Held, until a Release.
//   - An alert may fire because it reads a Hole. Its rule's windows say so, and when that is over.

// A Hole says that an alert may fire for lack of points that are missing for good.
type Hole struct {
	// Until is the last window that reads it, or 0 if there is none.
	Until int64
	Cause Cause
}

// A Cause says why points are missing.
type Cause uint32

const (
	// Dropped points were given up by their senders, in an outage of Tidemark's.
	Dropped Cause = iota
	// Lost points were acknowledged before a recovery.
	Lost
	// Late points have come after all, and show a spell that a later page of its alert has overtaken. See Transition.
	Late
)

// Outages replaces those of a lane's tenant.
type Outages struct {
	Group uint64
	Spans []watermark.Span
}

func (o Outages) apply(s *State) bool {
	g := s.groups[o.Group]
	if g != nil {
		s.outages[g.Tenant] = o.Spans
	}
	return g != nil
}

// Outages returns the latest times at which Tidemark may have failed a tenant's requests, in order.
func (s *State) Outages(tenant string) []watermark.Span {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.outages[tenant]
}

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

// AwaitsReport reports whether a page is held and not yet listed. One that awaits a Release is not listed while it fires.
func (p *Page) AwaitsReport() bool { return !p.IsToFire() && !p.Listed && (p.EndsAt != 0 || !p.Held) }

// Report opens one page in the place of some others. It is refused unless all of those await it.
type Report struct {
	Tenant              string
	Pages               []uint64
	Labels, Annotations model.Labels
	// The report lasts from StartsAt to EndsAt, or until the last of its pages has ended or is sent.
	StartsAt, EndsAt int64
}

func (r Report) apply(s *State) bool {
	for _, id := range r.Pages {
		if p := s.outbox.pages[r.Tenant][id]; p == nil || !p.AwaitsReport() {
			return false
		}
	}
	report := Page{Labels: r.Labels, Annotations: r.Annotations, StartsAt: r.StartsAt, EndsAt: r.EndsAt}
	for _, id := range r.Pages {
		s.outbox.edit(r.Tenant, id, func(p *Page) {
			if p.Held, p.Listed = false, true; p.EndsAt == 0 {
				p.report, report.awaits, report.EndsAt = s.outbox.lastID+1, report.awaits+1, 0
			}
		})
	}
	s.outbox.add(r.Tenant, report)
	return true
}

// LeastReported is for how long a report has fired at least, in milliseconds, so that it is shown for a whole turn.
const LeastReported = 3_600_000

// leaveReport ends a listed page's report, unless that awaits others.
func (o *outbox) leaveReport(tenant string, p *Page, at int64) {
	o.edit(tenant, p.report, func(report *Page) {
		if report.awaits--; report.awaits == 0 {
			report.EndsAt = max(at, report.StartsAt+LeastReported)
		}
	})
	p.report = 0
}

func (h Hole) toProto() *rulestatepb.Hole {
	if h == (Hole{}) {
		return nil
	}
	return &rulestatepb.Hole{Until: h.Until, Cause: uint32(h.Cause)}
}

func holeFromProto(m *rulestatepb.Hole) Hole {
	return Hole{Until: m.GetUntil(), Cause: Cause(m.GetCause())}
}

func spanToProto(s watermark.Span) *rulestatepb.Span {
	if s == (watermark.Span{}) {
		return nil
	}

	return &rulestatepb.Span{From: s.From, To: s.To}
}

func spanFromProto(m *rulestatepb.Span) watermark.Span {
	return watermark.Span{From: m.GetFrom(), To: m.GetTo()}
}

func (o Outages) toProto() *rulestatepb.Op {
	m := &rulestatepb.Outages{Group: o.Group, Spans: codec.Convert(o.Spans, spanToProto)}
	return &rulestatepb.Op{Op: &rulestatepb.Op_Outages{Outages: m}}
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
