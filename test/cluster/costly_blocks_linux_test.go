//go:build slow

package cluster

import (
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
)

// killOverMemory does what a container's limit and a supervisor would, for some time. It returns the kills of each node.
func killOverMemory(c *localcluster.Cluster, limit uint64, d time.Duration) []int {
	kills := make([]int, len(c.Nodes))
	for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
		for i, n := range c.Nodes {
			if statusOf(n.PID()).VmHWM > limit {
				kills[i]++
				n.Kill()
				_ = n.Start()
			}
		}
	}
	return kills
}

// The tenant has the default limits. Its series share one label of the longest length, which the index in memory keeps only once.
func TestSealingStaysWithinTheNodesMemory(t *testing.T) {
	t.Parallel()
	const limit, series, perWrite = 768 << 20, 80_000, 500
	args := func(int) []string { return []string{fmt.Sprintf("--memory=%dMiB", limit>>20)} }
	c := clustertest.Start(t, localcluster.Config{Nodes: 3, Partitions: 1, Args: args})
	n := c.Nodes[0]
	statement := strings.Repeat("x", 4096)
	for i := 0; i < series; i += perWrite {
		var batch []prompb.TimeSeries
		for j := range perWrite {
			batch = append(batch, prompb.TimeSeries{
				Labels:  []prompb.Label{{Name: "__name__", Value: "m"}, {Name: "n", Value: fmt.Sprint(i + j)}, {Name: "statement", Value: statement}},
				Samples: []prompb.Sample{{Timestamp: time.Now().UnixMilli(), Value: 1}},
			})
		}
		if !isTakenInTheEnd(t, n, remoteWrite(batch...)) {
			break
		}
	}
	for _, n := range c.Nodes {
		t.Logf("before sealing, %s had at most %d MiB", n.Name, statusOf(n.PID()).VmHWM>>20)
	}
	// A deletion that matches nothing ends the period, as the hour would.
	mustDelete(t, n, "nothing")
	assert.Equal(t, []int{0, 0, 0}, killOverMemory(c, limit, 90*time.Second), "how often each node passed its --memory")
}

// The tenant has the default limits. Its series share long labels, which the index in memory keeps only once.
func TestRewritingABlockStaysWithinTheNodesMemory(t *testing.T) {
	t.Parallel()
	const limit, series, perWrite = 512 << 20, 4000, 10
	args := func(int) []string { return []string{fmt.Sprintf("--memory=%dMiB", limit>>20)} }
	n := clustertest.Start(t, localcluster.Config{Nodes: 1, Partitions: 1, Args: args}).Nodes[0]
	shared := []prompb.Label{{Name: "__name__", Value: "m"}}
	for i := range 60 {
		shared = append(shared, prompb.Label{Name: fmt.Sprintf("l%02d", i), Value: strings.Repeat("v", 3000)})
	}
	for i := 0; i < series; i += perWrite {
		var batch []prompb.TimeSeries
		for j := range perWrite {
			labels := append(shared[:len(shared):len(shared)], prompb.Label{Name: "n", Value: fmt.Sprint(i + j)})
			batch = append(batch, prompb.TimeSeries{Labels: labels, Samples: []prompb.Sample{{Timestamp: time.Now().UnixMilli(), Value: 1}}})
		}
		if !isTakenInTheEnd(t, n, remoteWrite(batch...)) {
			break
		}
	}
	before := statusOf(n.PID()).VmHWM
	require.LessOrEqual(t, before, uint64(limit))

	// The nightly merge does the same as this purge, unasked.
	mustDelete(t, n, `m{n="0"}`)
	awaitSealed(t, n)
	mustDelete(t, n, `m{n="1"}`)
	time.Sleep(40 * time.Second)
	after := statusOf(n.PID()).VmHWM
	assert.LessOrEqual(t, after, uint64(limit), "the most that was resident rose from %d to %d MiB", before>>20, after>>20)
}

