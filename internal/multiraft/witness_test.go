package multiraft_test

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/vfs/vfstest"
)

// load proposes an entry at every leader at each interval, or nothing if that is 0. Its result ends that, and
// returns the entries that were acknowledged.
func (c *cluster) load(interval time.Duration) (stop func() []string) {
	var mu sync.Mutex
	var acknowledged []string
	quit, done := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(done)
		for i := 0; interval > 0; i++ {
			select {
			case <-quit:
				return
			case <-time.After(interval):
			}
			c.mu.Lock()
			var nodes []*node
			for _, n := range c.nodes {
				nodes = append(nodes, n)
			}
			c.mu.Unlock()
			for _, n := range nodes {
				if s, _ := n.Status(0); s.Leading {
					entry := fmt.Sprint("load", n.id, "-", i)
					n.Propose(0, []byte(entry), func(_ any, err error) {
						mu.Lock()
						defer mu.Unlock()
						if err == nil {
							acknowledged = append(acknowledged, entry)
						}
					})
					n.Linger(0)
				}
			}
		}
	}()
	stop = sync.OnceValue(func() []string {
		close(quit)
		<-done
		mu.Lock()
		defer mu.Unlock()
		return slices.Clone(acknowledged)
	})
	c.t.Cleanup(func() { stop() })
	return stop
}

func (c *cluster) heal() {
	c.mu.Lock()
	defer c.mu.Unlock()
	clear(c.cut)
}

func (c *cluster) holds(id rpc.NodeID, want []string) bool {
	has := map[string]bool{}
	for _, entry := range c.entries(id) {
		has[entry] = true
	}
	return !slices.ContainsFunc(want, func(entry string) bool { return !has[entry] })
}

// rollback is a history in which some nodes leave, the rest go on, and one of those is rolled back.
type rollback struct {
	lagging, knowing []rpc.NodeID
	restored         rpc.NodeID
	leaves           string        // by "power" cut, by being "cut" off, or by going "deaf"
	load             time.Duration // between entries
	phase            time.Duration // of the departure, against the nodes' timers
	snapshot         time.Duration // after the departure
	restarts         bool          // the nodes that are up restart once more before the knowing ones return
}

// play returns "forked", "refused" if the old disk was turned away at once, or "waited".
func (h rollback) play(t *testing.T, c *cluster) string {
	all := slices.Sorted(slices.Values(slices.Concat(h.lagging, h.knowing, []rpc.NodeID{h.restored})))
	c.delay(2*time.Millisecond, all...)
	c.bootstrapped(1, all...).write(0, "before")
	time.Sleep(5*time.Second + h.phase)
	stop := c.load(h.load)
	time.Sleep(4*time.Second + min(h.snapshot, 0))
	var old *vfstest.Memory
	if h.snapshot < 0 {
		old = c.nodes[h.restored].memory.Crash(nil)
		time.Sleep(-h.snapshot)
	}
	disks := map[rpc.NodeID]*vfstest.Memory{}
	for _, id := range h.lagging {
		for _, other := range append(slices.Clone(h.knowing), h.restored) {
			c.cutLink(other, id)
			if h.leaves != "deaf" {
				c.cutLink(id, other)
			}
		}
		if h.leaves == "power" {
			disks[id] = c.crash(id)
		}
	}
	if h.snapshot >= 0 {
		time.Sleep(h.snapshot)
		old = c.nodes[h.restored].memory.Crash(nil)
	}
	time.Sleep(3 * time.Second)
	want := append(stop(), c.offer("after")...)
	require.Contains(t, want, "after")

	knowing := map[rpc.NodeID]*vfstest.Memory{}
	for _, id := range h.knowing {
		knowing[id] = c.crash(id)
	}
	c.crash(h.restored)
	c.heal()
	for id, disk := range disks {
		c.start(id, disk)
	}
	c.start(h.restored, old)
	if h.restarts {
		for _, id := range slices.Concat([]rpc.NodeID{h.restored}, h.lagging, []rpc.NodeID{h.restored}) {
			time.Sleep(5 * time.Second)
			c.start(id, c.crash(id))
		}
	}
	if len(c.offer("meanwhile")) > 0 || c.status(h.restored, 0).Serving {
		for id, disk := range knowing {
			c.start(id, disk)
			time.Sleep(time.Minute)
			require.NotZero(t, c.status(id, 0).HaltedAt, "node %d has not noticed the fork", id)
			require.True(t, c.holds(id, want), "node %d had the only copy of acknowledged entries", id)
		}
		return "forked"
	}
	refused := false
	select {
	case <-c.nodes[h.restored].done:
		refused = true
	default:
	}
	for id, disk := range knowing {
		c.start(id, disk)
	}
	outcome := "waited"
	if refused {
		// A server would now call with a new ID, and so tell the knowing nodes not to wait for the old one.
		outcome = "refused"
		for _, id := range h.lagging {
			c.cutLink(id, h.restored)
		}
		c.start(h.restored, c.crash(h.restored))
	}
	require.NotEmpty(t, c.offer("healed"))
	for _, id := range slices.Concat(h.lagging, h.knowing) {
		require.True(t, c.holds(id, want), "node %d lacks acknowledged entries", id)
	}
	return outcome
}

