package rulestate

import (
	"cmp"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/partition/rulestate/rulestatepb"
)

// A group commits each window for all its rules at once, so one rule that cannot finish a window would stop the others.
// Such a rule is left behind instead, with its readers, in a side lane: one more Group, with its own Next and Revision.
// The main lane has the group's ID and all other rules, including those that an edit adds.
//
// Two lanes become one as soon as they have the same Next and Revision. An operation that is under way would then lack
// some rules, so it names the members for which it was made, and is refused if those have changed.

// sideLaneBit keeps the IDs of side lanes apart from catalog versions.
const sideLaneBit = 1 << 63

// Members says which of a group's rules a lane evaluates. The zero value has them all.
//
// It goes by a hash of each rule's kind and name. Rules that share those hand series and windows on to each other at an
// edit, so they must share a lane.
type Members struct {
	// Names are sorted. A side lane has Only these, and a main lane all others.
	Names []uint64 `json:"names,omitempty"`
	Only  bool     `json:"only,omitempty"`
}

// Has reports whether the lane evaluates the rules of a name.
func (m Members) Has(name uint64) bool {
	_, listed := slices.BinarySearch(m.Names, name)
	return listed == m.Only
}

// Sum stands for the members in an operation. It is 0 for a group that has only its main lane.
func (m Members) Sum() (sum uint64) {
	for _, name := range m.Names {
		sum ^= name
	}
	return sum
}

// Without returns the members that are left when some names go to another lane.
func (m Members) Without(names []uint64) Members { return m.listing(names, !m.Only) }

func (m Members) with(names []uint64) Members { return m.listing(names, m.Only) }

// listing puts names into the list, or takes them out.
func (m Members) listing(names []uint64, listed bool) Members {
	side := Members{Names: slices.Compact(slices.Sorted(slices.Values(names))), Only: true}
	m.Names = slices.DeleteFunc(slices.Clone(m.Names), side.Has)
	if listed {
		m.Names = append(m.Names, side.Names...)
		slices.Sort(m.Names)
	}
	return m
}

// IsMain reports whether this is its group's main lane.
func (g *Group) IsMain() bool { return g.Of == 0 }

// GroupID returns the ID of the group to which the lane belongs.
func (g *Group) GroupID() uint64 { return cmp.Or(g.Of, g.ID) }

func (g *Group) isAt(next int64, members uint64) bool {
	return g.Next == next && g.Members.Sum() == members
}

// Lanes returns those of a group as of one moment, with the main lane first. It is nil if there is no such group.
func (s *State) Lanes(group uint64) []*Group {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.lanes(group)
}

// HasRule reports whether a rule is still defined, in any lane of its group.
func (s *State) HasRule(rule RuleID) bool {
	return slices.ContainsFunc(s.Lanes(rule.Group), func(lane *Group) bool { return lane.Rule(rule.Key).Since != 0 })
}

func (s *State) lanes(group uint64) []*Group {
	if s.groups[group] == nil {
		return nil
	}
	lanes := []*Group{s.groups[group]}
	for _, id := range s.sideLanes[group] {
		lanes = append(lanes, s.groups[id])
	}
	return lanes
}

// Whole shows the result of Lanes as one group, which has every rule and has come as far as the slowest. It may be nil.
func Whole(lanes []*Group) *Group {
	switch len(lanes) {
	case 0:
		return nil
	case 1:
		return lanes[0]
	}
	g := *lanes[0]
	g.Members, g.Rules = Members{}, rulesOf(lanes...)
	for _, lane := range lanes[1:] {
		g.Revision = min(g.Revision, lane.Revision)
		if lane.Next < g.Next {
			g.Last, g.Next, g.Delay = lane.Last, lane.Next, lane.Delay
		}
	}
	return &g
}

// rulesOf returns the rules of some lanes, in order. A lane may keep a retired rule for its gap, which another has
// live.
func rulesOf(lanes ...*Group) (rules []Rule) {
	for _, lane := range lanes {
		rules = append(rules, lane.Rules...)
	}
	slices.SortStableFunc(rules, func(a, b Rule) int { return cmp.Or(byKey(a, b), cmp.Compare(b.Since, a.Since)) })
	return slices.CompactFunc(rules, func(a, b Rule) bool { return a.Key == b.Key })
}

// Owe says that some rules cannot finish a lane's next window.
type Owe struct {
	Group, Revision uint64
	// Expect is the lane's Next, and Members the Sum of its members.
	Expect  int64
	Members uint64
	Debts   []Debt
	// Leaving, unless it is empty, has the names of those rules. They then move to a new side lane.
	Leaving []uint64
}

