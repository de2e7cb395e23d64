// Package seriestable lists the series that a shard has in memory.
//
// A series keeps one slot from Add to Remove, and other structures refer to it by
// that number. Slots are reused, lowest first, so whoever keeps one while the
// series table may change must keep the series' Key too, and check it with HasKey.
//
// A slot has only the series' name and the number of a row, which has the rest. See rows.go.
package seriestable

import (
	"encoding/binary"
	"iter"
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
	pool *slab.Pool
	// names and rowOf go by slot.
	names    freezable[name]
	rowOf    freezable[uint32]
	rows     freezable[row]
	freeRows []uint32
	recent   recentRows
	writers  Writers
	runs     []run // in order of serial number
	seeds    [2]uint64
	byID     hashtab.Table
	// groupEnds has, for each group of slots, a time that is no earlier than the end of any lifetime in it.
	groupEnds []int32
	inPage    []uint16 // how many slots are in use, by page of names
	count     int
	firstFree uint32 // no slot before it is free
}

// A name is a series' ID and the hash of its metric, without padding.
type name struct {
	idBytes [16]byte
	metric  uint16
}

const namesPerPage = uint32(slab.PageBytes / unsafe.Sizeof(name{}))

func (n *name) id() model.SeriesID {
	return model.SeriesID{Hi: binary.LittleEndian.Uint64(n.idBytes[:]), Lo: binary.LittleEndian.Uint64(n.idBytes[8:])}
}

func (rec *Record) fill(slot uint32, own *name, in *row) {
	rec.ID, rec.Key, rec.Trail = own.id(), JoinKey(own.metric, in.serialOf(slot)), in.Trail
}

// New returns an empty Table.
func New(pool *slab.Pool) *Table {
	return &Table{pool: pool, seeds: [2]uint64{rand.Uint64(), rand.Uint64()}}
}

// hash mixes an ID with secrets, so that no sender can choose series that collide.
func (r *Table) hash(id model.SeriesID) uint32 {
	hi, lo := bits.Mul64(id.Lo^r.seeds[0], id.Hi^r.seeds[1])
	return uint32((hi ^ lo) * 0x9e3779b97f4a7c15 >> 32)
}

func (r *Table) rowAt(slot uint32) *row { return r.rows.At(*r.rowOf.At(slot)) }

func (in *row) isKnownOf(tenant uint32) bool {
	return in.members > 0 && in.Tenant == tenant && !in.Forgotten()
}

// Is reports whether a slot has a known series.
func (r *Table) Is(slot, tenant uint32, id model.SeriesID) bool {
	return slot < r.names.Len() && r.names.At(slot).id() == id && r.rowAt(slot).isKnownOf(tenant)
}

// Find returns the slot of a known series. It tries guess first.
func (r *Table) Find(tenant uint32, id model.SeriesID, guess uint32) (slot uint32, ok bool) {
	if r.Is(guess, tenant, id) {
		return guess, true
	}
	return r.byID.Find(r.hash(id), func(slot uint32) bool { return r.Is(slot, tenant, id) })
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
		n := r.follow(slots[i:], tenant, batch[i:], guess)
		if i, guess = i+n, guess+uint32(n); i == len(batch) {
			return
		}
		if id := batch[i].ID; !r.Is(guess, tenant, id) {
			if misses++; misses > 1+i/guessesPerMiss {
				r.findScattered(slots[i:], tenant, batch[i:])
				return
			}
			slot, ok := r.findFirst(tenant, id, uint32(len(batch)-i))
			if !ok {
				slots[i] = NoSlot
				continue
			}
			guess = slot
		}
		slots[i] = guess
		guess++
	}
}

// findFirst is Find for a series that is likely to be followed by its neighbours, which it fetches meanwhile.
func (r *Table) findFirst(tenant uint32, id model.SeriesID, count uint32) (slot uint32, ok bool) {
	return r.byID.Find(r.hash(id), func(slot uint32) bool {
		r.rowOf.PrefetchRun(slot, count)
		r.names.PrefetchRun(slot, count)
		return r.Is(slot, tenant, id)
	})
}

