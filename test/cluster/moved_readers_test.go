package cluster

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestMovedRulesMatchEachOtherWheneverTheyWereLoaded(t *testing.T) {
	t.Parallel()
	r := startMoved(t)
	post := func(name, rules string) {
		r.must("POST", "/prometheus/config/v1/rules/n", "{name: "+name+", interval: 1s, rules: ["+rules+"]}")
	}
	post("inputs", `{record: all_up, expr: "sum by (job) (node_up)"}`)
	post("first", `{record: job_up, expr: "sum by (job) (node_up)", labels: {slo: a}}`)
	post("second", `{record: job_up, expr: all_up, labels: {slo: b}}`)
	post("readers", `{alert: Up, expr: 'job_up{slo="a"}'},
		{alert: Both, expr: 'job_up{slo="a"} / ignoring (slo) job_up{slo="b"}'},
		{alert: WithAlert, expr: 'job_up{slo="a"} and ignoring (alertname, alertstate) ALERTS{alertname="Up"}'}`)
	eventually(t, func(t *assert.CollectT) {
		require.Contains(t, r.instant(`count(ALERTS{alertname=~"Both|WithAlert"}) == 2`), `"value"`)
	})
}
