//go:build e2e

package e2e

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
)

// callAs calls as a tenant, until it succeeds.
func callAs(t *testing.T, tenant, method, url, body string) (answer string) {
	await(t, method+" "+url, func() bool {
		request, err := http.NewRequest(method, url, strings.NewReader(body))
		require.NoError(t, err)
		request.Header.Set("X-Scope-OrgID", tenant)
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return false
		}
		defer response.Body.Close()
		text, _ := io.ReadAll(response.Body)
		answer = string(text)
		require.NotEqual(t, 4, response.StatusCode/100, answer)
		return response.StatusCode/100 == 2
	})
	return answer
}

func pagerConfigOf(name string) string {
	return "alertmanager_config: '{route: {receiver: " + name + "}, receivers: [{name: " + name + "}]}'"
}

// saveAndSwitchTenant presses Save while the catalog stalls for a moment, as in an election, and then picks tenant b.
func saveAndSwitchTenant(c *localcluster.Cluster, b *browser) {
	c.Nodes[1].Pause()
	c.Nodes[2].Pause()
	b.click(".save")
	b.click(".picker input")
	b.press("b" + kb.Enter)
	time.Sleep(300 * time.Millisecond)
	c.Nodes[1].Resume()
	c.Nodes[2].Resume()
}

func TestASaveStaysWithItsTenant(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, localcluster.Config{Nodes: 3, Partitions: 8})
	node := c.Nodes[0].URL
	const namespace = "/prometheus/config/v1/rules/main"
	for _, tenant := range []string{"a", "b"} {
		callAs(t, tenant, "POST", node+namespace, "{name: alerts, rules: [{alert: Of_"+tenant+", expr: up == 0}]}")
		callAs(t, tenant, "POST", node+"/alertmanager/config", pagerConfigOf("team-"+tenant))
	}
	b := startBrowser(t, node)
	awaitSaved := func(path, text string) {
		await(t, "the change", func() bool {
			return strings.Contains(callAs(t, "a", "GET", node+path, "")+callAs(t, "b", "GET", node+path, ""), text)
		})
	}

	b.open("/rule", "tenant", "a", "namespace", "main", "group", "alerts", "index", "0")
	b.fill("[name=For]", "2m")
	saveAndSwitchTenant(c, b)
	awaitSaved(namespace, "2m")
	assert.Contains(t, callAs(t, "b", "GET", node+namespace, ""), "Of_b", "tenant b's rules")

	b.open("/receivers", "tenant", "a")
	b.fill(".config", pagerConfigOf("team-a2"))
	saveAndSwitchTenant(c, b)
	awaitSaved("/alertmanager/config", "team-a2")
	assert.Contains(t, callAs(t, "b", "GET", node+"/alertmanager/config", ""), "team-b", "tenant b's pager")
}

type editedRule struct {
	Alert, For string
	Labels     map[string]string
}

// editRule stores a group, edits one of its rules in the browser, and returns the rules as the cluster then reads them.
func editRule(t *testing.T, b *browser, group, index string, edit func()) []editedRule {
	putRules(t, b.node, group)
	b.open("/rule", "namespace", "e2e", "group", "g", "index", index)
	edit()
	b.click(".save")
	b.sees(".progress", "")
	var stored struct{ Rules []editedRule }
	require.NoError(t, yaml.Unmarshal([]byte(callAs(t, "default", "GET", b.node+"/prometheus/config/v1/rules/e2e/g", "")), &stored))
	return stored.Rules
}

func TestTheRuleEditorChangesOnlyWhatWasEdited(t *testing.T) {
	t.Parallel()
	b := startBrowser(t, clustertest.Start(t, localcluster.Config{Nodes: 1, Partitions: 8}).Nodes[0].URL)

	// An empty value takes a label off the alert.
	rules := editRule(t, b, `
name: g
rules:
  - alert: Down
    expr: up == 0
    labels: {severity: page, pod: ""}
`, "0", func() { b.fill("[name=For]", "2m") })
	assert.Equal(t, map[string]string{"severity": "page", "pod": ""}, rules[0].Labels, "only For was edited")

	const merged = `
name: g
rules:
  - &disk
    alert: DiskWarning
    expr: disk > 0.8
    for: 5m
  - <<: *disk
    alert: DiskCritical
    expr: disk > 0.95
`
	rules = editRule(t, b, merged, "0", func() { b.fill("[name=For]", "6h") })
	assert.Equal(t, "5m", rules[1].For, "only DiskWarning was edited")
	rules = editRule(t, b, merged, "1", func() { b.fill("[name=For]", kb.Backspace) })
	assert.Contains(t, []string{"", "0s"}, rules[1].For, "For was cleared")

	rules = editRule(t, b, `
name: g
rules:
  - {alert: Down, expr: up == 0, labels: &labels {severity: page, owner: "null"}}
  - {alert: Slow, expr: wait > 1, labels: *labels}
`, "0", func() { b.fill(`[aria-label="Label value"]`, "ticket") })
	assert.Equal(t, map[string]string{"severity": "ticket", "owner": "null"}, rules[0].Labels)
	assert.Equal(t, map[string]string{"severity": "page", "owner": "null"}, rules[1].Labels, "only Down was edited")
}

