package query_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/query/querytest"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/tenant"
)

// Only the node that is asked has been upgraded. Among three it holds every partition, and among six it does not.
func TestAMatcherOnTheReplicaLabelAvoidsNodesOfVersion9OrSaysSo(t *testing.T) {
	for _, nodes := range []int{3, 6} {
		bubble.Test(t, func(t *testing.T) {
			var upgraded rpc.NodeID
			c := querytest.New(t, querytest.Config{Nodes: nodes, Partitions: 16, RunsV9: func(id rpc.NodeID) bool { return id != upgraded }})
			upgraded = c.Nodes[0].ID()
			c.AddTenant("t", func(*tenant.Settings) {})
			c.Write("t", scraped("n", "h", "a", 0, 100), scraped("n", "h", "b", 4, 104))
			for expr, differs := range map[string]bool{
				`n`: false, `n{__replica__="a"}`: false, `sum(n{__replica__=~".+"})`: false,
				`n{__replica__=""}`: true, `n{__replica__!="b"}`: true, `sum(n{__replica__!~"b|c"})`: true,
			} {
				a, err := c.Nodes[0].Instant(t.Context(), "t", expr, time.UnixMilli(afterEpoch(100)), query.Options{})
				require.NoError(t, err)
				require.Equal(t, differs && nodes == 6, a.MixedReleases, expr)
				require.Equal(t, !a.MixedReleases, a.Complete, expr)
				if differs && a.Complete {
					require.False(t, slices.ContainsFunc(a.Stats.Calls, func(c query.CallStats) bool { return c.Node != upgraded }), expr)
				}
			}
		})
	}
}
