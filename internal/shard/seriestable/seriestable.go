// Package seriestable lists the series that a shard has in memory.
//
// A series keeps one slot from Add to Remove, and other structures refer to it by
// that number. Slots are reused, lowest first, so whoever keeps one while the
// series table may change must keep the series' Key too, and check it with HasKey.
package seriestable

import (
	"iter"
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"
	"unsafe"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/shard/hashtab"
	"github.com/harborlight/tidemark/internal/shard/slab"
)

// A Table is not safe for concurrent use while it is written.
type Table struct {
	pool    *slab.Pool
	records slab.List[Record]
	// newest has, for each slot, the bits that its lifetime leaves out of its newest timestamp.
	newest  slab.List[uint16]
	writers Writers
	frozen  *Frozen
	runs    []run // in order of serial number
	seeds   [2]uint64
	byID    hashtab.Table
	// groupEnds has, for each group of slots, a time that is no earlier than the end of any lifetime in it.
	groupEnds []int32
	inPage    []uint8 // how many slots are in use, by page of records
	count     int
	firstFree uint32 // no slot before it is free
}

const recordsPerPage = uint32(slab.PageBytes / unsafe.Sizeof(Record{}))

// New returns an empty Table.
func New(pool *slab.Pool) *Table {
	return &Table{pool: pool, seeds: [2]uint64{rand.Uint64(), rand.Uint64()}}
}

// hash mixes an ID with secrets, so that no sender can choose series that collide.
func (r *Table) hash(id model.SeriesID) uint32 {
	hi, lo := bits.Mul64(id.Lo^r.seeds[0], id.Hi^r.seeds[1])
	return uint32((hi ^ lo) * 0x9e3779b97f4a7c15 >> 32)
}

func (rec *Record) is(tenant uint32, id model.SeriesID) bool {
	return rec.ID == id && rec.Tenant == tenant && rec.Key != 0 && !rec.Forgotten()
}

// Is reports whether a slot has a known series.
func (r *Table) Is(slot, tenant uint32, id model.SeriesID) bool {
	return slot < r.records.Len() && r.records.At(slot).is(tenant, id)
}

// Find returns the slot of a known series. It tries guess first.
func (r *Table) Find(tenant uint32, id model.SeriesID, guess uint32) (slot uint32, ok bool) {
	if r.Is(guess, tenant, id) {
		return guess, true
	}
	return r.byID.Find(r.hash(id), func(slot uint32) bool { return r.records.At(slot).is(tenant, id) })
}

// LookupBatch is about how many cache misses a processor can have under way.
const LookupBatch = 32

// FindAll fills slots with those of up to LookupBatch series, or with NoSlot for a series that is not known.
//
// Most senders repeat their series in one order, so it tries the slot after the last one found, beginning with guess.
// Once that has failed a few times it goes by the hash table for all the rest.
func (r *Table) FindAll(slots []uint32, tenant uint32, batch []model.Series, guess uint32) {
	const guessesPerMiss = 8
	for i, misses := 0, 0; i < len(batch); i++ {
		if id := batch[i].ID; !r.Is(guess, tenant, id) {
			if misses++; misses > 1+i/guessesPerMiss {
				r.findScattered(slots[i:], tenant, batch[i:])
				return
			}
			slot, ok := r.Find(tenant, id, NoSlot)
			if !ok {
				slots[i] = NoSlot
				continue
			}
			guess = slot
			r.records.PrefetchRun(slot+1, uint32(len(batch)-i-1))
		}
		slots[i] = guess
		guess++
	}
}

// findScattered takes each step for all the series before the next, so that their cache misses overlap.
func (r *Table) findScattered(slots []uint32, tenant uint32, batch []model.Series) {
	var hashes [LookupBatch]uint32
	for i := range batch {
		hashes[i] = r.hash(batch[i].ID)
	}
	r.probe(slots, hashes[:len(batch)])
	for i := range batch {
		if slots[i] != NoSlot && !r.Is(slots[i], tenant, batch[i].ID) {
			slot, ok := r.Find(tenant, batch[i].ID, NoSlot)
			if slots[i] = slot; !ok {
				slots[i] = NoSlot
			}
		}
	}
}

// probe fills slots with the first that has each hash, or NoSlot, and begins to fetch their records.
func (r *Table) probe(slots, hashes []uint32) {
	for _, hash := range hashes {
		r.byID.Prefetch(hash)
	}
	for i, hash := range hashes {
		slot, ok := r.byID.Find(hash, func(uint32) bool { return true })
		if slots[i] = slot; !ok {
			slots[i] = NoSlot
		}
		r.records.Prefetch(slots[i])
	}
}

// PrefetchFind makes Find quicker for up to LookupBatch series.
func (r *Table) PrefetchFind(ids []model.SeriesID) {
	var hashes, slots [LookupBatch]uint32
	for i, id := range ids {
		hashes[i] = r.hash(id)
	}
	r.probe(slots[:], hashes[:len(ids)])
}

// Prefetch begins to fetch the records of some slots, which may be out of date.
func (r *Table) Prefetch(slots []uint32) { r.records.PrefetchAll(slots) }

