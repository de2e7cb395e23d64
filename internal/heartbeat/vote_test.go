package heartbeat_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/heartbeat"
	"github.com/harborlight/tidemark/internal/rpc"
)

func (c *cluster) members() (ids []rpc.NodeID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, n := range c.nodes {
		ids = append(ids, n.id)
	}
	return ids
}

// offer has a sender with the true time write to a node, which refuses unless it is ready.
func (n *node) offer() { n.offerAs("acme", "", 0) }

// offerAs is offer for a tenant's sender whose points are so far ahead of the true time.
func (n *node) offerAs(tenant, sender string, ahead time.Duration) {
	at := time.Now().Add(ahead).UnixMilli()
	r := n.sender.Begin(n.tenant(tenant, nil), "10.0.0.7")
	r.Covers(batchOf(sender, at, at), at, at)
	if n.sender.Ready() {
		n.store(n.tenant(tenant, nil), "balancer", sender, at)
		r.Accepted()
	} else {
		r.Refused("unavailable", "")
	}
}

func (c *cluster) markOfAcme() time.Time {
	return time.UnixMilli(rollCall.mark(c, c.tenant("acme", nil)))
}

// keepTrueTime has senders write to some nodes at an interval. No watermark may pass the true time, since rules would page.
func (c *cluster) keepTrueTime(t *testing.T, busy []*node, every, d time.Duration, check func()) {
	for ; d > 0; d -= every {
		for _, n := range busy {
			n.offer()
		}
		c.run(every)
		require.False(t, c.markOfAcme().After(time.Now()), "the watermark is %v ahead, with %v to go", time.Until(c.markOfAcme()), d)
		check()
	}
}

func TestTwoIntakesDoNotOutvoteThreeStorageNodes(t *testing.T) {
	t.Parallel()
	for _, ahead := range []time.Duration{40 * sec, time.Hour, -time.Hour} {
		bubble.Test(t, func(t *testing.T) {
			c := newCluster(t, 5, 4, withRoles(2), func(c *cluster) {
				for _, p := range c.partitions {
					p.replicas = c.nodes[2:]
				}
			})
			for _, n := range c.nodes[:2] {
				c.run(15 * sec)
				n.restart(ahead)
			}
			c.run(11 * time.Minute)
			for _, n := range c.nodes {
				require.WithinDuration(t, time.Now(), n.time.Now(), sec, "node %d, %v", n.index, ahead)
				require.False(t, n.sender.Ready())
			}
		})
	}
}

// All clocks were an hour slow. Two of three are set right, by a step or at a restart.
func TestACorrectionOfMostClocksIsFollowed(t *testing.T) {
	t.Parallel()
	for _, restarted := range []bool{false, true} {
		for name, pass := range map[string]func(*node){
			"senders":    func(n *node) { n.send(time.Hour, 45*sec) },
			"no senders": func(n *node) { n.run(11 * time.Minute) },
		} {
			bubble.Test(t, func(t *testing.T) {
				c := newCluster(t, 3, 4)
				c.run(15 * sec)
				for _, n := range c.nodes[:2] {
					if n.skew.Store(int64(time.Hour)); restarted {
						n.restart(time.Hour)
						c.run(10 * sec)
					}
				}
				pass(c.nodes[0])
				for _, n := range c.nodes {
					require.WithinDuration(t, time.Now().Add(time.Hour), n.time.Now(), sec, "node %d, %s, restarted: %t", n.index, name, restarted)
				}
			})
		}
	}
}

// The leap is on trial until the last right clock is restarted, or until a sender confirms it.
func TestALeapThatEndsADisputeWaitsForTheSenders(t *testing.T) {
	t.Parallel()
	for name, end := range map[string]func(*cluster){
		"restart": func(c *cluster) { c.nodes[2].restart(time.Hour) },
		"sender":  func(c *cluster) { c.nodes[0].accept(time.Hour) },
	} {
		bubble.Test(t, func(t *testing.T) {
			c := newCluster(t, 3, 4, withRoles(2))
			for _, n := range c.nodes[:2] {
				c.run(15 * sec)
				n.restart(time.Hour)
			}
			c.run(30 * sec)
			end(c)
			c.run(time.Minute)
			require.False(t, c.markOfAcme().After(time.Now()), name)
			c.run(time.Minute)
			require.WithinDuration(t, time.Now().Add(time.Hour), c.markOfAcme(), 20*sec, name)
		})
	}
}

