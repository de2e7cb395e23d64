// Package hashtab finds 32-bit numbers by a 32-bit hash, for callers that keep
// the keys themselves.
//
// It is extendible hashing: the top bits of a hash choose a one-page bucket, and
// the low bits a place in it. A full bucket splits alone, and two sparse ones merge, so no
// change ever moves more than a few pages, however large the table. Hashes must be well mixed.
package hashtab

import "github.com/harborlight/tidemark/internal/shard/slab"

const bucketSize = 512

// A Table is not safe for concurrent writes. The zero Table is empty.
type Table struct {
	entries   slab.List[entry] // bucket after bucket; a lone bucket may be short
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
	hash  uint32 // any that belongs in it
	count uint16
	depth uint8 // how many top bits its hashes share
}

func (t *Table) locate(hash uint32) (*bucket, []entry) {
	b := t.numberOf(hash)
	return &t.buckets[b], t.places(b)
}

func (t *Table) numberOf(hash uint32) uint32 { return t.directory[uint64(hash)<<(t.depth&63)>>32] }

func (t *Table) places(bucket uint32) []entry {
	places := t.entries.From(bucket * bucketSize)
	return places[:min(bucketSize, len(places))]
}

// Find returns the first value with this hash that is accepted.
func (t *Table) Find(hash uint32, accept func(value uint32) bool) (uint32, bool) {
	if t.count == 0 {
		return 0, false
	}
	places := t.places(t.numberOf(hash))
	mask := uint32(len(places) - 1)
	for i := hash & mask; places[i].value != 0; i = (i + 1) & mask {
		if e := places[i]; e.hash == hash && accept(e.value-1) {
			return e.value - 1, true
		}
	}
	return 0, false
}

// Prefetch begins to fetch the place where a search for the hash begins.
func (t *Table) Prefetch(hash uint32) {
	if t.count > 0 {
		t.entries.Prefetch(t.numberOf(hash)*bucketSize + hash&(min(t.entries.Len(), bucketSize)-1))
	}
}

// Insert adds a value. No more than a few hundred may share one hash.
func (t *Table) Insert(pool *slab.Pool, hash, value uint32) {
	if t.buckets == nil {
		t.entries.Grow(pool, 8)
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
		t.entries.Grow(pool, 2*uint32(len(places)))
	} else {
		b.depth++
		b.hash = hash &^ (1 << (32 - b.depth))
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
	t.buckets = append(t.buckets, bucket{hash: hash | 1<<(32-depth), depth: depth})
	t.entries.Grow(pool, uint32(len(t.buckets))*bucketSize)
	t.direct(uint32(len(t.buckets) - 1))
}

// direct points the directory to a bucket, for all the hashes that belong in it.
func (t *Table) direct(number uint32) {
	b := t.buckets[number]
	width := 1 << (t.depth - b.depth)
	start := int(uint64(b.hash)>>(32-b.depth)) * width
	for i := range width {
		t.directory[start+i] = number
	}
}

// Delete removes a value, if it is there.
func (t *Table) Delete(pool *slab.Pool, hash, value uint32) {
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
	if t.count == 0 {
		t.Free(pool)
	}
	for len(t.buckets) > 1 && t.merge(pool, hash) {
	}
}

// merge undoes the split that made a hash's bucket, if that leaves it at most half full.
func (t *Table) merge(pool *slab.Pool, hash uint32) bool {
	own := t.numberOf(hash)
	depth := t.buckets[own].depth
	other := t.numberOf(hash ^ 1<<(32-depth))
	if t.buckets[other].depth != depth || t.buckets[own].count+t.buckets[other].count > bucketSize/2 {
		return false
	}
	t.buckets[own].depth--
	t.direct(own)
	for _, e := range t.places(other) {
		if e.value != 0 {
			t.put(e)
		}
	}
	// The last bucket fills the gap.
	last := uint32(len(t.buckets) - 1)
	if other != last {
		copy(t.places(other), t.places(last))
		t.buckets[other] = t.buckets[last]
		t.direct(other)
	}
	clear(t.places(last))
	t.buckets = t.buckets[:last]
	t.entries.Truncate(pool, last*bucketSize)
	return true
}

// Bytes is the table's memory.
func (t *Table) Bytes() int64 { return t.entries.Bytes() }

// Free empties the table.
func (t *Table) Free(pool *slab.Pool) {
	t.entries.Free(pool)
	*t = Table{}
}
