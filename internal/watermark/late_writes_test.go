package watermark

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEachLateWriteStaysCoveredAndTheNewestStaysExact(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var kept, all LateWrites
	for at := int64(0); len(all) < 500; at += random.Int64N(minute) {
		w := LateWrite{At: at, Oldest: at - random.Int64N(10*minute)}
		before := slices.Clone(kept)
		shared := kept
		kept, all = kept.with(w), append(all, w)
		require.Equal(t, before, shared, "an outlook has the old list")
		require.LessOrEqual(t, len(kept), maxLateWrites)
		require.GreaterOrEqual(t, kept[len(kept)-1].Oldest, at-10*minute-lateWritesSlot)
		for _, earlier := range all {
			require.True(t, slices.ContainsFunc(kept.After(earlier.At-1), func(k LateWrite) bool { return k.Oldest <= earlier.Oldest }))
		}
	}
}

func TestAWriteThatTheWatermarkHasPassedIsRememberedFromVersion12On(t *testing.T) {
	r, a := newRig(t), usual("a")
	r.add(a, "eu", 1)
	r.pass(minute)
	note := func(age int64) { r.state.NoteOldest("a", r.now-age, r.state.Passed("a", r.now-age) != 0) }
	r.state.version = versionLookingAgain - 1
	note(40 * second)
	r.state.version = versionLookingAgain
	note(10 * second)
	require.Empty(t, r.state.Outlook(a).LateWrites)
	note(30 * second)
	restored, err := Restore(r.state.Snapshot())
	require.NoError(t, err)
	require.Equal(t, LateWrites{{At: r.state.Heard(), Oldest: r.now - 30*second}}, restored.Outlook(a).LateWrites)
	r.pass(lateWritesKept + 2*minute)
	require.Empty(t, r.state.Outlook(a).LateWrites)
}
