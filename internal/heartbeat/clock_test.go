package heartbeat_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
)

// One node of three restarts with a clock that is two hours behind, and is rightly out of service.
// Then a second node is down for 80 s. Each sender knows one address.
func TestALossBesideASlowClockStillHolds(t *testing.T) {
	for name, behind := range map[string]time.Duration{"right clock": 0, "slow clock": 2 * time.Hour} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := newCluster(t, 3, 16)
				c.run(4 * healthCheckAge)
				w := newPinnedTrial(t, c, 1)
				pass := w.passUnwatched
				pass(warmUp)
				require.Zero(t, w.shortWindows[rollCall])
				c.nodes[1].kill()
				c.nodes[1].skew.Store(int64(-behind))
				pass(5 * sec)
				c.nodes[1].start()
				pass(100 * sec)
				c.nodes[0].kill()
				pass(80 * sec)
				c.nodes[0].start()
				pass(60 * sec)
				c.nodes[1].skew.Store(0)
				pass(300 * sec)
				require.Zero(t, w.falsePages[rollCall], "false pages")
				require.Zero(t, w.shortWindows[rollCall], "windows evaluated with points missing")
				require.Less(t, time.Since(time.UnixMilli(rollCall.mark(c, w.tenants[0]))), healthy)
			})
		})
	}
}

// Two of four nodes take writes, and one of those starts 8 s behind. The leaders without an intake outvote it, and the other two cannot.
func TestAnIntakeThatHalfTheLeadersIgnoreIsNotReady(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, 4, 8, func(c *cluster) {
			c.nodes[2].intake, c.nodes[3].intake = false, false
			c.nodes[1].skew.Store(int64(-8 * sec))
		})
		c.run(time.Minute)
		require.True(t, c.nodes[0].sender.Ready())
		require.False(t, c.nodes[1].sender.Ready(), "it is ready, though half of the partitions do not wait for it")
	})
}

func newPinnedTrial(t *testing.T, c *cluster, seed uint64) *trial {
	w := &trial{fleet: newFleet(c, seed, 3, 48), t: t}
	w.pinned = true
	for p := range policies {
		for range w.tenants {
			w.evaluated[p] = append(w.evaluated[p], time.Now().UnixMilli())
		}
	}
	return w
}

// passUnwatched is pass for stories in which a cause may be dated by a wrong clock.
func (w *trial) passUnwatched(d time.Duration) {
	for ; d > 0; d -= step {
		w.step()
		w.run(step)
		for i := range w.tenants {
			w.evaluate(i)
		}
	}
}

// restart starts a node again with its clock so far ahead.
func (n *node) restart(ahead time.Duration) {
	n.kill()
	n.skew.Store(int64(ahead))
	n.start()
}

// send has a node accept a point each second, from a sender whose clock is so far ahead.
func (n *node) send(ahead, d time.Duration) {
	for ; d > 0; d -= sec {
		n.accept(ahead)
		n.run(sec)
	}
}

// accept has a node accept one point from a sender whose clock is so far ahead.
func (n *node) accept(ahead time.Duration) {
	at := time.Now().Add(ahead).UnixMilli()
	r := n.sender.Begin(n.tenant("acme", nil), "10.0.0.7")
	r.Covers(batchOf("", at, at), at, at)
	n.store(n.tenant("acme", nil), "balancer", "", at)
	r.Accepted()
}

// withRoles makes the first few nodes the only intakes.
func withRoles(intakes int) func(*cluster) {
	return func(c *cluster) {
		for _, n := range c.nodes[intakes:] {
			n.intake = false
		}
	}
}

// In each story one node starts with a wrong clock, while another is down or all have been, and is later set right.
// A failure names its seed. Use -seeds for more stories.
func TestOneWrongClockPagesNobodyAndLeavesNoHold(t *testing.T) {
	t.Parallel()
	for seed := range uint64(24 * *seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) { tellWrongClockStory(t, seed) })
		})
	}
}

func tellWrongClockStory(t *testing.T, seed uint64) {
	random := rand.New(rand.NewPCG(seed, 0))
	nodes := 3 + random.IntN(2)
	intakes := 1 + random.IntN(nodes)
	ahead := []time.Duration{8 * sec, 40 * sec, 11 * time.Minute, 2 * time.Hour}[random.IntN(4)] * time.Duration(1-2*random.IntN(2))
	c := newCluster(t, nodes, 8, withRoles(intakes))
	c.run(4 * healthCheckAge)
	w := newPinnedTrial(t, c, seed)
	for _, agents := range w.agents {
		for i, a := range agents {
			a.home = c.nodes[i%intakes]
		}
	}
	aWhile := func() { w.passUnwatched(time.Duration(1+random.IntN(60)) * sec) }
	order := random.Perm(nodes)
	wrong, other, powerCut := c.nodes[order[0]], c.nodes[order[1]], random.IntN(2) == 0
	t.Logf("%d nodes, %d intakes; node %d is %v ahead, node %d is down; power cut: %t", nodes, intakes, wrong.index, ahead, other.index, powerCut)
	w.passUnwatched(warmUp)

	if powerCut {
		w.each((*node).kill)
		aWhile()
		for _, i := range order[2:] {
			c.nodes[i].start()
		}
	} else if random.IntN(2) == 0 {
		other.kill()
		aWhile()
	}
	wrong.restart(ahead)
	aWhile()
	other.kill()
	aWhile()
	other.start()
	aWhile()
	wrong.restart(0)
	w.passUnwatched(300 * sec)
	require.Zero(t, w.falsePages[rollCall], "false pages")
	require.Zero(t, w.shortWindows[rollCall], "windows evaluated with points missing")
	for _, tenant := range w.tenants {
		require.Less(t, time.Since(time.UnixMilli(rollCall.mark(c, tenant))), 20*sec, "the watermark of %s", tenant.ID)
	}
}

