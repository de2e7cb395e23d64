// Package hashtab finds 32-bit numbers by a 32-bit hash, for callers that keep
// the keys themselves.
//
// It is extendible hashing: the top bits of a hash choose a one-page bucket, and
// the low bits a place in it. A full bucket splits alone, so no insertion ever
// moves more than a page, however large the table. Hashes must be well mixed.
package hashtab

import "github.com/harborlight/tidemark/internal/shard/slab"

const bucketSize = 512

// A Table is not safe for concurrent writes. The zero Table is empty.
type Table struct {
	entries   []entry // bucket after bucket; a lone bucket may be short
	buckets   []bucket
	directory []uint32 // the top depth bits of a hash → bucket
	depth     uint8
	count     int
}

type entry struct {
	hash  uint32
	value uint32 // plus one; zero is a free place
}

type bucket struct {
	count uint16
	depth uint8 // how many top bits its hashes share
}

func (t *Table) locate(hash uint32) (*bucket, []entry) {
	b := int(t.directory[uint64(hash)>>(32-t.depth)])
	return &t.buckets[b], t.entries[b*bucketSize : min((b+1)*bucketSize, len(t.entries))]
}

// Find returns the first value with this hash that is accepted.
func (t *Table) Find(hash uint32, accept func(value uint32) bool) (uint32, bool) {
	if t.count == 0 {
		return 0, false
	}
	_, places := t.locate(hash)
	mask := uint32(len(places) - 1)
	for i := hash & mask; places[i].value != 0; i = (i + 1) & mask {
		if e := places[i]; e.hash == hash && accept(e.value-1) {
			return e.value - 1, true
		}
	}
	return 0, false
}

// Touch reads the place where a search for the hash begins. What it returns means nothing.
func (t *Table) Touch(hash uint32) uint32 {
	if t.count == 0 {
		return 0
	}
	_, places := t.locate(hash)
	return places[hash&uint32(len(places)-1)].value
}

// Insert adds a value. No more than a few hundred may share one hash.
func (t *Table) Insert(pool *slab.Pool, hash, value uint32) {
	if t.entries == nil {
		t.entries = slab.Grow(pool, t.entries, 8)
		t.buckets = []bucket{{}}
		t.directory = []uint32{0}
	}
	for {
		b, places := t.locate(hash)
		if int(b.count) < len(places)*13/16 {
			t.put(entry{hash, value + 1})
			t.count++
			return
		}
		t.makeRoom(pool, hash)
	}
}

func (t *Table) put(e entry) {
	b, places := t.locate(e.hash)
	mask := uint32(len(places) - 1)
	i := e.hash & mask
	for places[i].value != 0 {
		i = (i + 1) & mask
	}
	places[i] = e
	b.count++
}

func (t *Table) makeRoom(pool *slab.Pool, hash uint32) {
	b, places := t.locate(hash)
	var moving [bucketSize]entry
	copy(moving[:], places)
	clear(places)
	b.count = 0
	if len(places) < bucketSize {
		t.entries = slab.Grow(pool, t.entries, 2*len(places))
	} else {
		b.depth++
		t.split(pool, hash, b.depth)
	}
	for _, e := range moving[:len(places)] {
		if e.value != 0 {
			t.put(e)
		}
	}
}

// split gives a new bucket the upper half of the hashes that share depth-1 bits with hash.
func (t *Table) split(pool *slab.Pool, hash uint32, depth uint8) {
	if depth > t.depth {
		doubled := make([]uint32, 2*len(t.directory))
		for i := range doubled {
			doubled[i] = t.directory[i/2]
		}
		t.directory = doubled
		t.depth = depth
	}
	width := 1 << (t.depth - depth)
	start := int(hash>>(32-depth)|1) * width
	for i := range width {
		t.directory[start+i] = uint32(len(t.buckets))
	}
	t.buckets = append(t.buckets, bucket{depth: depth})
	t.entries = slab.Grow(pool, t.entries, len(t.buckets)*bucketSize)
}

// Delete removes a value, if it is there.
func (t *Table) Delete(hash, value uint32) {
	if t.count == 0 {
		return
	}
	b, places := t.locate(hash)
	mask := uint32(len(places) - 1)
	hole := hash & mask
	for ; places[hole] != (entry{hash, value + 1}); hole = (hole + 1) & mask {
		if places[hole].value == 0 {
			return
		}
	}
	// An entry that probed past the hole would be lost behind it, so it moves in.
	for i := (hole + 1) & mask; places[i].value != 0; i = (i + 1) & mask {
		if (i-places[i].hash)&mask >= (i-hole)&mask {
			places[hole] = places[i]
			hole = i
		}
	}
	places[hole] = entry{}
	b.count--
	t.count--
}

// Shrink rebuilds a table that deletions have left mostly empty.
func (t *Table) Shrink(pool *slab.Pool) {
	if t.count > len(t.entries)/8 {
		return
	}
	old := *t
	*t = Table{}
	for _, e := range old.entries {
		if e.value != 0 {
			t.Insert(pool, e.hash, e.value-1)
		}
	}
	old.Free(pool)
}

// Bytes is the table's memory.
func (t *Table) Bytes() int64 { return slab.Bytes(t.entries) }

// Free empties the table.
func (t *Table) Free(pool *slab.Pool) {
	slab.Free(pool, t.entries)
	*t = Table{}
}
