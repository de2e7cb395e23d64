package block

import "slices"

// Periods are the first and last period that a block was made of. Either is 0 if it was sealed before lists recorded that.
type Periods struct{ First, Last uint64 }

// PeriodsOf returns the Periods of what is merged from some blocks, which are in a list's order.
func PeriodsOf(inputs []*Meta) Periods {
	periods := inputs[0].Periods
	for _, m := range inputs {
		periods.Last = max(periods.Last, m.Periods.Last)
	}
	return periods
}

// Insert returns blocks with a rescued one at a position, or else behind the last that is known to begin with an earlier period.
func Insert(blocks []*Meta, at int, rescued *Meta) []*Meta {
	for i := at; i < len(blocks); i++ {
		if first := blocks[i].Periods.First; first != 0 && first < rescued.Periods.First {
			at = i + 1
		}
	}
	return slices.Insert(slices.Clone(blocks), at, rescued)
}

// reachesInto reports whether m was made of a period that is not before all of another block's.
// One that has no first period began before every period that is recorded.
func (m *Meta) reachesInto(later *Meta) bool {
	return m.Periods.Last != 0 && m.Periods.Last >= later.Periods.First
}

// splitByPeriods divides a run of some blocks wherever WithConflicts would add an earlier one from outside,
// which could take a merge far beyond MaxNewSeries.
func splitByPeriods(blocks, run []*Meta) [][]*Meta {
	end := len(run)
	for _, m := range blocks[:slices.Index(blocks, run[0])] {
		if reached := slices.IndexFunc(run[:end], m.reachesInto); reached >= 0 {
			if i := slices.IndexFunc(run[reached+1:end], m.conflictsWith); i >= 0 {
				end = reached + 1 + i
			}
		}
	}
	if end == len(run) {
		return [][]*Meta{run}
	}
	return append([][]*Meta{run[:end]}, splitByPeriods(blocks, run[end:])...)
}
