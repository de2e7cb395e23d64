//go:build linux && !race

package slab

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// Heads grow side by side, so each has a few pages of every frame, and snapshots free them in turn.
func TestFramesStayWholeWhileHeadsComeAndGo(t *testing.T) {
	var pool Pool
	var heads [16]List[[PageBytes]byte]
	broken := func() (frames int) {
		for _, f := range pool.pages.frames[smallFrames:] {
			if !f.huge {
				frames++
			}
		}
		return frames
	}
	round := func(n int) {
		for range 32 {
			for i := range heads {
				heads[i].Occupy(&pool, heads[i].Len())[0] = byte(i)
			}
		}
		heads[n%len(heads)].Free(&pool)
	}
	pool.KeepSpare(true)
	for n := range 3 * len(heads) {
		round(n)
	}
	require.Zero(t, broken())

	pool.KeepSpare(false)
	require.LessOrEqual(t, pool.pages.spare, pool.pages.used/spareShare, "a node that is short of memory did not get it back")
	require.Positive(t, broken())

	pool.KeepSpare(true)
	round(0)
	round(1)
	require.LessOrEqual(t, broken(), 1)
	for i := range heads {
		for page := range heads[i].Len() {
			require.EqualValues(t, i, heads[i].At(page)[0])
		}
		heads[i].Free(&pool)
	}
	require.Zero(t, pool.pages.spare)
}
