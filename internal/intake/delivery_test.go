package intake_test

import (
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/intake/forward"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/tenant"
)

type traffic struct{ messages, bytes int64 }

func (c *cluster) traffic() (sum traffic) {
	for _, n := range c.nodes {
		sum.messages += n.messages.Load()
		sum.bytes += n.bytes.Load()
	}
	return sum
}

// crowd posts many requests, a millisecond apart, and returns their answers.
func (c *cluster) crowd(count int, post func(i int) response) (answers []response) {
	done := make(chan response)
	for i := range count {
		go func() { done <- post(i) }()
		time.Sleep(time.Millisecond)
	}
	for range count {
		answers = append(answers, <-done)
	}
	return answers
}

func TestKnownSeriesTravelAsHashesAndALoneRequestAtOnce(t *testing.T) {
	simulateBothWays(t, func(t *testing.T, c *cluster) {
		c.post("team", hosts("up", 0, 600, time.Now(), math.Pi)).is(t, 204, "")
		before := c.traffic()
		r := c.post("team", hosts("up", 0, 600, time.Now(), math.E)).is(t, 204, "")
		require.Less(t, c.traffic().bytes-before.bytes, int64(600*27))
		require.Equal(t, commitTime, r.took)
	})
}

// Nodes that restart have the catalog that they last saved, in which a deleted tenant may still live.
func TestAWriteIsRefusedWhileOnlyItsPartitionsKnowThatTheTenantIsDeleted(t *testing.T) {
	simulateBothWays(t, func(t *testing.T, c *cluster) {
		const deletedAt = 5
		c.post("team", hosts("up", 0, 60, time.Now(), 1)).is(t, 204, "")
		for p, leader := range c.leaders {
			replica, _ := c.nodes[leader-1].set.Get(model.Partition(p))
			require.NoError(t, replica.DeleteTenant(t.Context(), "team", deletedAt))
		}
		c.post("team", hosts("up", 0, 60, time.Now(), 2)).is(t, 503, "has been deleted")

		c.change(func() {
			later := *c.tenants["team"]
			later.Generation = deletedAt
			c.tenants["team"] = &later
		})
		c.post("team", hosts("up", 0, 60, time.Now(), 3)).is(t, 204, "")
		c.expect("team", 60, 3)
	})
}

func TestRequestsShareMessages(t *testing.T) {
	simulateBothWays(t, func(t *testing.T, c *cluster) {
		c.post("team", hosts("up", 0, 60, time.Now(), 1)).is(t, 204, "")
		before := c.traffic()
		for _, r := range c.crowd(400, func(int) response { return c.post("team", hosts("up", 0, 60, time.Now(), 1)) }) {
			require.LessOrEqual(t, r.is(t, 204, "").took, 50*time.Millisecond)
		}
		require.Less(t, c.traffic().messages-before.messages, int64(100))
	})
}

func TestOnABusyNodeLabelsShareMessagesToo(t *testing.T) {
	simulateBothWays(t, func(t *testing.T, c *cluster) {
		const requests, each = 1000, 8
		c.configure("team", func(s *tenant.Settings) { s.MaxSeries, s.MaxNewSeriesPerSecond = 0, 0 })
		for _, n := range c.nodes {
			n.delay.Store(int64(300 * time.Millisecond))
		}
		for _, r := range c.crowd(requests, func(i int) response { return c.post("team", hosts("up", i*each, (i+1)*each, time.Now(), 1)) }) {
			r.is(t, 204, "")
		}
		require.Less(t, c.traffic().messages, int64(requests/3))
		c.expect("team", requests*each, 1)
	})
}

func TestAFewSendersThatWaitForTheirAnswersDoNotWaitForTheFlushInterval(t *testing.T) {
	simulateBothWays(t, func(t *testing.T, c *cluster) {
		const senders, each = 8, 200
		c.post("team", hosts("up", 0, 60, time.Now(), 1)).is(t, 204, "")
		began := time.Now()
		c.crowd(senders, func(i int) (last response) {
			for range each {
				time.Sleep(time.Duration(i) * 100 * time.Microsecond)
				last = c.post("team", hosts("up", 0, 60, time.Now(), 1))
			}
			return last
		})
		require.Less(t, time.Since(began)/each, 2*commitTime)
	})
}

