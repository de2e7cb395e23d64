package placement

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/rpc"
)

// followersOfANode is the mean number of nodes to which a node sends entries.
func (w *world) followersOfANode() float64 {
	pairs := map[[2]rpc.NodeID]bool{}
	for _, g := range w.groups {
		for _, follower := range g.Voters[1:] {
			pairs[[2]rpc.NodeID{g.Voters[0], follower}] = true
		}
	}
	return float64(len(pairs)) / float64(len(w.nodes))
}

// Placed at random, each of 48 nodes would have 17.
func TestANodeHasFewFollowers(t *testing.T) {
	for _, zones := range []int{1, 3} {
		require.Equal(t, 2.0, newWorld(6, zones).followersOfANode())
		require.Equal(t, 2.0, newWorld(48, zones).followersOfANode())
		require.Less(t, newWorld(50, zones).followersOfANode(), 6.0)
	}

	uneven, random := newWorld(48, 1), rand.New(rand.NewPCG(1, 1))
	for i := range uneven.groups {
		uneven.groups[i].Load = 1 + math.Exp(random.NormFloat64())
	}
	require.Positive(t, uneven.settle(t))
	require.Less(t, uneven.followersOfANode(), 7.0)

	grown := newWorld(3, 1)
	for range 45 {
		grown.add("0")
	}
	grown.settle(t)
	require.Less(t, grown.followersOfANode(), 8.0)
}
