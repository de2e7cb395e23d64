package seriestable

import "math"

// slotsPerGroup is how many neighbouring slots share one bound on the ends of their series' lifetimes.
const slotsPerGroup = 64

// Extend makes a series' lifetime cover two timestamps.
func (rec *Trail) Extend(minT, maxT int64) {
	l := Between(minT, maxT)
	if l.Last > rec.Lifetime.Last {
		rec.beforeEnd = ^uint16(maxT)
	} else if l.Last == rec.Lifetime.Last {
		rec.beforeEnd = min(rec.beforeEnd, ^uint16(maxT))
	}
	rec.Lifetime = rec.Lifetime.Union(l)
}

// Newest returns a timestamp that no point of a series is after. It is exact once the series has been extended beyond
// the lifetime with which it was added.
func (rec *Trail) Newest() int64 {
	if rec.Lifetime.Last == math.MaxInt32 {
		return math.MaxInt64
	}
	return int64(rec.Lifetime.Last)<<tickBits | int64(^rec.beforeEnd)
}

// Newest is that of the series in a slot.
func (r *Table) Newest(slot uint32) int64 { return r.rowAt(slot).Newest() }

// LimitNewest says that no point of a series is after t.
func (rec *Trail) LimitNewest(t int64) {
	if tick(t) == rec.Lifetime.Last {
		rec.beforeEnd = max(rec.beforeEnd, ^uint16(t))
	}
}

func (r *Table) noteEnds(slots []uint32, last int32) {
	for i, slot := range slots {
		if i == 0 || slot/slotsPerGroup != slots[i-1]/slotsPerGroup {
			r.noteEnd(slot, last)
		}
	}
}

func (r *Table) noteEnd(slot uint32, last int32) {
	group := int(slot / slotsPerGroup)
	for len(r.groupEnds) <= group {
		r.groupEnds = append(r.groupEnds, math.MinInt32)
	}
	r.groupEnds[group] = max(r.groupEnds[group], last)
}

// A SlotFilter rules out most of the slots whose series had ended by some time, without reading their records.
type SlotFilter []bool

// LivingFrom returns a filter that passes at least the series that now live during l, or after it.
func (r *Table) LivingFrom(l Lifetime) SlotFilter {
	filter := make(SlotFilter, len(r.groupEnds))
	for group, last := range r.groupEnds {
		filter[group] = last >= l.First
	}
	return filter
}

// Passes reports false if the slot is ruled out.
func (f SlotFilter) Passes(slot uint32) bool {
	group := int(slot / slotsPerGroup)
	return group < len(f) && f[group]
}