// The volume is saved well after the lagging node has left, so the disk itself shows that it went on without it.
func TestAVolumeSavedWhileANodeWasAwayLosesNothing(t *testing.T) {
	for _, h := range []rollback{
		{lagging: []rpc.NodeID{1}, restored: 2, knowing: []rpc.NodeID{3}},
		{lagging: []rpc.NodeID{3}, restored: 1, knowing: []rpc.NodeID{2}},
		{lagging: []rpc.NodeID{4, 5}, restored: 2, knowing: []rpc.NodeID{1, 3}},
	} {
		for _, h.leaves = range []string{"power", "cut", "deaf"} {
			for _, h.load = range []time.Duration{0, 20 * time.Millisecond} {
				for _, h.restarts = range []bool{false, true} {
					h.snapshot = 3 * time.Second
					t.Run(fmt.Sprint(h), func(t *testing.T) {
						h := h // The loops go on while this waits for its turn.
						scenario(t, func(t *testing.T, c *cluster) { require.Equal(t, "waited", h.play(t, c)) })
					})
				}
			}
		}
	}
}

// An idle node saves and reports on timers, and no phase of those may stretch the three seconds.
func TestThreeSecondsOfAbsenceShowOnAVolumeAtAnyPhase(t *testing.T) {
	h := rollback{lagging: []rpc.NodeID{3}, restored: 1, knowing: []rpc.NodeID{2}, leaves: "deaf", snapshot: 3 * time.Second}
	for h.phase = 0; h.phase < 1500*time.Millisecond; h.phase += 100 * time.Millisecond {
		t.Run(h.phase.String(), func(t *testing.T) {
			h := h
			scenario(t, func(t *testing.T, c *cluster) { require.Equal(t, "waited", h.play(t, c)) })
		})
	}
}

// The volume is saved just as the lagging node leaves, so it looks like that of a node which lost power with it.
// The two must therefore go on, which is a limit. play requires that the third then halts, and keeps what they lack.
func TestAVolumeSavedAsANodeLeftIsFoundOutWhenTheThirdReturns(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		h := rollback{lagging: []rpc.NodeID{1}, restored: 2, knowing: []rpc.NodeID{3}, leaves: "power", load: 20 * time.Millisecond}
		require.Equal(t, "forked", h.play(t, newCluster(t)))
	})
}

// plainCrashes are histories of plain crashes after which a majority runs. Node 3 never returns.
var plainCrashes = map[string]func(c *cluster){
	"one is dead and a second reboots": func(c *cluster) {
		c.crash(3)
		time.Sleep(10 * time.Second)
		c.start(2, c.crash(2))
	},
	"one is dead and the others reboot in turn": func(c *cluster) {
		c.crash(3)
		for i := range 8 {
			time.Sleep(time.Duration(i+1) * 700 * time.Millisecond)
			id := rpc.NodeID(1 + i%2)
			c.start(id, c.crash(id))
		}
	},
	"one is dead and the others are down for long, one after the other": func(c *cluster) {
		c.crash(3)
		time.Sleep(10 * time.Second)
		first := c.crash(2)
		time.Sleep(20 * time.Second)
		second := c.crash(1)
		c.start(2, first)
		time.Sleep(20 * time.Second)
		c.start(1, second)
	},
	"one is dead and the second reboots while the first has a stalled disk": func(c *cluster) {
		c.crash(3)
		time.Sleep(5 * time.Second)
		c.nodes[1].disk.Stall(time.Hour)
		time.Sleep(10 * time.Second)
		first, second := c.crash(1), c.crash(2)
		c.start(1, first)
		c.start(2, second)
	},
	"all lose power and one stays down":                func(c *cluster) { c.cutPower(0, 0) },
	"all lose power within a second":                   func(c *cluster) { c.cutPower(time.Second, 0) },
	"two lose power together and the third much later": func(c *cluster) { c.cutPower(0, 20*time.Second) },
}

// cutPower cuts the power of node 1, then of node 3, then of node 2, and starts 1 and 2.
func (c *cluster) cutPower(untilThird, untilSecond time.Duration) {
	first := c.crash(1)
	time.Sleep(untilThird)
	c.crash(3)
	time.Sleep(untilSecond)
	second := c.crash(2)
	c.start(1, first)
	c.start(2, second)
}

func goesOn(t *testing.T, c *cluster, load, phase time.Duration, history func(*cluster)) bool {
	c.delay(2*time.Millisecond, 1, 2, 3)
	c.bootstrapped(1, 1, 2, 3).write(0, "before")
	// The clusters of TestALiveMajorityGoesOnAfterPowerCuts are too young for any rule about time.
	time.Sleep(8*time.Second + phase)
	stop := c.load(load)
	time.Sleep(2 * time.Second)
	history(c)
	want := stop()
	if len(c.offer("after")) == 0 {
		return false
	}
	require.True(t, c.holds(1, want) && c.holds(2, want))
	return true
}

func TestPlainCrashesNeedNoOperator(t *testing.T) {
	for name, history := range plainCrashes {
		for _, load := range []time.Duration{0, 20 * time.Millisecond} {
			for phase := time.Duration(0); phase < 500*time.Millisecond; phase += 130 * time.Millisecond {
				t.Run(fmt.Sprint(name, " ", load, " ", phase), func(t *testing.T) {
					scenario(t, func(t *testing.T, c *cluster) { require.True(t, goesOn(t, c, load, phase, history)) })
				})
			}
		}
	}
}
