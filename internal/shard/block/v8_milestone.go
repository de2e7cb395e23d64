package block

import (
	"fmt"
	"math/bits"
	"slices"
	"strings"
)

// A milestone is an empty object whose name says that a log has reached a version under an ID. Unlike LatestListPointer it
// has no content that a late write could set back, and unlike a listing it is read by name, which does not lag.
//
// A version's milestones are the numbers that are left as its lowest bits are cleared one by one, and the powers of two below
// those. They are few, and yet lead to it from any earlier version. One that a version does not need is needed by no later one,
// so even a leader that has lost its place may delete it.

func milestoneName(id, version uint64) string { return fmt.Sprintf(namePrefix+"reached", id, version) }

func isMilestone(name string) bool { return strings.HasSuffix(name, "-reached") }

// milestonesOf returns the highest first. If they are written in that order, each that is there leads to a version that was saved.
func milestonesOf(id, version uint64) (names []string) {
	for version > 0 {
		names = append(names, milestoneName(id, version))
		if rest := version & (version - 1); rest > 0 {
			version = rest
		} else {
			version /= 2
		}
	}
	return names
}

// Milestones returns the names of those that are kept with l. It has those of a predecessor for as long as it has any of its blocks.
func (l *List) Milestones() []string {
	names := milestonesOf(l.ID, l.Version)
	for _, p := range l.Predecessors {
		if slices.ContainsFunc(l.Blocks, func(m *Meta) bool { return hasID(m.Name, p.ID) }) {
			names = append(names, milestonesOf(p.ID, p.Version)...)
		}
	}
	return names
}

// FollowMilestones returns the names of the last milestone after a saved list, and of the list that was saved with that.
// They are empty if there is none. The function that it is given reports whether the bucket has an object.
func FollowMilestones(savedList string, has func(name string) (bool, error)) (milestone, list string, err error) {
	id, version, _ := parseName(savedList)
	moveTo := func(next uint64) (found bool) {
		if err == nil && next > version {
			found, err = has(milestoneName(id, next))
		}
		if found {
			version, milestone, list = next, milestoneName(id, next), objectName(id, next)
		}
		return found
	}
	for moveTo(1 << bits.Len64(version)) {
	}
	for bit := uint64(1) << bits.Len64(version) / 2; bit > 0; bit /= 2 {
		moveTo(version&^(bit-1) | bit)
	}
	return milestone, list, err
}
