package rulestate

import "cmp"

// While a tenant is held, recording rules write some of their series ahead of their group's windows. A stored point cannot
// be taken back, so those windows must be finished by the same rules, even if the group is edited first. Otherwise the old and
// the new series would both be there. The catalog has only the newest definition, so the rule state keeps this one.

// Ahead says how far a group may have recorded series ahead of its windows, and by which definition.
type Ahead struct {
	Revision uint64
	// Through is the latest window that may have been written.
	Through int64
	// Source is the group's YAML at that revision.
	Source []byte
}

// RecordAhead must take effect before a group writes points for windows that it has yet to evaluate.
type RecordAhead struct {
	Group uint64
	// Expect is the group's Next.
	Expect int64
	// Ahead is of the group's revision. Its Source may be left out if the rule state has that already.
	Ahead Ahead
}

func (r RecordAhead) apply(s *State) bool {
	g := s.groups[r.Group]
	if g == nil || g.Revision != r.Ahead.Revision || g.Next != r.Expect {
		return false
	}
	before := cmp.Or(s.ahead[g.ID], &Ahead{})
	ahead := r.Ahead
	ahead.Through = max(ahead.Through, before.Through)
	if before.Revision == ahead.Revision {
		ahead.Source = before.Source
	}
	if len(ahead.Source) == 0 {
		return false
	}
	s.ahead[g.ID] = &ahead
	s.forgetAhead(g)
	return true
}

// Ahead returns nil unless a group may have recorded series for its next window or a later one.
func (s *State) Ahead(group uint64) *Ahead {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.ahead[group]
}

// forgetAhead is called when a group's Next has changed.
func (s *State) forgetAhead(g *Group) {
	if ahead := s.ahead[g.ID]; ahead != nil && ahead.Through < g.Next {
		delete(s.ahead, g.ID)
	}
}
