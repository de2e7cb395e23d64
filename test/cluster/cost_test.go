package cluster

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/api/insight"
	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/tenant"
)

func TestATeamFindsTheMetricsThatNothingUses(t *testing.T) {
	t.Parallel()
	c := start(t, 3)
	m, elsewhere := team{t, c.Nodes[0].URL, "a"}, team{t, c.Nodes[1].URL, "a"}
	m.must("POST", "/api/v2/write", checkouts(0, 3)+"m queried=1,sought=1,matched=1,alerted=1,drawn=1,drawn_not=1")
	m.must("POST", "/prometheus/config/v1/rules/n", `{name: g, rules: [{alert: A, expr: m_alerted > 1}]}`)
	m.must("PUT", "/api/v1/dashboards/shop", `{"title": "Shop", "panels": [{"expr": "sum(\nm_drawn{host=\"$host\"})"}]}`)
	elsewhere.instant(`m_queried + m_sought{host="none"} + {__name__=~"m_mat.*"}`)
	team{t, m.url, "b"}.instant("checkout_total")
	eventually(t, func(t *assert.CollectT) {
		found := decode[insight.Metrics](t, m.call("GET", "/api/v1/status/metric_names_stats?le=0", ""))
		require.Empty(t, found.Warnings)
		require.Equal(t, []*insight.Metric{{Name: "checkout_total", Series: 3}, {Name: "m_drawn_not", Series: 1}}, found.Records)
		out := shell{node: c.Nodes[2]}.run(t, "metrics --tenant a m_", 0)
		require.Regexp(t, `m_alerted +1 +0 +n/g`, out)
		require.Regexp(t, `m_drawn +1 +0 +shop`, out)
	})
}

func TestRetentionRulesSpareWhatARuleHasYetToRead(t *testing.T) {
	t.Parallel()
	m := team{t, start(t, 1).Nodes[0].URL, "a"}
	writeTenHours(m)
	m.must("PUT", "/api/v1/settings", `{"lateness_seconds": 1}`)
	m.must("POST", "/prometheus/config/v1/rules/n", `{name: g, interval: 1s, rules: [{record: seen, expr: "count_over_time(debug_read[5h])"}]}`)
	eventually(t, func(t *assert.CollectT) { require.Contains(t, m.instant("seen"), `"5"]`) })
	for _, rule := range []string{`{"match": "sum(x)", "hours": 1}`, `{"match": "{a=~'.*'}", "hours": 1}`, `{"match": "x"}`, `{"match": "x", "days": 1}`} {
		a := m.settled("PUT", "/api/v1/settings", `{"retention_rules": [`+rule+`]}`)
		require.Equal(t, http.StatusBadRequest, a.status)
		require.Contains(t, a.body, "retention_rules: ")
	}

	m.must("PUT", "/api/v1/settings", `{"retention_rules": [{"match": "{__name__=~'debug_.*'}", "hours": 2}]}`)
	eventually(t, func(t *assert.CollectT) {
		for metric, points := range map[string]int{"debug_idle": 5, "debug_read": 5, "kept_value": 10} {
			require.Contains(t, m.instant("count_over_time("+metric+"[1d])"), fmt.Sprintf(`"%d"]`, points), metric)
		}
	})
	m.must("PUT", "/api/v1/settings", `{"retention_rules": [{"match": "debug_idle", "hours": 2}]}`)
	eventually(t, func(t *assert.CollectT) { require.Contains(t, m.instant("count_over_time(debug_idle[1d])"), `"2"]`) })
	require.Contains(t, m.instant("min_over_time(seen[1h])"), `"5"]`)
	for expr, warns := range map[string]bool{
		"debug_idle[1d]": true, "debug_idle[1h]": false, "kept_value[1d]": false,
		`last_over_time({__name__=~"debug.*"}[1d])`: true, `last_over_time({__name__=~"kept.*"}[1d])`: false,
	} {
		require.Equal(t, warns, strings.Contains(m.instant(expr), "expired: the tenant's retention_rules"), expr)
	}
	// Nothing is left to make the same deletion due again.
	old := fmt.Sprint(time.Now().Add(-150 * time.Minute).Unix())
	require.Contains(t, m.must("GET", "/api/v1/series?match[]=debug_idle&end="+old, "").body, `"data":[]`)
}

