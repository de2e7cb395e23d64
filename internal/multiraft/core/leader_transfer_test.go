package core

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestANodeThatIsShortOfCPUOnlyWhileItLeadsDoesNotKeepTakingItsGroupsBack(t *testing.T) {
	c := newLockstep(t, 4*benchNodes)
	weak := c.nodes[0]
	leads := func() int { return leading(weak) }
	own := leads()
	for range 50 * time.Second / TickInterval {
		weak.Tick(time.Duration(leads()) * 20 * time.Millisecond)
		for _, n := range c.nodes[1:] {
			n.Tick(0)
		}
		c.quiesce()
		if weak.now > 120 {
			require.Zero(t, leads(), "at tick %d", weak.now)
		}
	}
	for range 30 * time.Second / TickInterval {
		c.tick()
	}
	require.Equal(t, own, leads())
}

func leading(n *Node) (groups int) {
	for _, r := range n.replicaList {
		if r.leading != nil {
			groups++
		}
	}
	return groups
}

// run ticks each node as late as delay says, and returns the number of elections.
func (c *lockstep) run(d time.Duration, delay func(node int) time.Duration) (elections int) {
	for _, n := range c.nodes {
		n.cfg.Observe = func(e Event) {
			if e == Elected {
				elections++
			}
		}
	}
	for range d / TickInterval {
		for i, n := range c.nodes {
			n.Tick(delay(i))
		}
		c.quiesce()
	}
	return elections
}

// Each node is starved in turn, and one has time to spare at any moment.
func TestLeadersStayPutWhileMostNodesAreFull(t *testing.T) {
	c := newLockstep(t, 16*benchNodes)
	c.run(10*time.Second, func(int) time.Duration { return 10 * time.Millisecond })
	elections := c.run(2*time.Minute, func(node int) time.Duration {
		delays := [benchNodes]time.Duration{40, 10, 10, 0, 10, 10}
		return delays[(node+int(c.nodes[0].now/100))%benchNodes] * time.Millisecond
	})
	require.Zero(t, elections)
}

// The small node keeps up with half of its share of 32 groups.
func TestASmallNodeSettlesOnFewerGroups(t *testing.T) {
	c := newLockstep(t, 32*benchNodes)
	small := c.nodes[0]
	delay := func(node int) time.Duration {
		if node > 0 {
			return 0
		}
		return time.Duration(max(0, leading(small)-16)) * 1200 * time.Microsecond
	}
	c.run(3*time.Minute, delay)
	elections := c.run(3*time.Minute, delay)
	t.Logf("it leads %d, after %d more elections", leading(small), elections)
	require.Zero(t, elections)
	require.InDelta(t, 20, leading(small), 8)

	c.run(time.Minute, func(int) time.Duration { return 0 })
	require.Equal(t, 32, leading(small), "it has become as quick as the others")
}

func TestANodeThatIsSeveralTimesSlowerShedsItsGroupsThoughAllAreBusy(t *testing.T) {
	for ownRoundTrip, left := range map[time.Duration]int{40 * time.Millisecond: 0, 20 * time.Millisecond: 16} {
		c := newLockstep(t, 16*benchNodes)
		for _, n := range c.nodes {
			for _, peer := range n.peers {
				peer.sample = 10 * time.Millisecond
				if n.cfg.Self == 1 || peer.id == 1 {
					peer.sample = ownRoundTrip
				}
				peer.roundTrip = peer.sample
			}
		}
		elections := c.run(30*time.Second, func(node int) time.Duration {
			return [benchNodes]time.Duration{25, 10, 10, 10, 10, 10}[node] * time.Millisecond
		})
		require.Equal(t, left, leading(c.nodes[0]))
		require.Equal(t, 16-left, elections)
	}
}
