package seriestable

import "math"

// slotsPerGroup is how many neighbouring slots share one bound on the ends of their series' lifetimes.
const slotsPerGroup = 64

// Extend makes a series' lifetime cover another. It is the only way in which a record's may grow.
func (r *Table) Extend(slot uint32, l Lifetime) {
	rec := &r.records[slot]
	if l.Last > rec.Lifetime.Last {
		r.noteEnd(slot, l.Last)
	}
	rec.Lifetime = rec.Lifetime.Union(l)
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
