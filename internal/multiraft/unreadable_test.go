package multiraft_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
