package cluster

import (
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
)

// Each point comes with its series' labels, as from Prometheus. Decoded at once they would fill the node.
func TestASmallNodeTakesALargeRequestInParts(t *testing.T) {
	t.Parallel()
	const metrics, each = 1000, 150
	series, began := make([]prompb.TimeSeries, metrics*each), time.Now().Add(-time.Minute).UnixMilli()
	for i := range series {
		series[i].Labels = []prompb.Label{{Name: "__name__", Value: "m"}, {Name: "i", Value: strconv.Itoa(i % metrics)}}
		series[i].Samples = []prompb.Sample{{Timestamp: began + int64(i/metrics)}}
	}
	n, body := start(t, 1, "--memory=128MiB").Nodes[0], remoteWrite(series...)
	eventually(t, func(t *assert.CollectT) {
		a := post(n.URL, body)
		require.Equal(t, http.StatusNoContent, a.status, a.body)
	})
	require.EqualValues(t, metrics*each, instantValue(t, n.URL, "sum(count_over_time(m[1h]))"))
}

func pointOfEachMetric(metrics int) []prompb.TimeSeries {
	series := make([]prompb.TimeSeries, metrics)
	for i := range series {
		series[i].Labels = []prompb.Label{{Name: "__name__", Value: "m" + strconv.Itoa(i)}}
		series[i].Samples = []prompb.Sample{{Timestamp: time.Now().UnixMilli()}}
	}
	return series
}

// A sender drops what gets 413, although a larger node would store it.
func TestMoreSeriesThanASmallNodeCanHoldAreAskedToWaitForMemory(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		series  int
		asLines bool
	}{{150_000, false}, {300_000, false}, {130_000, true}} {
		t.Run(strconv.Itoa(c.series), func(t *testing.T) {
			// Under the race detector, a request of this size takes a busy machine longer than a write may.
			small := localcluster.Config{Binary: clustertest.Build(t), Nodes: 1, Partitions: 16, Args: func(int) []string { return []string{"--memory=128MiB"} }}
			n, body := clustertest.Start(t, small).Nodes[0], remoteWrite(pointOfEachMetric(c.series)...)
			send := func() answer { return post(n.URL, body) }
			if c.asLines {
				var lines []byte
				for i := range c.series {
					lines = fmt.Appendf(lines, "m,i=%d,p=x value=1 %d\n", i, time.Now().UnixNano())
				}
				send = func() answer { return call("POST", n.URL+"/api/v2/write", string(lines)) }
			}
			writeHosts(t, n, "default", "running", 10, time.Now())
			for waits, end := 0, time.Now().Add(waitLimit); waits < 3; time.Sleep(100 * time.Millisecond) {
				a := send()
				require.Equal(t, http.StatusServiceUnavailable, a.status, a.body)
				require.True(t, time.Now().Before(end), "memory was never short: %s", a.body)
				// A starved machine may time the write out before memory is short.
				if strings.Contains(a.body, "memory:") {
					require.NotEmpty(t, a.header.Get("Retry-After"))
					waits++
				}
			}
			writeHosts(t, n, "default", "running", 10, time.Now())
			// The tenant's alerts wait for the stuck sender, so it must be told why.
			eventually(t, func(t *assert.CollectT) {
				send()
				require.Contains(t, call("GET", n.URL+"/api/v1/watermark", "").body, "memory")
			})
		})
	}
}

// tooLargeForASmallNode is line protocol that exceeds a request's memory before it is decoded.
func tooLargeForASmallNode() string {
	// Long lines keep it cheap to decode, so that a busy machine does so in time.
	line := fmt.Sprintln("large,padding="+strings.Repeat("x", 1000), "value=1", time.Now().UnixNano())
	return strings.Repeat(line, 20<<20/len(line))
}

func TestAValidRequestThatIsLargerThanASmallNodesAllowanceIsStored(t *testing.T) {
	t.Parallel()
	n := start(t, 1, "--memory=128MiB").Nodes[0]
	a := postUntilFinal(t, n.URL+"/api/v2/write", tooLargeForASmallNode())
	require.Equal(t, http.StatusNoContent, a.status, a.body)
	require.Equal(t, 1, pointsIn(t, n, "default", "large_value[1h]"))
}
