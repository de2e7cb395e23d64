// Package metadata keeps what senders say about their metrics: type, help and unit.
//
// A tenant's descriptions live in the log of its first partition, in a [Store].
// Each node has a [Service], which passes on those that are news to it and fetches
// them for readers. Invariants:
//   - No write waits for a description, and no acknowledgement covers one.
//     Senders repeat them, so one that is lost comes again.
//   - A Store depends on nothing but its entries. For each metric the last one wins.
//   - A tenant's descriptions take at most MaxTenantBytes.
//
// docs/formats/glossary.md gives the bytes.
package metadata

import (
	"bytes"
	"container/list"
	"maps"
	"slices"
	"sync"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
)

const (
	// MaxTenantBytes bounds a tenant's descriptions. Beyond it, those that changed longest ago make room.
	MaxTenantBytes = 2 << 20
	// overhead is what a description is taken to cost besides its text.
	overhead = 64

	formatVersion = 1
)

func size(d model.Metadata) int { return overhead + len(d.Metric) + len(d.Help) + len(d.Unit) }

func appendDescription(dst []byte, d model.Metadata) []byte {
	return codec.AppendBytes(codec.AppendBytes(codec.AppendBytes(append(dst, byte(d.Type)), d.Metric), d.Help), d.Unit)
}

func clone(d model.Metadata) model.Metadata {
	return model.Metadata{Type: d.Type, Metric: bytes.Clone(d.Metric), Help: bytes.Clone(d.Help), Unit: bytes.Clone(d.Unit)}
}

// encode gives a page: some descriptions of one tenant.
func encode(tenant string, all []model.Metadata) []byte {
	entry := codec.AppendCount(codec.AppendString([]byte{formatVersion}, tenant), len(all))
	for _, d := range all {
		entry = appendDescription(entry, d)
	}
	return entry
}

// decode reads a page. The descriptions point into it.
func decode(entry []byte) (tenant string, all []model.Metadata, err error) {
	in := codec.NewReader(entry)
	in.Version(formatVersion)
	tenant = in.Text()
	count := in.Count(4)
	if count > MaxTenantBytes/overhead {
		in.Fail("a page of %d descriptions", count)
	}
	for ; count > 0 && in.Err() == nil; count-- {
		all = append(all, model.Metadata{Type: model.MetricType(in.Byte()), Metric: in.Bytes(), Help: in.Bytes(), Unit: in.Bytes()})
	}
	return tenant, all, in.Finish()
}

// CheckEntry returns the error that Store.Apply would return for a page.
func CheckEntry(entry []byte) error {
	_, _, err := decode(entry)
	return err
}

// A Store is one partition's descriptions. It may be read while it is applied to. The zero value is empty.
type Store struct {
	mu      sync.RWMutex
	tenants map[string]*tenantMetadata
}

type tenantMetadata struct {
	byMetric map[string]*list.Element
	byAge    list.List // of model.Metadata, oldest first
	bytes    int
}

// Apply adds a page from the log.
func (b *Store) Apply(entry []byte) error {
	tenant, all, err := decode(entry)
	if err != nil {
		return err
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.tenants == nil {
		b.tenants = map[string]*tenantMetadata{}
	}
	c := b.tenants[tenant]
	if c == nil {
		c = &tenantMetadata{byMetric: map[string]*list.Element{}}
		b.tenants[tenant] = c
	}
	for _, d := range all {
		if old := c.byMetric[string(d.Metric)]; old != nil {
			c.remove(old)
		}
		c.byMetric[string(d.Metric)] = c.byAge.PushBack(clone(d))
		for c.bytes += size(d); c.bytes > MaxTenantBytes; {
			c.remove(c.byAge.Front())
		}
	}
	return nil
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

func (b *Store) lookup(tenant, metric string) []model.Metadata {
	b.mu.RLock()
	defer b.mu.RUnlock()
	return b.tenants[tenant].lookup(metric)
}

func (b *Store) has(tenant string, d model.Metadata) bool {
	found := b.lookup(tenant, string(d.Metric))
	return len(found) == 1 && found[0].Type == d.Type && bytes.Equal(found[0].Help, d.Help) && bytes.Equal(found[0].Unit, d.Unit)
}

// Snapshot returns the whole book.
func (b *Store) Snapshot() (snapshot []byte) {
	b.mu.RLock()
	defer b.mu.RUnlock()
	for _, tenant := range slices.Sorted(maps.Keys(b.tenants)) {
		snapshot = codec.AppendBytes(snapshot, encode(tenant, b.tenants[tenant].lookup("")))
	}
	return snapshot
}

// Restore fills an empty book from a snapshot.
func (b *Store) Restore(snapshot []byte) error {
	for in := codec.NewReader(snapshot); in.Len() > 0; {
		if err := b.Apply(in.Bytes()); err != nil {
			return err
		}
	}
	return nil
}