func TestANodeGoesByTheClustersTimeIfItsOwnIsWrong(t *testing.T) {
	for _, intakes := range []int{2, 3} {
		for _, ahead := range []time.Duration{-2 * time.Hour, 2 * time.Hour} {
			bubble.Test(t, func(t *testing.T) {
				c := newCluster(t, 3, 8, withRoles(intakes))
				c.run(10 * sec)
				wrong := c.nodes[2]
				wrong.restart(ahead)
				require.Error(t, wrong.time.Doubt())
				c.run(5 * sec)
				require.NoError(t, wrong.time.Doubt())
				require.WithinDuration(t, time.Now(), wrong.time.Now(), sec)

				c.nodes[0].kill()
				c.run(time.Minute)
				require.WithinDuration(t, time.Now(), wrong.time.Now(), sec, "with only one other clock left")
				require.True(t, c.nodes[1].sender.Ready())
				require.False(t, wrong.sender.Ready())
			})
		}
	}
}

func TestTheEarlierOfTwoClocksCountsAndRejectsNothing(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, 8)
		c.run(10 * sec)
		c.nodes[2].kill()
		c.nodes[0].restart(0)
		c.nodes[1].restart(2 * time.Hour)
		c.run(30 * sec)
		for _, n := range c.nodes[:2] {
			require.WithinDuration(t, time.Now(), n.time.Now(), sec)
			require.NoError(t, n.time.Doubt())
			require.ErrorContains(t, n.sender.CheckRejection(true), "clocks disagree")
		}
	})
}

func TestAnOldDateSetsPartitionsBackOnlyOnTheWordOfSenders(t *testing.T) {
	t.Parallel()
	const old = -2 * time.Hour
	for name, story := range map[string]struct {
		then    func(*node)
		setBack bool
	}{
		"no senders yet":     {func(n *node) { n.run(9 * time.Minute) }, false},
		"no senders at all":  {func(n *node) { n.run(11 * time.Minute) }, true},
		"senders that agree": {func(n *node) { n.send(old, 10*sec) }, true},
		"senders ahead":      {func(n *node) { n.send(0, 11*time.Minute) }, false},
	} {
		for _, nodes := range []int{1, 3} {
			t.Run(fmt.Sprint(name, ", ", nodes), func(t *testing.T) {
				bubble.Test(t, func(t *testing.T) {
					c := newCluster(t, nodes, 4)
					c.run(10 * sec)
					for _, n := range c.nodes[:nodes/2+1] {
						n.restart(old)
					}
					c.run(10 * sec)
					story.then(c.nodes[0])
					for _, p := range c.partitions {
						require.Equal(t, story.setBack, p.state.Clock() < c.began.UnixMilli())
					}
					require.Equal(t, story.setBack, c.nodes[0].time.Doubt() == nil)
				})
			})
		}
	}
}

// Only the first node has senders. In the larger cluster, the intakes hold no replicas, and so do not hear each other.
func TestIdleNodesFollowACorrectionThatTheBusyIntakeHasConfirmed(t *testing.T) {
	apart := func(c *cluster) {
		withRoles(3)(c)
		for _, p := range c.partitions {
			p.replicas = c.nodes[3:]
		}
	}
	for nodes, roles := range map[int]func(*cluster){3: withRoles(3), 4: withRoles(2), 6: apart} {
		for _, by := range []time.Duration{time.Minute, -2 * time.Minute} {
			bubble.Test(t, func(t *testing.T) {
				c := newCluster(t, nodes, 8, roles)
				c.nodes[0].send(0, 10*sec)
				for _, n := range c.nodes {
					n.skew.Store(int64(by))
				}
				c.nodes[0].send(by, 45*sec)
				for _, n := range c.nodes {
					require.Equal(t, n.intake, n.sender.Ready(), "node %d of %d", n.index, nodes)
					require.WithinDuration(t, time.Now().Add(by), n.time.Now(), sec)
				}
			})
		}
	}
}
