package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyACatalogWithTheMarkOfASaveHasAllThatWasSaved(t *testing.T) {
	const inBucket = 1
	original, copied := testState(t), testState(t)
	saved := original.clone()
	saved.SaveMarks = []uint64{inBucket}
	require.NoError(t, original.apply(Change{MarkSave: &MarkSave{Mark: inBucket}}))
	// All of these saves fail.
	for mark := uint64(2); mark < 100; mark++ {
		for _, s := range []*state{original, copied} {
			require.NoError(t, s.apply(Change{MarkSave: &MarkSave{Mark: mark, Replaces: saved.SaveMarks}}))
		}
	}
	require.False(t, original.MayHaveLost(saved))
	require.True(t, copied.MayHaveLost(saved))
	require.Len(t, original.SaveMarks, keptSaves)
}
