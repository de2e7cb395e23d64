package multiraft_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/vfs/vfstest"
)

func TestAReplicaWhoseManifestCannotBeReadIsCopiedAgain(t *testing.T) {
	scenario(t, func(t *testing.T, c *cluster) {
		c.withShortMemory().bootstrapped(1, 1, 2, 3).write(0, "a")
		time.Sleep(30 * time.Second)
		memory := c.crash(3)
		c.unreadable.Store(new("groups/0/manifest"))
		c.start(3, memory)
		c.eventually("the replica serves", func() bool { return c.status(3, 0).Serving })
		require.Equal(t, []string{"a"}, c.read(0, 3))
	})
}

func TestALogThatCannotBeReadCountsAsDamaged(t *testing.T) {
	scenario(t, func(t *testing.T, c *cluster) {
		c.bootstrapped(1, 1, 2, 3).write(0, "a")
		memory := c.crash(3)
		c.unreadable.Store(new("wal/"))
		_, err := multiraft.Open(multiraft.Config{Self: 3, FS: fileLimitFS{memory, c}})
		require.ErrorIs(t, err, multiraft.ErrDamaged)
	})
}

// Replicas take turns if the node's limit held up their last snapshots, and they have got no further since.
func TestASnapshotWhoseSourceHangsMakesWay(t *testing.T) {
	scenario(t, func(t *testing.T, c *cluster) {
		c.limits.SnapshotBytesPerSecond, c.limits.MessageBytes = 10<<10, 1<<10
		c.withShortMemory().bootstrapped(2, 1, 2, 3)
		leaveBehind := func() {
			c.cutLink(1, 3)
			c.cutLink(2, 3)
			time.Sleep(10 * time.Second)
			c.write(0, strings.Repeat("x", 20<<10))
			c.write(1, strings.Repeat("x", 20<<10))
			time.Sleep(time.Minute)
		}
		reconnect := func() {
			c.mu.Lock()
			defer c.mu.Unlock()
			clear(c.cut)
		}
		caughtUp := func(g multiraft.Group) bool { return c.status(3, g).Applied == c.status(1, g).Applied }
		leaveBehind()
		reconnect()
		c.eventually("both have caught up", func() bool { return caughtUp(0) && caughtUp(1) })

		leaveBehind()
		c.hangsBesides.Store(c.nodes[3].disk)
		reconnect()
		c.eventually("one has caught up", func() bool { return caughtUp(0) || caughtUp(1) })
		require.False(t, caughtUp(0) && caughtUp(1), "the other's source hangs")

		waiting := multiraft.Group(0)
		if caughtUp(0) {
			waiting = 1
		}
		source, applied := c.leader(waiting), c.status(1, waiting).Applied
		source.disk.Stall(time.Hour)
		c.eventually("the other has caught up from its new leader", func() bool { return c.status(3, waiting).Applied >= applied })
	})
}

// One read hangs on the leader, whose disk works otherwise.
func TestAReplicaCatchesUpThoughOneReadHangsOnItsLeader(t *testing.T) {
	scenario(t, func(t *testing.T, c *cluster) {
		c.withShortMemory().bootstrapped(1, 1, 2, 3)
		c.cutLink(1, 3)
		c.cutLink(2, 3)
		time.Sleep(10 * time.Second)
		c.write(0, strings.Repeat("x", 20<<10))
		time.Sleep(time.Minute)
		c.hangsBesides.Store(c.nodes[3].disk)
		c.mu.Lock()
		clear(c.cut)
		c.mu.Unlock()
		time.Sleep(5 * time.Minute)
		c.eventually("it has caught up", func() bool { return c.status(3, 0).Applied == c.status(1, 0).Applied })
	})
}

// withSavedEntry gives group 0 a snapshot with a file, and returns its leader.
func (c *cluster) withSavedEntry() *node {
	c.write(0, "a")
	time.Sleep(time.Minute)
	return c.leader(0)
}