// follow fills slots for as long as the series are those from a slot on, within its page and its row, and counts them.
func (r *Table) follow(slots []uint32, tenant uint32, batch []model.Series, first uint32) (count int) {
	if first >= r.names.Len() {
		return 0
	}
	names, numbers := r.names.From(first), r.rowOf.From(first)
	for end := min(len(batch), len(names), len(numbers)); count < end; count++ {
		if names[count].id() != batch[count].ID || numbers[count] != numbers[0] {
			break
		}
		slots[count] = first + uint32(count)
	}
	if count > 0 && !r.rows.At(numbers[0]).isKnownOf(tenant) {
		return 0
	}
	return count
}

// findScattered takes each step for all the series before the next, so that their cache misses overlap.
func (r *Table) findScattered(slots []uint32, tenant uint32, batch []model.Series) {
	var hashes [LookupBatch]uint32
	for i := range batch {
		hashes[i] = r.hash(batch[i].ID)
	}
	r.probe(slots, hashes[:len(batch)])
	r.PrefetchRows(slots[:len(batch)])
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
		r.names.Prefetch(slots[i])
		r.rowOf.Prefetch(slots[i])
	}
}

// PrefetchFind makes Find quicker for up to LookupBatch series.
func (r *Table) PrefetchFind(ids []model.SeriesID) {
	var hashes, slots [LookupBatch]uint32
	for i, id := range ids {
		hashes[i] = r.hash(id)
	}
	r.probe(slots[:], hashes[:len(ids)])
	r.PrefetchRows(slots[:len(ids)])
}

// Prefetch begins to fetch the records of some slots, which may be out of date.
func (r *Table) Prefetch(slots []uint32) {
	r.PrefetchSlots(slots)
	r.PrefetchRows(slots)
}

// PrefetchSlots is the first half of Prefetch.
func (r *Table) PrefetchSlots(slots []uint32) {
	r.PrefetchRowNumbers(slots)
	r.names.PrefetchAll(slots)
}

// PrefetchRowNumbers begins to fetch what PrefetchRows has to wait for.
func (r *Table) PrefetchRowNumbers(slots []uint32) { r.rowOf.PrefetchAll(slots) }

// PrefetchRows is Prefetch for series whose trails alone are wanted.
func (r *Table) PrefetchRows(slots []uint32) {
	last := uint32(noRow)
	for _, slot := range slots {
		if slot < r.rowOf.Len() && *r.rowOf.At(slot) != last {
			last = *r.rowOf.At(slot)
			r.rows.Prefetch(last)
		}
	}
}

// Add gives a record a slot. Unless its serial number is the highest so far, IndexSerials must follow.
func (r *Table) Add(rec Record) uint32 {
	slot := r.freeSlot()
	own := r.names.occupy(r.pool, slot)
	model.AppendID(own.idBytes[:0], rec.ID)
	own.metric = rec.Key.Metric()
	rec.flags |= flagsOf(rec.ID)
	number := r.rowWith(new(newCommon(rec.Trail, slot, rec.Key.Serial())), noRow)
	r.rows.edit(number).members++
	*r.rowOf.occupy(r.pool, slot) = number
	r.writers.clear(slot)
	if int(slot/namesPerPage) == len(r.inPage) {
		r.inPage = append(r.inPage, 0)
	}
	r.inPage[slot/namesPerPage]++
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
	for slot < r.rowOf.Len() && *r.rowOf.At(slot) != noRow {
		slot++
		for slot < r.rowOf.Len() && r.inPage[slot/namesPerPage] == uint16(namesPerPage) {
			slot += namesPerPage - slot%namesPerPage
		}
	}
	return slot
}

// unlistForgotten takes a forgotten series with this hash out of byID, where Find has no use for it. A series that is
// deleted and written again and again would otherwise be there once for each time, and only a few hundred may share a hash.
func (r *Table) unlistForgotten(hash uint32) {
	if slot, ok := r.byID.Find(hash, func(slot uint32) bool { return r.rowAt(slot).Forgotten() }); ok {
		r.byID.Delete(r.pool, hash, slot)
	}
}

