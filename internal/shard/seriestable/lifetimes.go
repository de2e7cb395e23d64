package seriestable

import "math"

// slotsPerGroup is how many neighbouring slots share one bound on the ends of their series' lifetimes.
const slotsPerGroup = 64

// Extend makes a series' lifetime cover two timestamps. It is the only way in which a record's may grow.
func (r *Table) Extend(slot uint32, minT, maxT int64) {
	rec, newest, l := r.Edit(slot), r.newest.At(slot), Between(minT, maxT)
	if l.Last > rec.Lifetime.Last {
		r.noteEnd(slot, l.Last)
		*newest = uint16(maxT)
	} else if l.Last == rec.Lifetime.Last {
		*newest = max(*newest, uint16(maxT))
	}
	rec.Lifetime = rec.Lifetime.Union(l)
}

// Newest returns a timestamp that no point of a series is after. It is exact once the series has been extended beyond
// the lifetime with which it was added.
func (r *Table) Newest(slot uint32) int64 {
	last := r.records.At(slot).Lifetime.Last
	if last == math.MaxInt32 {
		return math.MaxInt64
	}
	return int64(last)<<tickBits | int64(*r.newest.At(slot))
}

// LimitNewest says that no point of a series is after t.
func (r *Table) LimitNewest(slot uint32, t int64) {
	if tick(t) == r.records.At(slot).Lifetime.Last {
		*r.newest.At(slot) = min(*r.newest.At(slot), uint16(t))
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
