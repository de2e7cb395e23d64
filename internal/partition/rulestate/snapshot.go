package rulestate

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/partition/rulestate/rulestatepb"
	"github.com/harborlight/tidemark/internal/watermark"
)

// Snapshot encodes the whole state, but for its list of removals. Equal states give equal bytes.
func (s *State) Snapshot() []byte {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.capture(s.toProto())()
}

// capture returns a function that encodes a message of toProto, and with it the groups and pages as they are now. Those are
// nearly all of a state. They are immutable, so that work can be done beside Apply.
func (s *State) capture(m *rulestatepb.Snapshot) (encode func() []byte) {
	rest := slices.Clip(codec.AppendProto(nil, m))
	groups, ahead := maps.Clone(s.groups), maps.Clone(s.ahead)
	pages := make(map[string]map[uint64]*Page, len(s.outbox.pages))
	for tenant, own := range s.outbox.pages {
		pages[tenant] = maps.Clone(own)
	}
	return func() []byte {
		m := &rulestatepb.Snapshot{Groups: codec.ConvertMap(groups, func(id uint64, g *Group) *rulestatepb.Group { return g.toProto(ahead[id]) })}
		for _, tenant := range slices.Sorted(maps.Keys(pages)) {
			m.Pages = append(m.Pages, codec.ConvertMap(pages[tenant], func(_ uint64, p *Page) *rulestatepb.Page { return p.toProto(tenant) })...)
		}
		omitRepeatedStamps(m.Pages)
		return codec.AppendProto(rest, m) // Messages that follow one another decode as one.
	}
}

// toProto leaves out the groups and the pages.
func (s *State) toProto() *rulestatepb.Snapshot {
	m := &rulestatepb.Snapshot{RemovedAt: s.removedAt, LastPage: s.outbox.lastID}
	m.Announcements = codec.ConvertMap(s.announcements, announcementToProto)
	m.Turns = s.turnsToProto()
	m.Outages = codec.ConvertMap(s.outages, func(tenant string, spans []watermark.Span) *rulestatepb.Outages {
		return &rulestatepb.Outages{Tenant: tenant, Spans: codec.Convert(spans, spanToProto)}
	})
	m.Askers = codec.Convert(s.askers, Asker.message)
	m.FormerGaps, m.GapsForgottenAt = s.formerGapsToProto(), s.gapsForgottenAt
	return m
}

// Restore returns the state that Snapshot encoded.
func Restore(snapshot []byte) (*State, error) {
	var m rulestatepb.Snapshot
	if err := codec.UnmarshalStrict(snapshot, &m); err != nil {
		return nil, fmt.Errorf("rule state: %w", err)
	}
	s := New()
	s.removedAt = m.RemovedAt
	s.restoreRemovals(m.Removals)
	s.outbox.lastID = m.LastPage
	s.askers = codec.Convert(m.Askers, askerFromProto)
	for _, t := range m.Turns {
		turnFromProto(t).apply(s)
	}
	for _, o := range m.Outages {
		s.outages[o.Tenant] = codec.Convert(o.Spans, spanFromProto)
	}
	var d decoder
	for _, g := range m.Groups {
		s.addLane(d.group(g))
		if g.Ahead != nil {
			s.ahead[g.Id] = aheadFromProto(g.Ahead)
		}
	}
	s.gapsForgottenAt = m.GapsForgottenAt
	for _, f := range m.FormerGaps {
		s.putFormerGap(formerGapFromProto(f))
	}
	shareStamps(m.Pages)
	for _, p := range m.Pages {
		s.outbox.put(p.Tenant, d.page(p))
	}
	for _, a := range m.Announcements {
		Announce{Announcement: d.announcement(a)}.apply(s)
	}
	if d.err != nil {
		return nil, fmt.Errorf("rule state: %w", d.err)
	}
	return s, nil
}

func (g *Group) toProto(ahead *Ahead) *rulestatepb.Group {
	return &rulestatepb.Group{
		Id: g.ID, Tenant: g.Tenant, Revision: g.Revision, First: g.First, Last: g.Last, Next: g.Next, Delay: g.Delay,
		Left: g.Left, SetBack: g.SetBack, Paces: codec.Convert(g.Paces, Pace.toProto),
		Rules: codec.Convert(g.Rules, Rule.toProto), Ahead: ahead.toProto(), Of: g.Of, Names: g.Members.Names,
		DoubtedUntil: g.DoubtedUntil, LookedAt: g.LookedAt,
	}
}

