package cluster

import (
	"net"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
)

// copiedTenant is a standby's copy, in fixtures since cluster version 11. The cluster that it follows is gone.
const copiedTenant = "copied"

func (r *recording) copyTenant() {
	t := r.t
	first := clustertest.Start(t, localcluster.Config{
		Binary: r.program, Nodes: 1, Partitions: 2, Args: func(int) []string { return []string{"--admin-token", adminToken} },
	})
	from := account{t, first.Nodes[0].URL, copiedTenant}
	from.must("PUT", "/admin/tenants/"+copiedTenant, `{"retention_days": 36500}`)
	from.write(seriesAt(time.UnixMilli(sealedRound), 1, "up"))

	// Nodes that open the fixture call this address, so no other test may use it.
	target, err := url.Parse(from.url)
	require.NoError(t, err)
	address := httptest.NewUnstartedServer(httputil.NewSingleHostReverseProxy(target))
	require.NoError(t, address.Listener.Close())
	address.Listener, err = net.Listen("tcp", "127.77.0.1:0")
	require.NoError(t, err)
	address.Start()
	defer address.Close()
	defer first.Kill()

	shell{node: r.cluster.Nodes[0]}.run(t, "follow --tenant "+copiedTenant+" --from-token "+adminToken+" --from "+address.URL, 0)
	r.await(copiedTenant, strictQuery("up[5m]", sealedRound+120_000), `"metric"`)
}
