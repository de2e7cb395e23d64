package heartbeat_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/tenant"
)

// A partition that is down misses nobody off, so only the intake can tell it that senders were missed.
func TestAnOutageFreezesThoughTheIntakeWasNotYetReady(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, 8, func(c *cluster) { c.nodes[1].intake, c.nodes[2].intake = false, false })
		only, acme := c.nodes[0], c.tenant("acme", func(s *tenant.Settings) { s.Partitions = 1 })
		home := c.partitions[acme.Layout.Partitions()[0]]
		c.partitions[slices.IndexFunc(c.partitions, func(p *partition) bool { return p != home })].stalled = true
		c.run(3 * sec)
		in, known := home.state.Intake(only.id)
		require.True(t, known && !in.Away, "the tenant's partition waits for the intake")
		require.False(t, only.sender.Ready(), "the stalled one does not")

		began := time.Now().UnixMilli()
		for _, p := range c.partitions {
			p.stalled = true
		}
		c.run(time.Minute)
		for _, p := range c.partitions {
			p.stalled = false
		}
		c.run(20 * sec)
		require.True(t, only.sender.Ready())
		require.Less(t, home.state.Mark(acme), began, "the watermark passed what senders could not deliver")
	})
}
