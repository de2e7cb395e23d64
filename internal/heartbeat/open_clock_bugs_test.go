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

// The client and the node's machine have both stepped forwards. The client names its own time, and the request takes 6 s.
func TestASilenceThatNamesTheSteppedPresentBeginsAtOnce(t *testing.T) {
	if knownbug.Open(t, "C9", "the silence begins late") {
		return
	}
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, 1, 1)
		c.sendToAll(c.nodes, time.Minute)
		c.stepAll(time.Hour)
		startsAt := c.nodes[0].Now().UnixMilli()
		c.run(6 * sec)
		require.True(t, c.nodes[0].time.SteppedTo(startsAt), "the silence begins late")
	})
}
