package block

import (
	"maps"
	"math/rand/v2"
	"slices"
)

// A Line is a run of lists, of which each has replaced the one before as the partition's head in the bucket.
type Line struct {
	// Seed is random.
	Seed uint64
	// Since is the version of its first list. It is 0 for a list that no head commits.
	Since uint64
	// SetAside names the saved lists of other logs, which a listing may not show yet.
	SetAside []string
}

// HasHead reports whether a head in the bucket commits the list.
func (l *List) HasHead() bool { return l.Line.Since != 0 }

// BeginLine returns l as the next version, and the first of a new Line. The objects are the partition's in the bucket.
func (l *List) BeginLine(objects []string) *List {
	next := *l
	next.ID, next.Version, next.InBucket = rand.Uint64(), l.Version+1, true
	next.Line = Line{Seed: rand.Uint64(), Since: next.Version, SetAside: l.setAsideAmong(objects)}
	if l.Version > 0 {
		next.Predecessors = l.Lineage()
		next.Predecessors = next.UncollectedPredecessors(objects)
	}
	return &next
}

// setAsideAmong returns the names of other logs' saved lists: those that l knows of, and those among the objects.
func (l *List) setAsideAmong(objects []string) []string {
	return slices.DeleteFunc(LatestLists(slices.Concat(objects, l.Line.SetAside)), l.HasReplaced)
}

// Absorb returns l as the next version, with nothing set aside any more. It takes the place of some lists, given by the names of their
// objects, so that those are garbage with all the blocks of theirs that l does not name.
func (l *List) Absorb(asides map[string]*List) *List {
	next := *l
	next.Version, next.Line.SetAside, next.Predecessors = l.Version+1, nil, slices.Clone(l.Predecessors)
	for _, name := range slices.Sorted(maps.Keys(asides)) {
		// The periods of another log say nothing of this one's.
		for _, p := range asides[name].Predecessors {
			next.Predecessors = append(next.Predecessors, Predecessor{ID: p.ID, Version: p.Version})
		}
		id, version, _ := parseName(name)
		next.Predecessors = append(next.Predecessors, Predecessor{ID: id, Version: version})
	}
	return &next
}

// HasAbsorbed reports whether a saved list is one of l's predecessors.
func (l *List) HasAbsorbed(name string) bool {
	id, version, _ := parseName(name)
	return l.HasHead() && slices.ContainsFunc(l.Predecessors, func(p Predecessor) bool { return p.ID == id && p.Version >= version })
}

// LacksSetAside reports whether a list has been set aside since l's line began.
func (l *List) LacksSetAside(objects []string) bool {
	return l.HasHead() && !slices.Equal(l.setAsideAmong(objects), l.setAsideAmong(nil))
}

// Follows reports whether l has taken the place of a list with another's ID and version, or has them itself.
func (l *List) Follows(other *List) bool {
	return slices.ContainsFunc(l.Lineage(), func(p Predecessor) bool {
		return p.ID == other.ID && p.Version >= other.Version
	})
}

// HasSuccessor reports whether the bucket's objects show that some log has gone on from l.
func (l *List) HasSuccessor(objects []string) bool {
	return Predecessor{ID: l.ID, Version: l.Version}.isOvertaken(objects)
}

// AsideName is the name under which a head with this list is set aside. It has the next version, so that it is garbage
// to no list of its own line.
func (l *List) AsideName() string { return objectName(l.ID, l.Version+1) }

// PurgedAtMost returns a copy of l in which no block counts as purged beyond a period.
func (l *List) PurgedAtMost(period uint64) *List {
	lowered := *l
	lowered.Blocks = nil
	for _, m := range l.Blocks {
		m = new(*m)
		m.Purged = min(m.Purged, period)
		lowered.Blocks = append(lowered.Blocks, m)
	}
	return &lowered
}
