//go:build slow

package heartbeat_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/heartbeat"
	"github.com/harborlight/tidemark/internal/tenant"
)

// sentInHealth returns the messages and bytes that one intake sends in a second, if it hears from so many tenants in each.
func sentInHealth(t *testing.T, nodes, tenants, width int) (messages, bytes int) {
	const seconds = 3
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, nodes, 512, withRoles(1))
		var all []*tenant.Tenant
		for i := range tenants {
			all = append(all, c.tenant(fmt.Sprint("team-", i), func(s *tenant.Settings) { s.Partitions = width }))
		}
		c.run(8 * sec)
		c.onCall = func(_ *node, body []byte) { messages, bytes = messages+1, bytes+len(body) }
		for range seconds {
			for _, team := range all {
				r, now := c.nodes[0].sender.Begin(team, "10.0.0.7"), time.Now().UnixMilli()
				r.From(heartbeat.Addressing{Host: "lb", Proxied: true})
				r.Covers(batchOf("a", now), now, now)
				r.Accepted()
			}
			c.run(sec)
		}
	})
	return messages / seconds, bytes / seconds
}

func TestAnIntakeSendsEachNodeOneMessageAndEachReportToOneSetOfReplicas(t *testing.T) {
	t.Parallel()
	const tenants, bytesPerMessage, bytesPerReport = 1000, 150, 40
	for _, nodes := range []int{6, 24, 96} {
		messages, bytes := sentInHealth(t, nodes, tenants, tenant.Defaults().Partitions)
		t.Logf("%d nodes: %d messages, %d bytes", nodes, messages, bytes)
		require.LessOrEqual(t, messages, nodes)
		require.Greater(t, bytes, tenants*bytesPerReport)
		require.Less(t, bytes, nodes*bytesPerMessage+3*tenants*bytesPerReport)
	}
}
