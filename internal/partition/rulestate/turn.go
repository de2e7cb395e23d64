package rulestate

import (
	"maps"
	"slices"

	"github.com/harborlight/tidemark/internal/partition/rulestate/rulestatepb"
)

// A Turn is for how long a destination must have one of a tenant's alerts before it has surely passed that on. As an Op
// it replaces the earlier one.
type Turn struct {
	Tenant string
	To     uint64
	// Length is in milliseconds, and 0 for the default, which takes no room.
	Length int64
}

func (t Turn) apply(s *State) bool {
	if s.turns[t.Tenant] == nil {
		s.turns[t.Tenant] = map[uint64]int64{}
	}
	s.turns[t.Tenant][t.To] = t.Length
	if t.Length == 0 {
		delete(s.turns[t.Tenant], t.To)
	}
	return true
}

// Turn returns the Length that was last committed.
func (s *State) Turn(tenant string, to uint64) int64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.turns[tenant][to]
}

func (s *State) turnsToProto() (list []*rulestatepb.Turn) {
	for _, tenant := range slices.Sorted(maps.Keys(s.turns)) {
		for _, to := range slices.Sorted(maps.Keys(s.turns[tenant])) {
			list = append(list, Turn{tenant, to, s.turns[tenant][to]}.toProto().GetTurn())
		}
	}
	return list
}

func (t Turn) toProto() *rulestatepb.Op {
	m := &rulestatepb.Turn{Tenant: t.Tenant, To: t.To, Length: t.Length}
	return &rulestatepb.Op{Op: &rulestatepb.Op_Turn{Turn: m}}
}

func turnFromProto(m *rulestatepb.Turn) Turn { return Turn{m.GetTenant(), m.GetTo(), m.GetLength()} }
