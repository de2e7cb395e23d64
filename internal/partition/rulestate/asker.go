package rulestate

import (
	"slices"
	"time"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/rulestate/rulestatepb"
)

// askerMemory is how long an Asker is kept. A resolution is on its way for far less, which leaves room for clocks that differ.
const askerMemory = time.Minute

// An Asker is a partition that has asked this one for a tenant's pages, because it was about to resolve some with the same labels.
// It is in the state so that the next leader knows of it too. As an Op it is kept, and those that are much older are forgotten.
type Asker struct {
	Tenant string
	From   model.Partition
	At     int64
}

func (a Asker) apply(s *State) bool {
	s.askers = slices.DeleteFunc(s.askers, func(old Asker) bool { return (old.Tenant == a.Tenant && old.From == a.From) || old.outdated(a.At) })
	s.askers = append(s.askers, a)
	return true
}

func (a Asker) outdated(now int64) bool { return now-a.At > askerMemory.Milliseconds() }

// Askers returns the partitions that have lately asked about a tenant.
func (s *State) Askers(tenant string, now int64) (partitions []model.Partition) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, a := range s.askers {
		if a.Tenant == tenant && !a.outdated(now) {
			partitions = append(partitions, a.From)
		}
	}
	return partitions
}

func (a Asker) toProto() *rulestatepb.Op {
	return &rulestatepb.Op{Op: &rulestatepb.Op_Asker{Asker: a.message()}}
}

func (a Asker) message() *rulestatepb.Asker {
	return &rulestatepb.Asker{Tenant: a.Tenant, From: uint32(a.From), At: a.At}
}

func askerFromProto(m *rulestatepb.Asker) Asker {
	return Asker{Tenant: m.GetTenant(), From: model.Partition(m.GetFrom()), At: m.GetAt()}
}
