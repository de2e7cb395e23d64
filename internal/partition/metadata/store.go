// Package metadata keeps what senders say about their metrics: the type, help text and unit. These three together
// are called a metric's description.
//
// A tenant's descriptions are kept in a [Store], which is part of the state machine of the tenant's first
// partition. Each node runs a [Service], which sends new descriptions to that partition and looks them up for
// queries.
//
// Invariants:
//   - No write waits for a description, and no acknowledgement covers one. Senders repeat them, so a lost one
//     arrives again.
//   - A Store depends only on its entries. For each metric, the last description wins.
//   - A tenant's descriptions take at most MaxTenantBytes, and its share of what a node has for all.
//
// docs/formats/metadata.md describes the encoding.
package metadata

import (
	"bytes"
	"container/list"
	"sync"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/metadata/metadatapb"
)

const (
	// MaxTenantBytes bounds a tenant's descriptions. Beyond it, those that changed longest ago make room.
	MaxTenantBytes = 2 << 20
	// overhead is what a description is taken to cost besides its text.
	overhead = 64
)

func size(d model.Metadata) int { return overhead + len(d.Metric) + len(d.Help) + len(d.Unit) }

func clone(d model.Metadata) model.Metadata {
	return model.Metadata{Type: d.Type, Metric: bytes.Clone(d.Metric), Help: bytes.Clone(d.Help), Unit: bytes.Clone(d.Unit)}
}

// A Store is one partition's descriptions. It may be read while it is applied to. The zero value is empty.
type Store struct {
	mu      sync.RWMutex
	tenants map[string]*tenantMetadata
	bytes   int
}

type tenantMetadata struct {
	byMetric map[string]*list.Element
	byAge    list.List // of model.Metadata, oldest first
	bytes    int
}

// Apply adds the descriptions of a log entry, and evicts the tenant's oldest if it is then over its limit.
func (s *Store) Apply(data []byte) error {
	e, err := decode(data)
	if err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.tenants == nil {
		s.tenants = map[string]*tenantMetadata{}
	}
	c := s.tenants[e.tenant]
	if c == nil {
		c = &tenantMetadata{byMetric: map[string]*list.Element{}}
		s.tenants[e.tenant] = c
	}
	s.bytes -= c.bytes
	for _, d := range e.descriptions {
		if old := c.byMetric[string(d.Metric)]; old != nil {
			c.remove(old)
		}
		c.byMetric[string(d.Metric)] = c.byAge.PushBack(d)
		c.bytes += size(d)
		for c.bytes > e.maxBytes {
			c.remove(c.byAge.Front())
		}
	}
	s.bytes += c.bytes
	return nil
}

// DeleteTenant forgets a tenant's descriptions. Like Apply, it follows the log.
func (s *Store) DeleteTenant(tenant string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if c := s.tenants[tenant]; c != nil {
		s.bytes -= c.bytes
		delete(s.tenants, tenant)
	}
}

// Bytes estimates the memory of one tenant's descriptions, and that of all tenants'.
func (s *Store) Bytes(tenant string) (own, all int64) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if c := s.tenants[tenant]; c != nil {
		own = int64(c.bytes)
	}
	return own, int64(s.bytes)
}

func (c *tenantMetadata) remove(e *list.Element) {
	d := c.byAge.Remove(e).(model.Metadata)
	delete(c.byMetric, string(d.Metric))
	c.bytes -= size(d)
}

// lookup returns the description of one metric or, if metric is empty, of all.
func (c *tenantMetadata) lookup(metric string) (found []model.Metadata) {
	switch {
	case c == nil:
	case metric == "":
		for e := c.byAge.Front(); e != nil; e = e.Next() {
			found = append(found, e.Value.(model.Metadata))
		}
	case c.byMetric[metric] != nil:
		found = append(found, c.byMetric[metric].Value.(model.Metadata))
	}
	return found
}

func (s *Store) lookup(tenant, metric string) []model.Metadata {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.tenants[tenant].lookup(metric)
}

func (s *Store) has(tenant string, d model.Metadata) bool {
	found := s.lookup(tenant, string(d.Metric))
	return len(found) == 1 && found[0].Type == d.Type && bytes.Equal(found[0].Help, d.Help) && bytes.Equal(found[0].Unit, d.Unit)
}

// Snapshot encodes the whole store. Equal stores give equal bytes.
func (s *Store) Snapshot() []byte { return s.Capture()() }

// Capture only lists the descriptions. The function that it returns gives what Snapshot would now.
func (s *Store) Capture() func() []byte {
	s.mu.RLock()
	defer s.mu.RUnlock()
	byTenant := make(map[string][]*list.Element, len(s.tenants))
	for tenant, c := range s.tenants {
		all := make([]*list.Element, 0, c.byAge.Len())
		for e := c.byAge.Front(); e != nil; e = e.Next() {
			all = append(all, e)
		}
		byTenant[tenant] = all
	}
	return func() []byte {
		return marshal(&metadatapb.Snapshot{Entries: codec.ConvertMap(byTenant, func(tenant string, all []*list.Element) []byte {
			// An element keeps its value, even once it has been removed.
			return encode(tenant, codec.Convert(all, func(e *list.Element) model.Metadata { return e.Value.(model.Metadata) }))
		})})
	}
}

// Restore fills an empty store from a snapshot.
func (s *Store) Restore(data []byte) error {
	var snapshot metadatapb.Snapshot
	if err := codec.UnmarshalStrict(data, &snapshot); err != nil {
		return err
	}
	for _, entry := range snapshot.Entries {
		if err := s.Apply(entry); err != nil {
			return err
		}
	}
	return nil
}
