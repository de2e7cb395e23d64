package cluster

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestARuleAndItsReplayRecordEachDeltaOnce(t *testing.T) {
	t.Parallel()
	n := start(t, 1).Nodes[0]
	m := team{t, n.URL, "default"}
	orders := prompb.TimeSeries{Labels: []prompb.Label{{Name: "__name__", Value: "orders"}, {Name: "__temporality__", Value: "delta"}}}
	now := time.Now().Unix()
	for at := now - 600; at < now+300; at++ {
		orders.Samples = append(orders.Samples, prompb.Sample{Timestamp: at * 1000, Value: 1})
	}
	eventually(t, func(t *assert.CollectT) { require.Equal(t, 2, post(n.URL, remoteWrite(orders)).status/100) })
	m.must("PUT", "/api/v1/settings", `{"lateness_seconds": 1}`)

	const group = `{name: g, interval: 3s, rules: [{record: %s, expr: sum without (host) (orders)}]}`
	file := filepath.Join(t.TempDir(), "rules.yml")
	require.NoError(t, os.WriteFile(file, fmt.Appendf(nil, "groups: ["+group+"]", "replayed"), 0o600))
	shell{node: n}.run(t, "rules replay "+file+" --from 8m --record", 0)
	require.Equal(t, 60.0, instantValue(t, n.URL, "increase(replayed[1m])", fmt.Sprint("time=", now-180)))

	m.must("POST", "/prometheus/config/v1/rules/n", fmt.Sprintf(group, "live"))
	eventually(t, func(t *assert.CollectT) {
		require.Contains(t, m.instant("increase(live[1h]) / count_over_time(live[1h])"), `"3"]`)
	})
}

func TestAlertsOnRecordedDeltasFireAsThoseOnTheDeltasDo(t *testing.T) {
	t.Parallel()
	n := start(t, 1).Nodes[0]
	m, now := team{t, n.URL, "default"}, time.Now().Unix()
	for name, change := range map[string]float64{"errors": 50, "requests": 100} {
		s := prompb.TimeSeries{Labels: []prompb.Label{{Name: "__name__", Value: name}, {Name: "__temporality__", Value: "delta"}}}
		for at := now - 60; at < now+300; at += 3 {
			s.Samples = append(s.Samples, prompb.Sample{Timestamp: at * 1000, Value: change})
		}
		eventually(t, func(t *assert.CollectT) { require.Equal(t, 2, post(n.URL, remoteWrite(s)).status/100) })
	}
	m.must("PUT", "/api/v1/settings", `{"lateness_seconds": 1}`)
	m.must("POST", "/prometheus/config/v1/rules/n", `{name: g, interval: 1s, rules: [
		{record: e, expr: sum without (host) (errors)}, {record: r, expr: sum without (host) (requests)},
		{record: all, expr: (sum(errors) or vector(0)) + (sum(quiet) or vector(0))},
		{alert: Ratio, expr: e / r == 0.5, for: 7s}, {alert: Joined, expr: all == vector(50), for: 7s}]}`)
	eventually(t, func(t *assert.CollectT) {
		require.Contains(t, m.instant(`count(count_over_time(ALERTS{alertstate="firing"}[1h]))`), `"2"]`)
	})
}
