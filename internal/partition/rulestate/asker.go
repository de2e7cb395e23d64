package rulestate

import (
	"slices"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/rulestate/rulestatepb"
)

// An Asker is a partition that has asked this one for a tenant's pages, because it was about to resolve some with the same labels.
// It is in the state so that the next leader knows of it too. As an Op it replaces an earlier one of the same tenant and partition.
type Asker struct {
	Tenant string
	From   model.Partition
	// At only tells one question from the next. Nothing is timed by it, since the cluster's time may jump.
	At int64
	// Over has the Op remove this very asker instead, and leave a later one.
	Over bool
}

func (a Asker) apply(s *State) bool {
	s.askers = slices.DeleteFunc(s.askers, func(old Asker) bool {
		return old.Tenant == a.Tenant && old.From == a.From && (!a.Over || old.At == a.At)
	})
	if !a.Over {
		s.askers = append(s.askers, a)
	}
	return true
}

// Askers returns the partitions that have lately asked, about any tenant.
func (s *State) Askers() []Asker {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return slices.Clone(s.askers)
}

func (a Asker) toProto() *rulestatepb.Op {
	return &rulestatepb.Op{Op: &rulestatepb.Op_Asker{Asker: a.message()}}
}

func (a Asker) message() *rulestatepb.Asker {
	return &rulestatepb.Asker{Tenant: a.Tenant, From: uint32(a.From), At: a.At, Over: a.Over}
}

func askerFromProto(m *rulestatepb.Asker) Asker {
	return Asker{Tenant: m.GetTenant(), From: model.Partition(m.GetFrom()), At: m.GetAt(), Over: m.GetOver()}
}