// A rule that came back with a backup would delete what the cluster has kept since the rule was removed.
func TestARestoreBringsBackNoRetentionRuleThatWouldDeletePoints(t *testing.T) {
	t.Parallel()
	n, empty, place := start(t, 1).Nodes[0], start(t, 1).Nodes[0], t.TempDir()
	set := func(id, rules string) {
		team{t, n.URL, "a"}.must("PUT", "/admin/tenants/"+id, `{"retention_rules": [`+rules+`]}`)
	}
	expect := func(node *localcluster.Node, id string, want ...tenant.RetentionRule) {
		t.Helper()
		assert.ElementsMatch(t, want, decode[tenant.Settings](t, call("GET", node.URL+"/admin/tenants/"+id, "")).RetentionRules, id)
	}
	rule := func(match string, hours float64) tenant.RetentionRule {
		return tenant.RetentionRule{Match: match, Hours: hours}
	}
	set("_default", `{"match": "everyones", "hours": 1}`)
	set("a", `{"match": "removed", "hours": 1}, {"match": "raised", "hours": 1}, {"match": "lowered", "hours": 9}`)
	writeHosts(t, n, "inheriting", "m", 1, time.Now())
	shell{node: n}.run(t, "backup "+place, 0)

	set("inheriting", "")
	shell{node: n}.run(t, "restore --tenant inheriting "+place, 3, `the retention rule for "everyones" of tenant inheriting`)
	expect(n, "inheriting")

	set("_default", "")
	set("a", `{"match": "mistaken", "hours": 1}, {"match": "raised", "hours": 9}, {"match": "lowered", "hours": 1}`)
	writeHosts(t, n, "newer", "m", 1, time.Now())
	shell{node: n}.run(t, "restore "+place, 3, `"removed" of tenant a`, `"raised" of tenant a`, `"everyones" of tenant _default`)
	expect(n, "a", rule("mistaken", 1), rule("raised", 9), rule("lowered", 1))
	expect(n, "_default")
	expect(n, "newer")
	shell{node: n}.run(t, "restore --replace "+place, 3, `"removed" of tenant a`, `"raised" of tenant a`, `"everyones" of tenant _default`)
	expect(n, "a", rule("raised", 9), rule("lowered", 9))
	expect(n, "newer")

	for range 2 {
		shell{node: empty}.run(t, "restore "+place, 0)
		expect(empty, "a", rule("removed", 1), rule("raised", 1), rule("lowered", 9))
		expect(empty, "inheriting", rule("everyones", 1))
	}
}

// Rule groups are restored last, and until then nothing tells a retention rule what they will read.
func TestRetentionRulesWaitUntilARestoreHasLoadedTheRuleGroups(t *testing.T) {
	t.Parallel()
	source, target, place := start(t, 1).Nodes[0], start(t, 1).Nodes[0], t.TempDir()
	const shorten = `{"retention_rules": [{"match": "debug_read", "hours": 2}, {"match": "debug_idle", "hours": 2}]}`
	from, to, witness := team{t, source.URL, "a"}, team{t, target.URL, "a"}, team{t, target.URL, "witness"}
	writeTenHours(from)
	from.must("POST", "/prometheus/config/v1/rules/n", `{name: g, rules: [{alert: Gap, expr: "count_over_time(debug_read[1d]) < 10"}]}`)
	from.must("PUT", "/api/v1/settings", shorten)
	shell{node: source}.run(t, "backup "+place, 0)

	address, err := url.Parse(target.URL)
	require.NoError(t, err)
	outlastALook := sync.OnceFunc(func() {
		to.must("PUT", "/api/v1/settings", `{"lateness_seconds": 16}`) // A change spares the minute until the next look.
		writeTenHours(witness)
		witness.must("PUT", "/api/v1/settings", shorten)
		awaitPointsOfADay(witness, "debug_idle", 2)
	})
	slow := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.Contains(r.URL.Path, "/rules/") {
			outlastALook()
		}
		httputil.NewSingleHostReverseProxy(address).ServeHTTP(w, r)
	}))
	defer slow.Close()
	shell{node: target}.run(t, "restore --no-gap "+place+" --url "+slow.URL, 0)
	require.Contains(t, to.instant("count_over_time(debug_read[1d])"), `"10"]`)
	awaitPointsOfADay(to, "debug_idle", 2)
}

func awaitPointsOfADay(m team, metric string, points int) {
	eventually(m.t, func(t *assert.CollectT) {
		require.Contains(t, m.instant("count_over_time("+metric+"[1d])"), fmt.Sprintf(`"%d"]`, points))
	})
}

func writeTenHours(m team) {
	var lines strings.Builder
	for hour := range 10 {
		at := time.Now().Add(-time.Duration(hour)*time.Hour - 30*time.Minute)
		fmt.Fprintf(&lines, "debug idle=1,read=1 %d\nkept value=1 %[1]d\n", at.UnixNano())
	}
	eventually(m.t, func(t *assert.CollectT) {
		a := call("POST", m.url+"/api/v2/write", lines.String(), "X-Scope-OrgID", m.id, "X-Tidemark-Backfill", "true")
		require.Equal(t, http.StatusNoContent, a.status, a.body)
	})
}

func TestARestoreBringsBackNoRuleThatWouldDropLiveSeries(t *testing.T) {
	t.Parallel()
	n, empty, place := start(t, 1).Nodes[0], start(t, 1).Nodes[0], t.TempDir()
	ids := []string{"_default", "a"}
	set := func(rules string) {
		for _, id := range ids {
			team{t, n.URL, "a"}.must("PUT", "/admin/tenants/"+id, `{"metric_relabel_configs": [`+rules+`]}`)
		}
	}
	set(`{"action": "drop", "source_labels": ["__name__"], "regex": "m"}`)
	shell{node: n}.run(t, "backup "+place, 0)
	set("")

	shell{node: n}.run(t, "restore "+place, 3, "metric_relabel_configs of tenant a", "of tenant _default")
	shell{node: empty}.run(t, "restore "+place, 0)
	for _, id := range ids {
		assert.Empty(t, decode[tenant.Settings](t, call("GET", n.URL+"/admin/tenants/"+id, "")).MetricRelabelConfigs)
		assert.NotEmpty(t, decode[tenant.Settings](t, call("GET", empty.URL+"/admin/tenants/"+id, "")).MetricRelabelConfigs)
	}
}
