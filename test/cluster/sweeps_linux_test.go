//go:build slow

package cluster

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
)

func TestACrowdedNodeSweepsWritesOverTLSAndStillChecksEachToken(t *testing.T) {
	t.Parallel()
	const agents = 200
	n := startHTTPS(t, clustertest.Binary(t), "TIDEMARK_ADMIN_TOKEN="+adminToken)
	token := decode[issued](t, n.must(t, n.client, adminToken, "POST", "/admin/tokens", `{"tenant": "default", "scopes": ["write"]}`))
	first := time.Now().Add(-time.Minute).UnixMilli()
	var acked, turnedAway atomic.Int64
	var sending sync.WaitGroup
	t.Cleanup(sending.Wait)
	for host := range agents {
		client := &http.Client{Transport: n.client.Transport.(*http.Transport).Clone()}
		sending.Go(func() {
			defer client.CloseIdleConnections()
			for at := first; t.Context().Err() == nil; {
				// Every eighth point begins a new series, for which the leader must ask.
				line := fmt.Sprintf("cpu,host=%d,life=%d load=1 %d", host, at/8, at)
				response, err := client.Post("https://"+n.address+"/write?precision=ms&p="+token.Token, "", strings.NewReader(line))
				if err != nil {
					continue
				}
				_, _ = io.Copy(io.Discard, response.Body)
				_ = response.Body.Close()
				switch response.StatusCode {
				case http.StatusNoContent:
					acked.Add(1)
					at++
				case http.StatusUnauthorized:
					turnedAway.Add(1)
					return
				}
			}
		})
	}
	eventually(t, func(c *assert.CollectT) {
		require.Regexp(c, `\ntidemark_intake_lane_requests_total \d{4}`, n.must(t, n.client, adminToken, "GET", "/metrics", "").body)
	})
	n.must(t, n.client, adminToken, "DELETE", "/admin/tokens/"+token.ID, "")
	eventually(t, func(t *assert.CollectT) { require.EqualValues(t, agents, turnedAway.Load()) })

	// An agent's last point may have been stored by an attempt that failed.
	query := fmt.Sprintf("sum(count_over_time(cpu_load[1h]))%%3E=%d%%3C=%d", acked.Load(), acked.Load()+agents)
	require.Contains(t, n.must(t, n.client, adminToken, "GET", "/api/v1/query?query="+query, "").body, `"value"`)
}