func TestABusyNodeSendsFewerMessages(t *testing.T) {
	simulateBothWays(t, func(t *testing.T, c *cluster) {
		post := func(int) response { return c.post("team", hosts("up", 0, 30, time.Now(), 1)) }
		messages := func(requests int) int64 {
			before := c.traffic()
			c.crowd(requests, post)
			const edges = 2 // the first request goes alone, and the last flush is not full
			return c.traffic().messages - before.messages - int64(edges*len(c.nodes))
		}
		messages(2000)
		crowded := messages(800)
		time.Sleep(time.Minute)
		require.InEpsilon(t, 24.0/16, float64(messages(800))/float64(crowded), 0.2)
	})
}

func TestABurstOfSeriesEntersTheLogsByDegrees(t *testing.T) {
	simulateBothWays(t, func(t *testing.T, c *cluster) {
		const requests, each = 16, 3000
		c.configure("burst", func(s *tenant.Settings) { s.MaxSeries, s.MaxNewSeriesPerSecond = 0, 0 })
		c.post("burst", hosts("first", 0, 60, time.Now(), 1)).is(t, 204, "")
		before := map[time.Time]int{} // the series there were as each round began
		c.change(func() {
			c.onCommit = func(model.Partition) {
				if _, seen := before[time.Now()]; !seen {
					for _, r := range c.nodes[0].set.All() {
						before[time.Now()] += r.Shard().Active("burst")
					}
				}
			}
		})
		for _, r := range c.crowd(requests, func(i int) response { return c.post("burst", hosts("up", i*each, (i+1)*each, time.Now(), 1)) }) {
			r.is(t, 204, "")
		}
		counts := append(slices.Sorted(maps.Values(before)), 60+requests*each)
		for i := range len(counts) - 1 {
			require.Less(t, counts[i+1]-counts[i], 25_000)
		}
		require.Len(t, c.stored("burst"), 60+requests*each)
	})
}

func TestASeriesForgottenOnTheWayIsNotAcknowledgedShort(t *testing.T) {
	simulateBothWays(t, func(t *testing.T, c *cluster) {
		c.post("team", hosts("up", 0, 60, time.Now(), 1)).is(t, 204, "")
		forgot := map[model.Partition]bool{}
		c.change(func() {
			c.onCommit = func(p model.Partition) {
				for _, n := range c.nodes {
					if replica, _ := n.set.Get(p); !forgot[p] {
						replica.Shard().Forget(time.Now().Add(time.Hour).UnixMilli())
					}
				}
				forgot[p] = true
			}
		})
		c.post("team", hosts("up", 0, 60, time.Now(), 2)).is(t, 204, "")
		c.expect("team", 60, 1, 2)
	})
}

// elect moves the partitions that one node leads to another.
func (c *cluster) elect(from, to rpc.NodeID) {
	c.change(func() {
		for p, leader := range c.leaders {
			if leader == from {
				c.leaders[p] = to
			}
		}
	})
}

func TestAFailoverRefusesNoWrite(t *testing.T) {
	const election = 2 * time.Second
	for name, fail := range map[string]func(*node){
		"killed": func(n *node) { n.Close() },
		"paused": func(n *node) { n.paused.Store(true) },
	} {
		t.Run(name, func(t *testing.T) {
			simulateBothWays(t, func(t *testing.T, c *cluster) {
				began := time.Now()
				fail(c.nodes[1])
				time.AfterFunc(election, func() { c.elect(2, 3) })
				for _, r := range c.crowd(100, func(i int) response { return c.post("team", hosts("up", 20*i, 20*i+20, time.Now(), 1)) }) {
					r.is(t, 204, "")
				}
				require.Less(t, time.Since(began), election+time.Second)
				c.expect("team", 2000, 1)

				c.nodes[1].paused.Store(false)
				c.elect(3, 1)
				require.Less(t, c.post("team", hosts("up", 0, 60, time.Now(), 2)).is(t, 204, "").took, 100*time.Millisecond)
			})
		})
	}
}

