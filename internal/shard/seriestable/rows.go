package seriestable

import (
	"iter"
	"math/bits"
)

// A row is what some series have in common: everything but their IDs and metrics. The series of one target are created
// and written together, so they mostly share one, and a scrape changes it once for them all. Nobody says which series
// belong together. One that is written differently moves to another row, and joins its neighbours again when they agree.
//
// Invariant: members counts the slots that name the row. Which series share a row never shows in their Records.
type row struct {
	common
	members uint32
}

// common has alignment 4, which keeps a row at 40 bytes.
type common struct {
	Trail
	// base, plus a series' slot, is its serial number.
	baseLow, baseHigh uint32
}

func newCommon(t Trail, slot uint32, serial uint64) common {
	base := serial - uint64(slot)
	return common{t, uint32(base), uint32(base >> 32)}
}

func (c *common) serialOf(slot uint32) uint64 {
	return (uint64(c.baseHigh)<<32 | uint64(c.baseLow)) + uint64(slot)
}

// noRow is the row of a free slot. It has no members.
const noRow = 0

// recentRows finds a row that was lately given some contents, by a hash of those. It is only a hint.
type recentRows [1 << recentBits]struct{ hash, number uint32 }

const recentBits = 5

func (c *common) hash() uint32 {
	const odd = 0x9e3779b97f4a7c15
	times := uint64(uint32(c.Lifetime.First))<<32 | uint64(c.At)<<16 ^ uint64(c.beforeEnd)
	rest := uint64(c.baseLow^c.Via^c.Tenant<<16)<<32 | uint64(c.Habits)<<16 | uint64(c.Lag)<<8 | uint64(c.flags)
	return uint32((bits.RotateLeft64(times*odd, 32) ^ rest) * odd >> 32)
}

// rowWith returns a row with some contents: a recent one, or else spare, or else a new one. spare is noRow, or a row whose
// members are all about to leave it.
func (r *Table) rowWith(c *common, spare uint32) uint32 {
	hash := c.hash()
	recent := &r.recent[hash>>(32-recentBits)]
	if recent.hash == hash && recent.number < r.rows.Len() {
		if known := r.rows.At(recent.number); known.members > 0 && known.common == *c {
			return recent.number
		}
	}
	number := spare
	if free := len(r.freeRows); number == noRow && free > 0 {
		number, r.freeRows = r.freeRows[free-1], r.freeRows[:free-1]
	} else if number == noRow {
		number = max(r.rows.Len(), noRow+1)
		r.rows.Grow(r.pool, number+1)
	}
	r.rows.edit(number).common = *c
	recent.hash, recent.number = hash, number
	return number
}

// leave takes some members from a row.
func (r *Table) leave(number uint32, members int) {
	left := r.rows.edit(number)
	if left.members -= uint32(members); left.members == 0 {
		*left = row{}
		r.freeRows = append(r.freeRows, number)
	}
}

// Edit changes the trail of the series in a slot.
func (r *Table) Edit(slot uint32, change func(*Trail)) {
	trail := r.Trail(slot)
	change(&trail)
	r.SetTrails([]uint32{slot}, &trail)
}

// SetTrails gives a trail to the series in the first slot, and to as many of the next as shared its row. It returns how
// many slots that were. So the caller works out what a write does to one series, and this does it to its like.
func (r *Table) SetTrails(slots []uint32, trail *Trail) (count int) {
	from := *r.rowOf.At(slots[0])
	before := r.rows.At(from)
	after := before.common
	after.Trail = *trail
	endMoves := trail.Lifetime.Last > before.Lifetime.Last

	count, ascending := r.leadingIn(from, slots)
	spare := uint32(noRow)
	if after == before.common || (ascending && uint32(count) == before.members) {
		spare = from
	}
	if to := r.rowWith(&after, spare); to != from {
		// A slot that is there twice ends this, since it has left the row by then.
		for count = 0; count < len(slots) && r.isIn(slots[count], from); count++ {
			*r.rowOf.edit(slots[count]) = to
		}
		r.rows.edit(to).members += uint32(count)
		r.leave(from, count)
	}
	if endMoves {
		r.noteEnds(slots[:count], trail.Lifetime.Last)
	}
	return count
}

// ShareRow reports whether a slot, which may be NoSlot, has the row of one that is in use.
func (r *Table) ShareRow(used, other uint32) bool { return r.isIn(other, *r.rowOf.At(used)) }

func (r *Table) isIn(slot, number uint32) bool {
	return slot < r.rowOf.Len() && *r.rowOf.At(slot) == number
}

// leadingIn counts the slots, from the first on, that are in a row. If they ascend, none is there twice.
func (r *Table) leadingIn(number uint32, slots []uint32) (count int, ascending bool) {
	ascending = true
	for count = 1; count < len(slots) && r.isIn(slots[count], number); count++ {
		ascending = ascending && slots[count] > slots[count-1]
	}
	return count, ascending
}

// Trails yields each row's trail and the number of its series, in no order.
func (r *Table) Trails() iter.Seq2[*Trail, int] {
	return func(yield func(*Trail, int) bool) {
		for number := range r.rows.Len() {
			if in := r.rows.At(number); in.members > 0 && !yield(&in.Trail, int(in.members)) {
				return
			}
		}
	}
}

// packRows gives back the memory of the free rows, once they are most of all.
func (r *Table) packRows() {
	end := r.rows.Len() - uint32(len(r.freeRows))
	if uint32(len(r.freeRows)) <= end {
		return
	}
	moved := make([]uint32, len(r.freeRows)) // by number, from end on
	free := r.freeRows
	for number := end; number < r.rows.Len(); number++ {
		if r.rows.At(number).members == 0 {
			continue
		}
		for free[0] >= end {
			free = free[1:]
		}
		*r.rows.edit(free[0]), *r.rows.edit(number) = *r.rows.At(number), row{}
		moved[number-end], free = free[0], free[1:]
	}
	for slot := range r.rowOf.Len() {
		if number := *r.rowOf.At(slot); number >= end {
			*r.rowOf.edit(slot) = moved[number-end]
		}
	}
	r.rows.Truncate(r.pool, end)
	r.freeRows = nil
}
