package multiraft_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/rpc"
)

// slowSync is long enough for a disk to count as stalled near the end of every sync.
const slowSync = 1700 * time.Millisecond

func (c *cluster) slowDisks(sync time.Duration, ids ...rpc.NodeID) {
	for _, id := range ids {
		c.nodes[id].disk.Slow(sync, time.Hour)
	}
}

// No other leader would commit any sooner, and each change would stop the group for several syncs.
func TestLeadersStayPutWhileEveryMajorityHasASlowDisk(t *testing.T) {
	for name, slow := range map[string]func(c *cluster, random *rand.Rand){
		"all":           func(c *cluster, _ *rand.Rand) { c.slowDisks(slowSync, 1, 2, 3) },
		"all, and very": func(c *cluster, _ *rand.Rand) { c.slowDisks(3*time.Second, 1, 2, 3) },
		"two of three":  func(c *cluster, _ *rand.Rand) { c.slowDisks(slowSync, 1, 2) },
		"unevenly": func(c *cluster, random *rand.Rand) {
			for id := range rpc.NodeID(3) {
				c.slowDisks(time.Duration(900+random.IntN(1600))*time.Millisecond, id+1)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, func(t *testing.T, c *cluster) {
				const groups = 3
				c.bootstrapped(groups, 1, 2, 3)
				terms, random := c.terms(groups), rand.New(rand.NewPCG(1, 2))
				for range 25 {
					slow(c, random)
					require.Zero(t, c.stream(groups, 4*time.Second))
				}
				require.Equal(t, terms, c.terms(groups))
			})
		})
	}
}

func TestAGroupReturnsToItsPreferredLeaderOnlyOnceThatIsQuick(t *testing.T) {
	scenario(t, func(t *testing.T, c *cluster) {
		c.bootstrapped(1, 1, 2, 3)
		terms := c.terms(1)
		c.slowDisks(time.Second, 1, 2, 3)
		c.stream(1, 3*time.Second)
		c.setTargetVoters(0, 3, 1, 2)
		time.Sleep(90 * time.Second)
		require.Equal(t, terms, c.terms(1))

		c.slowDisks(0, 1, 2, 3)
		c.stream(1, 3*time.Second)
		require.Equal(t, 1, c.led(1, 3))
	})
}

func TestALeaderWhoseDiskIsFarTheSlowestHandsOverOnce(t *testing.T) {
	for name, disks := range map[string]struct{ own, others, within time.Duration }{
		"slow beside quick ones":    {slowSync, 0, 2500 * time.Millisecond},
		"stalled beside quick ones": {2 * time.Minute, 0, 2500 * time.Millisecond},
		"stalled beside slow ones":  {2 * time.Minute, slowSync, 12 * slowSync},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, func(t *testing.T, c *cluster) {
				c.bootstrapped(1, 1, 2, 3)
				term := c.terms(1)[0]
				c.slowDisks(disks.own, 1)
				c.slowDisks(disks.others, 2, 3)
				inDoubt := make(chan int, 1)
				go func() { inDoubt <- c.stream(1, time.Minute) }()
				took := c.eventually("another node leads", func() bool { return c.status(2, 0).Leading || c.status(3, 0).Leading })
				require.Zero(t, <-inDoubt)
				require.Less(t, took, disks.within)
				require.Equal(t, term+1, c.terms(1)[0])
			})
		})
	}
}

func TestACandidateWaitsForTheDisksOfItsVoters(t *testing.T) {
	for name, slow := range map[string][]rpc.NodeID{"one": {2}, "the other": {3}, "both": {2, 3}} {
		t.Run(name, func(t *testing.T) {
			scenario(t, func(t *testing.T, c *cluster) {
				c.bootstrapped(1, 1, 2, 3)
				c.slowDisks(3*time.Second, slow...)
				c.stream(1, 5*time.Second)
				time.Sleep(6 * time.Second)
				term := c.terms(1)[0]
				c.crash(1)
				require.LessOrEqual(t, c.terms(1)[0], term+2)
			})
		})
	}
}
