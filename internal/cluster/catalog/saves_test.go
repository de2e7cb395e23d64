package catalog

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyACatalogWithTheMarkOfASaveHasAllThatWasSaved(t *testing.T) {
	const inBucket, run = 1, 1 << countBits
	original, copied := testState(t), testState(t)
	saved := original.clone()
	saved.SaveMarks = []uint64{inBucket}
	require.NoError(t, original.apply(Change{MarkSave: &MarkSave{Mark: inBucket}}))
	// All of these saves fail.
	for mark := uint64(run); mark < 100*run; mark += run {
		for _, s := range []*state{original, copied} {
			require.NoError(t, s.apply(Change{MarkSave: &MarkSave{Mark: mark, Replaces: saved.SaveMarks}}))
		}
	}
	require.False(t, original.MayHaveLost(saved))
	require.True(t, copied.MayHaveLost(saved))
	require.Len(t, original.SaveMarks, 8)
}

// Leaders save and change, and the disks are copied at some time. The catalog and its copy then go on apart.
func TestACatalogKnowsEverySaveOfItsOwnPastAndNoOther(t *testing.T) {
	for seed := range uint64(50) {
		r := rand.New(rand.NewPCG(seed, 0))
		var last uint64
		play := func(states ...*state) (saves []Snapshot) {
			for range 1 + r.IntN(300) {
				if r.IntN(20) == 0 {
					last = 0
				}
				last = NextSaveMark(last)
				saved := states[0].clone()
				saved.SaveMarks = []uint64{last}
				saves = append(saves, saved)
				for _, s := range states {
					require.NoError(t, s.apply(Change{MarkSave: &MarkSave{Mark: last, Counted: true}}))
				}
			}
			return saves
		}
		original, copied := testState(t), testState(t)
		common, missed := play(original, copied), play(original)
		last = 0
		play(copied)
		for _, saved := range common {
			require.False(t, original.MayHaveLost(saved) || copied.MayHaveLost(saved), seed)
		}
		for _, saved := range missed {
			require.False(t, original.MayHaveLost(saved), seed)
			require.True(t, copied.MayHaveLost(saved), seed)
		}
	}
}
