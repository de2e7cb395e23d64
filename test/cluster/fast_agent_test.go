//go:build slow

package cluster

import (
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
)

// The relay shares its source with an agent, one of whose hosts dies well after the restart.
func TestAFastClockAtTheHeadOfARelaysQueuePagesForNoneOfItsHosts(t *testing.T) {
	t.Parallel()
	const relay, agent = "192.0.2.1", "192.0.2.2"
	n := clustertest.Start(t, localcluster.Config{Nodes: 1, Partitions: 2}).Nodes[0]
	m := team{t, n.URL, "a"}
	m.must("PUT", "/admin/tenants/a", `{"lateness_seconds": 2, "retry_horizon_seconds": 5}`)
	m.must("POST", "/prometheus/config/v1/rules/n", `{name: g, interval: 1s, rules: [
		{alert: Down, expr: 'count_over_time(up[5m]) unless count_over_time(up[5s])'}]}`)
	send := func(from, host string, ahead time.Duration) answer {
		return post(n.URL, remoteWrite(prompb.TimeSeries{
			Labels:  []prompb.Label{{Name: "__name__", Value: "up"}, {Name: "host", Value: host}},
			Samples: []prompb.Sample{{Timestamp: time.Now().Add(ahead).UnixMilli(), Value: 1}},
		}), "X-Scope-OrgID", "a", "X-Forwarded-For", from)
	}
	for range 5 {
		for host, from := range map[string]string{"queued": relay, "steady": agent, "dying": agent} {
			require.Equal(t, 2, send(from, host, 0).status/100)
		}
		time.Sleep(time.Second)
	}
	restartWithClock(t, n, 0)
	require.NoError(t, n.WaitReady(patiently(t)))
	death := time.Now().Add(10 * time.Second)
	var alerts, refusal string
	paged := comesTrue(time.Minute, func() bool {
		refusal = send(relay, "fast", 24*time.Hour).body
		send(agent, "steady", 0)
		if time.Now().Before(death) {
			send(agent, "dying", 0)
		}
		time.Sleep(time.Second)
		alerts = m.call("GET", "/api/v1/alerts", "").body
		return strings.Contains(alerts, `"host":"dying"`)
	})
	require.True(t, paged, alerts)
	require.Contains(t, refusal, "clock_ahead")
	require.NotContains(t, alerts, `"host":"queued"`)
}
