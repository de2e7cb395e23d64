package cluster

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestSendersOfOtherSystemsChangeOnlyTheHostName(t *testing.T) {
	t.Parallel()
	node := start(t, 1, "--admin-token", adminToken).Nodes[0]
	sh := shell{node: node, env: []string{"TIDEMARK_TOKEN=" + adminToken}}
	bearer := "Bearer " + adminToken
	now := time.Now()

	pushed := remoteWrite(prompb.TimeSeries{
		Labels: []prompb.Label{{Name: "__name__", Value: "sent_1"}}, Samples: []prompb.Sample{{Timestamp: now.UnixMilli(), Value: 1}},
	})
	eventually(t, func(t *assert.CollectT) {
		require.Equal(t, http.StatusNoContent, call("POST", node.URL+"/api/v1/push", pushed, "Authorization", bearer).status)
	})
	for i, path := range []string{"/otlp/v1/metrics", "/api/v1/otlp/v1/metrics"} {
		body := fmt.Sprintf(`{"resourceMetrics": [{"scopeMetrics": [{"metrics": [{"name": "sent_otlp_%d",
			"gauge": {"dataPoints": [{"timeUnixNano": "%d", "asDouble": 1}]}}]}]}]}`, i, now.UnixNano())
		a := call("POST", node.URL+path, body, "Authorization", bearer, "Content-Type", "application/json")
		require.Equal(t, http.StatusOK, a.status, a.body)
	}

	ping := call("HEAD", node.URL+"/ping", "")
	require.Equal(t, http.StatusNoContent, ping.status)
	require.NotEmpty(t, ping.header.Get("X-Influxdb-Version"))
	form := []string{"Content-Type", "application/x-www-form-urlencoded"}
	require.JSONEq(t, `{"results": [{"statement_id": 0}]}`, call("POST", node.URL+"/query?p="+adminToken, "q=CREATE+DATABASE+%22telegraf%22", form...).body)
	require.Equal(t, http.StatusBadRequest, call("POST", node.URL+"/query?p="+adminToken, "q=SELECT+*+FROM+cpu", form...).status)

	const parameters = "?db=telegraf&rp=&precision=m&consistency=any&u=anyone&p="
	line := fmt.Sprintf("sent influx=1 %d", now.Unix()/60)
	require.Equal(t, http.StatusUnauthorized, call("POST", node.URL+"/write"+parameters+"wrong", line).status)
	require.Equal(t, http.StatusUnauthorized, call("GET", node.URL+"/api/v1/labels"+parameters+adminToken, "").status)
	require.Equal(t, http.StatusNoContent, call("POST", node.URL+"/write"+parameters+adminToken, line).status)
	require.Contains(t, call("POST", node.URL+"/write"+parameters+adminToken, `sent text="a"`).body,
		`{"error":"partial write: the request has only strings`)
	sh.run(t, `query sent_influx`, 0, `influx_bucket="telegraf"`)

	sh.run(t, `query count({__name__=~"sent_.*"})`, 0, "{}  4")
}

func TestRuleFilesOfPromtoolAndMimirtoolAreAccepted(t *testing.T) {
	t.Parallel()
	sh := shell{node: start(t, 1).Nodes[0], dir: t.TempDir()}
	write := func(expr string) {
		require.NoError(t, os.WriteFile(filepath.Join(sh.dir, "all.yml"), []byte(`namespace: first
groups:
  - name: empty
  - name: delayed
    evaluation_delay: 1m
    align_evaluation_time_on_interval: true
    rules:
      - alert: Down
        expr: `+expr+`
---
namespace: second
groups:
  - {name: also/empty, interval: 1s, rules: []}
---
`), 0o644))
	}
	write("up ==")
	sh.run(t, "rules check all.yml", 1, "line 9")
	write("up == 0")
	sh.run(t, "rules apply all.yml", 0, "first/empty", "first/delayed", "second/also/empty")
	sh.run(t, "rules diff all.yml", 0)
	eventually(t, func(t *assert.CollectT) {
		sh.run(t, "rules list", 0, "Down")
		sh.run(t, "rules list --json", 0, "also/empty")
	})

	sh.run(t, "rules delete second also/empty", 0, "deleted")
	sh.run(t, "rules diff all.yml", 3, "differs in 1 group")
	sh.run(t, "rules delete first", 0)
	sh.run(t, "rules diff all.yml", 3, "differs in 3 groups")
	sh.run(t, "rules delete first", 1, "no rule groups found")
}

func TestExemplarsOutliveANodeAndAreDeletedWithTheirSeries(t *testing.T) {
	t.Parallel()
	c := start(t, 3)
	now := time.Now().UnixMilli()
	series := func(host, half string) prompb.TimeSeries {
		return prompb.TimeSeries{
			Labels:    []prompb.Label{{Name: "__name__", Value: "orders"}, {Name: "__replica__", Value: half}, {Name: "host", Value: host}},
			Exemplars: []prompb.Exemplar{{Labels: []prompb.Label{{Name: "trace_id", Value: "of-" + host}}, Value: 1.5, Timestamp: now}},
		}
	}
	requireHosts := func(node int, hosts ...string) {
		want := []any{}
		for _, host := range hosts {
			want = append(want, map[string]any{
				"seriesLabels": map[string]any{"__name__": "orders", "host": host},
				"exemplars":    []any{map[string]any{"labels": map[string]any{"trace_id": "of-" + host}, "value": "1.5", "timestamp": float64(now) / 1000}},
			})
		}
		eventually(t, func(t *assert.CollectT) {
			a := call("GET", c.Nodes[node].URL+"/api/v1/query_exemplars?partial_response=false&query=sum(orders)", "")
			require.Equal(t, want, decode[struct{ Data []any }](t, a).Data)
		})
	}
	eventually(t, func(t *assert.CollectT) {
		post(c.Nodes[0].URL, remoteWrite(series("a", "1"), series("a", "2"), series("b", "1")))
		require.Contains(t, call("GET", c.Nodes[0].URL+"/api/v1/query_exemplars?query=orders", "").body, "of-b")
	})
	c.Nodes[0].Kill()
	requireHosts(1, "a", "b")

	eventually(t, func(t *assert.CollectT) {
		require.Equal(t, http.StatusNoContent, call("POST", c.Nodes[1].URL+`/api/v1/admin/tsdb/delete_series?match[]={host="a"}`, "").status)
	})
	requireHosts(2, "b")

	c.Nodes[1].Kill()
	require.Contains(t, call("GET", c.Nodes[2].URL+"/api/v1/query_exemplars?query=orders", "").body, "incomplete:")
}
