//go:build slow

package heartbeat_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/heartbeat"
)

// The oracle is the true time, which the senders of one tenant keep. Any number of nodes get one wrong clock: by a step, by
// restarts in turn, or by a restart of all. That tenant's watermark must never pass the true time. Each node must go by
// the true time after a step, and after restarts it must do so or mark its answers.
//
// An agent may share the wrong clock, for that tenant or another, and the tenant's senders may always be slow.
func TestNoClocksOutvoteTheSenders(t *testing.T) {
	t.Parallel()
	for seed := range uint64(24 * *seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) { tellVoteStory(t, rand.New(rand.NewPCG(seed, 1))) })
			bubble.Test(t, func(t *testing.T) { tellLeapStory(t, rand.New(rand.NewPCG(seed, 2))) })
		})
	}
}

// tellLeapStory stops the whole cluster, and starts it with clocks that are right or ahead.
func tellLeapStory(t *testing.T, random *rand.Rand) {
	pick := func(among ...time.Duration) time.Duration { return among[random.IntN(len(among))] }
	stop, ahead := pick(5*sec, 5*sec, 4*time.Minute), pick(0, 3*time.Minute, time.Hour, 400*24*time.Hour)
	every, lag := pick(5*sec, time.Minute, 4*time.Minute), pick(0, 0, 3*time.Minute)
	agent := []string{"", "ops", "acme"}[random.IntN(3)]
	t.Logf("a stop of %v, %v ahead; senders every %v, %v late; an agent with the nodes' clock for %q", stop, ahead, every, lag, agent)
	agentsSource := "balancer"
	if every > 90*sec { // In one source with the agent, nothing would show that the others write less often than once a horizon.
		agentsSource = "node"
	}
	c := newCluster(t, 1+2*random.IntN(2), 4)
	c.run(10 * sec)
	n, next, wrongBy := c.nodes[0], time.Now(), time.Duration(0)
	pass := func(d time.Duration, check func()) {
		for ; d > 0; d -= 5 * sec {
			for ; n.sender.Ready() && !next.After(time.Now()); next = next.Add(every) { // They keep what they could not send.
				n.offerFrom("acme", "balancer", "a", time.Until(next)-lag)
				n.offerFrom("acme", "balancer", "b", time.Until(next)-lag)
			}
			if agent != "" {
				n.offerFrom(agent, agentsSource, "agent", wrongBy)
			}
			c.run(5 * sec)
			require.False(t, c.markOfAcme().After(time.Now()), "the watermark is %v ahead", time.Until(c.markOfAcme()))
			check()
		}
	}
	pass(3*every+30*sec, func() {})
	c.stopAll(stop, ahead)
	if wrongBy = ahead; agent != "" {
		n.offerFrom(agent, agentsSource, "agent", -stop-15*sec) // A scrape from before the stop.
	}
	pass(2*every+2*time.Minute, func() {})
	pass(12*time.Minute, func() {
		if ahead == 0 {
			require.WithinDuration(t, time.Now(), c.markOfAcme(), 17*sec, "true pages are held")
			require.NoError(t, n.checkPresent())
			return
		}
		require.WithinDuration(t, time.Now(), c.markOfAcme(), 25*sec+every+lag, "true pages are held")
		require.ErrorContains(t, c.nodes[len(c.nodes)-1].checkPresent(), "ahead of their senders'")
	})
}

// offerFrom is offerAs for a named source, so that the partitions learn how often it writes.
func (n *node) offerFrom(tenant, source, host string, ahead time.Duration) {
	at, team := time.Now().Add(ahead).UnixMilli(), n.tenant(tenant, nil)
	r := n.sender.Begin(team, "10.0.0.7")
	r.From(heartbeat.Addressing{Name: source, Host: "balancer", Proxied: true})
	r.Covers(batchOf(host, at, at), at, at)
	n.store(team, source, host, at)
	r.Accepted()
}

func tellVoteStory(t *testing.T, random *rand.Rand) {
	nodes := 3 + random.IntN(3)
	intakes := 1 + random.IntN(nodes)
	c := newCluster(t, nodes, 4, withRoles(intakes), func(c *cluster) {
		if random.IntN(2) == 0 {
			for _, p := range c.partitions {
				p.replicas = c.nodes[nodes-3:]
			}
		}
	})
	busy, wrong := c.nodes[:1+random.IntN(intakes)], random.Perm(nodes)[:2+random.IntN(nodes-1)]
	ahead := []time.Duration{3 * time.Minute, time.Hour, 400 * 24 * time.Hour, -time.Hour}[random.IntN(4)]
	every, stepped := []time.Duration{5 * sec, time.Minute}[random.IntN(2)], random.IntN(2) == 0
	t.Logf("%d nodes, %d intakes, %d with senders every %v; %v are %v ahead; stepped: %t", nodes, intakes, len(busy), every, wrong, ahead, stepped)
	setClocks := func(to time.Duration) {
		for _, i := range wrong {
			if c.nodes[i].skew.Store(int64(to)); !stepped {
				c.nodes[i].restart(to)
				c.run(10 * sec)
			}
		}
	}
	c.run(10 * sec)
	c.keepTrueTime(t, busy, every, time.Minute, func() {})
	setClocks(ahead)
	c.keepTrueTime(t, busy, every, 2*time.Minute, func() {})
	c.keepTrueTime(t, busy, every, 21*time.Minute, func() {
		for _, n := range c.nodes {
			if stepped || (n.time.Doubt() == nil && n.checkPresent() == nil) {
				require.WithinDuration(t, time.Now(), n.time.Now(), sec, "node %d; restarted, and goes by a fast clock: %t", n.index, !stepped && ahead > 0)
			}
		}
	})
	setClocks(0)
	c.keepTrueTime(t, busy, every, 5*time.Minute, func() {})
	require.WithinDuration(t, time.Now(), c.markOfAcme(), 20*sec+every)
	for _, n := range c.nodes {
		require.Equal(t, n.intake, n.sender.Ready(), "node %d", n.index)
		require.WithinDuration(t, time.Now(), n.time.Now(), sec, "node %d", n.index)
		require.NoError(t, n.checkPresent(), "node %d", n.index)
	}
}

// Half of a source's pods end as the cluster stops. Their last points trail the date by the whole leap, and stay their last.
func TestSeriesThatEndedInATrueStopDoNotPassForSeldomSenders(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, 1, 4)
		c.run(10 * sec)
		send := func(d time.Duration, hosts ...string) {
			for ; d > 0; d -= 5 * sec {
				for _, host := range hosts {
					c.nodes[0].offerFrom("acme", "gateway", host, 0)
				}
				c.run(5 * sec)
			}
		}
		send(time.Minute, "stays", "ends")
		c.stopAll(20*time.Minute, 0)
		c.nodes[0].offerFrom("acme", "gateway", "ends", -20*time.Minute)
		send(100*sec, "stays")
		require.WithinDuration(t, time.Now(), c.markOfAcme(), 20*sec)
		require.NoError(t, c.nodes[0].checkPresent())
	})
}
