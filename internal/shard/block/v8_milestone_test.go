package block

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// The bucket also has what a stale leader has written late, and that leader takes nothing for garbage which is needed.
func TestMilestonesLeadFromEveryVersionToTheLastThatWasSaved(t *testing.T) {
	for last := uint64(1); last <= 70; last++ {
		saved := &List{ID: 7, Version: last}
		for version := uint64(1); version <= last; version++ {
			stale := &List{ID: 7, Version: version}
			objects := append(saved.Milestones(), stale.Milestones()...)
			garbage, err := stale.Garbage(objects)
			require.NoError(t, err)
			require.Empty(t, garbage)
			for from := uint64(1); from <= last+1; from++ {
				_, found, err := FollowMilestones(objectName(7, from), func(name string) (bool, error) { return slices.Contains(objects, name), nil })
				require.NoError(t, err)
				if from < last {
					require.Equal(t, saved.ObjectName(), found)
				} else {
					require.Empty(t, found)
				}
			}
		}
	}
}

func TestASaveThatBrokeOffLeadsToItsOwnListOrToTheOneBefore(t *testing.T) {
	for last := uint64(2); last <= 70; last++ {
		for before := uint64(2); before < last; before++ {
			names := milestonesOf(7, last)
			for written := range names {
				objects := append(milestonesOf(7, before), names[:written]...)
				_, found, err := FollowMilestones(objectName(7, 1), func(name string) (bool, error) { return slices.Contains(objects, name), nil })
				require.NoError(t, err)
				require.Contains(t, []string{objectName(7, before), objectName(7, last)}, found)
			}
		}
	}
}

func TestMilestonesThatAListDoesNotNeedAreGarbage(t *testing.T) {
	l := &List{ID: 7, Version: 12, Predecessors: []Predecessor{{ID: 6, Version: 3}}}
	garbage, err := l.Garbage(slices.Concat(milestonesOf(6, 3), milestonesOf(7, 11)))
	require.NoError(t, err)
	require.ElementsMatch(t, append(milestonesOf(6, 3), milestoneName(7, 11), milestoneName(7, 10)), garbage)
}
