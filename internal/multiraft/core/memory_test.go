package core

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/budget"
)

func TestALeaderKnowsHowFullItsFullestFollowerIs(t *testing.T) {
	c := newLockstep(t, 4*benchNodes)
	full := c.nodes[0]
	for _, fullness := range []budget.Fullness{1.25, 0.5} {
		full.cfg.Fullness = func() budget.Fullness { return fullness }
		for range 2 * keepaliveTicks {
			c.tick()
		}
		followed := 0
		for _, n := range c.nodes {
			for _, r := range n.replicaList {
				status, _ := n.Views().Status(r.group)
				if status.Leading && n != full && slices.Contains(status.Voters, full.cfg.Self) {
					followed++
					require.Equal(t, fullness, status.FullestFollower)
				} else {
					require.Zero(t, status.FullestFollower)
				}
			}
		}
		require.Positive(t, followed)
	}
}
