// Package diskindex finds series by their labels in a table. It is the index of a block, and
// of the index files that list the series that a shard has evicted from memory.
//
// There are two kinds of row for each tenant: one for each series, and a posting for each
// label of each series. Keys put the series of a metric together, both among the series and
// under each label.
package diskindex

import (
	"bytes"
	"context"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/shard/seriestable"
	"github.com/harborlight/tidemark/internal/shard/table"
)

// Format is a compromise between the size of a file and the cost of one look-up.
func Format() table.Format { return table.Format{PageBytes: 8 << 10, Compress: true} }

// A Series is one incarnation of a series.
type Series struct {
	Key      seriestable.Key
	ID       model.SeriesID
	Lifetime seriestable.Lifetime
	Labels   model.Labels
}

// A Writer fills a table. It holds a tenant's postings in memory until the next tenant begins.
type Writer struct {
	table      *table.Writer
	tenant     uint32
	postings   map[string]*[]seriestable.Key
	key, value []byte
}

// NewWriter writes to an empty table.
func NewWriter(t *table.Writer) *Writer {
	return &Writer{table: t, postings: map[string]*[]seriestable.Key{}}
}

// Add appends a series. They must come in order of tenant, then of key.
func (w *Writer) Add(tenant uint32, s Series) {
	if tenant != w.tenant {
		w.Flush()
		w.tenant = tenant
	}
	w.key = appendKey(append(table.AppendTenant(w.key[:0], tenant), table.SeriesRow), s.Key)
	v := model.AppendID(w.value[:0], s.ID)
	v = binary.AppendVarint(binary.AppendVarint(v, int64(s.Lifetime.First)), int64(s.Lifetime.Last))
	w.value = append(v, s.Labels...)
	w.table.Add(w.key, w.value)
	minT, maxT := s.Lifetime.Bounds()
	w.table.Extend(1, minT, maxT)
	for l := s.Labels; len(l) > 0; {
		_, _, rest, _ := l.Next()
		pair := l[:len(l)-len(rest)]
		keys := w.postings[string(pair)]
		if keys == nil {
			keys = new([]seriestable.Key)
			w.postings[string(pair)] = keys
		}
		*keys = append(*keys, s.Key)
		l = rest
	}
}

// Flush must follow the last Add.
func (w *Writer) Flush() {
	for _, pair := range slices.Sorted(maps.Keys(w.postings)) {
		prefix := append(append(table.AppendTenant(w.key[:0], w.tenant), table.PostingRow), pair...)
		for _, key := range *w.postings[pair] {
			w.key = appendKey(prefix, key)
			w.table.Add(w.key, nil)
		}
	}
	clear(w.postings)
}

func appendKey(dst []byte, key seriestable.Key) []byte {
	return binary.BigEndian.AppendUint64(dst, uint64(key))
}

// Merge writes the rows of some files to one. It leaves out a tenant's part of a
// file if all of those series ended before the tenant's retention cutoff.
func Merge(ctx context.Context, to *table.Writer, files []*table.Table, cutoff func(tenant uint32) int64) error {
	extents := map[uint32]map[int]table.Extent{}
	for i, f := range files {
		for _, e := range f.Extents() {
			if e.MaxT >= cutoff(e.Tenant) {
				if extents[e.Tenant] == nil {
					extents[e.Tenant] = map[int]table.Extent{}
				}
				extents[e.Tenant][i] = e
			}
		}
	}
	cursors := make([]table.Cursor, len(files))
	for _, tenant := range slices.Sorted(maps.Keys(extents)) {
		var sources []*table.Cursor
		for i := range extents[tenant] {
			cursors[i].Use(files[i])
			cursors[i].Seek(table.AppendTenant(nil, tenant))
			sources = append(sources, &cursors[i])
		}
		copied, err := mergeTenant(ctx, to, sources, tenant)
		if err != nil {
			return err
		}
		for _, e := range extents[tenant] {
			if copied {
				to.Extend(e.Items, e.MinT, e.MaxT)
			}
		}
	}
	return nil
}

func mergeTenant(ctx context.Context, to *table.Writer, sources []*table.Cursor, tenant uint32) (copied bool, err error) {
	for ; to.Err() == nil && ctx.Err() == nil; copied = true {
		var lowest *table.Cursor
		for _, c := range sources {
			if c.Err() != nil {
				return false, c.Err()
			}
			if c.Valid() && c.Tenant() == tenant && (lowest == nil || bytes.Compare(c.Key(), lowest.Key()) < 0) {
				lowest = c
			}
		}
		if lowest == nil {
			break
		}
		to.Add(lowest.Key(), lowest.Value())
		lowest.Next()
	}
	return copied, ctx.Err()
}
