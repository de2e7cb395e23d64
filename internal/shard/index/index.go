// Package index finds a tenant's series in memory by their labels. One Index
// serves all of a node's partitions, so each label is stored, and each matcher
// looked up, once.
//
// Series are only ever appended. Removal marks them, and once enough are marked
// the index is copied without them, beside the running one. No operation holds
// the lock for more than a few hundred series, so a query over millions does not
// hold up the log that adds the next.
package index

import (
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/shard/arena"
	"github.com/harborlight/tidemark/internal/shard/hashtab"
	"github.com/harborlight/tidemark/internal/shard/seriestable"
	"github.com/harborlight/tidemark/internal/shard/slab"
)

// seriesPerLock is how many series are handled in one hold of the lock.
const seriesPerLock = 256

// A Ref leads to a series in its partition's shard.
type Ref struct {
	Key  seriestable.Key
	Slot uint32
}

// An Entry is a series to be indexed. Its labels must be valid, and series of one metric must have one Key.Metric.
type Entry struct {
	Ref
	Labels model.Labels
}

// A Doc numbers a series within one View.
type Doc = uint32

// An Index is safe for concurrent use.
type Index struct {
	pool     *slab.Pool
	seed     uint64
	series   atomic.Int64
	all      *atomic.Int64 // the series of this index and its neighbours
	removing sync.Mutex    // one removal, with the copy that it may cause, at a time
	mu       sync.RWMutex
	current  *version
}

// An version is an index's contents between two copies.
type version struct {
	number   uint64       // of the copies before it
	users    atomic.Int32 // the Index while it is current, and each View
	docs     docTable
	pairs    []pair
	openings []opening // by pair
	text     []byte    // the pairs, as they appear in model.Labels
	byText   hashtab.Table
	lists    arena.Arena
	removed  int
	// bookmarks are those of the long lists, by pair.
	bookmarks     map[uint32][]bookmark
	bookmarkCount int
	sorted        sortedNames
	// lastPairs are those of the last doc.
	lastPairs []uint32
}

// A pair is a label with a list of the docs that have it. A name is kept as a
// pair with an empty value, whose list is of the pairs that have that name.
type pair struct {
	text       uint64
	size, name uint32
	list
}

// An opening sums up how a value begins, with a byte of hash for each of its first eight runs of four bytes. Dashboards
// often ask for pod=~"checkout-.*" among hundreds of thousands of pods. The openings lie side by side, so they rule out
// nearly all of those that have yet to be sorted, without the two cache misses that reading a value costs.
type opening uint64

// openingOf also returns a mask for the part that every longer value with this prefix shares.
func openingOf(value []byte) (s, mask opening) {
	for shift := 0; shift < 64 && len(value) >= 4; shift += 8 {
		const odd = 0x9e3779b1
		s |= opening(binary.LittleEndian.Uint32(value)*odd>>24) << shift
		mask |= 0xff << shift
		value = value[4:]
	}
	return s, mask
}

// New returns an empty Index. The seed keeps senders from choosing labels that collide. A node's indexes count
// their series together in all.
func New(pool *slab.Pool, all *atomic.Int64, seed uint64) *Index {
	return &Index{pool: pool, all: all, seed: seed, current: newVersion()}
}

// Share returns the fraction of the node's series that are in this index.
func (ix *Index) Share() float64 {
	return min(1, float64(ix.series.Load())/float64(max(1, ix.all.Load())))
}

func (ix *Index) count(series int) {
	ix.series.Add(int64(series))
	ix.all.Add(int64(series))
}

func newVersion() *version {
	e := &version{}
	e.users.Store(1)
	return e
}

// Add indexes series of one partition.
func (ix *Index) Add(p model.Partition, entries []Entry) {
	ix.count(len(entries))
	for some := range slices.Chunk(entries, seriesPerLock) {
		ix.changing(func() {
			for _, entry := range some {
				ix.add(ix.current, uint32(p)+1, entry)
			}
		})
	}
}

// changing releases the lock even after a panic, which halts one partition, while the tenant's others go on using the index.
func (ix *Index) changing(step func()) {
	ix.mu.Lock()
	defer ix.mu.Unlock()
	step()
}

func (ix *Index) add(e *version, owner uint32, entry Entry) {
	d, ids, newTarget := Doc(e.docs.len()), make([]uint32, 0, 32), false
	for l, likely := entry.Labels, e.lastPairs; len(l) > 0; {
		name, _, rest, _ := l.Next()
		text := l[:len(l)-len(rest)]
		var id uint32
		if i := e.positionOf(text, likely); i >= 0 {
			id, likely = likely[i], likely[i+1:]
			// This is the second series in a row of a target that the row of docs does not name.
			newTarget = newTarget || (model.IsTargetLabel(name) && e.docs.lacks(id))
		} else {
			id = ix.internPair(e, text)
		}
		e.addToList(ix.pool, id, d)
		ids = append(ids, id)
		l = rest
	}
	e.docs.add(ix.pool, owner, entry.Ref, ids, newTarget)
	e.lastPairs = append(e.lastPairs[:0], ids...)
}

