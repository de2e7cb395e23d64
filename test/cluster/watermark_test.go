package cluster

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
)

type markStatus struct {
	Watermark float64
	HeldBy    []struct{ Reason, Detail string } `json:"held_by"`
}

func markOf(t require.TestingT, n *localcluster.Node, tenant string) markStatus {
	return decode[markStatus](t, call("GET", n.URL+"/api/v1/watermark", "", "X-Scope-OrgID", tenant))
}

// A sender whose connection is closed as it writes is turned away unseen, while heartbeats still vouch for it.
func TestAStoppingNodeKeepsIdleConnectionsDuringItsNotice(t *testing.T) {
	t.Parallel()
	stopping := start(t, 3).Nodes[0]
	conn, err := net.Dial("tcp", strings.TrimPrefix(stopping.URL, "http://"))
	require.NoError(t, err)
	defer conn.Close()
	ask := func() *http.Response {
		_, err := io.WriteString(conn, "HEAD /-/ready HTTP/1.1\r\nHost: tidemark\r\n\r\n")
		require.NoError(t, err)
		answer, err := http.ReadResponse(bufio.NewReader(conn), &http.Request{Method: http.MethodHead})
		require.NoError(t, err)
		return answer
	}
	require.False(t, ask().Close)

	var stop sync.WaitGroup
	defer stop.Wait()
	stop.Go(func() { stopping.Stop() })
	for call("GET", stopping.URL+"/-/ready", "").status == http.StatusOK {
		time.Sleep(20 * time.Millisecond)
	}
	require.True(t, ask().Close)
}

func TestAStoppingNodeDoesNotVouchForSendersThatCannotConnect(t *testing.T) {
	t.Parallel()
	c := start(t, 3)
	stopping, f := c.Nodes[0], &feed{tenant: "pinned"}
	require.Equal(t, http.StatusOK, call("PUT", stopping.URL+"/admin/tenants/pinned", `{"lateness_seconds": 1}`).status)
	f.write(t, stopping.URL)

	stuck, err := net.Dial("tcp", strings.TrimPrefix(stopping.URL, "http://"))
	require.NoError(t, err)
	defer stuck.Close()
	_, err = io.WriteString(stuck, "POST /api/v1/write HTTP/1.1\r\nHost: tidemark\r\nContent-Length: 100\r\n\r\n")
	require.NoError(t, err)

	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		stopping.Stop()
	}()
	for f.send(stopping.URL, time.Now().UnixMilli()).status != 0 {
		time.Sleep(100 * time.Millisecond)
	}
	turnedAway := float64(time.Now().UnixMilli()) / 1000
	<-stopped
	require.Less(t, markOf(t, c.Nodes[1], f.tenant).Watermark, turnedAway)
}

func TestAWriteToANodeWithoutTheIntakeRoleHoldsItsTenant(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, localcluster.Config{Nodes: 3, Partitions: 16, Args: func(i int) []string {
		if i == 2 {
			return []string{"--roles", "storage,query"}
		}
		return nil
	}})
	f := &feed{tenant: "astray"}
	f.write(t, c.Nodes[0].URL)
	eventually(t, func(t *assert.CollectT) {
		require.Equal(t, http.StatusServiceUnavailable, f.send(c.Nodes[2].URL, time.Now().UnixMilli()).status)
		var details string
		for _, cause := range markOf(t, c.Nodes[0], f.tenant).HeldBy {
			details += cause.Detail
		}
		require.Contains(t, details, "it wrote to a node, which takes no writes")
		require.Contains(t, call("GET", c.Nodes[0].URL+"/admin/tenants/astray/watermark", "").body, c.Nodes[2].URL+"), which takes no writes")
	})
}