func TestANewReplicaIsFilledByAFollowerIfEveryReadHangsOnTheLeader(t *testing.T) {
	scenario(t, func(t *testing.T, c *cluster) {
		c.withShortMemory().bootstrapped(2, 1, 2)
		c.start(3, vfstest.NewMemory())
		c.setTargetVoters(1, 1, 2, 3) // So it hears from both.
		c.setTargetVoters(0, 1, 2)
		leader := c.withSavedEntry()
		c.hangsFor = time.Hour
		c.hangsOn.Store(leader.disk)
		c.setTargetVoters(0, 1, 2, 3)
		c.eventually("the new replica votes", func() bool { return len(c.status(3, 0).Voters) == 3 })
		require.Equal(t, []string{"a"}, c.read(0, 3))
		require.EqualValues(t, 1, c.hungReads.Load())
		require.Same(t, leader, c.leader(0))
	})
}

// Each hung read keeps one of the leader's six workers.
func TestHungReadsDoNotPileUpOnAnOnlySource(t *testing.T) {
	scenario(t, func(t *testing.T, c *cluster) {
		c.hangsFor = 10 * time.Minute
		c.hangsOn.Store(c.withShortMemory().bootstrapped(1, 1).withSavedEntry().disk)
		c.start(2, vfstest.NewMemory())
		c.setTargetVoters(0, 1, 2)
		time.Sleep(9*time.Minute + 30*time.Second)
		require.EqualValues(t, 2, c.hungReads.Load())
		c.hangsOn.Store(nil)
		c.eventually("the new replica votes", func() bool { return len(c.status(2, 0).Voters) == 2 })
	})
}

func TestASourceThatIsOnlySlowGetsDone(t *testing.T) {
	scenario(t, func(t *testing.T, c *cluster) {
		c.hangsFor = 100 * time.Second
		c.hangsOn.Store(c.withShortMemory().bootstrapped(1, 1).withSavedEntry().disk)
		c.start(2, vfstest.NewMemory())
		c.setTargetVoters(0, 1, 2)
		time.Sleep(3 * time.Minute)
		c.eventually("the new replica votes", func() bool { return len(c.status(2, 0).Voters) == 2 })
	})
}

// The leader's log is written as ever, so its disk does not count as stalled.
func TestANewReplicaIsFilledThoughItsSnapshotIsNeverWrittenOnTheLeader(t *testing.T) {
	scenario(t, func(t *testing.T, c *cluster) {
		c.writeHangsOn.Store(c.withShortMemory().bootstrapped(1, 1, 2, 3).withSavedEntry().disk)
		c.start(4, vfstest.NewMemory())
		c.setTargetVoters(0, c.leader(0).id, c.leader(0).id%3+1, 4)
		time.Sleep(10 * time.Minute)
		c.eventually("the new replica votes", func() bool { return slices.Contains(c.status(4, 0).Voters, 4) })
	})
}

func TestAReplicaCatchesUpThoughItsSnapshotIsNeverWrittenOnTheLeader(t *testing.T) {
	scenario(t, func(t *testing.T, c *cluster) {
		c.withShortMemory().bootstrapped(1, 1, 2, 3)
		c.cutLink(1, 3)
		c.cutLink(2, 3)
		time.Sleep(10 * time.Second)
		c.write(0, strings.Repeat("x", 20<<10))
		time.Sleep(time.Minute)
		leader := c.leader(0)
		c.writeHangsOn.Store(leader.disk)
		c.write(0, "a")
		c.mu.Lock()
		clear(c.cut)
		c.mu.Unlock()
		c.eventually("it has caught up", func() bool { return c.status(3, 0).Applied == c.status(leader.id, 0).Applied })
		require.Nil(t, c.writeHangsOn.Load(), "a write has hung")
		require.Equal(t, c.read(0, leader.id), c.read(0, 3))
	})
}

func TestANewReplicaIsFilledThoughEverySnapshotIsSlowToWrite(t *testing.T) {
	scenario(t, func(t *testing.T, c *cluster) {
		c.withShortMemory().bootstrapped(2, 1, 2)
		c.start(3, vfstest.NewMemory())
		c.setTargetVoters(1, 1, 2, 3) // So it hears from both.
		c.setTargetVoters(0, 1, 2)
		c.withSavedEntry()
		c.slowWrites.Store(true)
		c.setTargetVoters(0, 1, 2, 3)
		time.Sleep(10 * time.Minute)
		c.eventually("the new replica votes", func() bool { return len(c.status(3, 0).Voters) == 3 })
		require.Equal(t, []string{"a"}, c.read(0, 3))
	})
}

