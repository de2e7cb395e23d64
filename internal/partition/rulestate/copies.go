package rulestate

import (
	"cmp"
	"maps"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/rulestate/rulestatepb"
)

// A standby evaluates no rules, and keeps a copy of the first cluster's state. Its groups have other IDs and other owners, so
// the copy is exported by each partition there, rearranged, and adopted by each partition here.

// Export returns a snapshot of some tenants' groups and pages.
func (s *State) Export(wanted func(tenant string) bool) []byte {
	part := New()
	s.mu.RLock()
	for id, g := range s.groups {
		if wanted(g.Tenant) {
			part.groups[id] = g
		}
	}
	for tenant, pages := range s.outbox.pages {
		if wanted(tenant) {
			part.outbox.pages[tenant] = maps.Clone(pages)
		}
	}
	s.mu.RUnlock()
	return part.Snapshot()
}

// A Place is where a standby has one of the first cluster's groups.
type Place struct {
	Owner        model.Partition
	ID, Revision uint64
	// Copies is the revision of the first cluster's group that it has.
	Copies uint64
}

// A Mapping leads from a tenant's state in the first cluster to the standby's.
type Mapping struct {
	// Groups is by the first cluster's IDs. First takes the pages of any other group.
	Groups map[uint64]Place
	First  model.Partition
	// Destinations has those whose IDs differ.
	Destinations map[uint64]uint64
	// IsDoubted, if set, picks the deliveries that the standby is to make again.
	IsDoubted func(Delivery) bool
}

// A Home is a tenant's part of one partition.
type Home struct {
	Tenant    string
	Partition model.Partition
}

// Rearrange turns the exports of all the first cluster's partitions into the State of each Adopt. It leaves out the tenants without a mapping.
func Rearrange(exports [][]byte, mappings map[string]*Mapping) (map[Home][]byte, error) {
	parts := map[Home]*State{}
	partOf := func(tenant string, p model.Partition) *State {
		home := Home{tenant, p}
		if parts[home] == nil {
			parts[home] = New()
		}
		return parts[home]
	}
	for _, export := range exports {
		from, err := Restore(export)
		if err != nil {
			return nil, err
		}
		moved := from.movePages(mappings, partOf)
		for _, g := range from.groups {
			if m := mappings[g.Tenant]; m != nil {
				if place, ok := m.Groups[g.GroupID()]; ok {
					g.moveTo(place)
					g.renumberPages(func(id uint64) uint64 { return moved[id] })
					partOf(g.Tenant, place.Owner).addLane(g)
				}
			}
		}
	}
	states := make(map[Home][]byte, len(parts))
	for home, part := range parts {
		states[home] = part.Snapshot()
	}
	return states, nil
}

// movePages returns their new IDs. A page ends if no rule would end it at the standby. That is so for a report, whose pages may
// go to several partitions, and are then reported again.
func (s *State) movePages(mappings map[string]*Mapping, partOf func(string, model.Partition) *State) map[uint64]uint64 {
	moved := map[uint64]uint64{}
	for tenant := range s.outbox.pages {
		m := mappings[tenant]
		if m == nil {
			continue
		}
		for _, p := range s.Pages(tenant) {
			place, isPlaced := m.Groups[p.Rule.Group]
			if !isPlaced {
				place.Owner = m.First
			}
			if !isPlaced || p.awaits > 0 {
				p.EndsAt = cmp.Or(p.EndsAt, p.StartsAt+1)
			}
			p.Rule.Group, p.Listed, p.report, p.awaits = place.ID, p.Listed && p.EndsAt != 0, 0, 0
			if m.IsDoubted != nil {
				p.Deliveries = slices.DeleteFunc(p.Deliveries, m.IsDoubted)
			}
			for i, d := range p.Deliveries {
				p.Deliveries[i].To = cmp.Or(m.Destinations[d.To], d.To)
			}
			moved[p.ID] = partOf(tenant, place.Owner).outbox.add(tenant, *p)
		}
	}
	return moved
}

// moveTo changes a lane that has not been handed out. One that is behind its definition stays so.
func (g *Group) moveTo(place Place) {
	if g.IsMain() {
		g.ID = place.ID
	} else {
		g.ID, g.Of = xxh3.Hash(codec.AppendVarints(nil, int64(g.ID), int64(place.ID)))|sideLaneBit, place.ID
	}
	if isBehind := g.Revision < place.Copies; isBehind {
		g.Revision = place.Revision - 1
	} else {
		g.Revision = place.Revision
	}
}

