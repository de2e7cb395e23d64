package multiraft_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/vfs"
	"github.com/harborlight/tidemark/internal/vfs/vfstest"
)

// withTwoFiles gives group 0 the files 0-1 and 1-2, and then loses node 3.
func (c *cluster) withTwoFiles() {
	c.withShortMemory().bootstrapped(2, 1, 2, 3)
	for _, entry := range []string{"a", "b"} {
		c.write(0, entry)
		time.Sleep(time.Minute)
	}
	c.crash(3)
	time.Sleep(10 * time.Second)
}

func (n *node) pathOf(file string) string {
	names, _ := n.memory.List("groups/0")
	return "groups/0/" + names[0] + "/" + file
}

func (n *node) meetsDamageIn(file string) {
	require.NoError(n.c.t, n.memory.Corrupt(n.pathOf(file), 0))
	n.Repair(0)
}

// takesWrite reports whether group 0 takes an entry at once.
func (c *cluster) takesWrite(entry string) bool {
	_, err := c.leader(0).propose(0, entry)
	return err == nil
}

func TestTwoDamagedReplicasRepairEachOtherAndRefillAThird(t *testing.T) {
	scenario(t, func(t *testing.T, c *cluster) {
		c.withTwoFiles()
		c.nodes[1].meetsDamageIn("0-1")
		c.nodes[2].meetsDamageIn("1-2")
		c.gone.Store(3)
		c.start(4, vfstest.NewMemory())
		c.setTargetVoters(0, 1, 2, 4)
		require.Less(t, c.eventually("a write is taken", func() bool { return c.takesWrite("c") }), 10*time.Second)
		time.Sleep(20 * time.Minute)
		for id, n := range c.nodes {
			require.Equal(t, []string{"a", "b", "c"}, c.read(0, id))
			for file, want := range map[string]string{"0-1": "a", "1-2": "b"} {
				got, err := vfs.ReadFile(n.memory, n.pathOf(file))
				require.NoError(t, err)
				require.Equal(t, want, string(got), "on node %d", id)
			}
		}
	})
}

// Reads go on meeting the damage, and another group keeps the write-ahead log short of space.
func TestReplicasThatNobodyCanRepairGoOnServingAndKeepTheirLog(t *testing.T) {
	scenario(t, func(t *testing.T, c *cluster) {
		c.limits.WALBytes = 256 << 10
		c.withTwoFiles()
		want := []string{"a", "b", "c"}
		var unknown []string
		c.write(0, "c")
		for _, n := range c.nodes {
			n.meetsDamageIn("1-2")
		}
		for _, entry := range words("w", 600) {
			_, _ = c.leader(1).propose(1, strings.Repeat("x", 2<<10))
			switch _, err := c.leader(0).propose(0, entry); {
			case err == nil:
				want = append(want, entry)
			case errors.Is(err, multiraft.ErrUnknownOutcome):
				want, unknown = append(want, entry), append(unknown, entry)
			}
			for _, n := range c.nodes {
				n.Repair(multiraft.Group(0))
			}
			time.Sleep(time.Second)
		}
		require.Greater(t, len(want)-len(unknown), 540, "writes that were taken")
		stored := c.read(0, 1)
		want = slices.DeleteFunc(want, func(entry string) bool { return slices.Contains(unknown, entry) && !slices.Contains(stored, entry) })
		for _, id := range []rpc.NodeID{1, 2} {
			require.Equal(t, want, c.read(0, id))
		}
	})
}

func TestARepairThatFailedInAnOutageIsTriedAgainWhenAGoodCopyReturns(t *testing.T) {
	scenario(t, func(t *testing.T, c *cluster) {
		c.withTwoFiles()
		good := c.crash(2)
		damaged := c.nodes[1]
		damaged.meetsDamageIn("0-1")
		time.Sleep(time.Hour)
		c.start(2, good)
		require.Less(t, c.eventually("the file is repaired", func() bool {
			got, _ := vfs.ReadFile(damaged.memory, damaged.pathOf("0-1"))
			return string(got) == "a"
		}), 30*time.Second)
	})
}