// Get returns the record in a slot that is in use.
func (r *Table) Get(slot uint32) (rec Record) {
	rec.fill(slot, r.names.At(slot), r.rowAt(slot))
	return rec
}

// Trail is Get for that part of the record.
func (r *Table) Trail(slot uint32) Trail { return r.rowAt(slot).Trail }

// HasKey reports whether a slot still belongs to the series with this key.
func (r *Table) HasKey(slot uint32, key Key) bool { return r.rowOfKey(slot, key) != nil }

func (r *Table) rowOfKey(slot uint32, key Key) *row {
	if slot < r.rowOf.Len() {
		if in := r.rowAt(slot); in.members > 0 && JoinKey(r.names.At(slot).metric, in.serialOf(slot)) == key {
			return in
		}
	}
	return nil
}

// ReadLiving fills rec if a slot has the series with this key, and that has lived at some time of a span.
func (r *Table) ReadLiving(rec *Record, slot uint32, key Key, during Lifetime) bool {
	in := r.rowOfKey(slot, key)
	if in == nil || !in.Lifetime.Overlaps(during) {
		return false
	}
	rec.ID, rec.Key, rec.Trail = r.names.At(slot).id(), key, in.Trail
	return true
}

// All yields the slots in use, each with a copy of its record that is valid until the next.
func (r *Table) All() iter.Seq2[uint32, *Record] { return r.Within(0, NoSlot) }

// Within is All for the slots from one up to another.
func (r *Table) Within(from, to uint32) iter.Seq2[uint32, *Record] {
	return func(yield func(uint32, *Record) bool) {
		var rec Record
		for slot := from; slot < min(to, r.rowOf.Len()); slot++ {
			if number := *r.rowOf.At(slot); number != noRow {
				if rec.fill(slot, r.names.At(slot), r.rows.At(number)); !yield(slot, &rec) {
					return
				}
			}
		}
	}
}

// End is the slot after the last in use, or a later one.
func (r *Table) End() uint32 { return r.rowOf.Len() }

// Len counts the slots in use.
func (r *Table) Len() int { return r.count }

// Remove frees a slot, and the memory of its page if it was the last there.
func (r *Table) Remove(slot uint32) {
	rec := r.Get(slot)
	r.byID.Delete(r.pool, r.hash(rec.ID), slot)
	r.runs[r.runsUpTo(rec.Key.Serial())-1].left--
	r.leave(*r.rowOf.At(slot), 1)
	*r.names.edit(slot), *r.rowOf.edit(slot) = name{}, noRow
	r.firstFree = min(r.firstFree, slot)
	r.count--
	if r.inPage[slot/namesPerPage]--; r.inPage[slot/namesPerPage] == 0 {
		r.names.Vacate(r.pool, slot)
	}
}

// Shrink gives back what little memory Remove has left.
func (r *Table) Shrink() {
	r.runs = slices.Clone(slices.DeleteFunc(r.runs, func(in run) bool { return in.left == 0 }))
	for len(r.inPage) > 0 && r.inPage[len(r.inPage)-1] == 0 {
		r.inPage = r.inPage[:len(r.inPage)-1]
	}
	end := uint32(len(r.inPage)) * namesPerPage
	r.names.Truncate(r.pool, end)
	r.rowOf.Truncate(r.pool, end)
	r.writers.truncate(end)
	r.packRows()
	r.groupEnds = r.groupEnds[:min(len(r.groupEnds), int(end+slotsPerGroup-1)/slotsPerGroup)]
}

// Bytes is the series table's memory.
func (r *Table) Bytes() int64 {
	bySlot := int64(r.count) * int64(unsafe.Sizeof(name{})+4)
	return bySlot + r.rows.Bytes() + r.byID.Bytes() + int64(len(r.runs))*int64(unsafe.Sizeof(run{}))
}

// Free empties the series table.
func (r *Table) Free() {
	r.names.Free(r.pool)
	r.rowOf.Free(r.pool)
	r.rows.Free(r.pool)
	r.byID.Free(r.pool)
	*r = Table{pool: r.pool, seeds: r.seeds}
}
