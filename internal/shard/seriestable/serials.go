package seriestable

import (
	"cmp"
	"math"
	"slices"
	"sort"
)

// A run is some series with consecutive serial numbers in consecutive slots. Until series are evicted, or the table is
// restored tenant by tenant, one run holds them all.
type run struct {
	serial      uint64
	slot, count uint32
}

const runBytes = 16

// NoSlot is beyond the end of every table.
const NoSlot = math.MaxUint32

// noteSerial records the slot of a series whose serial number is the highest so far.
func (r *Table) noteSerial(serial uint64, slot uint32) {
	if n := len(r.runs); n > 0 {
		if last := &r.runs[n-1]; last.serial+uint64(last.count) == serial && last.slot+last.count == slot {
			last.count++
			return
		}
	}
	r.runs = append(r.runs, run{serial, slot, 1})
}

// IndexSerials must be called after series have been added in another order than that of their serial numbers.
func (r *Table) IndexSerials() {
	r.runs = nil
	for slot, rec := range r.All() {
		r.noteSerial(rec.Key.Serial(), slot)
	}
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
	after := sort.Search(len(r.runs), func(i int) bool { return r.runs[i].serial > serial })
	if after == 0 {
		return run{}
	}
	return r.runs[after-1]
}

// Holds reports whether a slot has a tenant's known series with this serial number.
func (r *Table) Holds(slot, tenant uint32, serial uint64) bool {
	if uint64(slot) >= uint64(len(r.records)) {
		return false
	}
	rec := &r.records[slot]
	return rec.Key != 0 && rec.Key.Serial() == serial && rec.Tenant == tenant && !rec.Forgotten
}
