//go:build slow

package cluster

import (
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
)

// Each partition has one replica, so whichever node is asked must read from a node of the other release. The counters
// rise by one a second, and each half is away for two minutes.
func TestAPairsRateIsEvenWhileTwoReleasesShareACluster(t *testing.T) {
	t.Parallel()
	const hosts = 20
	last := clustertest.BuildCommit(t, clustertest.LastRelease)
	c := clustertest.Start(t, localcluster.Config{Binary: last, Nodes: 2, Replicas: 1, Partitions: 8})
	startWith(t, c.Nodes[1], clustertest.Binary(t))
	require.NoError(t, c.WaitReady(patiently(t)))

	began := time.Now().Add(-30 * time.Minute).Unix()
	var all []prompb.TimeSeries
	for host := range int64(hosts) {
		for half := range int64(2) {
			named := func(metric string) prompb.TimeSeries {
				return prompb.TimeSeries{Labels: []prompb.Label{
					{Name: "__name__", Value: metric}, {Name: "__replica__", Value: fmt.Sprint(half)},
					{Name: "host", Value: fmt.Sprint(host)},
				}}
			}
			floats, native := named("n"), named("h")
			for s := half * (1 + host%14); s < 1200; s += 15 {
				if away := s - 300 - 400*half; away < 0 || away > 120 {
					at, v := (began+s)*1000, float64(1e6+s)
					h := &histogram.FloatHistogram{Count: v, ZeroCount: v}
					floats.Samples = append(floats.Samples, prompb.Sample{Timestamp: at, Value: v})
					native.Histograms = append(native.Histograms, prompb.FromFloatHistogram(at, h))
				}
			}
			all = append(all, floats, native)
		}
	}
	eventually(t, func(t *assert.CollectT) {
		a := post(c.Nodes[0].URL, remoteWrite(all...))
		require.Equal(t, 2, a.status/100, a.body)
	})
	for i, n := range c.Nodes {
		for _, each := range []string{
			"n ^ 0", "rate(n[1m])", "histogram_count(rate(h[1m]))", "histogram_count(sum by (host) (rate(h[1m])))",
		} {
			expr := fmt.Sprintf("max_over_time(abs(sum(%s) - %d)[15m:1s])", each, hosts)
			assert.InDelta(t, 0, instantValue(t, n.URL, expr, fmt.Sprint("time=", began+1100)), 1e-6, "%s on node %d",
				each, i)
		}
	}
}
