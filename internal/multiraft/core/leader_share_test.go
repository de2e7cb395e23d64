package core

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/vfs"
	"github.com/harborlight/tidemark/internal/vfs/vfstest"
)

func (c *lockstep) setSpeeds(speeds [benchNodes]float64) {
	for i, n := range c.nodes {
		n.cfg.Speed = func() float64 { return speeds[i] }
	}
}

// Whichever nodes are starved or slow, and however that changes.
func TestNoNodeTakesOverMoreThanHalfItsShareAgain(t *testing.T) {
	const share = 32
	for seed := range uint64(5) {
		c, rng := newLockstep(t, share*benchNodes), rand.New(rand.NewPCG(seed, 0))
		moves := 0
		for range 5 {
			var delays [benchNodes]time.Duration
			speeds := [benchNodes]float64{1, 1, 1, 1, 1, 1}
			for range 3 {
				delays[rng.IntN(benchNodes)] = 40 * time.Millisecond
			}
			speeds[rng.IntN(benchNodes)] = 0.5
			c.setSpeeds(speeds)
			moves += c.run(30*time.Second, func(node int) time.Duration {
				// The four nodes that may shed in the same tick may each take the last place.
				require.LessOrEqual(t, leading(c.nodes[node]), share*3/2+3, "seed %d", seed)
				return delays[node]
			})
		}
		require.Greater(t, moves, share)
	}
}

func TestASlowNodeLeadsByItsWeightThoughAllAreBusy(t *testing.T) {
	const share = 32
	c := newLockstep(t, share*benchNodes)
	busy := func(int) time.Duration { return 8 * time.Millisecond }
	c.setSpeeds([benchNodes]float64{0.5, 1, 0.95, 1, 0.9, 1})
	c.run(20*time.Second, busy)
	require.Equal(t, share/4+share/8, leading(c.nodes[0]))
	for _, n := range c.nodes {
		require.Equal(t, map[rpc.NodeID]float64{1: 0.25}, n.Stats().Weights)
	}

	c.setSpeeds([benchNodes]float64{0.55, 1, 0.95, 1, 0.9, 1})
	require.Zero(t, c.run(2*time.Minute, busy), "nothing moves as the speed wavers")

	c.setSpeeds([benchNodes]float64{1, 1, 1, 1, 1, 1})
	c.run(20*time.Second, busy)
	require.Equal(t, share, leading(c.nodes[0]))
	require.Empty(t, c.nodes[1].Stats().Weights)
}

func TestNoNodeIsSlowWhereAllShareACrowdedMachine(t *testing.T) {
	c := newLockstep(t, 16*benchNodes)
	c.setSpeeds([benchNodes]float64{0.3, 0.4, 0.35, 0.4, 0.33, 0.45})
	require.Zero(t, c.run(30*time.Second, func(int) time.Duration { return 0 }))
	require.Empty(t, c.nodes[0].Stats().Weights)
}

func TestNotEvenASlowNodeShedsWhileMostAreStarved(t *testing.T) {
	c := newLockstep(t, 16*benchNodes)
	starved := func(node int) time.Duration {
		return [benchNodes]time.Duration{40, 40, 40, 40, 0, 0}[node] * time.Millisecond
	}
	c.run(10*time.Second, starved)
	c.setSpeeds([benchNodes]float64{0.5, 1, 1, 1, 1, 1})
	require.Zero(t, c.run(30*time.Second, starved))
}

// Replicas sit in sets, so a lost zone leaves each node with one peer, which has inherited half of the lost node's groups.
func TestASlowNodeShedsToItsOnlyPeerWhileAZoneIsLost(t *testing.T) {
	const groups = 72
	c := newLockstepOn(t, 0, func() vfs.FS { return vfstest.NewMemory() }) // The node that returns is sent entries from the disks.
	for g := range rpc.NodeID(groups) {
		voters := []rpc.NodeID{g%3 + 1, (g+1)%3 + 1, (g+2)%3 + 1}
		for _, id := range voters {
			c.nodes[id-1].Bootstrap(Group(g), voters)
		}
	}
	busy := func(int) time.Duration { return 8 * time.Millisecond }
	c.run(10*time.Second, busy)
	c.dark = 3
	c.run(20*time.Second, busy)
	require.Equal(t, groups, leading(c.nodes[0])+leading(c.nodes[1]))
	require.Zero(t, c.run(time.Minute, busy), "nothing moves between equals")

	c.setSpeeds([benchNodes]float64{0.4, 1, 1, 1, 1, 1})
	c.run(20*time.Second, busy)
	require.Equal(t, groups/2*3/2, leading(c.nodes[1]))
	require.Zero(t, c.run(time.Minute, busy))

	c.setSpeeds([benchNodes]float64{1, 1, 1, 1, 1, 1})
	c.dark = 0
	c.run(3*time.Minute, busy)
	for _, n := range c.nodes[:3] {
		require.Equal(t, groups/3, leading(n))
	}
}
