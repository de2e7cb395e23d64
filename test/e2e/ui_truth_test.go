//go:build e2e

package e2e

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
)

// saveAndLoseTheAnswer presses Save. The node carries out the change, and the page hears nothing.
func (b *browser) saveAndLoseTheAnswer() {
	b.t.Helper()
	eval[any](b, `(real => window.fetch = async (path, init) => {
		const response = await real(path, init);
		if (!/POST|PUT/.test(init.method) || !/rules|dashboards|silences/.test(path)) return response;
		window.fetch = real;
		throw new TypeError("lost");
	})(window.fetch.bind(window)), 0`)
	b.click(".save")
	b.sees(".notice.bad", "does not answer")
}

func (b *browser) reload() {
	b.t.Helper()
	b.do(chromedp.Navigate(eval[string](b, "location.href")))
}

func (b *browser) importDashboard(text string) {
	b.t.Helper()
	b.open("/dashboards")
	b.click(".import")
	b.click("dialog textarea")
	eval[any](b, fmt.Sprintf(`document.execCommand("insertText", false, %q)`, text))
	b.sees(".save", "")
}

func twoRegions() *past {
	p := newPast()
	p.add(constant(1), "depth", "region", "east")
	p.add(constant(2), "depth", "region", "west")
	return p
}

func TestARuleIsSavedOnceAndAsItWasMeant(t *testing.T) {
	t.Parallel()
	b := twoRegions().browse(t)
	b.open("/rule", "query", "depth > 0")
	b.fill("[name=Name]", "Deep")
	for _, unclear := range []string{"5M", "2", "soon"} {
		b.fill("[name=For]", unclear)
		b.sees(".mistake", "like 30s")
		require.Empty(t, b.texts(".backtest"), unclear)
		b.click(".save")
		b.sees(".notice.bad", "“For” needs a duration")
	}
	b.fill("[name=For]", "1.5h")
	b.sees(".panel h2", "would not have fired")
	b.fill("[name=For]", "5 min")
	b.sees(".panel h2", "fired 2 times")
	require.Len(t, b.texts(".timeline a[target=_blank]"), 2, "a bar leaves the unsaved rule in its tab")
	eval[any](b, `window.confirm = () => false, 0`)
	b.click("h1 a")
	require.Equal(t, "/rule", eval[string](b, "location.pathname"))

	b.saveAndLoseTheAnswer()
	b.fill(`[name="Keep firing for"]`, "1.5h")
	b.click(".save")
	b.sees(".rule", "for 5m")
	_, group := call("GET", b.node+"/prometheus/config/v1/rules/main/alerts", "")
	require.Equal(t, 1, strings.Count(group, "Deep"), group)
	require.Contains(t, group, "keep_firing_for: 90m")
}

func TestASilenceIsMadeOnceAndShowsOnItsAlert(t *testing.T) {
	t.Parallel()
	b := twoRegions().browse(t)
	call("PUT", b.node+"/admin/tenants/default", `{"lateness_seconds": 1, "external_labels": {"site": "eu"}}`)
	b.open("/tenant")
	b.sees(".settings", "site=eu")
	b.open("/receivers")
	b.sees(".notice.warn", "pages away from the cluster's Alertmanager")
	callAs(t, "default", "POST", b.node+"/alertmanager/config", pagerConfigOf("team"))
	putRules(t, b.node, "{name: g, interval: 1s, rules: [{alert: Deep, expr: depth > 0}]}")

	b.open("/silences", "matchers", "region=east")
	b.fill("[name=Reason]", "Draining")
	b.fill(`[name="Your name"]`, "Ada")
	for _, unclear := range []string{"30M", "2"} {
		b.fill("[name=For]", unclear+"\n")
		b.sees(".notice.bad", "“For” needs a duration")
	}
	b.fill("[name=For]", "30 min")
	b.sees(".affected", "It matches 1 firing alert")
	b.saveAndLoseTheAnswer()
	b.fill("[name=For]", "1.5h\n")
	b.sees(".silence", "ends in 1h")
	require.Equal(t, []string{"End now"}, b.texts(".expire"))

	b.open("/alerts")
	b.sees(".alert.quiet", "region=east1firing but silenced")
	b.sees(".alert.bad", "region=west2firing, ")
}

