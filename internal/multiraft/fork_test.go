package multiraft_test

import (
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/rpc"
)

// offer proposes entries at whichever node leads after ten seconds, and returns those that were acknowledged.
func (c *cluster) offer(entries ...string) (acknowledged []string) {
	time.Sleep(10 * time.Second)
	for id, n := range c.nodes {
		if !c.status(id, 0).Leading {
			continue
		}
		for _, entry := range entries {
			if _, err := n.propose(0, entry); err == nil {
				acknowledged = append(acknowledged, entry)
			}
		}
	}
	time.Sleep(2 * time.Second)
	return acknowledged
}

func (c *cluster) entries(id rpc.NodeID) []string {
	if l, ok := c.nodes[id].lists.Load(multiraft.Group(0)); ok {
		return l.(*list).all()
	}
	return nil
}

func (c *cluster) describe(id rpc.NodeID) string {
	s, entries := c.status(id, 0), c.entries(id)
	return fmt.Sprintf("node %d: term %d, commit %d, serving %v, halted at %d, %d entries %v",
		id, s.Term, s.Commit, s.Serving, s.HaltedAt, len(entries), entries[:min(len(entries), 7)])
}

// limitTraffic makes a node deaf after a megabyte, as a flood of messages would keep the test from ending.
func limitTraffic(n *node) (flooded func() bool) {
	var bytes atomic.Int64
	flooded = func() bool { return bytes.Load() > 1<<20 }
	for method, receive := range n.handlers.Range {
		n.handlers.Store(method, func(from rpc.NodeID, body []byte) {
			if bytes.Add(int64(len(body))); !flooded() {
				receive.(func(rpc.NodeID, []byte))(from, body)
			}
		})
	}
	return flooded
}

// One node lags, and the other two acknowledge entries. One of those returns with an old disk while the other is
// down, and then that one returns too. The group may wait for it, or go on and lose entries as guarantee 6 admits.
// But replicas that serve must never differ, and a loss must halt a replica, so that somebody hears of it.
func TestAnOldDiskDoesNotForkTheLogUnnoticed(t *testing.T) {
	for _, roles := range [][3]rpc.NodeID{{1, 2, 3}, {1, 3, 2}, {2, 1, 3}, {2, 3, 1}, {3, 1, 2}, {3, 2, 1}} {
		for _, v := range []struct {
			name             string
			after, meanwhile int
			restarts         bool
		}{{"longer", 3, 5, false}, {"shorter", 20, 2, false}, {"overtakes", 3, 50, true}} {
			lagging, restored, knowing := roles[0], roles[1], roles[2]
			t.Run(fmt.Sprintf("%d%d%d %s", lagging, restored, knowing, v.name), func(t *testing.T) {
				scenario(t, func(t *testing.T, c *cluster) {
					c.delay(5*time.Millisecond, 1, 2, 3)
					c.bootstrapped(1, 1, 2, 3).write(0, "before")
					time.Sleep(2 * time.Second)
					old := c.nodes[restored].memory.Crash(nil)
					laggingDisk := c.crash(lagging)
					want := append([]string{"before"}, c.offer(words("after", v.after)...)...)
					require.Len(t, want, 1+v.after)
					t.Log("first branch: ", c.describe(knowing))

					knowingDisk, _ := c.crash(knowing), c.crash(restored)
					c.start(restored, old)
					c.start(lagging, laggingDisk)
					want = append(want, c.offer(words("meanwhile", v.meanwhile)...)...)
					t.Log("second branch:", c.describe(lagging))
					if v.restarts {
						// Its sync sequence number is now past the one that is remembered, so nobody ever objects.
						c.start(restored, c.crash(restored))
					}

					flooded := limitTraffic(c.start(knowing, knowingDisk))
					for began := time.Now(); time.Since(began) < 5*time.Second; time.Sleep(time.Millisecond) {
						if c.status(lagging, 0).Serving && c.status(knowing, 0).Serving {
							a, b := c.entries(lagging), c.entries(knowing)
							if both := min(len(a), len(b)); !slices.Equal(a[:both], b[:both]) {
								t.Errorf("replicas that serve differ after %v", time.Since(began))
								break
							}
						}
					}
					want = append(want, c.offer("healed")...)
					time.Sleep(time.Minute)
					halted := false
					for _, id := range slices.Sorted(maps.Keys(c.nodes)) {
						t.Log("in the end:   ", c.describe(id))
						halted = halted || c.status(id, 0).HaltedAt != 0
					}
					require.False(t, flooded(), "the same entries are sent and refused without end")
					if !halted {
						require.Contains(t, want, "healed", "the group is down, and no replica says why")
						require.True(t, slices.Equal(want, c.entries(lagging)) && slices.Equal(want, c.entries(knowing)),
							"acknowledged entries are missing, and no replica has halted")
					}
				})
			})
		}
	}
}

// Two of three replicas run, each with the disk that it last wrote. That is a live majority, and it must go on.
func TestALiveMajorityGoesOnAfterPowerCuts(t *testing.T) {
	for name, cut := range map[string][]rpc.NodeID{"one is dead and a second reboots": {2}, "all lose power and one stays down": {1, 2}} {
		t.Run(name, func(t *testing.T) {
			scenario(t, func(t *testing.T, c *cluster) {
				c.bootstrapped(1, 1, 2, 3).write(0, "a")
				c.crash(3)
				for _, id := range cut {
					c.start(id, c.crash(id))
				}
				require.Equal(t, []string{"b"}, c.offer("b"))
				require.Equal(t, []string{"a", "b"}, c.read(0, 2))
			})
		})
	}
}

// The side that went on has trimmed its log past the fork, so the returning node is offered a snapshot.
func TestASnapshotDoesNotHideAFork(t *testing.T) {
	scenario(t, func(t *testing.T, c *cluster) {
		const lagging, restored, knowing = 1, 2, 3
		c.withShortMemory().limits.SegmentBytes = 1 << 10
		c.bootstrapped(1, 1, 2, 3).write(0, "before")
		time.Sleep(2 * time.Second)
		old, laggingDisk := c.nodes[restored].memory.Crash(nil), c.crash(lagging)
		require.NotEmpty(t, c.offer("after"))
		knowingDisk, _ := c.crash(knowing), c.crash(restored)
		c.start(restored, old)
		c.start(lagging, laggingDisk)
		for _, entry := range words("meanwhile", 5) {
			require.NotEmpty(t, c.offer(words(entry, 20)...))
		}
		c.start(restored, c.crash(restored))
		c.start(knowing, knowingDisk)
		time.Sleep(time.Minute)
		require.Contains(t, c.entries(knowing), "after", "the only copy of an acknowledged entry was overwritten")
		require.NotZero(t, c.status(knowing, 0).HaltedAt)
	})
}
