//go:build e2e

package e2e

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
)

func TestWhoeverIsOnCallSeesWhatFiresFirstAndNoClosedTab(t *testing.T) {
	t.Parallel()
	const admin = "a-token-for-the-administrator"
	node := clustertest.Start(t, localcluster.Config{
		Nodes: 1, Partitions: 16, Args: func(int) []string { return []string{"--admin-token", admin} },
	}).Nodes[0].URL
	asAdmin := strings.Replace(node, "//", "//admin:"+admin+"@", 1)
	callAs(t, "default", "PUT", asAdmin+"/admin/tenants/default", `{"lateness_seconds": 1}`)
	quiet := strings.Repeat(`{alert: Calm, expr: vector(0) > 1, annotations: {runbook_url: "https://wiki.example/calm"}}, `, 9)
	for i := range 5 {
		putRules(t, asAdmin, fmt.Sprintf(`{name: a%d, interval: 2s, rules: [%s]}`, i, quiet))
	}
	putRules(t, asAdmin, `{name: z, interval: 1s, rules: [`+quiet+`{alert: Burning, expr: vector(1), annotations: {
		runbook_url: "https://wiki.example/{{ $value }}", description: "See https://status.example/a?b=c, or javascript:alert(1).", summary: Hot}}]}`)
	var reader struct{ Token string }
	require.NoError(t, json.Unmarshal([]byte(callAs(t, "default", "POST", asAdmin+"/admin/tokens", `{"tenant": "default", "scopes": ["read"]}`)), &reader))

	b := startBrowser(t, node)
	b.open("/alerts", "tenant", "default")
	b.click("input[type=password]")
	b.press(reader.Token + "\r")
	shows := func(script, want string) {
		t.Helper()
		await(t, want, func() bool { return eval[string](b, script) == want })
	}
	const rules = `[...document.querySelectorAll(".rule > div > b")].map(e => e.textContent).join()`
	const links = `[...document.querySelectorAll("a.external")].map(e => e.href).join(" ")`
	shows(rules, "Burning")
	b.sees(".progress", "Evaluated through")
	shows(links, "https://status.example/a?b=c https://wiki.example/1")
	b.sees(".panel header", "45 rules in 5 groups")
	shows(`document.querySelector("nav").textContent + document.querySelectorAll(".edit").length`, "ExploreDashboardsAlertsHostsTenant0")
	b.click(".fold.group")
	shows(rules, "Burning"+strings.Repeat(",Calm", 9))
	require.Contains(t, eval[string](b, links), "https://wiki.example/calm")

	b.open("/receivers", "tenant", "default")
	b.sees("main", "needs a token with the rules scope")
	require.Empty(t, b.texts(".notice.bad"))
	b.open("/tenant", "tenant", "default")
	shows(`document.querySelector(".tabs").textContent`, "UsageBudgetsUnused metricsQueries")
}

func TestAnImportedTableKeepsTheNamesOfItsColumns(t *testing.T) {
	t.Parallel()
	b := browseOneNode(t)
	callAs(t, "default", "POST", b.node+"/api/v2/write", "cpu,pod=web,node=n1 used=3,asked=4")
	const targets = `"targets": [{"refId": "A", "expr": "cpu_used", "instant": true},
		{"refId": "B", "expr": "cpu_used / cpu_asked", "instant": true}, {"refId": "C", "expr": "cpu_asked", "instant": true}]`
	b.openDashboard(`{"title": "d", "panels": [{"type": "table", ` + targets + `,
		"fieldConfig": {"overrides": [{"matcher": {"id": "byRegexp", "options": "/%/"}, "properties": [{"id": "unit", "value": "percentunit"}]}]},
		"transformations": [{"id": "joinByField", "options": {"byField": "pod"}}, {"id": "organize", "options": {
			"excludeByName": {"Time 1": true, "node 1": true, "node 2": true, "node 3": true, "Value #C": true},
			"renameByName": {"pod": "Pod name", "Value #A": "CPU usage", "Value #B": "Requests %"}}}]},
		{"type": "table-old", ` + targets + `, "styles": [
			{"pattern": "Value #A", "alias": "Used"}, {"pattern": "Value #B", "type": "hidden"}, {"pattern": "Value #C", "alias": "Asked"},
			{"pattern": "node", "alias": "Machine"}]}]}`)
	b.sees(".sheet tr", "Pod nameCPU usageRequests %\nweb375%\nMachinepodUsedAsked\nn1web34")
}
