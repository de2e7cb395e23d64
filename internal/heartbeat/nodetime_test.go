package heartbeat_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/heartbeat"
)

// suspend stops a node and its monotonic time. Its wall clock is right again when it resumes.
func (n *node) suspend(d time.Duration) {
	n.pause()
	n.run(d)
	n.slept.Add(int64(d))
	n.resume()
}

// sureTime is the time by which a node expires points that have the default retention.
func (n *node) sureTime() time.Time {
	const retention = 15 * 24 * time.Hour
	return time.UnixMilli(n.time.Ago(retention)).Add(retention)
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
		require.WithinDuration(t, time.Now(), n.sureTime(), 15*time.Minute)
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
					require.WithinDuration(t, time.Now(), c.nodes[3].sureTime(), sec)
					require.NoError(t, c.nodes[3].time.Doubt())
				})
			})
		}
	}
}

// A query that names no time goes by that node's time, and is marked only if the time is in doubt.
func TestANodeWithOnlyTheQueryRoleTrustsNoWrongClock(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, 4, 4, func(c *cluster) {
			for _, p := range c.partitions {
				p.replicas = c.nodes[:3]
			}
			c.nodes[3].intake = false
			c.nodes[3].skew.Store(int64(2 * time.Hour))
		})
		c.run(15 * sec)
		require.NoError(t, c.nodes[3].time.Doubt())
		require.WithinDuration(t, time.Now(), c.nodes[3].time.Now(), sec)
	})
}

func TestANodeWithOnlyTheQueryRoleDoubtsItsClockUntilAnotherCanTellItTheTime(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, 2, 1, func(c *cluster) {
			c.partitions[0].replicas = c.nodes[:1]
			c.nodes[1].intake = false
		})
		delete(c.nodes[0].handlers, "heartbeat.time")
		c.run(15 * sec)
		require.ErrorIs(t, c.nodes[1].time.Doubt(), heartbeat.ErrUncompared)
		c.nodes[0].restart(0)
		c.run(15 * sec)
		require.NoError(t, c.nodes[1].time.Doubt())
	})
}

// In a cluster of over 100 nodes, an intake sends no heartbeats to a node that only follows.
func TestAStorageNodeThatLeadsNothingInALargeClusterLearnsTheTime(t *testing.T) {
	for _, ahead := range []time.Duration{0, -2 * time.Hour, 400 * 24 * time.Hour} {
		bubble.Test(t, func(t *testing.T) {
			c := newCluster(t, 120, 118, func(c *cluster) {
				for _, n := range c.nodes[2:] {
					n.intake = false
				}
			})
			follower := c.nodes[119]
			c.run(15 * sec)
			follower.restart(ahead)
			c.run(15 * sec)
			require.NoError(t, follower.time.Doubt(), ahead)
			require.WithinDuration(t, time.Now(), follower.time.Now(), sec)
			require.WithinDuration(t, time.Now(), follower.sureTime(), 2*sec)
		})
	}
}

// The client and the node's machine have both stepped forwards. The client begins a silence at once, by naming its own time.
func TestASilenceThatIsSlowToArriveAfterAStepIsRefused(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const step = 95 * sec
		c := newCluster(t, 1, 1)
		n := c.nodes[0]
		c.sendToAll(c.nodes, time.Minute)
		n.skew.Store(int64(step))
		startsAt := time.Now().Add(step).UnixMilli()
		require.True(t, n.time.SteppedTo(startsAt), "the step is not noticed")
		n.run(6 * sec)
		require.False(t, n.time.SteppedTo(startsAt), "a silence that was planned for then would mute early")
		require.True(t, n.time.IsWithinStep(startsAt), "the silence begins late")
	})
}

func TestOnlyAStartBetweenTheTwoTimesIsWithinAStep(t *testing.T) {
	for _, step := range []time.Duration{0, time.Hour, -time.Hour} {
		bubble.Test(t, func(t *testing.T) {
			c := newCluster(t, 3, 1)
			c.sendToAll(c.nodes, time.Minute)
			n := c.nodes[0]
			n.skew.Store(int64(step))
			c.sendToAll(c.nodes, 10*sec)
			justInside := step / 600
			for in, within := range map[time.Duration]bool{
				-step: false, 0: false, justInside: true, step / 2: true, step - justInside: true, step: false, 2 * step: false,
			} {
				require.Equal(t, within && step != 0, n.time.IsWithinStep(time.Now().Add(in).UnixMilli()), "step %v, start in %v", step, in)
			}
		})
	}
}