// The tenant has the default limits. It sends one series with a point for every millisecond, which takes a byte in a head.
func TestASnapshotOfADenseSeriesStaysWithinTheNodesMemory(t *testing.T) {
	t.Parallel()
	const limit, points, perWrite = 512 << 20, 40_000_000, 200_000
	args := func(int) []string { return []string{fmt.Sprintf("--memory=%dMiB", limit>>20)} }
	n := clustertest.Start(t, localcluster.Config{Nodes: 1, Partitions: 1, Args: args}).Nodes[0]
	first := time.Now().Add(-24 * time.Hour).UnixMilli()
	dense := prompb.TimeSeries{Labels: []prompb.Label{{Name: "__name__", Value: "m"}}, Samples: make([]prompb.Sample, perWrite)}
	for i := 0; i < points; i += perWrite {
		for j := range dense.Samples {
			dense.Samples[j] = prompb.Sample{Timestamp: first + int64(i+j), Value: 1}
		}
		if !isTakenInTheEnd(t, n, remoteWrite(dense)) {
			break
		}
	}
	time.Sleep(30 * time.Second)
	most := statusOf(n.PID()).VmHWM
	assert.LessOrEqual(t, most, uint64(limit), "%d MiB were resident", most>>20)
}

// The series share one label of 4,000 bytes, so they take little memory, and are within every default limit. Their
// points are three days old, so each half of them is sealed 15 s after it ends, and the two blocks are then merged.
func TestAMergeOfBlocksStaysWithinMemory(t *testing.T) {
	t.Parallel()
	const series, perRequest = 160_000, 2000
	c := startWatched(t, 1, 256)
	culprit := c.tenant(t, "culprit", "write")
	long := strings.Repeat("abcdefghijklmnopqrstuvwxyz0123456789ABCDEFGHIJKLMN", 80)
	write := func(from, to int, at time.Time) {
		for first := from; first < to; first += perRequest {
			var lines []byte
			for i := first; i < first+perRequest; i++ {
				lines = fmt.Appendf(lines, "m,host=a,long=%s,n=%d v=1 %d\n", long, i, at.Unix())
			}
			eventually(t, func(t *assert.CollectT) {
				a := call("POST", c.url()+"/api/v2/write?precision=s", string(lines), bearer(culprit)...)
				require.Equal(t, http.StatusNoContent, a.status, a.body)
			})
		}
	}
	at := time.Now().Add(-72 * time.Hour).Truncate(24 * time.Hour).Add(12 * time.Hour)
	write(0, series/2, at)
	time.Sleep(30 * time.Second)
	write(series/2, series, at)
	t.Logf("when all series were stored, at most %d MiB had been resident", c.peak.Load()>>20)
	for i := 0; i < 90 && c.peak.Load() <= c.memory; i++ {
		time.Sleep(time.Second)
	}
	time.Sleep(10 * time.Second)
	c.requireWithinMemory(t)
}

// isTakenInTheEnd repeats a write for a minute while it gets 503, as a sender does. A node may refuse what it has no room for.
func isTakenInTheEnd(t *testing.T, n *localcluster.Node, body string) bool {
	a := post(n.URL, body)
	for began := time.Now(); a.status == http.StatusServiceUnavailable && time.Since(began) < time.Minute; a = post(n.URL, body) {
		time.Sleep(250 * time.Millisecond)
	}
	if a.status/100 != 2 {
		t.Logf("a write got %d: %s", a.status, a.body)
	}
	return a.status/100 == 2
}

func mustDelete(t *testing.T, n *localcluster.Node, selector string) {
	eventually(t, func(t *assert.CollectT) {
		a := call("POST", n.URL+"/api/v1/admin/tsdb/delete_series?match[]="+url.QueryEscape(selector), "")
		require.Equal(t, http.StatusNoContent, a.status, a.body)
	})
}
