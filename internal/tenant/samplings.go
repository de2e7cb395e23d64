package tenant

import (
	"cmp"
	"slices"
)

// mostEndedSamplings is how many a tenant keeps of those whose rule is gone. Beyond that the oldest are forgotten.
const mostEndedSamplings = 1000

// A Sampling says that a recording rule has made a metric from single deltas, one in each of its intervals. The points
// repeat some deltas and skip others, so no rate or increase of them is right.
type Sampling struct {
	Metric string `json:"metric"`
	From   int64  `json:"from"`
	// Group is the ID of the rule's group, until that is edited or deleted. Until is set then instead.
	Group uint64 `json:"group,omitempty"`
	Until int64  `json:"until,omitempty"`
}

// Overlaps reports whether the metric may have such points between two times.
func (s Sampling) Overlaps(minT, maxT int64) bool {
	return s.From <= maxT && (s.Group != 0 || minT <= s.Until)
}

// Samplings have one entry for each metric and group. Their methods change nothing in place.
type Samplings []Sampling

// With adds an entry, or widens the one of its metric and group.
func (all Samplings) With(s Sampling) Samplings {
	all = slices.Clone(all)
	if i := slices.IndexFunc(all, func(old Sampling) bool { return old.Metric == s.Metric && old.Group == s.Group }); i >= 0 {
		s.From, s.Until = min(s.From, all[i].From), max(s.Until, all[i].Until)
		all = slices.Delete(all, i, i+1)
	}
	all = append(all, s)
	// The ended entries come first, oldest first.
	slices.SortStableFunc(all, func(a, b Sampling) int { return cmp.Or(cmp.Compare(a.Group, b.Group), cmp.Compare(a.Until, b.Until)) })
	if len(all) > mostEndedSamplings && all[mostEndedSamplings].Group == 0 {
		return all[1:]
	}
	return all
}

// Ended ends the entries of the groups for which ends holds.
func (all Samplings) Ended(at int64, ends func(group uint64) bool) Samplings {
	isEnding := func(s Sampling) bool { return s.Group != 0 && ends(s.Group) }
	rest := slices.DeleteFunc(slices.Clone(all), isEnding)
	for _, s := range all {
		if isEnding(s) {
			rest = rest.With(Sampling{Metric: s.Metric, From: s.From, Until: at})
		}
	}
	return rest
}

// Bytes is about what the entries take in the catalog.
func (all Samplings) Bytes() (bytes int) {
	const withoutName = 64
	for _, s := range all {
		bytes += withoutName + len(s.Metric)
	}
	return bytes
}
