package heartbeat_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/knownbug"
	"github.com/harborlight/tidemark/internal/release"
)

// suspend stops a node and its monotonic time. Its wall clock is right again when it resumes.
func (n *node) suspend(d time.Duration) {
	n.pause()
	n.run(d)
	n.slept.Add(int64(d))
	n.resume()
}

// sendToAll has some nodes accept a point each second, from senders whose clocks are right.
func (c *cluster) sendToAll(nodes []*node, d time.Duration) {
	for ; d > 0; d -= sec {
		for _, n := range nodes {
			n.accept(0)
		}
		c.run(sec)
	}
}

// One node of three is down. A second is suspended, and its wall clock may have stood still too. Each of the two then carries on
// the time that they last agreed on.
func TestTheNodeThatWasNotSuspendedKeepsTheTime(t *testing.T) {
	t.Parallel()
	for _, asleep := range []time.Duration{50 * sec, 5 * time.Minute, 20 * time.Minute} {
		for _, stood := range []bool{false, true} {
			t.Run(fmt.Sprint(asleep, ", wall clock stood: ", stood), func(t *testing.T) {
				bubble.Test(t, func(t *testing.T) {
					c := newCluster(t, 3, 4)
					awake, slept := c.nodes[0], c.nodes[1]
					c.sendToAll(c.nodes, 5*time.Minute)
					c.nodes[2].kill()
					c.sendToAll(c.nodes[:2], 10*sec)
					before := c.partitions[0].state.Clock()
					if stood {
						slept.pause()
						slept.skew.Store(int64(-asleep))
					}
					slept.suspend(asleep)
					for range 90 {
						c.sendToAll(c.nodes[:2], sec)
						require.GreaterOrEqual(t, c.partitions[0].state.Clock(), before)
					}
					require.True(t, awake.sender.Ready())
					require.Equal(t, !stood, slept.sender.Ready())
					require.WithinDuration(t, time.Now(), awake.time.Now(), sec)
					require.WithinDuration(t, time.Now(), slept.time.Now(), sec)
				})
			})
		}
	}
}

func TestSmallLeapsAddUp(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := newCluster(t, 1, 1).nodes[0]
		for i := range 20 {
			n.restart(time.Duration(i) * 14 * time.Minute)
			n.run(10 * sec)
		}
		require.WithinDuration(t, time.Now(), n.time.Earliest(), 15*time.Minute)
	})
}

func TestANodeWithoutReplicasGoesByTheClustersTime(t *testing.T) {
	for _, intake := range []bool{true, false} {
		for _, ahead := range []time.Duration{-2 * time.Hour, 400 * 24 * time.Hour} {
			t.Run(fmt.Sprint(ahead, ", intake: ", intake), func(t *testing.T) {
				bubble.Test(t, func(t *testing.T) {
					c := newCluster(t, 4, 4, func(c *cluster) {
						for _, p := range c.partitions {
							p.replicas = c.nodes[:3]
						}
						c.nodes[3].intake = intake
						c.nodes[3].skew.Store(int64(ahead))
					})
					c.run(15 * sec)
					require.WithinDuration(t, time.Now(), c.nodes[3].time.Now(), sec)
					require.WithinDuration(t, time.Now(), c.nodes[3].time.Earliest(), sec)
					require.NoError(t, c.nodes[3].time.Doubt())
				})
			})
		}
	}
}

// A query that names no time goes by that node's time, and is marked only if the time is in doubt.
func TestANodeWithOnlyTheQueryRoleTrustsNoWrongClockBeforeAnUpgradeIsFinalized(t *testing.T) {
	if knownbug.Open(t, "K26", "it has no doubt of a wrong time") {
		return
	}
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, 4, 4, func(c *cluster) {
			c.version = func() release.Version { return release.WitnessedClocks - 1 }
			for _, p := range c.partitions {
				p.replicas = c.nodes[:3]
			}
			c.nodes[3].intake = false
			c.nodes[3].skew.Store(int64(2 * time.Hour))
		})
		c.run(15 * sec)
		if reader := c.nodes[3].time; reader.Doubt() == nil {
			require.WithinDuration(t, time.Now(), reader.Now(), sec, "it has no doubt of a wrong time")
		}
	})
}

// An agent on the node's own machine has vouched for the old date before the other senders are back.
func TestANodeThatHasRunWithALaterDateRejectsNoPointAsTooNew(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := newCluster(t, 1, 1).nodes[0]
		n.send(0, 10*sec)
		n.restart(-2 * time.Hour)
		n.send(-2*time.Hour, time.Minute)
		require.NoError(t, n.time.Doubt())
		require.Error(t, n.sender.CheckRejection(true))
	})
}

func TestANodeAloneStopsRejectingOnceEverySenderHasBeenAheadForAWhile(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := newCluster(t, 1, 1).nodes[0]
		n.run(10 * sec)
		for range 30 {
			require.NoError(t, n.sender.CheckRejection(true))
			n.run(sec)
		}
		require.ErrorContains(t, n.sender.CheckRejection(true), "clock")
		n.accept(0)
		require.NoError(t, n.sender.CheckRejection(true))
	})
}
