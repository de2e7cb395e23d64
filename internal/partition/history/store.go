// Package history keeps what became of each tenant's alerts: when they waited, were muted, or were sent to someone.
//
// Each node's [Recorder] gathers the events that it sees, and adds them every few seconds to the [Store] of the tenant's
// first partition, through that partition's log.
//
// Invariants:
//   - Noting an event never blocks, so the history cannot delay a page. A node that crashes loses those it had yet to send.
//   - An event is kept once, however often it is sent.
//   - A tenant's oldest events make way beyond maxTenantBytes, and readers are told up to when.
//
// docs/formats/history.md describes the bytes.
package history

import (
	"maps"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/partition/history/historypb"
)

// maxTenantBytes is the memory of one tenant's events.
const maxTenantBytes = 512 << 10

func sizeOf(e *historypb.Event) int {
	const perEvent, perAlert = 144, 24
	return perEvent + perAlert*len(e.Alerts) + proto.Size(e)
}

// A Store has the histories of one partition's tenants. The zero value is empty, and it is safe for concurrent use.
type Store struct {
	mu      sync.Mutex
	tenants map[string]*kept
}

// kept is one tenant's events. They are immutable, and so is the list up to its length.
type kept struct {
	events         []*historypb.Event
	bytes          int
	forgottenUntil int64
}

// CheckEntry returns an error if Apply could not decode an entry.
func CheckEntry(entry []byte) error { return codec.UnmarshalStrict(entry, new(historypb.Batch)) }

// Apply adds the events of an entry, or of a snapshot. deleted has the catalog's version at each name's latest
// deletion, which is the generation of a later tenant of that name.
func (s *Store) Apply(entry []byte, deleted map[string]uint64) error {
	var batch historypb.Batch
	if err := codec.UnmarshalStrict(entry, &batch); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.tenants == nil {
		s.tenants = map[string]*kept{}
	}
	for _, news := range batch.Tenants {
		if news.Generation < deleted[news.Tenant] {
			continue
		}
		if s.tenants[news.Tenant] == nil {
			s.tenants[news.Tenant] = &kept{forgottenUntil: news.ForgottenUntil}
		}
		s.tenants[news.Tenant].add(news.Events)
	}
	return nil
}

func (k *kept) add(events []*historypb.Event) {
	isNew := make(map[uint64]bool, len(events))
	for _, e := range events {
		isNew[e.Id] = true
	}
	for _, e := range k.events {
		delete(isNew, e.Id)
	}
	for _, e := range events {
		if isNew[e.Id] {
			k.events, k.bytes = append(k.events, e), k.bytes+sizeOf(e)
		}
	}
	for ; k.bytes > maxTenantBytes; k.events = k.events[1:] {
		k.bytes, k.forgottenUntil = k.bytes-sizeOf(k.events[0]), max(k.forgottenUntil, k.events[0].At)
	}
}

// Of returns a tenant's events, which must not be changed.
func (s *Store) Of(id string) *historypb.Events {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.eventsOf(id)
}

func (s *Store) eventsOf(id string) *historypb.Events {
	if k := s.tenants[id]; k != nil {
		return &historypb.Events{Tenant: id, Events: slices.Clip(k.events), ForgottenUntil: k.forgottenUntil}
	}
	return &historypb.Events{}
}

// DeleteTenant drops a tenant's events.
func (s *Store) DeleteTenant(id string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.tenants, id)
}

// Capture returns a function that encodes the Store as it is now, for Apply to fill an empty one from.
func (s *Store) Capture() (encode func() []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	var all historypb.Batch
	for _, id := range slices.Sorted(maps.Keys(s.tenants)) {
		all.Tenants = append(all.Tenants, s.eventsOf(id))
	}
	return func() []byte { return codec.AppendProto(nil, &all) }
}
