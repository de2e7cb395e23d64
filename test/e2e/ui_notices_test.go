//go:build e2e

package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
)

const asksBeforeLeaving = `!dispatchEvent(new Event("beforeunload", {cancelable: true}))`

func TestThePagesSayThatAReceiverFailsAndThatSeriesAreLost(t *testing.T) {
	t.Parallel()
	broken := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusBadGateway) }))
	t.Cleanup(broken.Close)
	b := browseOneNode(t)
	callAs(t, "default", "PUT", b.node+"/admin/tenants/default", `{"receivers_may_be_private": true, "series_budgets": [{"label": "job", "max_series": 2}]}`)
	callAs(t, "default", "POST", b.node+"/api/v2/write", "m,job=shop a=1,b=1")

	b.open("/start")
	b.fill("input[name=URL]", broken.Listener.Addr().String())
	b.click("button.add-receiver")
	b.sees(".notice.bad", "must begin with https://")
	b.fill("input[name=URL]", broken.URL)
	b.click("button.add-receiver")
	b.sees("main", "Send a test, to see")
	b.click(`button[aria-label="Test on-call"]`)
	b.sees(".notice.bad", "Pages do not reach on-call")
	require.NotContains(t, b.texts(".status"), "1 receiver")

	b.open("/alerts")
	b.sees(".notice.bad", "New series of 1 value of job are rejected")
	b.sees(".own-alert", "TidemarkSeriesBudget")
	b.sees(".notice.bad", "Pages do not reach on-call")
}

func TestWhatIsBeingTypedIsNotLostWithoutAQuestion(t *testing.T) {
	t.Parallel()
	b := browseOneNode(t)
	b.open("/receivers")
	b.click("textarea.config")
	b.press("# mine")
	eval[any](b, `window.confirm = (question) => (document.title = question, false), 0`)
	b.fill("input[name=URL]", b.node+"/hook")
	b.click("button.add-receiver")
	b.sees("title", "Discard your changes")
	require.Contains(t, eval[string](b, `document.querySelector("textarea.config").value`), "# mine")

	b = startBrowser(t, b.node)
	b.open("/rule")
	b.click(".editor")
	require.False(t, eval[bool](b, asksBeforeLeaving))
	b.press("1")
	await(t, "a question before leaving", func() bool { return eval[bool](b, asksBeforeLeaving) })

	b = startBrowser(t, b.node)
	b.open("/dashboards", "new", "1")
	b.click(".settings-button")
	b.click("dialog summary")
	b.click("dialog textarea")
	b.press("\"{" + kb.Escape)
	b.sees("dialog .notice", "The JSON has a mistake")
	b.press(kb.Escape + kb.Escape)
	b.click("dialog .notice button")
	b.press(kb.Escape)
	await(t, "the dialog to close", func() bool { return len(b.texts("dialog")) == 0 })
}

func TestAnImportKeepsAColumnsUnitAndRefusesAFormatThatItCannotRead(t *testing.T) {
	t.Parallel()
	b := browseOneNode(t)
	paste := func(text string) {
		b.click("dialog textarea")
		eval[any](b, fmt.Sprintf(`(e => (e.value = %q, e.dispatchEvent(new Event("input"))))(document.activeElement)`, text))
	}
	b.open("/dashboards")
	b.click(".import")
	paste(`{"title": "new", "elements": {"panel-1": {}}, "layout": {}}`)
	b.sees(".notice.bad", "classic format")
	paste(`{"title": "old", "panels": [{"type": "table", "targets": [{"refId": "A", "expr": "vector(0.1297)", "instant": true, "legendFormat": "share"}],
		"fieldConfig": {"defaults": {"unit": "percent", "decimals": 2}, "overrides": [
			{"matcher": {"id": "byName", "options": "Value"}, "properties": [{"id": "unit", "value": "percentunit"}]}]}}]}`)
	b.click("dialog .save")
	b.sees(".sheet", "12.97%")
}

func TestLinksOfAlertsAndHostsAreWholeAndLeadSomewhere(t *testing.T) {
	t.Parallel()
	b := browseOneNode(t)
	callAs(t, "default", "POST", b.node+"/api/v2/write", "node,instance="+strings.Repeat("long", 30)+" load1=1")
	putRules(t, b.node, `{name: g, interval: 1s, rules: [{alert: A, expr: vector(1), annotations: {
		runbook_url: "https://example.com/disk C", summary: "See https://example.com/Disk_(full), or (https://example.com/?a[0])."}}]}`)
	b.open("/alerts")
	b.sees(".alert", "See")
	require.Equal(t, []string{"https://example.com/Disk_(full)", "https://example.com/?a[0]", "https://example.com/disk C"},
		eval[[]string](b, `[...document.querySelectorAll(".alert .external")].map(e => e.getAttribute("href"))`))

	b.do(chromedp.EmulateViewport(390, 800))
	b.open("/hosts")
	b.sees(".hosts button", "Retire")
	require.True(t, eval[bool](b, `document.querySelector(".hosts button").getBoundingClientRect().right <= 390`))
	b.click(".hosts a")
	b.sees(".cm-line", "node_load1")
}

func TestATokenThatOnlyReadsIsOfferedNoChangesAndSeesOnlyAnAlertsOwnSilences(t *testing.T) {
	t.Parallel()
	const admin = "a-token-for-the-administrator"
	node := clustertest.Start(t, localcluster.Config{Nodes: 1, Partitions: 8, Args: func(int) []string { return []string{"--admin-token", admin} }}).Nodes[0].URL
	asAdmin := strings.Replace(node, "//", "//admin:"+admin+"@", 1)
	callAs(t, "default", "POST", asAdmin+"/alertmanager/config", `{"alertmanager_config": "{route: {receiver: r}, receivers: [{name: r}]}"}`)
	putRules(t, asAdmin, `{name: g, interval: 1s, rules: [{alert: Down, expr: vector(1), labels: {team: db}}]}`)
	for comment, matcher := range map[string]string{
		"its-own": `{"name": "team", "value": "db"}`, "other-team": `{"name": "team", "value": "web"}`,
		"other-alert": `{"name": "alertname", "value": "Disk.*", "isRegex": true}`,
	} {
		callAs(t, "default", "POST", asAdmin+"/alertmanager/api/v2/silences", fmt.Sprintf(
			`{"matchers": [%s], "endsAt": %q, "createdBy": "ann", "comment": %q}`, matcher, time.Now().Add(time.Hour).Format(time.RFC3339), comment))
	}
	var issued struct{ Token string }
	require.NoError(t, json.Unmarshal([]byte(callAs(t, "default", "POST", asAdmin+"/admin/tokens", `{"tenant": "default", "scopes": ["read"]}`)), &issued))
	b := startBrowser(t, node)
	b.open("/silences", "tenant", "default")
	b.click("input[type=password]")
	b.press(issued.Token + kb.Enter)
	b.sees(".silence", "its-own")
	await(t, "no offer of a change", func() bool { return len(b.texts("main .expire, main a.primary")) == 0 })
	b.open("/budgets", "tenant", "default")
	b.sees("main", "no budget")
	await(t, "no offer of a budget", func() bool { return len(b.texts(".enforce")) == 0 })

	await(t, "the alert and its silence in the history", func() bool {
		all := callAs(t, "default", "GET", asAdmin+"/api/v1/alerts/history", "")
		return strings.Contains(all, "firing") && strings.Count(all, "made by") == 3
	})
	b.open("/history", "tenant", "default", "alertname", "Down")
	b.sees(".events", "its-own")
	require.NotContains(t, b.texts(".events")[0], "other-")
}
