package multiraft_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/multiraft/quorum"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/vfs"
)

func TestReplicasHaltAtAnEntryThatTheyCannotApplyAndKeepTheirLog(t *testing.T) {
	scenario(t, func(t *testing.T, c *cluster) {
		all := []rpc.NodeID{1, 2, 3}
		c.outdated = all
		c.limits.WALBytes, c.limits.SegmentBytes = 256<<10, 16<<10
		c.bootstrapped(2, all...).write(0, "a")
		_, err := c.leader(0).propose(0, novelEntry)
		require.ErrorIs(t, err, multiraft.ErrUnknownOutcome)

		for _, id := range all {
			status := c.status(id, 0)
			require.False(t, status.Serving)
			require.Equal(t, status.Applied+1, status.HaltedAt)
			require.Zero(t, c.nodes[id].Positions([]multiraft.Group{0})[0].Applied)
			require.ErrorIs(t, c.nodes[id].WaitApplied(t.Context(), 0, quorum.ReadIndex{Index: 1}), multiraft.ErrNoReplica)
			require.Error(t, c.nodes[id].Export(t.Context(), 0, func([]byte, []multiraft.ExportedFile) error { return nil }))
		}
		c.write(1, "other groups go on")

		// The other group fills the write-ahead log, whose first segment has the only copy of "a".
		for range 100 {
			_, _ = c.leader(1).propose(1, strings.Repeat("x", 4<<10))
			time.Sleep(50 * time.Millisecond)
		}
		c.outdated = nil
		for _, id := range all {
			c.start(id, c.crash(id))
		}
		require.Equal(t, []string{"a", novelEntry}, c.read(0, 1))
	})
}

func TestAHaltedReplicaServesAgainFromTheSnapshotOfOneThatIsNot(t *testing.T) {
	scenario(t, func(t *testing.T, c *cluster) {
		c.outdated = []rpc.NodeID{3}
		c.bootstrapped(1, 1, 2, 3).write(0, "a", novelEntry, "b")
		require.Equal(t, []string{"a", novelEntry, "b"}, c.read(0, 3))
		require.Zero(t, c.status(3, 0).HaltedAt)
	})
}

func TestASnapshotOfAnotherReleaseIsNotTakenForADamagedOne(t *testing.T) {
	scenario(t, func(t *testing.T, c *cluster) {
		c.bootstrapped(1, 1).write(0, novelFile)
		require.NoError(t, c.nodes[1].Export(t.Context(), 0, func([]byte, []multiraft.ExportedFile) error { return nil }))
		memory := c.crash(1)
		n := c.start(1, memory)
		time.Sleep(10 * time.Second)
		_, err := vfs.ReadFile(memory, "groups/0/0/0-1")
		require.NoError(t, err)
		<-n.done
		require.ErrorIs(t, n.err, codec.ErrVersion)
	})
}

func TestALogThatIsOverwrittenFromItsStartIsNotTakenForANewOne(t *testing.T) {
	scenario(t, func(t *testing.T, c *cluster) {
		c.bootstrapped(1, 1).write(0, "a")
		memory := c.crash(1)
		const segment = "wal/0000000000000000.wal"
		require.NoError(t, vfs.WriteFile(memory, segment, []byte("rubbish")))

		_, err := multiraft.Open(multiraft.Config{Self: 1, FS: memory, Network: &node{}})
		require.ErrorIs(t, err, multiraft.ErrDamaged)
		left, err := vfs.ReadFile(memory, segment)
		require.NoError(t, err)
		require.Equal(t, "rubbish", string(left))
	})
}