// A Debt is a rule that cannot finish a window, and the error that it shows meanwhile.
type Debt struct {
	Rule  RuleKey
	Error string
}

func (o Owe) apply(s *State) bool {
	old := s.groups[o.Group]
	if old == nil || old.Revision != o.Revision || !old.isAt(o.Expect, o.Members) {
		return false
	}
	errs := make(map[RuleKey]string, len(o.Debts))
	for _, d := range o.Debts {
		errs[d.Rule] = d.Error
	}
	g, side := *old, *old
	g.Rules, side.Rules = nil, nil
	for _, r := range old.Rules {
		text, owes := errs[r.Key]
		if owes {
			r.Error = text
		}
		if owes && len(o.Leaving) > 0 {
			side.Rules = append(side.Rules, r)
		} else {
			g.Rules = append(g.Rules, r)
		}
	}
	g.Members = g.Members.Without(o.Leaving)
	s.groups[g.ID] = &g
	if len(o.Leaving) > 0 {
		side.ID, side.Of, side.Members = s.newLaneID(old), old.GroupID(), Members{Only: true}.with(o.Leaving)
		s.addLane(&side)
		s.inheritAhead(side.ID, g.ID)
	}
	return true
}

// newLaneID hashes, since a node tells the lanes of all its partitions apart by their IDs.
func (s *State) newLaneID(from *Group) uint64 {
	id := xxh3.Hash(codec.AppendVarints(nil, int64(from.ID), from.Next))
	for s.groups[id|sideLaneBit] != nil {
		id++
	}
	return id | sideLaneBit
}

func (s *State) addLane(g *Group) {
	s.groups[g.ID] = g
	if !g.IsMain() {
		s.sideLanes[g.Of] = append(s.sideLanes[g.Of], g.ID)
		slices.Sort(s.sideLanes[g.Of])
	}
}

func (s *State) dropLane(g *Group) {
	delete(s.groups, g.ID)
	delete(s.ahead, g.ID)
	s.sideLanes[g.Of] = slices.DeleteFunc(s.sideLanes[g.Of], func(id uint64) bool { return id == g.ID })
	if len(s.sideLanes[g.Of]) == 0 {
		delete(s.sideLanes, g.Of)
	}
}

// inheritAhead has a lane that takes over rules from another know how far those may have recorded ahead.
func (s *State) inheritAhead(heir, from uint64) {
	if theirs, own := s.ahead[from], s.ahead[heir]; theirs != nil && (own == nil || own.Through < theirs.Through) {
		s.ahead[heir] = theirs
	}
}

// moveLane stores a lane whose Next or Revision has changed, and joins those of its group that have come equally far.
func (s *State) moveLane(g *Group) {
	s.groups[g.ID] = g
	if len(s.sideLanes[g.GroupID()]) == 0 {
		return
	}
	type position struct {
		revision uint64
		next     int64
	}
	first := map[position]uint64{}
	for _, lane := range s.lanes(g.GroupID()) {
		at := position{lane.Revision, lane.Next}
		if id, taken := first[at]; taken {
			s.join(*s.groups[id], lane)
		} else {
			first[at] = lane.ID
		}
	}
}

func (s *State) join(g Group, side *Group) {
	g.Members, g.Rules = g.Members.with(side.Members.Names), rulesOf(&g, side)
	g.First, g.Last = cmp.Or(g.First, side.First), max(g.Last, side.Last)
	g.DoubtedUntil, g.LookedAt = max(g.DoubtedUntil, side.DoubtedUntil), min(g.LookedAt, side.LookedAt)
	s.groups[g.ID] = &g
	s.inheritAhead(g.ID, side.ID)
	s.dropLane(side)
}

func (o Owe) toProto() *rulestatepb.Op {
	return &rulestatepb.Op{Op: &rulestatepb.Op_Owe{Owe: &rulestatepb.Owe{
		Group: o.Group, Revision: o.Revision, Expect: o.Expect, Members: o.Members, Leaving: o.Leaving,
		Debts: codec.Convert(o.Debts, func(d Debt) *rulestatepb.Debt {
			return &rulestatepb.Debt{Rule: uint64(d.Rule), Error: []byte(d.Error)}
		}),
	}}}
}

func oweFromProto(m *rulestatepb.Owe) Owe {
	return Owe{
		Group: m.Group, Revision: m.Revision, Expect: m.Expect, Members: m.Members, Leaving: m.Leaving,
		Debts: codec.Convert(m.Debts, func(d *rulestatepb.Debt) Debt { return Debt{RuleKey(d.Rule), string(d.Error)} }),
	}
}
