// Package diskindex finds series by their labels in a table. It is the index of a block, and
// of the index files that list the series that a shard has evicted from memory.
//
// There are three kinds of row for each tenant: one for each series, a posting for each label of
// each series, and one for each distinct label and name, by which those are listed. Keys put the
// series of a metric together, both among the series and under each label. In a compact
// table a row has many postings (postings.go), and a fourth kind has a target's labels (targets.go).
package diskindex

import (
	"bytes"
	"context"
	"encoding/binary"
	"maps"
	"slices"
	"strings"

	"github.com/harborlight/tidemark/internal/codec"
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

const (
	// maxHeldBytes is the memory of a Writer that is Full.
	maxHeldBytes = 16 << 20
	// These are the memory of a distinct label, apart from its text, and of each series that has it.
	bytesPerLabel, bytesPerPosting = 160, 12
)

// A Writer fills a table. It holds a tenant's postings in memory until the next tenant begins, so its user must end the
// table once it is Full. A SpillingWriter has no such limit.
type Writer struct {
	table      *table.Writer
	tenant     uint32
	postings   map[string]*postings
	heldBytes  int
	targets    *targets // nil unless the index is compact
	key, value []byte
}

// postings are the series that have one label, and the span of their lifetimes.
type postings struct {
	keys     []seriestable.Key
	lifetime seriestable.Lifetime
}

// NewWriter writes to an empty table.
func NewWriter(t *table.Writer) *Writer {
	return &Writer{table: t, postings: map[string]*postings{}}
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
	if w.targets != nil {
		w.value = w.targets.appendLabels(v, &s)
	} else {
		w.value = append(v, s.Labels...)
	}
	w.table.Add(w.key, w.value)
	minT, maxT := s.Lifetime.Bounds()
	w.table.Extend(1, minT, maxT)
	for l := s.Labels; len(l) > 0; {
		_, _, rest, _ := l.Next()
		pair := l[:len(l)-len(rest)]
		p := w.postings[string(pair)]
		if p == nil {
			p = &postings{lifetime: s.Lifetime}
			w.postings[string(pair)] = p
			w.heldBytes += bytesPerLabel + len(pair)
		}
		w.heldBytes += bytesPerPosting
		p.keys = append(p.keys, s.Key)
		p.lifetime = p.lifetime.Union(s.Lifetime)
		l = rest
	}
}

// Full reports whether the postings in memory are as many as they should be.
func (w *Writer) Full() bool { return w.heldBytes >= maxHeldBytes }

// Flush must follow the last Add.
func (w *Writer) Flush() { w.flushTo(w.table) }

func (w *Writer) flushTo(t *table.Writer) {
	pairs := slices.Sorted(maps.Keys(w.postings))
	perRow := 1
	if w.targets != nil {
		perRow = postingsPerRow
	}
	for _, pair := range pairs {
		prefix := append(append(table.AppendTenant(w.key[:0], w.tenant), table.PostingRow), pair...)
		for keys := range slices.Chunk(w.postings[pair].keys, perRow) {
			w.key, w.value = appendKey(prefix, keys[len(keys)-1]), appendEarlierKeys(w.value[:0], keys)
			t.Add(w.key, w.value)
		}
	}
	w.addLabelRows(t, pairs)
	clear(w.postings)
	w.heldBytes = 0
}

// addLabelRows takes the pairs in order, in which those of one name are neighbours.
func (w *Writer) addLabelRows(t *table.Writer, pairs []string) {
	for rest := pairs; len(rest) > 0; {
		name, _, _, _ := model.Labels(rest[0]).Next()
		prefix := string(codec.AppendBytes(nil, name))
		lifetime := seriestable.EmptyLifetime()
		for ; len(rest) > 0 && strings.HasPrefix(rest[0], prefix); rest = rest[1:] {
			lifetime = lifetime.Union(w.postings[rest[0]].lifetime)
		}
		w.addLabelRow(t, append(labelPrefix(w.key[:0], w.tenant, ""), prefix...), lifetime)
	}
	for _, pair := range pairs {
		w.addLabelRow(t, append(append(table.AppendTenant(w.key[:0], w.tenant), table.LabelRow), pair...), w.postings[pair].lifetime)
	}
}

func (w *Writer) addLabelRow(t *table.Writer, key []byte, lifetime seriestable.Lifetime) {
	w.key = key
	w.value = appendLifetime(w.value[:0], lifetime)
	t.Add(w.key, w.value)
}

func appendLifetime(dst []byte, lifetime seriestable.Lifetime) []byte {
	return codec.AppendVarints(dst, int64(lifetime.First), int64(lifetime.Last))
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