// renumberPages changes a lane that has not been handed out.
func (g *Group) renumberPages(next func(uint64) uint64) {
	for _, r := range g.Rules {
		for key, a := range r.Alerts {
			if a.page != 0 {
				a.page = next(a.page)
				r.Alerts[key] = a
			}
		}
		for key, t := range r.Early {
			if t.page != 0 {
				t.page = next(t.page)
				r.Early[key] = t
			}
		}
	}
}

// orphanRule is that of a page which another cluster has opened, so that it is a namesake of any page of this one's.
var orphanRule = RuleID{Key: 1}

// Orphans returns, by tenant, the State of an Adopt that ends the pages which a cluster's exports have left unresolved. They are like
// the spells that a recovery has put in doubt: every destination is sent the resolution alone, unless it has the alert from another page.
func Orphans(exports [][]byte, endsAt int64) (map[string][]byte, error) {
	parts := map[string]*State{}
	for _, export := range exports {
		from, err := Restore(export)
		if err != nil {
			return nil, err
		}
		for tenant := range from.outbox.pages {
			for _, p := range slices.DeleteFunc(from.Pages(tenant), func(p *Page) bool { return !p.mayBeShown() }) {
				if parts[tenant] == nil {
					parts[tenant] = New()
				}
				parts[tenant].outbox.add(tenant, Page{
					Rule: orphanRule, Labels: p.Labels, Annotations: p.Annotations, External: p.External, Stamped: p.Stamped,
					StartsAt: min(p.StartsAt, endsAt-1), EndsAt: endsAt, DoubtedUntil: endsAt, Listed: true,
				})
			}
		}
	}
	states := make(map[string][]byte, len(parts))
	for tenant, part := range parts {
		states[tenant] = part.Snapshot()
	}
	return states, nil
}

// mayBeShown reports whether some destination may have the page as firing. One that is stamped may have been taken without a record.
func (p *Page) mayBeShown() bool {
	isOpen := func(d Delivery) bool { return !d.Resolved }
	return !p.Settled && (slices.ContainsFunc(p.Deliveries, isOpen) || (len(p.Deliveries) == 0 && p.Stamped && p.IsToFire()))
}

// Adopt replaces the groups and pages of some tenants, and resolves nothing. It needs cluster version 11.
type Adopt struct {
	Tenants []string
	// States has a result of Rearrange beside each tenant, or nothing.
	States [][]byte
	// Adds keeps what the tenants have, and takes results of Orphans.
	Adds bool

	decoded []*State
}

func (a Adopt) toProto() *rulestatepb.Op {
	return &rulestatepb.Op{Op: &rulestatepb.Op_Adopt{Adopt: &rulestatepb.Adopt{Tenants: a.Tenants, States: a.States, Adds: a.Adds}}}
}

func (d *decoder) adopt(m *rulestatepb.Adopt) Adopt {
	a := Adopt{Tenants: m.Tenants, States: m.States, Adds: m.Adds}
	if len(m.Tenants) != len(m.States) {
		d.err = codec.ErrMalformed
	}
	for _, encoded := range m.States {
		state, err := Restore(encoded)
		a.decoded, d.err = append(a.decoded, state), cmp.Or(d.err, err)
	}
	return a
}

func (a Adopt) apply(s *State) bool {
	replaced := map[string]bool{}
	for _, tenant := range a.Tenants {
		if !a.Adds {
			replaced[tenant] = true
			delete(s.outbox.pages, tenant)
		}
	}
	for _, g := range s.groups {
		if replaced[g.Tenant] {
			s.dropLane(g)
		}
	}
	for i, tenant := range a.Tenants {
		from, moved := a.decoded[i], map[uint64]uint64{}
		for _, p := range from.Pages(tenant) {
			moved[p.ID] = s.outbox.add(tenant, *p)
		}
		for _, id := range slices.Sorted(maps.Keys(from.groups)) {
			if g := from.groups[id]; g.Tenant == tenant && s.groups[id] == nil {
				g.renumberPages(func(id uint64) uint64 { return moved[id] })
				s.addLane(g)
			}
		}
	}
	return true
}