// The page is given the answer, since what makes a firing rule fail is the ruler's business.
func TestARuleThatFiresAndFailsCountsAsBothAndListsAllItsAlerts(t *testing.T) {
	t.Parallel()
	b := twoRegions().browse(t)
	b.open("/")
	eval[any](b, `(real => window.fetch = async (path, init) => path !== "/api/v1/rules" ? real(path, init) :
		Response.json({tidemark: {complete: true}, data: {groups: [{name: "g", file: "f", interval: 1, tidemark: {},
			rules: [{name: "Deep", query: "depth", state: "firing", lastError: "no room",
				alerts: Array.from({length: 75}, (_, i) =>
					({labels: {i: "" + i}, annotations: {}, state: "firing", activeAt: new Date(), value: "1"}))}],
		}]}}))(window.fetch.bind(window)), 0`)
	b.click(`nav a[href="/alerts"]`)
	b.sees(".choice", "All 1Firing 1Failing 1")
	b.click(".all-alerts")
	await(t, "all alerts", func() bool { return len(b.texts(".alert")) == 75 })
}

func TestALinkShowsWhatItsMakerSaw(t *testing.T) {
	t.Parallel()
	const admin = "a-token-for-the-administrator"
	args := func(int) []string { return []string{"--admin-token", admin} }
	node := clustertest.Start(t, localcluster.Config{Nodes: 1, Partitions: 8, Args: args}).Nodes[0].URL
	asAdmin := strings.Replace(node, "//", "//admin:"+admin+"@", 1)
	for i := range 51 {
		call("PUT", fmt.Sprint(asAdmin, "/admin/tenants/t", i), `{"max_series": 100}`)
	}
	var issued struct{ Token string }
	_, answer := call("POST", asAdmin+"/admin/tokens", `{"tenant": "t7", "scopes": ["read"]}`)
	require.NoError(t, json.Unmarshal([]byte(answer), &issued))

	b := startBrowser(t, node)
	b.open("/", "query", "vector(1)")
	b.click("input[type=password]")
	b.press(issued.Token + kb.Enter)
	b.sees(`nav a[href="/alerts?tenant=t7"]`, "")
	b.click(".editor")
	b.press(kb.End + " * 77")
	b.click(`.choice a[href*="range=3600"]`)
	b.sees(".legend", "77")
	b.sees(`.links a[href*="77"]`, "Alert on it")
	b.click(".legend tbody button")

	eval[any](b, fmt.Sprintf(`sessionStorage.setItem("token", %q)`, admin))
	b.reload()
	b.sees(`.legend [aria-pressed=true]`, "")
	b.sees(`.picker [placeholder=t7]`, "")
	b.sees(".choice a[aria-current]", "1h")
	b.sees(".zone", "Times in ")
	b.click(".picker input")
	b.sees(".picker .cut", "The first 50")
	b.press("mistyped" + kb.Enter)
	b.sees(".tide", "No such tenant")
}

func TestTheClusterPageTellsOneLostNodeFromTwo(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, localcluster.Config{Nodes: 3, Partitions: 8})
	b := startBrowser(t, c.Nodes[0].URL)
	b.open("/cluster")
	c.Nodes[2].Kill()
	b.sees("h1", "2 of 3 nodes answering")
	b.sees(".notice.warn", "Writes and queries still work")
	c.Nodes[1].Kill()
	b.sees("h1", "8 of 8 partitions have no leader1 of 3 nodes answering")
	b.sees(".notice.bad", "takes no writes")
}

