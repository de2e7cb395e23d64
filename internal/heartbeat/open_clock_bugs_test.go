package heartbeat_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/knownbug"
)

func TestANewClusterThatStartsAheadFollowsItsSenders(t *testing.T) {
	if knownbug.Open(t, "A33", "the watermark is .* ahead") {
		return
	}
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, 1, 4, func(c *cluster) { c.nodes[0].skew.Store(int64(time.Hour)) })
		c.keepTrueTime(t, c.nodes, 10*sec, 3*time.Minute, func() {})
	})
}

// The client has stepped forwards before any node's machine, and names its own time.
func TestASilenceFromAClientThatAloneHasSteppedIsNotLeftPending(t *testing.T) {
	if knownbug.Open(t, "C9", "the silence begins late") {
		return
	}
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, 1, 1)
		c.sendToAll(c.nodes, time.Minute)
		startsAt, nodeTime := c.nodes[0].Now().Add(time.Hour).UnixMilli(), c.nodes[0].time
		require.True(t, nodeTime.SteppedTo(startsAt) || nodeTime.IsWithinStep(startsAt), "the silence begins late")
	})
}
