// Package pagerstate is the replicated memory of the pagers that live on one partition: each tenant's alerts, its
// silences, and its notification log, which says what each receiver has been told.
//
// It holds facts and makes no decisions, so applying an entry never depends on a tenant's configuration. Package
// pager/plan decides from these facts whom to notify.
//
// Invariants:
//   - A State is a pure function of the partition's log.
//   - Applying a change again, or late, does no harm. So whoever is unsure of a change may send it again.
//   - Alerts, silences and records are immutable once they are stored; a change replaces them.
//   - A tenant without alerts, silences or records takes no memory, but for the epoch of its last deleted pager.
//
// docs/formats/pager.md describes the entries and the snapshot.
package pagerstate

import (
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/harborlight/tidemark/internal/codec"
	pb "github.com/harborlight/tidemark/internal/partition/pagerstate/pagerstatepb"
)

// The state is kept in the messages in which it is stored and sent.
type (
	Alert   = pb.Alert
	Spell   = pb.Spell
	LeftOut = pb.LeftOut
	Silence = pb.Silence
	Matcher = pb.Matcher
	Record  = pb.Record
	Thread  = pb.Thread
	Failure = pb.Failure
	Change  = pb.Change
	Result  = pb.Result
	Tenant  = pb.Tenant
)

// A State is the pager state of one partition. Its zero value is empty. It is safe for concurrent reads beside Apply.
type State struct {
	mu      sync.RWMutex
	tenants map[string]*tenantState
	bytes   int64
	// fences has, for each tenant that has deleted a pager, the epoch below which changes are refused.
	fences map[string]uint64
}

// CheckEntry returns the error for which Apply would refuse an entry.
func CheckEntry(entry []byte) error { return codec.UnmarshalStrict(entry, new(Change)) }

// Apply applies one log entry, which is an encoded Change.
func (s *State) Apply(entry []byte) (*Result, error) {
	var c Change
	if err := codec.UnmarshalStrict(entry, &c); err != nil {
		return nil, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	t := s.tenants[c.Tenant]
	switch {
	case c.Fence:
		s.fence(c.Tenant, c.Epoch)
		return &Result{}, nil
	case t != nil && c.Epoch < t.epoch, c.Epoch < s.fences[c.Tenant] && !c.ForgetAll:
		return &Result{Superseded: true}, nil
	}
	s.remove(c.Tenant)
	if c.Replace {
		s.add(c.Tenant, tenantStateOf(&Tenant{Epoch: c.Epoch, Alerts: c.Alerts, Silences: c.Silences, Records: c.Records}))
		return &Result{}, nil
	}
	if t == nil || c.Epoch > t.epoch || c.ForgetAll {
		t = newTenantState(c.Epoch)
	}
	apply := t.apply
	if c.Inherits {
		apply = t.inherit
	}
	result := apply(&c)
	s.add(c.Tenant, t)
	return result, nil
}

// DeleteTenant forgets all of a tenant. Like Apply, it follows the log.
func (s *State) DeleteTenant(id string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.remove(id)
	delete(s.fences, id)
}

func (s *State) fence(id string, epoch uint64) {
	if s.fences == nil {
		s.fences = map[string]uint64{}
	}
	s.fences[id] = max(s.fences[id], epoch)
}

func (s *State) add(id string, t *tenantState) {
	if t.bytes() == 0 {
		return
	}
	if s.tenants == nil {
		s.tenants = map[string]*tenantState{}
	}
	s.tenants[id] = t
	s.bytes += t.bytes()
}

func (s *State) remove(id string) {
	if t := s.tenants[id]; t != nil {
		s.bytes -= t.bytes()
		delete(s.tenants, id)
	}
}

// Tenants returns the tenants that have any state, in no order.
func (s *State) Tenants() []string {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return slices.Collect(maps.Keys(s.tenants))
}

// Count is the number of tenants that have any state.
func (s *State) Count() int {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return len(s.tenants)
}

// Tenant returns a tenant's state with its lists in no order, or nil if it has none.
func (s *State) Tenant(id string) *Tenant {
	s.mu.RLock()
	defer s.mu.RUnlock()
	t := s.tenants[id]
	if t == nil {
		return nil
	}
	return &Tenant{
		Id: id, Epoch: t.epoch,
		Alerts:   slices.Collect(maps.Values(t.alerts.byKey)),
		Silences: slices.Collect(maps.Values(t.silences.byKey)),
		Records:  slices.Collect(maps.Values(t.records.byKey)),
	}
}

// Bytes estimates the memory of one tenant's state, and that of all tenants'.
func (s *State) Bytes(id string) (own, all int64) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if t := s.tenants[id]; t != nil {
		own = t.bytes()
	}
	return own, s.bytes
}

// News returns those of a change's alerts that would alter the state. Most alerts that are posted are only repeats.
func (s *State) News(c *Change) []*Alert {
	s.mu.RLock()
	defer s.mu.RUnlock()
	var stored map[uint64]*Alert
	if t := s.tenants[c.Tenant]; t != nil && t.epoch == c.Epoch {
		stored = t.alerts.byKey
	}
	var news []*Alert
	changed := map[uint64]bool{}
	for _, a := range c.Alerts {
		if id := ID(a); changed[id] || merge(stored[id], a, c) != stored[id] {
			changed[id] = true
			news = append(news, a)
		}
	}
	return news
}

// Snapshot encodes the whole state. Equal states give equal bytes.
func (s *State) Snapshot() []byte { return s.Capture()() }

// Capture only lists what the state holds. The function that it returns gives what Snapshot would now.
func (s *State) Capture() (encode func() []byte) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	fences := codec.ConvertMap(s.fences, func(id string, epoch uint64) *Tenant { return &Tenant{Id: id, Epoch: epoch} })
	m := &pb.Snapshot{Fences: fences, Tenants: codec.ConvertMap(s.tenants, func(id string, t *tenantState) *Tenant {
		return &Tenant{Id: id, Epoch: t.epoch, Alerts: t.alerts.sorted(), Silences: t.silences.sorted(), Records: t.records.sorted()}
	})}
	return func() []byte { return codec.AppendProto(nil, m) }
}

// Restore gives an empty State what Snapshot encoded.
func (s *State) Restore(snapshot []byte) error {
	var m pb.Snapshot
	if err := codec.UnmarshalStrict(snapshot, &m); err != nil {
		return fmt.Errorf("pager state: %w", err)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, f := range m.Fences {
		s.fence(f.Id, f.Epoch)
	}
	for _, saved := range m.Tenants {
		s.add(saved.Id, tenantStateOf(saved))
	}
	return nil
}

func tenantStateOf(saved *Tenant) *tenantState {
	t := newTenantState(saved.Epoch)
	for _, a := range saved.Alerts {
		t.alerts.put(ID(a), a)
	}
	for _, silence := range saved.Silences {
		t.silences.put(silence.Id, silence)
	}
	for _, r := range saved.Records {
		t.records.put(r.Key, r)
	}
	return t
}

// Export encodes a tenant's state as a Tenant. Equal states give equal bytes, and an empty one gives none.
func (s *State) Export(id string) []byte {
	s.mu.RLock()
	t := s.tenants[id]
	if t == nil {
		s.mu.RUnlock()
		return nil
	}
	m := &Tenant{Epoch: t.epoch, Alerts: t.alerts.sorted(), Silences: t.silences.sorted(), Records: t.records.sorted()}
	s.mu.RUnlock()
	return codec.AppendProto(nil, m)
}