func (d *decoder) group(m *rulestatepb.Group) *Group {
	g := &Group{
		ID: m.Id, Tenant: m.Tenant, Revision: m.Revision, First: m.First, Last: m.Last, Next: m.Next, Delay: m.Delay,
		Left: m.Left, SetBack: m.SetBack, Paces: codec.Convert(m.Paces, paceFromProto),
		Rules: codec.Convert(m.Rules, d.rule), Of: m.Of, Members: Members{Names: m.Names, Only: m.Of != 0},
		DoubtedUntil: m.DoubtedUntil, LookedAt: m.LookedAt,
	}
	if !slices.IsSortedFunc(g.Rules, byKey) {
		d.err = fmt.Errorf("%w: the rules of group %d are out of order", codec.ErrMalformed, g.ID)
	}
	return g
}

func byKey(a, b Rule) int { return cmp.Compare(a.Key, b.Key) }

func (r Rule) toProto() *rulestatepb.Rule {
	return &rulestatepb.Rule{
		Key: uint64(r.Key), Name: r.Name, First: r.First, Since: r.Since, Retired: r.Retired, Error: []byte(r.Error), Gap: r.Gap.toProto(),
		Results: r.Results.toProto(), Definition: r.Definition, DefinedAt: r.DefinedAt, Unjudged: spanToProto(r.Unjudged),
		Unwritten: spanToProto(r.Unwritten),
		Alerts: codec.ConvertMap(r.Alerts, func(_ string, a Alert) *rulestatepb.Alert {
			m := a.toProto()
			m.Page = a.page
			return m
		}),
		Early: codec.ConvertMap(r.Early, func(_ string, t Transition) *rulestatepb.Transition {
			m := t.toProto()
			m.Alert.Page = t.page
			return m
		}),
		Outputs: codec.ConvertMap(r.Outputs, func(ls string, _ struct{}) []byte { return []byte(ls) }),
	}
}

func (d *decoder) rule(m *rulestatepb.Rule) Rule {
	r := Rule{Key: RuleKey(m.Key), Name: m.Name, First: m.First, Since: m.Since, Retired: m.Retired, Error: string(m.Error), Gap: gapFromProto(m.Gap)}
	r.Results, r.Definition, r.DefinedAt, r.Unjudged = resultsFromProto(m.Results), m.Definition, m.DefinedAt, spanFromProto(m.Unjudged)
	r.Unwritten = spanFromProto(m.Unwritten)
	if len(m.Alerts) > 0 {
		r.Alerts = make(map[string]Alert, len(m.Alerts))
	}
	for _, encoded := range m.Alerts {
		a := d.alert(encoded)
		a.page = encoded.Page
		r.Alerts[string(a.Labels)] = a
	}
	if len(m.Early) > 0 {
		r.Early = make(map[string]Transition, len(m.Early))
	}
	for _, encoded := range m.Early {
		t := d.transition(encoded)
		t.page = encoded.Alert.GetPage()
		r.Early[string(t.Labels)] = t
	}
	r.Outputs = changeOutputs(nil, Change{Appeared: codec.Convert(m.Outputs, d.labels)})
	return r
}

func (p *Page) toProto(tenant string) *rulestatepb.Page {
	return &rulestatepb.Page{
		Tenant: tenant, Id: p.ID, Labels: p.Labels, Annotations: p.Annotations, StartsAt: p.StartsAt, EndsAt: p.EndsAt,
		Group: p.Rule.Group, Rule: uint64(p.Rule.Key), Settled: p.Settled, External: p.External, Stamped: p.Stamped,
		DoubtedUntil: p.DoubtedUntil, Held: p.Held, Listed: p.Listed, TakesOverAt: p.TakesOverAt,
		Hole: p.Hole.toProto(), Report: p.report, Awaits: p.awaits,
		Deliveries: codec.Convert(p.Deliveries, func(d Delivery) *rulestatepb.Delivery {
			return &rulestatepb.Delivery{To: d.To, At: d.At, Resolved: d.Resolved, Checked: d.Checked}
		}),
	}
}

func (d *decoder) page(m *rulestatepb.Page) *Page {
	return &Page{
		ID: m.Id, Labels: d.labels(m.Labels), Annotations: d.labels(m.Annotations), StartsAt: m.StartsAt, EndsAt: m.EndsAt,
		Rule: RuleID{m.Group, RuleKey(m.Rule)}, Settled: m.Settled, External: d.labels(m.External), Stamped: m.Stamped,
		DoubtedUntil: m.DoubtedUntil, Held: m.Held, Listed: m.Listed, TakesOverAt: m.TakesOverAt,
		Hole: holeFromProto(m.Hole), report: m.Report, awaits: m.Awaits,
		Deliveries: codec.Convert(m.Deliveries, func(m *rulestatepb.Delivery) Delivery {
			return Delivery{To: m.To, At: m.At, Resolved: m.Resolved, Checked: m.Checked}
		}),
	}
}