func TestTheReceiversPageSaysWhenItIsOutOfDate(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, localcluster.Config{Nodes: 3, Partitions: 8})
	node := c.Nodes[0].URL
	callAs(t, "default", "POST", node+"/alertmanager/config", pagerConfigOf("team"))
	b := startBrowser(t, node)
	b.open("/receivers")
	b.sees(".receiver", "team")
	c.Nodes[1].Kill()
	c.Nodes[2].Kill()
	await(t, "a call that fails", func() bool {
		return eval[bool](b, `performance.getEntriesByType("resource").some(e => e.name.endsWith("/v2/receivers") && e.responseStatus !== 200)`)
	})
	b.sees("main .notice.bad", "Not updated since")
}

func TestANumberIsNotAnOlderValue(t *testing.T) {
	t.Parallel()
	p := newPast()
	p.add(constant(6), "errors")
	// No request has succeeded for the last 45 minutes.
	p.add(func(s float64) float64 { return 600 * float64(max(0, min(1, 600-s))) }, "successes")
	b := p.browse(t)
	callAs(t, "default", "PUT", b.node+"/api/v1/dashboards/d", `{"title": "d", "rows": [{"panels": [
		{"type": "stat", "width": 12, "height": 4, "queries": [{"expr": "errors / successes"}, {"expr": "errors and successes > 0"}]}]}]}`)
	require.Contains(t, callAs(t, "default", "GET", b.node+"/api/v1/query?query=errors/successes", ""), "+Inf")
	b.open("/dashboards", "id", "d")
	b.sees(".stat .mark", "")
	require.Equal(t, []string{"∞", "was 6"}, b.texts(".stat .figures > div > b"))
}

func TestADraftOfADashboardIsNotDiscardedUnasked(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Config{Nodes: 1, Partitions: 8}).Nodes[0].URL
	callAs(t, "default", "PUT", node+"/api/v1/dashboards/d", `{"title": "d", "rows": []}`)
	b := startBrowser(t, node)
	b.open("/dashboards")
	b.click(`a[href*="id=d"]`)
	b.click(".edit")
	b.click("button.add")
	// The guard is set up once the change has been drawn.
	await(t, "the guard", func() bool { return eval[bool](b, `!dispatchEvent(new Event("beforeunload", {cancelable: true}))`) })
	eval[any](b, `window.asked = 0; window.confirm = () => ++window.asked > 3`)
	for i, leave := range []func(){
		func() { eval[any](b, "history.back()") },
		func() { b.click(".picker input"); b.press("other" + kb.Enter) },
		func() { b.click("h1 a") },
	} {
		leave()
		await(t, "the question", func() bool {
			return eval[bool](b, fmt.Sprintf(`window.asked > %d || !document.querySelector(".save")`, i))
		})
		require.Equal(t, []string{"Save"}, b.texts(".save"))
		require.Equal(t, "?id=d", eval[string](b, "location.search"))
	}
	b.click("h1 a")
	b.sees(".import", "")
}

func TestAnEstimateSaysSoOnThePages(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Config{Nodes: 1, Partitions: 8}).Nodes[0].URL
	var lines strings.Builder
	first := time.Now().Add(-96 * time.Hour).Truncate(24 * time.Hour)
	for at := first; at.Before(first.Add(12 * time.Hour)); at = at.Add(15 * time.Second) {
		fmt.Fprintf(&lines, "cpu load=1 %d\n", at.Unix())
	}
	callAs(t, "default", "POST", node+"/api/v2/write?precision=s", lines.String())
	callAs(t, "default", "PUT", node+"/admin/tenants/default", `{"estimate_long_queries": true}`)
	const expr = "min_over_time(cpu_load[8d:20m])"
	await(t, "downsampled points", func() bool {
		return strings.Contains(callAs(t, "default", "GET", node+"/api/v1/query?query="+expr, ""), `"resolution"`)
	})
	callAs(t, "default", "PUT", node+"/api/v1/dashboards/d", `{"title": "d", "range": 691200, "rows": [{"panels": [
		{"type": "timeseries", "width": 12, "height": 4, "queries": [{"expr": "cpu_load"}]}]}]}`)
	b := startBrowser(t, node)
	b.open("/dashboards", "id", "d")
	b.sees(".remarks", "an estimate")
	b.open("/", "query", "cpu_load", "range", "691200")
	b.sees(".notice", "estimate: ")
}

// Each of these could be read as one matcher that is true of every alert.
func TestTheSilenceFormRefusesMatchersThatItWouldMisread(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Config{Nodes: 1, Partitions: 8}).Nodes[0].URL
	callAs(t, "default", "POST", node+"/alertmanager/config", pagerConfigOf("team"))
	b := startBrowser(t, node)
	for _, text := range []string{
		`env!=prod alertname=Slow`, `{env!="prod"`, `Slow{env!=prod}`, `env!==prod`, `env != 'prod'`, `env!=prod}`, `env!=“prod”`,
		`“env!=prod”`, `'env!=prod'`, `'env'!=prod`, `env!=prod”`, `env!=«prod»`, "env!=prod\u200b", `env!=prod’`, `env!=「prod」`,
	} {
		b.open("/silences", "matchers", text)
		b.sees(".form .affected, .form p.bad", "")
		assert.Empty(t, b.texts(".affected"), "%s is taken", text)
	}
	b.open("/silences", "matchers", `{env != prod , alertname=Disk Full, "a.b"=~"x{1,2}", pod=}`)
	b.sees(".affected", "It matches")
}
