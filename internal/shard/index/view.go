package index

import (
	"cmp"
	"context"
	"runtime"
	"slices"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/prefetch"
)

// A View holds at least the series that were in the index when it was taken,
// unless they are removed, and keeps their Docs valid. It is safe for concurrent use.
type View struct {
	*version
	ix *Index
}

// View returns a view, which must be closed once.
func (ix *Index) View() View {
	ix.mu.RLock()
	defer ix.mu.RUnlock()
	ix.current.users.Add(1)
	return View{ix.current, ix}
}

// Close ends the view.
func (v View) Close() { v.release(v.ix.pool) }

// reading holds the lock while f runs. Queries and seals go on after a panic, so that must release it.
func (v View) reading(f func()) {
	v.ix.mu.RLock()
	defer v.ix.mu.RUnlock()
	f()
}

// each calls f for every number in turn, holding the lock a batch at a time.
func (v View) each(numbers []uint32, f func(uint32)) {
	for some := range slices.Chunk(numbers, seriesPerLock) {
		v.reading(func() {
			for _, n := range some {
				f(n)
			}
		})
	}
}

// eachWhile is like each, but it stops at the first error of f or, between strides, of the context.
func (v View) eachWhile(ctx context.Context, numbers []uint32, f func(uint32) error) (err error) {
	for some := range slices.Chunk(numbers, seriesPerLock) {
		v.each(some, func(n uint32) {
			if err == nil {
				err = f(n)
			}
		})
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}

// scan appends the docs, from one on, that have not been removed and whose owner is wanted.
func (v View) scan(dst []Doc, from Doc, wanted func(owner uint32) bool) []Doc {
	const docsPerLock = 32 * seriesPerLock
	for more := true; more; from += docsPerLock {
		v.reading(func() {
			for row, docs := range v.docs.rowsWithin(from, from+docsPerLock) {
				if wanted(row.owner) {
					dst = v.docs.appendLiving(dst, docs)
				}
			}
			more = int(from)+docsPerLock < v.docs.len()
		})
	}
	return dst
}

// Owned appends the series of one partition to dst, oldest first.
func (v View) Owned(dst []Doc, p model.Partition) []Doc {
	return v.scan(dst, 0, func(owner uint32) bool { return owner == uint32(p)+1 })
}

// Refs appends the Ref of each doc to dst.
func (v View) Refs(dst []Ref, docs []Doc) []Ref {
	dst = slices.Grow(dst, len(docs))
	v.each(docs, func(d Doc) { dst = append(dst, v.docs.refOf(d)) })
	return dst
}

// Prefetch reads where the labels of a few docs begin, so that the cache misses overlap.
func (v View) Prefetch(docs []Doc) {
	v.ix.mu.RLock()
	defer v.ix.mu.RUnlock()
	var read byte
	for _, d := range docs {
		read += byte(v.docs.docs[d].end) + byte(v.docs.rows[v.docs.rowNumber(d)].edits)
	}
	for _, d := range docs {
		if edits, pairs := v.docs.editsOf(d); len(edits) > 0 && len(pairs) > 0 {
			read += edits[0] + pairs[0]
		}
	}
	runtime.KeepAlive(read)
}

// prefetchPairs begins to fetch some pairs and their text, so that the cache misses overlap.
func (v View) prefetchPairs(ids []uint32) {
	v.reading(func() {
		for _, id := range ids {
			prefetch.Object(&v.pairs[id])
		}
		for _, id := range ids {
			prefetch.Object(&v.text[v.pairs[id].text])
		}
	})
}

// Labels appends a series' labels to dst.
func (v View) Labels(dst []byte, d Doc) model.Labels {
	v.ix.mu.RLock()
	defer v.ix.mu.RUnlock()
	return v.labels(dst, d)
}

// A LabelCounter counts the labels of many series by their numbers, without copying their text.
type LabelCounter struct {
	view   View
	counts []uint32 // by pair
}

// LabelCounter returns an empty LabelCounter, for use until the view is closed.
func (v View) NewLabelCounter() *LabelCounter { return &LabelCounter{view: v} }

// Add counts one series for each doc.
func (t *LabelCounter) Add(ctx context.Context, docs []Doc) error {
	var ids []uint32
	return t.view.eachWhile(ctx, docs, func(d Doc) error {
		if missing := len(t.view.pairs) - len(t.counts); missing > 0 {
			t.counts = append(t.counts, make([]uint32, missing)...)
		}
		ids = t.view.docs.pairsOf(ids[:0], d)
		for _, id := range ids {
			t.counts[id]++
		}
		return nil
	})
}

// Each calls f, which must not keep the bytes, for every label that was counted.
// It also gives that label's count in other, a LabelCounter of the same view, if there is one.
func (t *LabelCounter) Each(ctx context.Context, other *LabelCounter, f func(name, value []byte, count, inOther int) error) error {
	var ids []uint32
	for id, count := range t.counts {
		if count > 0 {
			ids = append(ids, uint32(id))
		}
	}
	return t.view.eachWhile(ctx, ids, func(id uint32) error {
		name, value, _, _ := t.view.textOf(id).Next()
		inOther := 0
		if other != nil && int(id) < len(other.counts) {
			inOther = int(other.counts[id])
		}
		return f(name, value, int(t.counts[id]), inOther)
	})
}
