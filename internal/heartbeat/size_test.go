package heartbeat_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/tenant"
)

func manyTenants(c *cluster, n int) []*tenant.Tenant {
	tenants := make([]*tenant.Tenant, n)
	for i := range tenants {
		tenants[i] = c.tenant(fmt.Sprint("team-", i), func(s *tenant.Settings) { s.Partitions = 8 })
	}
	return tenants
}

// traffic returns the mean size of a heartbeat to one node, and of a log entry, while f runs each second.
func (c *cluster) traffic(seconds int, f func(second int)) (sent, entry int) {
	c.sent = 0
	c.logged = 0
	c.ticks = 0
	for s := range seconds {
		f(s)
		c.run(sec)
	}
	return c.sent / seconds / len(c.nodes) / len(c.nodes), c.logged / max(c.ticks, 1)
}

func TestHealthyHeartbeatsAreNearlyEmpty(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, 24, 512)
		tenants := manyTenants(c, 100)
		c.run(5 * sec)
		sent, entry := c.traffic(2, func(int) {
			for i, t := range tenants {
				r := c.nodes[i%len(c.nodes)].sender.Begin(t, "10.0.0.7")
				r.Covers(nil, time.Now().UnixMilli()-5000, time.Now().UnixMilli()-2000)
				r.Accepted()
			}
		})
		t.Logf("sent %d B, entry %d B", sent, entry)
		require.Equal(t, 2*512, c.ticks, "one entry a second for each partition")
		require.Less(t, sent, 110)
		require.Less(t, entry, 20)
	})
}

// refuseAll has every intake refuse every tenant every five seconds.
func refuseAll(c *cluster, tenants []*tenant.Tenant) func(second int) {
	return func(second int) {
		for i := second % 5; i < len(tenants); i += 5 {
			for _, n := range c.nodes {
				n.sender.Begin(tenants[i], "10.0.0.7").Refused("max_series", "tenant "+tenants[i].ID+" has 2000000 of 2000000 active series; http_requests_total grows fastest")
			}
		}
	}
}

func TestLastingRefusalsStaySmall(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, 512)
		tenants := manyTenants(c, *refused)
		c.run(5 * sec)
		c.traffic(5, refuseAll(c, tenants))
		sent, entry := c.traffic(15, refuseAll(c, tenants))
		t.Logf("%d tenants: sent %d B, entry %d B", len(tenants), sent, entry)
		require.Less(t, sent, 5*len(tenants))
		require.Less(t, entry, 50+len(tenants)/12)
		for _, each := range tenants {
			require.Less(t, rollCall.mark(c, each), time.Now().Add(-29*sec).UnixMilli())
		}

		for _, p := range c.partitions {
			p.stalled = true
		}
		c.traffic(5, refuseAll(c, tenants))
		sent, _ = c.traffic(5, refuseAll(c, tenants))
		require.Less(t, sent, 100, "holds wait at the intake while there is no leader")
	})
}

func TestMarksOfManyTenants(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, 9, 32)
		tenants := manyTenants(c, 20)
		of := func() (marks []int64, took time.Duration) {
			began := time.Now()
			c.yield(func() {
				for _, o := range c.nodes[0].marks.Outlooks(context.Background(), tenants) {
					marks = append(marks, o.Tenant)
				}
			})
			return marks, time.Since(began)
		}
		truth := func() (marks []int64) {
			for _, t := range tenants {
				marks = append(marks, rollCall.mark(c, t))
			}
			return marks
		}
		marks, _ := of()
		require.Zero(t, slices.Max(marks), "unknown before the first heartbeat")

		c.run(4*sec + 2*step)
		c.nodes[3].sender.Begin(tenants[7], "10.0.0.7").Refused("overload", "")
		c.run(5 * sec)
		marks, took := of()
		require.Equal(t, truth(), marks)
		require.Less(t, marks[7], marks[8])
		require.Zero(t, took)

		c.nodes[4].pause()
		marks, took = of()
		require.Equal(t, truth(), marks)
		require.Equal(t, 100*time.Millisecond, took, "a paused node costs one hedge")
	})
}