// stopAll has the whole cluster stand still, and start with its clocks so far ahead.
func (c *cluster) stopAll(d, ahead time.Duration) {
	for _, n := range c.nodes {
		n.kill()
	}
	c.run(d)
	for _, n := range c.nodes {
		n.restart(ahead)
	}
	c.run(10 * sec)
}

func TestTheWatermarkFollowsTheSendersOfAClusterThatStartsAhead(t *testing.T) {
	t.Parallel()
	for _, nodes := range []int{1, 3} {
		bubble.Test(t, func(t *testing.T) {
			c := newCluster(t, nodes, 4)
			c.sendToAll(c.nodes, 30*sec)
			for range 2 {
				c.stopAll(5*sec, time.Hour)
				c.keepTrueTime(t, c.nodes[:1], time.Minute, 3*time.Minute, func() {})
				c.keepTrueTime(t, c.nodes[:1], time.Minute, 12*time.Minute, func() {
					require.WithinDuration(t, time.Now(), c.markOfAcme(), 80*sec, "true pages are held")
				})
			}
		})
	}
}

// A query that looks back to before the stop is never marked, and nobody is told that the clocks are wrong.
func TestABacklogAfterATrueStopMarksOnlyWindowsWithinTheStop(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, 4)
		c.sendToAll(c.nodes, 30*sec)
		beforeTheStop := c.markOfAcme().Add(-sec)
		c.stopAll(20*time.Minute, 0)
		for behind := 20 * time.Minute; behind > 0; behind -= 10 * sec {
			c.nodes[behind/(10*sec)%3].send(-behind, sec)
			if err := c.nodes[0].checkPresent(); err != nil {
				var trial heartbeat.Unconfirmed
				require.ErrorAs(t, err, &trial)
				require.False(t, trial.ConcernsWindow(time.Since(beforeTheStop)))
			}
		}
		c.sendToAll(c.nodes, 15*sec)
		require.NoError(t, c.nodes[0].checkPresent())
		require.WithinDuration(t, time.Now(), c.markOfAcme(), 20*sec)
	})
}

// After a true stop, the first node to start is one whose clock has stood still.
func TestAClockThatStoodStillDoesNotHoldBackTheOthersAfterAStop(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, 4)
		c.run(15 * sec)
		for _, n := range c.nodes {
			n.kill()
		}
		c.run(5 * time.Minute)
		c.nodes[0].skew.Store(int64(-5 * time.Minute))
		for _, n := range c.nodes {
			n.start()
			c.run(15 * sec)
		}
		for _, n := range c.nodes {
			require.WithinDuration(t, time.Now(), n.time.Now(), sec, "node %d", n.index)
		}
	})
}

func TestAQueryIsNotDatedBeforeALineAfterASmallStep(t *testing.T) {
	for _, by := range []time.Duration{-4 * sec, 4 * sec} {
		bubble.Test(t, func(t *testing.T) {
			n := newCluster(t, 1, 1).nodes[0]
			n.run(10 * sec)
			n.skew.Store(int64(by))
			for range 50 {
				asked := n.time.Checked().Now()
				require.False(t, asked.Before(n.sender.Now()), "it misses a line that the intake has dated")
				require.False(t, asked.Before(n.Now()), "it misses a point that a sender has dated")
				n.run(10 * sec)
			}
		})
	}
}

// All clocks were slow, as was a sender's. The sender and two nodes are set right, and it writes only to nodes that are ready.
func TestOneSlowNodeDoesNotShutOutTwoThatWereSetRight(t *testing.T) {
	t.Parallel()
	for _, by := range []time.Duration{6 * time.Minute, time.Hour} {
		bubble.Test(t, func(t *testing.T) {
			c := newCluster(t, 3, 4)
			c.sendToAll(c.nodes, 30*sec)
			for _, n := range c.nodes[:2] {
				n.restart(by)
				c.run(20 * sec)
			}
			for _, n := range c.nodes[:2] {
				require.True(t, n.sender.Ready(), "node %d", n.index)
				require.WithinDuration(t, time.Now().Add(by), n.time.Now(), sec, "node %d", n.index)
			}
		})
	}
}

func TestALateExporterMarksNoQueryAfterATrueStop(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, 1, 4)
		c.sendToAll(c.nodes, 30*sec)
		c.stopAll(5*time.Minute, 0)
		for range 18 {
			c.nodes[0].offer()
			for _, target := range []string{"a", "b", "c"} {
				c.nodes[0].offerAs("cloud", target, -250*sec)
			}
			c.run(10 * sec)
			require.NoError(t, c.nodes[0].checkPresent())
		}
	})
}
