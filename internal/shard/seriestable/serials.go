package seriestable

import (
	"cmp"
	"math"
	"slices"
)

// A run is some series with consecutive serial numbers in consecutive slots. Until series are evicted, or the table is
// restored tenant by tenant, one run holds them all.
type run struct {
	serial      uint64
	slot, count uint32
	left        uint32 // how many of them have not been removed
}

// NoSlot is beyond the end of every table.
const NoSlot = math.MaxUint32

// noteSerial records the slot of a series whose serial number is the highest so far.
func (r *Table) noteSerial(serial uint64, slot uint32) {
	if n := len(r.runs); n > 0 {
		if last := &r.runs[n-1]; last.serial+uint64(last.count) == serial && last.slot+last.count == slot {
			last.count++
			last.left++
			return
		}
	}
	r.runs = append(r.runs, run{serial, slot, 1, 1})
}

// IndexSerials must be called after series have been added in another order than that of their serial numbers.
func (r *Table) IndexSerials() {
	slices.SortFunc(r.runs, func(a, b run) int { return cmp.Compare(a.serial, b.serial) })
}

// SlotsOf fills slots with those that some serial numbers were given, or NoSlot. It reads no record, so each slot must
// be checked with Holds.
func (r *Table) SlotsOf(slots []uint32, serials []uint64) {
	var in run
	for i, serial := range serials {
		if serial-in.serial >= uint64(in.count) {
			in = r.runFrom(serial)
		}
		slots[i] = NoSlot
		if offset := serial - in.serial; offset < uint64(in.count) {
			slots[i] = in.slot + uint32(offset)
		}
	}
}

// runFrom returns the last run that begins at or before a serial number, or an empty one.
func (r *Table) runFrom(serial uint64) run {
	if n := r.runsUpTo(serial); n > 0 {
		return r.runs[n-1]
	}
	return run{}
}

// runsUpTo counts the runs that begin at or before a serial number.
func (r *Table) runsUpTo(serial uint64) int {
	n, _ := slices.BinarySearchFunc(r.runs, serial+1, func(in run, serial uint64) int { return cmp.Compare(in.serial, serial) })
	return n
}

// Holds reports whether a slot has a tenant's known series with this serial number.
func (r *Table) Holds(slot, tenant uint32, serial uint64) bool {
	return slot < r.rowOf.Len() && r.rowAt(slot).isKnownOf(tenant) && r.rowAt(slot).serialOf(slot) == serial
}

// KeepHeld replaces by NoSlot each of the slots from SlotsOf for which Holds is false.
func (r *Table) KeepHeld(slots []uint32, tenant uint32, serials []uint64) {
	number, known, base := uint32(noRow), false, uint64(0)
	for i, slot := range slots {
		if slot >= r.rowOf.Len() {
			slots[i] = NoSlot
			continue
		}
		if own := *r.rowOf.At(slot); own != number {
			in := r.rows.At(own)
			number, known, base = own, in.isKnownOf(tenant), in.serialOf(0)
		}
		if !known || base+uint64(slot) != serials[i] {
			slots[i] = NoSlot
		}
	}
}

// Serial returns the serial number of the series in a slot.
func (r *Table) Serial(slot uint32) uint64 { return r.rowAt(slot).serialOf(slot) }
