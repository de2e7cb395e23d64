package multiraft_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/knownbug"
	"github.com/harborlight/tidemark/internal/multiraft"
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
	if knownbug.Open(t, "L47", "waited in vain until it has caught up") {
		return
	}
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