// Each of the first two leaves a hung read behind, which is as many as the leader puts up with.
func TestReplicasAreStillFilledByFollowersOnceTwoReadsHangOnTheLeader(t *testing.T) {
	scenario(t, func(t *testing.T, c *cluster) {
		c.withShortMemory().bootstrapped(2, 1, 2)
		for id := rpc.NodeID(3); id <= 5; id++ {
			c.start(id, vfstest.NewMemory())
		}
		c.setTargetVoters(1, 1, 2, 3, 4, 5) // So each hears from all.
		voters := []rpc.NodeID{1, 2}
		c.setTargetVoters(0, voters...)
		leader := c.withSavedEntry()
		c.hangsFor = time.Hour
		c.hangsOn.Store(leader.disk)
		for id := rpc.NodeID(3); id <= 5; id++ {
			voters = append(voters, id)
			c.setTargetVoters(0, voters...)
			c.eventually("replica "+id.String()+" votes", func() bool { return slices.Contains(c.status(id, 0).Voters, id) })
			require.Equal(t, []string{"a"}, c.read(0, id))
		}
		require.EqualValues(t, 2, c.hungReads.Load())
		require.Same(t, leader, c.leader(0))
	})
}

// Node 1 is the only source of as many groups as a node receives at once. By now each would wait for it a quarter of an hour more.
func TestTransfersThatHangKeepNoneFromASourceThatWorks(t *testing.T) {
	scenario(t, func(t *testing.T, c *cluster) {
		const healthy = 8
		c.withShortMemory().bootstrapped(healthy, 1)
		require.NoError(t, c.start(3, vfstest.NewMemory()).Bootstrap(healthy, []rpc.NodeID{3}))
		for g := range multiraft.Group(healthy + 1) {
			c.write(g, "a")
		}
		time.Sleep(time.Minute)
		c.hangsFor = time.Hour
		c.hangsOn.Store(c.nodes[1].disk)
		c.start(2, vfstest.NewMemory())
		for g := range multiraft.Group(healthy) {
			c.setTargetVoters(g, 1, 2)
		}
		time.Sleep(17 * time.Minute)
		c.hangsOn.Store(nil) // The reads that hang already keep all the workers.
		c.setTargetVoters(healthy, 3, 2)
		c.eventually("the new replica votes", func() bool { return len(c.status(2, healthy).Voters) == 2 })
		require.Equal(t, []string{"a"}, c.read(healthy, 2))
	})
}

// Node 1 hangs as above. Node 3 never finishes the snapshot of one group, and could send that of another.
func TestTransfersThatHangKeepNoneFromASourceThatHangsForOneGroup(t *testing.T) {
	scenario(t, func(t *testing.T, c *cluster) {
		const stuck, healthy = 8, 9
		c.withShortMemory().bootstrapped(stuck, 1)
		other := c.start(3, vfstest.NewMemory())
		require.NoError(t, other.Bootstrap(stuck, []rpc.NodeID{3}))
		require.NoError(t, other.Bootstrap(healthy, []rpc.NodeID{3}))
		for g := range multiraft.Group(healthy + 1) {
			c.write(g, "a")
		}
		time.Sleep(time.Minute)
		c.hangsFor = time.Hour
		c.hangsOn.Store(c.nodes[1].disk)
		c.start(2, vfstest.NewMemory())
		for g := range multiraft.Group(stuck) {
			c.setTargetVoters(g, 1, 2)
		}
		time.Sleep(17 * time.Minute)
		c.hangsOn.Store(nil)
		c.writeHangsOn.Store(c.nodes[3].disk)
		c.setTargetVoters(stuck, 3, 2)
		time.Sleep(time.Minute)
		require.Len(t, c.status(3, stuck).Voters, 1)
		c.setTargetVoters(healthy, 3, 2)
		c.eventually("the new replica votes", func() bool { return len(c.status(2, healthy).Voters) == 2 })
		require.Equal(t, []string{"a"}, c.read(healthy, 2))
	})
}
