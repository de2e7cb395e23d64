//go:build slow

package heartbeat_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/knownbug"
)

// The oracle is the true time, which every sender keeps. Any number of nodes get one wrong clock, by a step or by restarts in turn.
// Each node must go by the true time after a step. After restarts with a slow clock it must do so or mark its answers.
// After restarts with a fast one only the watermark is right, which is part of bug A33.
func TestNoClocksOutvoteTheSenders(t *testing.T) {
	t.Parallel()
	for seed := range uint64(24 * *seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) { tellVoteStory(t, rand.New(rand.NewPCG(seed, 1)), false) })
		})
	}
}

// The same stories, in which each node must also keep the true time or mark its answers after restarts with a fast clock.
func TestNodesThatRestartAheadKeepTheTrueTimeOrMarkTheirAnswers(t *testing.T) {
	if knownbug.Open(t, "A33", "goes by a fast clock: true") {
		return
	}
	for seed := range uint64(24 * *seeds) {
		bubble.Test(t, func(t *testing.T) { tellVoteStory(t, rand.New(rand.NewPCG(seed, 1)), true) })
	}
}

func tellVoteStory(t *testing.T, random *rand.Rand, marksFastClocks bool) {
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
			mustMark := ahead < 0 || (marksFastClocks && ahead > 4*time.Minute)
			if stepped || (mustMark && n.time.Doubt() == nil && n.checkPresent() == nil) {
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