func TestRulesRelyOnNoMarkFromAShorterLateness(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, 1, 4)
		tenants, marks := manyTenants(c, 1), c.nodes[0].marks
		of := func() (forQueries, forRules int64) {
			c.yield(func() {
				forQueries = marks.Outlooks(context.Background(), tenants)[0].Tenant
				forRules = marks.ByTerms().Outlooks(context.Background(), tenants)[0].Tenant
			})
			return forQueries, forRules
		}
		c.run(5 * sec)
		before, _ := of()
		tenants[0].Settings.LatenessSeconds += 600
		forQueries, forRules := of()
		require.Equal(t, before, forQueries, "what clients are told never goes back")
		require.Equal(t, before-600_000, forRules)
	})
}

func TestMarksForgetAWrongDate(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const ahead = 15 * time.Minute
		c := newCluster(t, 1, 4, func(c *cluster) { c.nodes[0].skew.Store(int64(ahead)) })
		tenants := manyTenants(c, 2)
		of := func(i int) (mark int64) {
			c.yield(func() { mark = c.nodes[0].marks.Outlooks(context.Background(), tenants[i:i+1])[0].Tenant })
			return mark
		}
		c.run(5 * sec)
		of(0)
		c.nodes[0].skew.Store(0)
		wrong := of(1)
		c.run(time.Until(time.UnixMilli(wrong)))
		for i, tenant := range tenants {
			require.Equal(t, rollCall.mark(c, tenant), of(i))
		}
	})
}

func TestALargeClusterSparesFollowersAndStillFailsOverWithoutAFreeze(t *testing.T) {
	for fault, harm := range map[string]func(*node){
		"killed": (*node).kill, "paused": (*node).pause, "resigned": func(n *node) { n.draining = true },
	} {
		bubble.Test(t, func(t *testing.T) {
			const partitions = 40
			c := newCluster(t, 1+3*partitions, partitions, func(c *cluster) {
				for i, p := range c.partitions {
					p.replicas = c.nodes[1+3*i:][:3]
				}
				for _, n := range c.nodes[1:] {
					n.intake = false
				}
			})
			team := c.tenant("team", func(s *tenant.Settings) { s.Partitions = partitions })
			c.run(10 * sec)
			c.calls = 0
			c.run(2 * sec)
			require.Equal(t, 2*partitions, c.calls)

			harm(c.partitions[0].leader)
			c.run(8 * sec)
			var mark int64
			c.yield(func() { mark = c.nodes[0].marks.Outlooks(t.Context(), []*tenant.Tenant{team})[0].Tenant })
			require.InDelta(t, time.Now().Add(-team.Settings.Lateness()).UnixMilli(), mark, 2500, fault)
		})
	}
}

// A hundred senders of each tenant are behind, each by its own time, and their writes have had to wait.
func TestAnOverloadsBacklogsHoldAsLongInFewerBytes(t *testing.T) {
	play := func(throttled bool) (entry int, held time.Duration) {
		bubble.Test(t, func(t *testing.T) {
			c := newCluster(t, 3, 16)
			tenants := manyTenants(c, 4)
			c.run(10 * sec)
			began := time.Now().UnixMilli()
			_, entry = c.traffic(40, func(second int) {
				for host := range 400 {
					r := c.nodes[host%3].sender.Begin(tenants[host%4], "10.0.0.7")
					if throttled {
						r.HeldBack(true)
					}
					at := began + int64(second*host)
					r.Covers(batchOf(fmt.Sprint(host), at, at), at, at)
					r.Accepted()
				}
			})
			for ; rollCall.mark(c, tenants[0]) < began; held += sec {
				c.run(sec)
			}
		})
		return entry, held
	}
	apart, heldApart := play(false)
	together, heldTogether := play(true)
	t.Logf("entries of %d and %d B, held for %v and %v", apart, together, heldApart, heldTogether)
	require.Less(t, together, apart/10)
	require.Positive(t, heldApart)
	require.GreaterOrEqual(t, heldTogether, heldApart)
	require.LessOrEqual(t, heldTogether, 50*sec, "which is half a retry horizon, and its rounding")
}