// The client has stepped forwards before the nodes' machines. It begins a silence at once, by naming its own time.
func TestASilenceFromAClientThatHasSteppedFirstBeginsWhenItSays(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const step = 95 * sec
		c := newCluster(t, 3, 1)
		c.sendToAll(c.nodes, time.Minute)
		startsAt := time.Now().Add(step).UnixMilli()
		c.nodes[1].skew.Store(int64(step))
		require.True(t, c.nodes[1].time.SteppedTo(startsAt), "the step is not noticed")
		n := c.nodes[0]
		require.False(t, n.time.SteppedTo(startsAt), "a silence that was planned for then would mute early")
		require.LessOrEqual(t, startsAt, n.time.Now().Add(step).UnixMilli(), "it is late by more than the step")
	})
}

// One machine is an hour ahead. A client whose clock is right sends it a silence that is to begin in an hour.
func TestAMachineThatAloneIsAheadBeginsOnlyTheSilencesThatNameItsOwnTime(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, 1)
		c.sendToAll(c.nodes, time.Minute)
		n := c.nodes[0]
		n.skew.Store(int64(time.Hour))
		c.sendToAll(c.nodes, 10*sec)
		require.WithinDuration(t, time.Now(), n.time.Now(), 5*sec, "the node has followed its machine")
		for off, atOnce := range map[time.Duration]bool{-6 * sec: false, 0: true, 6 * sec: false} {
			require.Equal(t, atOnce, n.time.SteppedTo(time.Now().Add(time.Hour+off).UnixMilli()), off)
		}
	})
}

func TestANodeWithoutReplicasLearnsOfALeap(t *testing.T) {
	const leap = 31 * 24 * time.Hour
	for _, intake := range []bool{true, false} {
		bubble.Test(t, func(t *testing.T) {
			c := newCluster(t, 2, 1, func(c *cluster) {
				c.partitions[0].replicas = c.nodes[:1]
				c.nodes[1].intake = intake
			})
			c.run(15 * sec)
			for _, n := range c.nodes {
				n.restart(leap)
			}
			c.run(15 * sec)
			require.WithinDuration(t, time.Now().Add(leap), c.nodes[1].time.Now(), sec)
			require.WithinDuration(t, time.Now(), c.nodes[1].sureTime(), 15*sec)
		})
	}
}

// The date stays ahead for twice the retention. The last node has no replicas.
func TestADateThatStaysAheadExpiresPointsOnlyIfSendersShareIt(t *testing.T) {
	const leap, retention = 31 * 24 * time.Hour, 2 * time.Minute
	for name, senders := range map[string][]time.Duration{"nobody": nil, "one of three": {leap, 0, 0}, "all": {leap}} {
		for _, intake := range []bool{true, false} {
			bubble.Test(t, func(t *testing.T) {
				c := newCluster(t, 4, 1, func(c *cluster) {
					c.partitions[0].replicas, c.nodes[3].intake = c.nodes[:3], intake
				})
				c.sendToAll(c.nodes[:3], 10*sec)
				for _, n := range c.nodes {
					n.kill()
				}
				for _, n := range c.nodes {
					n.skew.Store(int64(leap))
					n.start()
				}
				for range 2 * retention / (10 * sec) {
					c.run(10 * sec)
					for _, ahead := range senders {
						c.nodes[0].accept(ahead)
					}
				}
				for _, n := range c.nodes {
					byDate := n.time.Ago(retention) > time.Now().UnixMilli()
					require.Equal(t, name == "all", byDate, "%s, node %d, intake: %t", name, n.id, intake)
				}
			})
		}
	}
}

// The node restarts two hours behind, and an agent on its machine is the first sender to return.
func TestANodeThatHasRunWithALaterDateRejectsNoPointAsTooNew(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, 1, 1)
		n := c.nodes[0]
		c.sendToAll(c.nodes, time.Minute)
		n.restart(-2 * time.Hour)
		for range 55 * 4 {
			c.run(15 * sec)
			require.Error(t, n.sender.CheckRejection(true))
			n.accept(-2 * time.Hour)
		}
		require.NoError(t, n.sender.CheckRejection(false))
		c.run(6 * time.Minute)
		require.NoError(t, n.sender.CheckRejection(true))
	})
}