func TestTheAlertsPageDoesNotSendItsReaderToItself(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, localcluster.Config{Nodes: 3, Partitions: 8})
	putRules(t, c.Nodes[0].URL, "{name: g, rules: [{alert: Down, expr: up == 0}]}")
	b := startBrowser(t, c.Nodes[0].URL)
	c.Nodes[1].Kill()
	c.Nodes[2].Kill()
	b.open("/", "query", "up")
	b.sees(".incomplete a", "See why")
	b.open("/alerts")
	b.sees(".incomplete", "Incomplete answer")
	require.Empty(t, b.texts(".incomplete a"))
}

func TestAnImportKeepsOrListsWhatChangesAReading(t *testing.T) {
	t.Parallel()
	b := twoRegions().browse(t)
	b.importDashboard(`{"title": "d", "schemaVersion": 39,
		"templating": {"list": [{"name": "region", "type": "custom", "query": "east,west", "hide": 2,
			"multi": true, "includeAll": true, "current": {"value": ["$__all"]}}]},
		"panels": [
			{"type": "stat", "title": "Total", "targets": [{"expr": "sum(depth{region=~'$region'}) * 111"}]},
			{"type": "singlestat", "title": "Oldest", "targets": [{"expr": "sum(depth)"}],
				"valueMaps": [{"value": "3", "text": "FULL"}, {"value": "null", "text": "N/A"}]},
			{"type": "stat", "title": "Older", "targets": [{"expr": "min(depth)"}],
				"fieldConfig": {"defaults": {"mappings": [{"type": 1, "value": "1.0", "text": "LOW"}]}}},
			{"type": "stat", "title": "A", "options": {"reduceOptions": {"fields": "/^region$/"}}},
			{"type": "stat", "title": "B", "options": {"textMode": "name"}},
			{"type": "stat", "title": "C", "fieldConfig": {"defaults": {"noValue": "0"}}},
			{"type": "bargauge", "title": "D", "targets": [{"expr": "depth", "format": "heatmap"}]}]}`)
	require.Equal(t, []string{
		"The choice of a label or field to show A", "Names shown in place of values B",
		"Text for missing values C", "Differences between buckets D",
	}, b.texts(".left-out"))
	b.saveAndLoseTheAnswer()
	b.click(".save")
	for _, reading := range []string{"Total333", "OldestFULL", "OlderLOW"} {
		b.sees(".stat", reading)
	}
	b.open("/dashboards")
	b.sees(".panel h2", "1 dashboard")
}

func TestADashboardNamesItsMistakesAndShowsTheRest(t *testing.T) {
	t.Parallel()
	b := twoRegions().browse(t)
	path := b.node + "/api/v1/dashboards/d"
	callAs(t, "default", "PUT", path, `{"title": "Mine", "variables": [
		{"name": "bad", "query": "label_values(depth{, region)"},
		{"name": "region", "options": ["east", "west"], "all": ""}], "rows": [{"panels": [
		{"type": "stat", "title": "A", "width": 8, "height": 4, "queries": [{"expr": "sum(depth)"}]},
		{"type": "stat", "title": "B", "width": 8, "height": 4, "queries": [{"expr": "depth{region!='$bad'}"}]},
		{"type": "stat", "title": "C", "width": 8, "height": 4, "queries": [{"expr": "depth{region='$region'}"}]}]}]}`)
	b.open("/dashboards", "id", "d")
	b.sees(".notice.bad", "The variable bad has a mistake")
	for _, shown := range []string{"A3", "BIt uses $bad", "CNo data. Match $region with =~"} {
		b.sees(".stat", shown)
	}

	b.click(".edit")
	rename := func(name string) {
		b.click(".settings-button")
		b.fill("dialog [name=Name]", name)
		b.click(".done")
		b.click(".save")
	}
	rename("region")
	b.sees(".notice.bad", "Two variables are named region")
	callAs(t, "default", "PUT", path, `{"title": "Theirs"}`)
	rename("other")
	b.sees(".notice.bad", "Someone else has changed")
	eval[any](b, `window.confirm = () => true, 0`)
	b.click(".discard")
	b.sees("h1", "Theirs")
}
