package cluster

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/localcluster"
)

// These are the kinds of data that fixtures have since cluster version 9.
const (
	// ownTenant uses a team's own controls.
	ownTenant = "own"
	// owingTenant has a recording rule that owes its windows, in a lane with the alert that reads it.
	owingTenant = "owing"
)

func (r *recording) configureTeam() {
	m := r.team(ownTenant)
	m.must("PUT", "/admin/tenants/"+m.id, `{"max_series": 9000, "max_series_per_metric": 50, "patience_seconds": 4321,
		"alertmanager_wait_seconds": 77, "skip_owed_windows": true, "influx_bucket_label": false}`)
	m.must("PUT", "/api/v1/settings", `{"max_series": 8000, "usage_series": true,
		"metric_relabel_configs": [{"action": "drop", "source_labels": ["junk"], "regex": ".+"}],
		"series_budgets": [{"label": "job", "max_series": 700, "values": {"api": 0}}],
		"blocked_queries": [{"pattern": "costly", "regex": true, "reason": "use the logs"}],
		"retention_rules": [{"match": "brief", "hours": 1}],
		"otlp_translation_strategy": "UnderscoreEscapingWithSuffixes", "otlp_promote_resource_attributes": ["region"]}`)
	m.must("POST", "/admin/tokens", `{"name": "lead", "tenant": "own", "scopes": ["read", "manage"]}`)
	m.must("POST", "/api/v1/tokens", `{"name": "support", "scopes": ["read"], "selector": "{namespace=\"shop\"}"}`)
}

// writeTeamsRound adds two streams' deltas at one time, and has series rejected.
func (r *recording) writeTeamsRound(from int64) {
	for _, start := range []int64{from - 1000, from - 2000} {
		r.team(ownTenant).addDelta("shop.orders", start, from)
	}
	user := 0
	eventually(r.t, func(t *assert.CollectT) {
		var lines string
		for range 30 {
			user++
			lines += fmt.Sprintf("burst,user=%d value=1 %d\n", user, from*1e6)
		}
		require.Equal(t, http.StatusBadRequest, r.team(ownTenant).call("POST", "/api/v2/write", lines).status)
	})
}

func owe(m team, expr string) {
	m.must("POST", "/prometheus/config/v1/rules/owing", `{name: owing, interval: 5s, rules: [{record: owed, expr: '`+expr+`'},
		{alert: Hole, expr: absent(owed)}, {alert: Beside, expr: vector(1)}]}`)
}

func (r *recording) oweWindows() {
	m := r.team(owingTenant)
	m.must("PUT", "/admin/tenants/"+m.id, `{"max_query_seconds": 0.5}`)
	owe(m, tooCostly)
	r.await(m.id, "/api/v1/rules", "set aside")
	r.await(m.id, "/api/v1/alerts", "Beside")
}

func (r *recording) noteTeamsAnswers() {
	for in, from := range []int64{inBucket: sealedRound, inBackup: savedRound, inFolders: loggedRound} {
		r.note(medium(in), ownTenant, strictQuery(`{__temporality__="delta"}[5m]`, from+120_000), `"6"`, "result")
	}
	r.note(inFolders, ownTenant, strictQuery(`count({user=~".+"})`, sealedRound+120_000), "rejected:", "result")
	r.note(inBucket, ownTenant, "/admin/tenants/"+ownTenant, "4321",
		"max_series_per_metric", "patience_seconds", "alertmanager_wait_seconds", "skip_owed_windows", "influx_bucket_label",
		"otlp_scope_labels", "own_limits", "usage_series", "metric_relabel_configs", "blocked_queries", "retention_rules",
		"otlp_translation_strategy", "otlp_promote_resource_attributes", "series_budgets")
	r.note(inFolders, ownTenant, "/api/v1/tokens", "namespace", "id", "scopes", "selector")
	r.note(inFolders, owingTenant, "/api/v1/alerts", "Beside", "labels")
	history := fmt.Sprintf("/api/v1/alerts/history?alertname=Firing&start=%d&end=%d", r.settled/1000-600, r.settled/1000)
	r.note(inFolders, fixtureTenant, history, `"sent"`, "type")
}

// checkTeam requires that the rejection is remembered, that the drop rule is in force, and that the lane goes on once it is mended.
func checkTeam(t *testing.T, n *localcluster.Node) {
	m := team{t: t, id: ownTenant, url: n.URL}
	require.Contains(t, m.must("GET", strictQuery("burst_value", sealedRound+1000), "").body, "rejected:")
	m.must("POST", "/api/v2/write", fmt.Sprintf("m,junk=a,b=c value=1 %d\nm,b=c value=1 %[1]d", loggedRound*1e6))
	require.Contains(t, m.must("GET", strictQuery(`count({b="c"})`, loggedRound+1000), "").body, `"1"]`)

	m.id = owingTenant
	owe(m, "vector(7)")
	m.must("POST", "/api/v1/rules/skip?namespace=owing", "")
	eventually(t, func(t *assert.CollectT) {
		m.call("POST", "/admin/tenants/"+m.id+"/release", "")
		require.Contains(t, m.call("GET", "/api/v1/query?query=owed", "").body, `"7"]`)
	})
}
