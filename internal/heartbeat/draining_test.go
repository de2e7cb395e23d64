package heartbeat

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAGatewayIsAwaitedWhileItDrainsTheBacklogOfAnOutage(t *testing.T) {
	for _, restarted := range []bool{true, false} {
		for _, outage := range []int64{80 * second, 10 * minute} {
			c := newCrowd(100, throughBalancer)
			if c.now += outage; restarted {
				c.tracker = newTracker(1)
			}
			mended := c.now
			c.age = func(int) int64 { return max(outage-(c.now-mended)/4, second) }
			for c.pass(10 * second); c.age(0) > 15*second; c.pass(10 * second) {
				require.Equal(t, 100, c.countHeld(), "restarted: %v, after %d ms", restarted, outage)
				require.Less(t, c.held["0"].From, c.now-c.age(0))
			}
			c.pass(90 * second)
			require.Zero(t, c.countHeld())
		}
	}
}

func TestSlowClocksPassForAQueueOnlyJustAfterARestart(t *testing.T) {
	c := newCrowd(20, throughBalancer)
	c.tracker, c.age = newTracker(1), func(int) int64 { return 5 * minute }
	c.pass(settlesAfter + 2*queueStep)
	clear(c.held)
	c.pass(30 * minute)
	require.Empty(t, c.held)
}
