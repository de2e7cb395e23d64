//go:build slow

package cluster

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
)

func TestADeletionThatFailsInAnOutageMakesNoGroupSkipIt(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, localcluster.Config{Nodes: 3, Partitions: 1, Replicas: 1})
	m := team{t, c.Nodes[0].URL, "a"}
	m.recordOrders()
	m.awaitWindow(time.Now())
	held := decode[[]struct{ Replicas []string }](t, m.must("GET", "/admin/partitions", ""))[0].Replicas
	i := slices.IndexFunc(c.Nodes, func(n *localcluster.Node) bool { return slices.Equal(held, []string{n.ID()}) })
	require.NotEqual(t, -1, i, held)
	holder, other := c.Nodes[i], c.Nodes[(i+1)%3]
	holder.Kill()
	outage := time.Now().Add(5 * time.Second)
	other.Kill() // So it knows no watermark.
	require.NoError(t, other.Start())
	m.url = other.URL
	eventually(t, func(t *assert.CollectT) {
		require.True(t, time.Now().After(outage))
		require.Contains(t, m.call("POST", "/api/v1/admin/tsdb/delete_series?match[]=other", "").body, "send the request again")
	})
	shell{node: holder}.run(t, "recover --accept-loss --reset 0 --data "+holder.Data, 0, "Done")
	require.NoError(t, holder.Restart(patiently(t)))
	acceptLoss(t, c.Nodes)
	m.awaitWindow(time.Now())
	require.Equal(t, 3, pointsIn(t, holder, "a", fmt.Sprint("orders:count[3s] @ ", outage.Unix())), "the windows of the outage")
}
