package cluster

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
)

// scrapeBurstHost writes so many random points, a millisecond apart, to each of one host's 2,000 series.
func scrapeBurstHost(base string, host, points int) answer {
	now := time.Now().UnixMilli()
	series := make([]prompb.TimeSeries, 2000)
	for i := range series {
		series[i].Labels = []prompb.Label{
			{Name: "__name__", Value: "requests"}, {Name: "id", Value: fmt.Sprint(host, "-", i)}, {Name: "instance", Value: fmt.Sprint(host)},
		}
		for p := range points {
			series[i].Samples = append(series[i].Samples, prompb.Sample{Timestamp: now + int64(p), Value: rand.Float64()})
		}
	}
	time.Sleep(time.Duration(points) * time.Millisecond)
	return post(base, remoteWrite(series...), "X-Scope-OrgID", "burst")
}

func TestABurstsLaterPointsShutOutNoNeighbour(t *testing.T) {
	t.Parallel()
	// The race detector's own memory would be most of what is resident.
	args := func(int) []string { return []string{"--memory=192MiB"} }
	n := clustertest.Start(t, localcluster.Config{Binary: clustertest.Build(t), Nodes: 1, Partitions: 16, Args: args}).Nodes[0]
	decode[any](t, call("PUT", n.URL+"/admin/tenants/burst", `{"max_series": 0, "max_new_series_per_second": 0, "max_points_per_second": 0}`))
	pods := 0
	neighbourStartsPod := func() {
		pods++
		a := post(n.URL, remoteWrite(prompb.TimeSeries{
			Labels:  []prompb.Label{{Name: "__name__", Value: "up"}, {Name: "pod", Value: fmt.Sprint(pods)}},
			Samples: []prompb.Sample{{Timestamp: time.Now().UnixMilli(), Value: 1}},
		}), "X-Scope-OrgID", fmt.Sprint("quiet", pods%10))
		// On a starved machine any write can run out of time. But none of a neighbour's is refused for memory.
		if a.status/100 != 2 {
			require.Regexp(t, "^(unavailable|overload): ", a.body)
			require.NotContains(t, a.body, "--memory")
		}
	}

	// The first refusals come from series that are only promised, which soon count for what they really take.
	hosts := 0
	for refusals := 0; refusals < 5; neighbourStartsPod() {
		require.Less(t, hosts, 1000, "the burst is never stopped")
		if a := scrapeBurstHost(n.URL, hosts, 1); a.status/100 == 2 {
			hosts, refusals = hosts+1, 0
		} else if strings.HasPrefix(a.body, "memory: ") {
			refusals++
			time.Sleep(300 * time.Millisecond)
		}
	}
	scrapeAll := func() {
		for host := range hosts {
			if a := scrapeBurstHost(n.URL, host, 8); a.status/100 != 2 {
				require.Equal(t, http.StatusServiceUnavailable, a.status, a.body)
				require.NotEmpty(t, a.header.Get("Retry-After"))
			}
			neighbourStartsPod()
		}
	}
	scrapeAll()
	scrapeAll()
	n.Kill()
	require.NoError(t, n.Restart(t.Context()))
	scrapeAll()
	eventually(t, func(t *assert.CollectT) {
		a := scrapeBurstHost(n.URL, 0, 1)
		require.Equal(t, 2, a.status/100, "the series that got in are refused without end: %s", a.body)
	})
}

const smallFollowerMemory = 192 << 20

// startWithSmallFollower stands in for many equal nodes, of which one follows more of a burst than any of its leaders holds.
// The last of its three nodes has less memory than the others.
func startWithSmallFollower(t *testing.T) *localcluster.Cluster {
	args := func(node int) []string {
		return []string{fmt.Sprint("--memory=", []int{8, 8, 1}[node]*smallFollowerMemory)}
	}
	c := clustertest.Start(t, localcluster.Config{Binary: clustertest.Build(t), Nodes: 3, Partitions: 16, Args: args})
	decode[any](t, call("PUT", c.Nodes[0].URL+"/admin/tenants/burst", `{"max_series": 0, "max_new_series_per_second": 0, "max_points_per_second": 0}`))
	return c
}

func TestABurstIsStoppedByItsFullestReplica(t *testing.T) {
	t.Parallel()
	c := startWithSmallFollower(t)
	base, small := c.Nodes[0].URL, c.Nodes[2]
	// Hosts go to different partitions, so this many are refused in a row only if every leader refuses.
	for host, refusals := 0, 0; refusals < 30; host++ {
		if a := scrapeBurstHost(base, host, 1); a.status/100 == 2 {
			refusals = 0
		} else if strings.Contains(a.body, "tenant burst") && strings.HasPrefix(a.body, "memory: ") {
			refusals++
		}
		// On a starved machine, a follower can fall any way behind.
		eventually(t, func(t *assert.CollectT) {
			require.InDelta(t, ownMetric(c.Nodes[0], "tidemark_shard_series"), ownMetric(small, "tidemark_shard_series"), 10_000)
		})
		require.Less(t, ownMetric(small, "tidemark_memory_used_bytes"), float64(smallFollowerMemory))
	}
}

func TestABurstDoesNotOverfillAFollowerThatWasAway(t *testing.T) {
	t.Parallel()
	c := startWithSmallFollower(t)
	small := c.Nodes[2]
	small.Kill()
	// On a starved machine any write can run out of time, and is sent again.
	for host := 0; host < 500; {
		if a := scrapeBurstHost(c.Nodes[0].URL, host, 1); a.status/100 == 2 || strings.HasPrefix(a.body, "memory: ") {
			host++
		}
	}
	require.NoError(t, small.Start())
	require.Eventually(t, func() bool {
		return ownMetric(small, "tidemark_shard_series") >= max(1, ownMetric(c.Nodes[0], "tidemark_shard_series"))
	}, 5*time.Minute, 200*time.Millisecond)
	require.Less(t, ownMetric(small, "tidemark_memory_used_bytes"), float64(smallFollowerMemory), "the follower passed its memory")
}
