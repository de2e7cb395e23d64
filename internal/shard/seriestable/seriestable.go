// Package seriestable lists the series that a shard has in memory.
//
// A series keeps one slot from Add to Remove, and other structures refer to it by
// that number. Slots are reused, lowest first, so whoever keeps one while the
// series table may change must keep the series' Key too, and check it with HasKey.
package seriestable

import (
	"hash/maphash"
	"iter"
	"math"
	"runtime"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/shard/hashtab"
	"github.com/harborlight/tidemark/internal/shard/slab"
)

// A Record is all that is kept about a series but its labels and points.
type Record struct {
	ID       model.SeriesID
	Key      Key // zero in a free slot
	Lifetime Lifetime
	Tenant   uint32
	Via      uint32 // the intake that last wrote it, or Ended
	At       uint32 // when, in Unix seconds
	// A forgotten series can't be found by its ID. Queries still find it in memory until it is evicted.
	Forgotten bool
	// Lag is the age in seconds of the oldest point written lately, as of At. It falls by one each second.
	Lag    uint8
	Habits Habits
}

// Ended takes the place of the intake in a series whose last point is a stale marker, since nobody need wait for it.
const Ended = math.MaxUint32

// Habits are a sender's tag and a roaming score, packed so that a Record stays at 48 bytes.
type Habits uint16

// MaxRoaming bounds the roaming score.
const MaxRoaming = 1<<(16-model.SenderTagBits) - 1

const roamingStep = 4

// NewHabits packs them.
func NewHabits(sender model.SenderTag, roaming int) Habits {
	return Habits(sender)*(MaxRoaming+1) + Habits(roaming)
}

// Sender is what the series' writes have had in common.
func (h Habits) Sender() model.SenderTag { return model.SenderTag(h / (MaxRoaming + 1)) }

// Roaming starts at four, rises by four with each write through another intake than the last, and falls by one with any other.
func (h Habits) Roaming() int { return int(h % (MaxRoaming + 1)) }

// Note records a write through an intake.
func (rec *Record) Note(via, at uint32) {
	roaming := max(rec.Habits.Roaming()-1, 0)
	switch {
	case via == 0 || via == rec.Via || rec.Via == Ended:
	case rec.Via != 0:
		roaming = min(rec.Habits.Roaming()+roamingStep, MaxRoaming)
	default: // Its first few writes may all come through one intake by chance.
		roaming = max(roaming, roamingStep)
	}
	rec.Habits = NewHabits(rec.Habits.Sender(), roaming)
	rec.Via, rec.At = via, at
}

// NoteSender takes the tag of a write through an intake. It must come before that write's Note.
func (rec *Record) NoteSender(sender model.SenderTag) {
	if rec.Via != 0 {
		sender = sender.Common(rec.Habits.Sender())
	}
	rec.Habits = NewHabits(sender, rec.Habits.Roaming())
}

// NoteLag takes the age of a write's oldest point. It must come before that write's Note.
func (rec *Record) NoteLag(at uint32, ageSeconds int64) {
	left := int64(rec.Lag) - (int64(at) - int64(rec.At))
	rec.Lag = uint8(min(max(left, ageSeconds, 0), math.MaxUint8))
}

// Roams reports whether the series' sender goes from intake to intake as a habit. It
// takes more than one change, since a sender with one address sees one whenever it is pointed at another node.
func (rec *Record) Roams() bool { return rec.Habits.Roaming() > 2*roamingStep }

// MayRoam is the first sign of that habit: a change within the series' first four writes, or two within any four.
func (rec *Record) MayRoam() bool { return rec.Habits.Roaming() > roamingStep }

// Running reports whether the series was last written through an intake, and has not ended.
func (rec *Record) Running() bool { return rec.Via != 0 && rec.Via != Ended }

// A Tally counts one tenant's series that were last written through one intake.
type Tally struct {
	Through int
	// Oldest is the earliest At among them.
	Oldest uint32
	// Of those, notRoaming lack the habit of changing intakes, and unmoved have not changed lately at all.
	notRoaming, unmoved int
	// all and roaming count the tenant's series through any intake.
	all, roaming int
}

// Add counts a series of the tenant, which may be one of those that came through the intake.
func (t *Tally) Add(rec *Record, through bool) {
	if rec.Via != 0 {
		t.all++
		if rec.Roams() {
			t.roaming++
		}
	}
	if !through {
		return
	}
	if t.Through == 0 || rec.At < t.Oldest {
		t.Oldest = rec.At
	}
	t.Through++
	if !rec.Roams() {
		t.notRoaming++
	}
	if rec.Habits.Roaming() == 0 {
		t.unmoved++
	}
}

// Sticky returns the number of series whose senders seem to know no other intake. Where most series roam there
// is a load balancer, and one recent change is taken as proof, since a young series may by chance have had no more.
func (t *Tally) Sticky() int { return t.StickyAmong(t) }

// StickyAmong is Sticky, where another tally has been given all of the tenant's series.
func (t *Tally) StickyAmong(whole *Tally) int {
	if 2*whole.roaming > whole.all {
		return t.unmoved
	}
	return t.notRoaming
}

// A Table is not safe for concurrent use while it is written.
type Table struct {
	pool      *slab.Pool
	seed      maphash.Seed
	records   []Record
	byID      hashtab.Table
	runs      []run // in order of serial number
	count     int
	firstFree int // no slot before it is free
	// groupEnds has, for each group of slots, a time that is no earlier than the end of any lifetime in it.
	groupEnds []int32
	// newest has, for each slot, the bits that its lifetime leaves out of its newest timestamp.
	newest []uint16
}

