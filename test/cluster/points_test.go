package cluster

import (
	"fmt"
	"net/url"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/localcluster"
)

// pointOfEachHost returns the body of a remote write.
func pointOfEachHost(metric string, hosts int, at time.Time) string {
	series := make([]prompb.TimeSeries, hosts)
	for i := range series {
		series[i].Labels = []prompb.Label{{Name: "__name__", Value: metric}, {Name: "host", Value: fmt.Sprint(i)}}
		series[i].Samples = []prompb.Sample{{Timestamp: at.UnixMilli(), Value: 1}}
	}
	return remoteWrite(series...)
}

// writeHosts has one point of a metric acknowledged, for each of so many hosts.
func writeHosts(t *testing.T, n *localcluster.Node, tenant, metric string, hosts int, at time.Time) {
	t.Helper()
	body := pointOfEachHost(metric, hosts, at)
	eventually(t, func(t *assert.CollectT) {
		a := post(n.URL, body, "X-Scope-OrgID", tenant)
		require.Equal(t, 2, a.status/100, a.body)
	})
}

// pointsIn waits for a complete answer to a range selector, and counts its points.
func pointsIn(t *testing.T, n *localcluster.Node, tenant, selector string) (points int) {
	t.Helper()
	var r reading
	eventually(t, func(t *assert.CollectT) {
		r = decode[reading](t, call("GET", n.URL+"/api/v1/query?query="+url.QueryEscape(selector), "", "X-Scope-OrgID", tenant))
		require.True(t, r.Tidemark.Complete, r.Warnings)
	})
	for _, series := range r.Data.Result {
		points += len(series.Values)
	}
	return points
}
