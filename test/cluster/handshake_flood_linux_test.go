//go:build slow

package cluster

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
)

// A host that is alive keeps trying to send from 127.0.0.2, from where another tenant floods the node. The node has not
// seen the host's tenant there, as after a restart, or when senders come over from another node.
func TestASenderThatIsStuckInAFloodOfHandshakesIsNotPagedFor(t *testing.T) {
	t.Parallel()
	sendFromWithinAFlood(t, true, `{"lateness_seconds": 3}`, 50)
}

// No tenant has a connection from the flood's address, so the node turns most of its connections away.
// The retry horizon is short, so that the hold from the first seconds of the flood ends before the host is lucky enough to get in.
func TestASenderThatIsTurnedAwayWithAStrangerIsNotPagedFor(t *testing.T) {
	t.Parallel()
	sendFromWithinAFlood(t, false, `{"lateness_seconds": 3, "retry_horizon_seconds": 10}`, 90)
}

func sendFromWithinAFlood(t *testing.T, byTenant bool, settings string, scrapes int) {
	n := startHTTPS(t, clustertest.Binary(t), "GOMAXPROCS=2", "TIDEMARK_MEMORY=1GiB", "TIDEMARK_ADMIN_TOKEN="+adminToken)
	shared := &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}}
	clientAtShared := func() *http.Client {
		transport := n.client.Transport.(*http.Transport).Clone()
		transport.DialContext = shared.DialContext
		t.Cleanup(transport.CloseIdleConnections)
		return &http.Client{Transport: transport, Timeout: 10 * time.Second}
	}
	honest := decode[issued](t, n.must(t, n.client, adminToken, "POST", "/admin/tokens", `{"tenant": "honest", "scopes": ["write", "read", "rules"]}`)).Token
	n.must(t, n.client, adminToken, "PUT", "/admin/tenants/honest", settings)
	culprit := decode[issued](t, n.must(t, n.client, adminToken, "POST", "/admin/tokens", `{"tenant": "culprit", "scopes": ["read"]}`)).Token
	if byTenant {
		n.must(t, clientAtShared(), culprit, "GET", "/api/v1/status/buildinfo", "")
	}

	const path = "/api/v2/write?precision=ms"
	point := func(host string) string {
		return fmt.Sprintf("load,host=%s value=1 %d\n", host, time.Now().UnixMilli())
	}
	scrapeBoth := func(times int) {
		for range times {
			time.Sleep(500 * time.Millisecond)
			n.must(t, n.client, honest, "POST", path, point("a")+point("b"))
		}
	}
	scrapeBoth(10)
	n.must(t, n.client, honest, "POST", "/prometheus/config/v1/rules/n",
		`{name: g, interval: 1s, rules: [{alert: Dead, expr: 'absent_over_time(load_value{host="b"}[5s])'}]}`)
	scrapeBoth(10)

	ctx, cancel := context.WithCancel(t.Context())
	defer replayFrom(ctx, shared, *handshakers, n.address, clientHello(t))()
	defer cancel()
	scrapeBoth(16)

	agent := clientAtShared()
	var backlog strings.Builder
	wait := sendWithoutPause(ctx, 1, func(int) int {
		defer time.Sleep(time.Second)
		backlog.WriteString(point("b"))
		return statusOfRequest(ctx, agent, "POST", "https://"+n.address+path, backlog.String(), bearer(honest)...)
	})
	defer func() {
		cancel()
		t.Logf("the host's writes got %v", wait())
	}()
	for range scrapes {
		time.Sleep(500 * time.Millisecond)
		n.must(t, n.client, honest, "POST", path, point("a"))
		require.NotContains(t, n.must(t, n.client, honest, "GET", "/api/v1/alerts", "").body, `"Dead"`, "a host that is alive was paged for")
	}
}
