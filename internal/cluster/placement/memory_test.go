package placement_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/cluster/placement"
	"github.com/harborlight/tidemark/internal/rpc"
)

// Load counts series, so a node whose few series have long labels looks like the emptiest.
func TestANodeThatIsShortOfMemoryGetsOnlyReplicasThatNoOtherCanTake(t *testing.T) {
	groups := slices.Repeat([]placement.Group{{Replicas: 3, Voters: []rpc.NodeID{1, 2, 3}, Load: 1}}, 8)
	short := placement.Node{ID: 9, ShortOfMemory: true}
	given := func(nodes ...placement.Node) (replicas int) {
		for _, voters := range placement.Plan(append(nodes, placement.Node{ID: 1}, placement.Node{ID: 2}, short), groups) {
			if slices.Contains(voters, short.ID) {
				replicas++
			}
		}
		return replicas
	}
	require.Zero(t, given(placement.Node{ID: 3}), "to even out the load")
	require.Zero(t, given(placement.Node{ID: 3, Retiring: true}, placement.Node{ID: 4}), "though another has room")
	require.Equal(t, len(groups), given(placement.Node{ID: 3, Retiring: true}))
}
