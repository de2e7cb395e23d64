//go:build slow

package cluster

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/common/model"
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
	m.awaitWindow(time.Now())
	acceptLoss(t, c.Nodes)
	require.Equal(t, 3, pointsIn(t, holder, "a", fmt.Sprint("orders:count[3s] @ ", outage.Unix())), "the windows of the outage")
}

func TestARestoreFromTheBucketThatIsKilledAfterItsOwnDeletionIsRunAgain(t *testing.T) {
	t.Parallel()
	bucket, binary := "file://"+t.TempDir(), clustertest.Binary(t)
	n := clustertest.Start(t, sealingInto(bucket, 1)).Nodes[0]
	m := team{t, n.URL, "a"}
	m.recordOrders()
	_, to := m.writeOrders()
	records := func() model.Matrix {
		// A second run only names the records that should not exist, which is part of T233.
		return m.storedUpTo(`{__name__=~"orders:.+",__name__!="orders:none"}`, model.TimeFromUnix(to.Unix()))
	}
	want := records()
	require.NotEmpty(t, want)
	sealMore(t, n, bucket, "before")
	resetPartition(t, n, 0)
	m.awaitWindow(time.Now())

	first, kill := context.WithCancel(t.Context())
	defer kill()
	target, err := url.Parse(n.URL)
	require.NoError(t, err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.ModifyResponse = func(r *http.Response) error {
		if strings.HasSuffix(r.Request.URL.Path, "delete_series") {
			kill()
			<-r.Request.Context().Done()
		}
		return nil
	}
	front := httptest.NewServer(proxy)
	defer front.Close()
	said, _ := exec.CommandContext(first, binary, "restore", "--from-bucket", bucket, "--url", front.URL).CombinedOutput()
	require.Error(t, first.Err(), "%s", said)

	said, _ = exec.CommandContext(t.Context(), binary, "restore", "--from-bucket", bucket, "--url", n.URL).CombinedOutput()
	acceptLoss(t, []*localcluster.Node{n})
	require.Equal(t, want.String(), records().String(), "%s", said)
}
