package watermark

import (
	"cmp"
	"maps"
	"slices"

	"github.com/harborlight/tidemark/internal/watermark/watermarkpb"
)

// Whatever is guessed about a sender, its points may still come after the watermark has passed them. Each partition
// remembers when that happened and how far back they reached, so that rules can look at those windows again.
//
// Invariant: for lateWritesKept, each such write is covered by an entry that is no earlier, and reaches at least as far back.

const (
	lateWritesKept = 6 * 60 * minute
	// The late writes of one lateWritesSlot share an entry. A partition keeps maxLateWrites entries for a tenant.
	lateWritesSlot = 15 * second
	maxLateWrites  = 16
)

// A LateWrite stands for writes that came up to a time by their partition's clock, with points from Oldest on that the watermark had passed.
type LateWrite struct{ At, Oldest int64 }

func (w LateWrite) and(other LateWrite) LateWrite {
	return LateWrite{At: max(w.At, other.At), Oldest: min(w.Oldest, other.Oldest)}
}

// LateWrites are a tenant's, in the order in which they came. Their methods change nothing in place.
type LateWrites []LateWrite

// Merge returns those of two partitions.
func (l LateWrites) Merge(other LateWrites) (merged LateWrites) {
	if len(other) == 0 {
		return l
	}
	all := slices.Concat(l, other)
	slices.SortFunc(all, func(a, b LateWrite) int { return cmp.Compare(a.At, b.At) })
	for _, w := range all {
		if last := len(merged) - 1; last >= 0 && merged[last].At/lateWritesSlot == w.At/lateWritesSlot {
			merged[last] = merged[last].and(w)
		} else {
			merged = append(merged, w)
		}
	}
	return merged
}

// with adds the newest. If that makes too many, it joins the two neighbours that are closest for their age.
func (l LateWrites) with(w LateWrite) LateWrites {
	if n := len(l); n > 0 && l[n-1].and(w) == l[n-1] {
		return l
	}
	if l = l.Merge(LateWrites{w}); len(l) <= maxLateWrites {
		return l
	}
	blur := func(i int) float64 { return float64(l[i+1].At-l[i-1].At) / float64(w.At-l[i+1].At+1) }
	best := 1
	for i := 2; i+1 < len(l); i++ {
		if blur(i) < blur(best) {
			best = i
		}
	}
	return slices.Replace(l, best, best+2, l[best].and(l[best+1]))
}

// After returns those that came after a time.
func (l LateWrites) After(at int64) LateWrites {
	i, _ := slices.BinarySearchFunc(l, at+1, func(w LateWrite, at int64) int { return cmp.Compare(w.At, at) })
	return l[i:]
}

// ToProto encodes them for a snapshot, or without a tenant for a reading.
func (l LateWrites) ToProto(tenant string) (all []*watermarkpb.LateWrite) {
	for _, w := range l {
		all = append(all, &watermarkpb.LateWrite{Tenant: []byte(tenant), At: w.At, Oldest: w.Oldest})
	}
	return all
}

// LateWriteFromProto is the inverse of ToProto for one.
func LateWriteFromProto(m *watermarkpb.LateWrite) LateWrite {
	return LateWrite{At: m.At, Oldest: m.Oldest}
}

func (l lateWrites) passedToProto() (all []*watermarkpb.LateWrite) {
	for _, tenant := range slices.Sorted(maps.Keys(l.passed)) {
		all = append(all, l.passed[tenant].ToProto(tenant)...)
	}
	return all
}

func (s *State) notePassed(tenant string, oldest int64) {
	if s.version >= versionLookingAgain {
		s.late.passed[tenant] = s.late.passed[tenant].with(LateWrite{At: s.Heard(), Oldest: oldest})
	}
}

func (s *State) forgetPassed() {
	for tenant, writes := range s.late.passed {
		if s.late.passed[tenant] = writes.After(s.Heard() - lateWritesKept); len(s.late.passed[tenant]) == 0 {
			delete(s.late.passed, tenant)
		}
	}
}