// New returns an empty Table.
func New(pool *slab.Pool) *Table { return &Table{pool: pool, seed: maphash.MakeSeed()} }

// hash leaves out of an ID what the series of one partition have in common.
func (r *Table) hash(id model.SeriesID) uint32 {
	return uint32(maphash.Comparable(r.seed, id.Lo^id.Hi*0x9e3779b97f4a7c15))
}

// Find returns the slot of a known series. It tries guess first: senders repeat
// their series in one order, so the slot after the last one found is usually right.
func (r *Table) Find(tenant uint32, id model.SeriesID, guess uint32) (slot uint32, ok bool) {
	is := func(slot uint32) bool {
		rec := &r.records[slot]
		return rec.ID == id && rec.Tenant == tenant && rec.Key != 0 && !rec.Forgotten
	}
	if int(guess) < len(r.records) && is(guess) {
		return guess, true
	}
	return r.byID.Find(r.hash(id), is)
}

// ProbableSlots appends the slots that some series probably have. It reads the table for
// all of them before it looks at any, so that their cache misses overlap.
func (r *Table) ProbableSlots(slots []uint32, ids []model.SeriesID) []uint32 {
	var read uint32
	for _, id := range ids {
		read += r.byID.Touch(r.hash(id))
	}
	runtime.KeepAlive(read)
	for _, id := range ids {
		if slot, ok := r.byID.Find(r.hash(id), func(uint32) bool { return true }); ok {
			slots = append(slots, slot)
		}
	}
	return slots
}

// Prefetch reads the records of some slots, which may be out of date, so that the cache misses overlap.
func (r *Table) Prefetch(slots []uint32) {
	var read uint32
	for _, slot := range slots {
		if int(slot) < len(r.records) {
			read += uint32(r.records[slot].ID.Hi) + r.records[slot].At // Its ends may lie in two cache lines.
			read += uint32(r.newest[slot])
		}
	}
	runtime.KeepAlive(read)
}

// Add gives a record a slot. Unless its serial number is the highest so far, IndexSerials must follow.
func (r *Table) Add(rec Record) uint32 {
	slot := r.firstFree
	for slot < len(r.records) && r.records[slot].Key != 0 {
		slot++
	}
	r.records = slab.Grow(r.pool, r.records, slot+1)
	r.records[slot] = rec
	r.newest = slab.Grow(r.pool, r.newest, slot+1)
	r.newest[slot] = math.MaxUint16
	r.noteEnd(uint32(slot), rec.Lifetime.Last)
	hash := r.hash(rec.ID)
	r.unlistForgotten(hash)
	r.byID.Insert(r.pool, hash, uint32(slot))
	r.noteSerial(rec.Key.Serial(), uint32(slot))
	r.firstFree = slot + 1
	r.count++
	return uint32(slot)
}

// unlistForgotten takes a forgotten series with this hash out of byID, where Find has no use for it. A series that is
// deleted and written again and again would otherwise be there once for each time, and only a few hundred may share a hash.
func (r *Table) unlistForgotten(hash uint32) {
	if slot, ok := r.byID.Find(hash, func(slot uint32) bool { return r.records[slot].Forgotten }); ok {
		r.byID.Delete(hash, slot)
	}
}

// Get returns the record in a slot, which may be changed until the next Add.
func (r *Table) Get(slot uint32) *Record { return &r.records[slot] }

// HasKey reports whether a slot still belongs to the series with this key.
func (r *Table) HasKey(slot uint32, key Key) bool {
	return int(slot) < len(r.records) && r.records[slot].Key == key
}

// All yields the slots in use.
func (r *Table) All() iter.Seq2[uint32, *Record] {
	return func(yield func(uint32, *Record) bool) {
		for slot := range r.records {
			if rec := &r.records[slot]; rec.Key != 0 && !yield(uint32(slot), rec) {
				return
			}
		}
	}
}

// Len counts the slots in use.
func (r *Table) Len() int { return r.count }

// Remove frees a slot.
func (r *Table) Remove(slot uint32) {
	r.byID.Delete(r.hash(r.records[slot].ID), slot)
	r.records[slot] = Record{}
	r.firstFree = min(r.firstFree, int(slot))
	r.count--
}

// Shrink gives back the memory of removed records.
func (r *Table) Shrink() {
	if r.count == 0 {
		r.Free()
	}
	end := 0
	for slot := range r.All() {
		slab.Release(r.records, end, int(slot))
		end = int(slot) + 1
	}
	slab.Release(r.records, end, len(r.records))
	r.records = r.records[:end]
	slab.Release(r.newest, end, len(r.newest))
	r.newest = r.newest[:end]
	r.firstFree = min(r.firstFree, end)
	r.byID.Shrink(r.pool)
	r.IndexSerials()
}

// Bytes is the series table's memory.
func (r *Table) Bytes() int64 {
	return slab.Bytes(r.records[:r.count]) + slab.Bytes(r.newest[:r.count]) +
		r.byID.Bytes() + int64(len(r.runs))*runBytes
}

// Free empties the series table.
func (r *Table) Free() {
	slab.Free(r.pool, r.records)
	r.byID.Free(r.pool)
	slab.Free(r.pool, r.newest)
	r.records, r.newest = nil, nil
	r.runs = nil
	r.groupEnds = nil
	r.count = 0
	r.firstFree = 0
}