// positionOf looks for a label among the first few of some pairs, and returns -1 if it is not there. A target's series come
// together, so most labels are those of the series before, and need no hashing.
func (e *version) positionOf(text []byte, pairs []uint32) int {
	for i, id := range pairs[:min(len(pairs), 4)] {
		if int(e.pairs[id].size) == len(text) && string(e.textOf(id)) == string(text) {
			return i
		}
	}
	return -1
}

func (ix *Index) internPair(e *version, text model.Labels) uint32 {
	id, isNew := ix.intern(e, text)
	if isNew {
		var buf [64]byte
		name, _, _, _ := text.Next()
		nameID, _ := ix.intern(e, model.AppendLabel(buf[:0], name, nil))
		e.pairs[id].name = nameID
		e.addToList(ix.pool, nameID, id)
	}
	return id
}

func (ix *Index) hash(text []byte) uint32 { return uint32(xxh3.HashSeed(text, ix.seed)) }

func (e *version) find(hash uint32, text []byte) (uint32, bool) {
	return e.byText.Find(hash, func(id uint32) bool { return string(e.textOf(id)) == string(text) })
}

func (ix *Index) intern(e *version, text []byte) (id uint32, isNew bool) {
	hash := ix.hash(text)
	if id, ok := e.find(hash, text); ok {
		return id, false
	}
	id = uint32(len(e.pairs))
	e.pairs = slab.Append(ix.pool, e.pairs, pair{text: uint64(len(e.text)), size: uint32(len(text))})
	_, value, _, _ := model.Labels(text).Next()
	first, _ := openingOf(value)
	e.openings = slab.Append(ix.pool, e.openings, first)
	e.text = slab.Append(ix.pool, e.text, text...)
	e.byText.Insert(ix.pool, hash, id)
	return id, true
}

func (e *version) textOf(id uint32) model.Labels {
	p := &e.pairs[id]
	return e.text[p.text:][:p.size]
}

func (e *version) labels(dst []byte, d Doc) model.Labels {
	var buf [32]uint32
	for _, id := range e.docs.pairsOf(buf[:0], d) {
		dst = append(dst, e.textOf(id)...)
	}
	return dst
}

// Remove drops those series of a partition that are gone.
func (ix *Index) Remove(p model.Partition, gone func(seriestable.Key) bool) {
	ix.removing.Lock()
	defer ix.removing.Unlock()
	v := ix.View()
	defer v.Close()
	e := v.version
	docs := v.Owned(nil, p)
	before := e.removed
	for some := range slices.Chunk(docs, seriesPerLock) {
		ix.changing(func() {
			for _, d := range some {
				if gone(e.docs.refOf(d).Key) {
					e.docs.remove(d)
					e.removed++
				}
			}
		})
	}
	ix.count(before - e.removed)
	ix.mu.RLock()
	wasteful := e.removed > e.docs.len()/4
	ix.mu.RUnlock()
	if wasteful {
		ix.rebuild(e)
	}
}

// rebuild replaces a version with a copy of its live series, while more are added to it.
func (ix *Index) rebuild(old *version) {
	fresh := newVersion()
	fresh.number = old.number + 1
	var next Doc
	var buf model.Labels
	copySome := func(n int) (left int) {
		for ; n > 0 && int(next) < old.docs.len(); n, next = n-1, next+1 {
			if owner := old.docs.ownerOf(next); owner != 0 {
				buf = old.labels(buf[:0], next)
				ix.add(fresh, owner, Entry{old.docs.refOf(next), buf})
			}
		}
		return old.docs.len() - int(next)
	}
	// Writers get one turn for each of these, and add at most a batch in it.
	copyInOneTurn := func() (left int) {
		ix.mu.RLock()
		defer ix.mu.RUnlock()
		return copySome(2 * seriesPerLock)
	}
	for copyInOneTurn() > 0 {
	}
	ix.changing(func() {
		copySome(old.docs.len())
		ix.current = fresh
	})
	old.release(ix.pool)
}

func (e *version) release(pool *slab.Pool) {
	if e.users.Add(-1) > 0 {
		return
	}
	e.docs.free(pool)
	slab.Free(pool, e.pairs)
	slab.Free(pool, e.openings)
	slab.Free(pool, e.text)
	e.byText.Free(pool)
	e.lists.Free(pool)
}

// BytesEach is the index's memory for each of its series.
func (ix *Index) BytesEach() int64 { return ix.Bytes() / max(1, ix.series.Load()) }

// Bytes is the index's memory.
func (ix *Index) Bytes() int64 {
	ix.mu.RLock()
	defer ix.mu.RUnlock()
	e := ix.current
	return e.docs.bytes() + slab.Bytes(e.pairs) + slab.Bytes(e.openings) + slab.Bytes(e.text) + e.byText.Bytes() + e.lists.Bytes() +
		bytesPerBookmark*int64(e.bookmarkCount) + e.sorted.bytes.Load()
}