// The first to be given up earns the node more patience, in case it is only far away. That is for later messages.
func TestEveryMessageToAPausedNodeIsGivenUpAsSoonAsTheFirst(t *testing.T) {
	simulateBothWays(t, func(t *testing.T, c *cluster) {
		c.post("team", hosts("up", 0, 60, time.Now(), 1)).is(t, 204, "")
		c.nodes[1].paused.Store(true)
		c.elect(2, 3)
		answers := make(chan response, 7)
		for range cap(answers) {
			go func() { answers <- c.post("team", hosts("up", 0, 60, time.Now(), 2)) }()
			time.Sleep(100 * time.Millisecond)
		}
		for range cap(answers) {
			require.Less(t, (<-answers).is(t, 204, "").took, time.Second)
		}
	})
}

func TestADistantLeaderIsNotTakenForAPausedOneForGood(t *testing.T) {
	simulateBothWays(t, func(t *testing.T, c *cluster) {
		const delay = 1200 * time.Millisecond
		c.nodes[1].delay.Store(int64(delay))
		c.post("team", hosts("up", 0, 60, time.Now(), 1)).is(t, 204, "")
		require.Less(t, c.post("team", hosts("up", 0, 60, time.Now(), 2)).is(t, 204, "").took, delay+100*time.Millisecond)

		c.nodes[1].delay.Store(0)
		c.post("team", hosts("up", 0, 60, time.Now(), 3)).is(t, 204, "")
		c.nodes[1].paused.Store(true)
		c.elect(2, 3)
		require.Less(t, c.post("team", hosts("up", 0, 60, time.Now(), 4)).is(t, 204, "").took, time.Second)
	})
}

// If all were asked back in a second, a node that is short of processors would do nothing but refuse them again.
func TestASaturatedNodeAsksRefusedSendersBackOneAfterAnother(t *testing.T) {
	simulateBothWays(t, func(t *testing.T, c *cluster) {
		stuck := c.configure("stuck", func(s *tenant.Settings) { s.Partitions = 1 }).Layout.Partitions()[0]
		c.change(func() { c.stalled[stuck] = true })
		c.machine.saturated.Store(true)
		answers := make(chan response, 1500)
		for range cap(answers) {
			go func() { answers <- c.post("stuck", hosts("up", 0, 1, time.Now(), 1)) }()
		}
		due := map[string]int{}
		for range cap(answers) {
			due[(<-answers).is(t, 503, "").Header().Get("Retry-After")]++
		}
		require.Equal(t, map[string]int{"1": 1000, "2": 500}, due, "250 a second for each of four cores")
	})
}

func TestAStalledPartitionDelaysNoOther(t *testing.T) {
	simulateBothWays(t, func(t *testing.T, c *cluster) {
		narrow := func(s *tenant.Settings) { s.Partitions = 1 }
		stuck := c.configure("stuck", narrow).Layout.Partitions()[0]
		free := "free"
		for c.configure(free, narrow).Layout.Partitions()[0] == stuck {
			free += "r"
		}
		c.elect(1, 2)
		c.elect(3, 2)
		c.post("stuck", hosts("up", 0, 9, time.Now(), 1)).is(t, 204, "")
		c.post(free, hosts("up", 0, 9, time.Now(), 1)).is(t, 204, "")
		c.change(func() { c.stalled[stuck] = true })

		before := c.traffic()
		refused := 0
		for _, r := range c.crowd(400, func(i int) response { return c.post([]string{"stuck", free}[i%2], hosts("up", 0, 9, time.Now(), 1)) }) {
			if r.Code == 204 {
				require.LessOrEqual(t, r.took, 50*time.Millisecond)
				continue
			}
			refused++
			require.Equal(t, forward.Timeout, r.is(t, 503, "no majority").took)
			require.Equal(t, "1", r.Header().Get("Retry-After"))
		}
		require.Equal(t, 200, refused)
		require.Less(t, c.traffic().bytes-before.bytes, int64(400*250), "the backlog is not sent again and again")

		c.change(func() { c.stalled[stuck] = false })
		require.Contains(t, c.holds("stuck"), "refused")
		c.post("stuck", hosts("up", 0, 9, time.Now(), 1)).is(t, 204, "")
	})
}
