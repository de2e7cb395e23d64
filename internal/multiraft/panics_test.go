package multiraft_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/knownbug"
	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/vfs/vfstest"
)

const poison = "poison"

// A buggyList panics in one of its calls once it holds the poison, and then again when it is closed.
type buggyList struct {
	*list
	in string
}

func (l buggyList) strike(call string) {
	if call == l.in && slices.Contains(l.all(), poison) {
		panic("a bug in " + call)
	}
}

func (l buggyList) Apply(index uint64, entry []byte) (any, error) {
	if l.in == "Apply" && string(entry) == poison {
		_, _ = l.list.Apply(index, []byte("half-done"))
	}
	defer l.strike("Apply")
	return l.list.Apply(index, entry)
}

func (l buggyList) Capture() func() (multiraft.Snapshot, error) {
	l.strike("Capture")
	write := l.list.Capture()
	return func() (multiraft.Snapshot, error) {
		l.strike("write")
		return write()
	}
}

func (l buggyList) Close() { l.strike(l.in) }

// plantBug concerns group 0 of some nodes, from their next start.
func (c *cluster) plantBug(in string, nodes ...rpc.NodeID) {
	c.decorate = func(id rpc.NodeID, g multiraft.Group, l *list) multiraft.StateMachine {
		if g != 0 || !slices.Contains(nodes, id) {
			return l
		}
		buggy := buggyList{l, in}
		buggy.strike("Open")
		return buggy
	}
}

func TestAPanicInAMachineHaltsOnlyItsGroupAndLosesNothing(t *testing.T) {
	all := []rpc.NodeID{1, 2, 3}
	for _, call := range []string{"Apply", "Capture", "write", "Open"} {
		t.Run(call, func(t *testing.T) {
			scenario(t, func(t *testing.T, c *cluster) {
				restart := func() {
					for _, id := range all {
						c.start(id, c.crash(id))
					}
				}
				c.plantBug(call, all...)
				c.bootstrapped(2, all...).write(0, "a")
				_, _ = c.leader(0).propose(0, poison)
				time.Sleep(time.Second)
				for _, id := range all {
					_ = c.nodes[id].Export(t.Context(), 0, func([]byte, []multiraft.ExportedFile) error { return nil })
				}
				if call == "Open" || call == "Apply" {
					restart()
				}
				c.write(1, "neighbour")
				for _, id := range all {
					c.eventually("the replica halts", func() bool { return c.status(id, 0).HaltedAt != 0 })
					require.False(t, c.status(id, 0).Serving)
					require.Equal(t, []string{"neighbour"}, c.read(1, id))
				}

				c.decorate = nil
				restart()
				for _, id := range all {
					require.Equal(t, []string{"a", poison}, c.read(0, id), "in a release without the bug")
				}
			})
		})
	}
}

func TestAReplicaThatAlonePanicsDoesNotDrift(t *testing.T) {
	scenario(t, func(t *testing.T, c *cluster) {
		c.plantBug("Apply", 3)
		c.bootstrapped(1, 1, 2, 3).write(0, "a", poison, "b")
		require.Equal(t, []string{"a", poison, "b"}, c.read(0, 3))
	})
}

// writeBesideHalted halts group 0 everywhere after some entries, and sends group 1 so many, of which 64 would fill the log.
// writeBesideHalted has a bug in one call halt group 0, whose snapshots have the first so many of its entries.
func (c *cluster) writeBesideHalted(in string, entries []string, saved, others int) {
	c.plantBug(in, 1, 2, 3)
	c.limits.WALBytes, c.limits.SegmentBytes = 16<<20, 1<<20
	c.bootstrapped(2, 1, 2, 3)
	if saved > 0 {
		c.write(0, entries[:saved]...)
		time.Sleep(time.Second)
		for _, n := range c.nodes {
			require.NoError(c.t, n.Export(c.t.Context(), 0, func([]byte, []multiraft.ExportedFile) error { return nil }))
		}
	}
	c.write(0, entries[saved:]...)
	_, _ = c.leader(0).propose(0, poison)
	for range others {
		_, err := c.leader(1).propose(1, strings.Repeat(" ", 256<<10))
		require.NoError(c.t, err, "a write beside a halted group")
		time.Sleep(time.Second)
	}
}

func TestOtherGroupsGoOnWritingHoweverLongOneIsHalted(t *testing.T) {
	// The power is cut before, while and after the entries are first carried forward.
	for _, others := range []int{30, 32, 33, 34, 100} {
		t.Run(fmt.Sprint(others), func(t *testing.T) {
			scenario(t, func(t *testing.T, c *cluster) {
				entries := words(strings.Repeat("x", 4<<10), 100)
				c.writeBesideHalted("Apply", entries, 0, others)
				c.requireAllAfterAPowerCut(entries)
			})
		})
	}
}

func TestOtherGroupsGoOnWritingBesideAHaltedOneWithALargeLog(t *testing.T) {
	// The power is cut before and after it is salvaged, with and without an earlier snapshot.
	for _, others := range []int{27, 28, 30, 31, 32, 33, 100, 101} {
		for _, size := range []int{4 << 10, 600 << 10} {
			t.Run(fmt.Sprint(others, "/", size), func(t *testing.T) {
				scenario(t, func(t *testing.T, c *cluster) {
					entries := words(strings.Repeat("x", size), 2+(600<<10)/size)
					c.writeBesideHalted("Apply", entries, others%2, others)
					c.requireAllAfterAPowerCut(entries)
				})
			})
		}
	}
}

func TestOtherGroupsGoOnWritingBesideALargeLogThatCannotBeSaved(t *testing.T) {
	if knownbug.Open(t, "A44", "beside a halted group") {
		return
	}
	scenario(t, func(t *testing.T, c *cluster) {
		c.writeBesideHalted("Capture", []string{strings.Repeat("x", 600<<10)}, 0, 100)
	})
}

func (c *cluster) requireAllAfterAPowerCut(entries []string) {
	c.decorate = nil
	for id, disk := range map[rpc.NodeID]*vfstest.Memory{1: c.crash(1), 2: c.crash(2), 3: c.crash(3)} {
		c.start(id, disk)
	}
	for id := range c.nodes {
		require.True(c.t, slices.Equal(append(entries, poison), c.read(0, id)), "node %d has other entries", id)
	}
}