// PrefetchTrails is Prefetch for series that are about to be written.
func (r *Table) PrefetchTrails(slots []uint32) {
	r.newest.PrefetchAll(slots)
	r.records.PrefetchAll(slots)
}

// Add gives a record a slot. Unless its serial number is the highest so far, IndexSerials must follow.
func (r *Table) Add(rec Record) uint32 {
	slot := r.freeSlot()
	r.records.Occupy(r.pool, slot)
	*r.Edit(slot) = rec
	r.writers.clear(slot)
	*r.newest.Occupy(r.pool, slot) = math.MaxUint16
	if int(slot/recordsPerPage) == len(r.inPage) {
		r.inPage = append(r.inPage, 0)
	}
	r.inPage[slot/recordsPerPage]++
	r.noteEnd(slot, rec.Lifetime.Last)
	hash := r.hash(rec.ID)
	r.unlistForgotten(hash)
	r.byID.Insert(r.pool, hash, slot)
	r.noteSerial(rec.Key.Serial(), slot)
	r.firstFree = slot + 1
	r.count++
	return slot
}

func (r *Table) freeSlot() uint32 {
	slot := r.firstFree
	for slot < r.records.Len() && r.records.At(slot).Key != 0 {
		slot++
		for slot < r.records.Len() && r.inPage[slot/recordsPerPage] == uint8(recordsPerPage) {
			slot += recordsPerPage - slot%recordsPerPage
		}
	}
	return slot
}

// unlistForgotten takes a forgotten series with this hash out of byID, where Find has no use for it. A series that is
// deleted and written again and again would otherwise be there once for each time, and only a few hundred may share a hash.
func (r *Table) unlistForgotten(hash uint32) {
	if slot, ok := r.byID.Find(hash, func(slot uint32) bool { return r.records.At(slot).Forgotten() }); ok {
		r.byID.Delete(r.pool, hash, slot)
	}
}

// Get returns the record in a slot, which may be read until the next Add or Remove.
func (r *Table) Get(slot uint32) *Record { return r.records.At(slot) }

// Edit is Get for a record that is to be changed.
func (r *Table) Edit(slot uint32) *Record {
	r.willEdit(slot)
	return r.records.At(slot)
}

func (r *Table) willEdit(slot uint32) {
	if r.frozen != nil {
		r.frozen.save(slot)
	}
}

// HasKey reports whether a slot still belongs to the series with this key.
func (r *Table) HasKey(slot uint32, key Key) bool {
	return slot < r.records.Len() && r.records.At(slot).Key == key
}

// All yields the slots in use, as Get does.
func (r *Table) All() iter.Seq2[uint32, *Record] { return r.Within(0, NoSlot) }

// Within is All for the slots from one up to another.
func (r *Table) Within(from, to uint32) iter.Seq2[uint32, *Record] {
	return func(yield func(uint32, *Record) bool) {
		for slot := from; slot < min(to, r.records.Len()); slot++ {
			if rec := r.records.At(slot); rec.Key != 0 && !yield(slot, rec) {
				return
			}
		}
	}
}

// End is the slot after the last in use, or a later one.
func (r *Table) End() uint32 { return r.records.Len() }

// Len counts the slots in use.
func (r *Table) Len() int { return r.count }

// Remove frees a slot, and the memory of its page if it was the last there.
func (r *Table) Remove(slot uint32) {
	rec := r.Edit(slot)
	r.byID.Delete(r.pool, r.hash(rec.ID), slot)
	r.runs[r.runsUpTo(rec.Key.Serial())-1].left--
	*rec = Record{}
	r.firstFree = min(r.firstFree, slot)
	r.count--
	if r.inPage[slot/recordsPerPage]--; r.inPage[slot/recordsPerPage] == 0 {
		r.records.Vacate(r.pool, slot)
	}
}

// Shrink gives back what little memory Remove has left. It reads no record.
func (r *Table) Shrink() {
	r.runs = slices.Clone(slices.DeleteFunc(r.runs, func(in run) bool { return in.left == 0 }))
	for len(r.inPage) > 0 && r.inPage[len(r.inPage)-1] == 0 {
		r.inPage = r.inPage[:len(r.inPage)-1]
	}
	end := uint32(len(r.inPage)) * recordsPerPage
	r.records.Truncate(r.pool, end)
	r.writers.truncate(end)
	if end < r.newest.Len() {
		clear(r.newest.From(end))
		r.newest.Truncate(r.pool, end)
	}
	r.groupEnds = r.groupEnds[:min(len(r.groupEnds), int(end+slotsPerGroup-1)/slotsPerGroup)]
}

// Bytes is the series table's memory.
func (r *Table) Bytes() int64 {
	return int64(r.count)*int64(unsafe.Sizeof(Record{})+2) + r.byID.Bytes() + int64(len(r.runs))*int64(unsafe.Sizeof(run{}))
}

// Free empties the series table.
func (r *Table) Free() {
	r.records.Free(r.pool)
	r.newest.Free(r.pool)
	r.byID.Free(r.pool)
	*r = Table{pool: r.pool, seeds: r.seeds}
}
