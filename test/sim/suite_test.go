package sim

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAReplayFailsItsSeedIfItDiffersOrBreaksAnInvariant(t *testing.T) {
	playWith := func(onlyInReplay func(*World)) error {
		w, again := newWorld(1, nil), newWorld(1, nil)
		playTwice(t, w, again, func(_ *testing.T, world *World) {
			world.Play(func() {
				world.Trace([]byte{byte(world.Rand.Uint64())})
				if world == again {
					onlyInReplay(world)
				}
			}, func() string { return "" })
		})
		return w.err
	}
	require.NoError(t, playWith(func(*World) {}))
	require.ErrorContains(t, playWith(func(w *World) { w.Trace([]byte("one more event")) }), "replay:")
	require.ErrorContains(t, playWith(func(w *World) { w.Reached["a rare path"]++ }), "replay:")
	require.ErrorContains(t, playWith(func(w *World) { w.Require(false, "lost point: in the last audit") }), "lost point")
}
