//go:build e2e

package e2e

import (
	"strings"
	"testing"

	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
)

func TestTheRuleEditorRefusesARuleThatWouldBeLostOrNeverRun(t *testing.T) {
	t.Parallel()
	b := browseOneNode(t)
	for _, c := range []struct{ query, group, refusal string }{
		{"up", ".", "another name"}, {"up", "..", "another name"}, {"up[5m]", "g", "range vector"}, {`"up"`, "g", "string"},
	} {
		b.open("/rule", "query", c.query)
		b.retype("[name=Name]", "Up")
		b.retype("[name=Group]", c.group)
		b.click(".save")
		b.sees(".notice:has(+ .query)", c.refusal)
		// Opening the next page would wait for the browser's own question about the draft.
		eval[any](b, `window.confirm = () => true`)
		b.click("h1 a")
		await(t, "the draft to go", func() bool { return eval[bool](b, `dispatchEvent(new Event("beforeunload", {cancelable: true}))`) })
	}
	require.Equal(t, "{}\n", callAs(t, "default", "GET", b.node+"/prometheus/config/v1/rules", ""))
}

func TestAnAddressNeverOpensTheRuleThatTookADeletedOnesPlace(t *testing.T) {
	t.Parallel()
	b := browseOneNode(t)
	putRules(t, b.node, `{name: g, rules: [{alert: Full, expr: disk > 8}, {alert: Full, expr: disk > 9}]}`)
	b.open("/rule", "namespace", "e2e", "group", "g", "index", "0", "name", "Gone")
	b.sees(".notice", "no such rule")
	b.open("/rule", "namespace", "e2e", "group", "g", "index", "0", "name", "Full")
	eval[any](b, `window.confirm = question => window.asked = question`)
	b.click("h1 ~ button")
	b.sees(".progress", "")
	require.Contains(t, eval[string](b, "window.asked"), "Full")
	eval[any](b, "history.back()")
	b.sees(".notice", "no such rule")
}

func TestAGraphSaysThatItIsOldWhileItsNodeIsPaused(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Config{Nodes: 1, Partitions: 8}).Nodes[0]
	b := startBrowser(t, node.URL)
	b.open("/", "query", "vector(1)")
	b.sees(".panel .status", "Complete")
	node.Pause()
	b.sees(".notice:has(+ .stale .panel)", "yet to answer")
	node.Resume()
	await(t, "a new graph", func() bool { return len(b.texts(".stale .panel")) == 0 })
}

func TestALongTrialOfARuleJudgesEveryWindowOrSaysSo(t *testing.T) {
	t.Parallel()
	p := newPast()
	p.add(func(s float64) float64 { return map[float64]float64{150: 1, 315: 1, 480: 1, 645: 1}[s] }, "spike")
	b := p.browse(t)
	putRules(t, b.node, `{name: g, interval: 15s, rules: [{alert: Spike, expr: spike > 0}]}`)
	await(t, "the watermark to pass the spikes", func() bool {
		b.open("/rule", "namespace", "e2e", "group", "g", "index", "0")
		b.sees(".panel h2", "fired")
		return len(b.texts(".timeline a")) == 4
	})
	b.retype(`[name="Try it on"]`, "14d"+kb.Tab)
	b.sees(".panel h2", "fired 4 times in the last 14d")
	b.retype(`[name="Try it on"]`, "31d"+kb.Tab)
	b.sees(".notice", "Not every window")
}

func TestAMistakeInADashboardsJSONKeepsTheDraft(t *testing.T) {
	t.Parallel()
	b := browseOneNode(t)
	callAs(t, "default", "PUT", b.node+"/api/v1/dashboards/d", `{"title": "d"}`)
	b.open("/dashboards", "id", "d")
	b.click(".edit")
	b.click(".settings-button")
	b.click("dialog summary")
	for text, mistake := range map[string]string{`{"title":"x",}`: "position", `{"rows":{}}`: "must be a list"} {
		b.retype("dialog textarea", text)
		b.click(".done")
		b.sees("dialog .notice", mistake)
		b.click(".done")
		require.Equal(t, text, eval[string](b, `document.querySelector("dialog textarea")?.value`))
	}
	b.retype("dialog textarea", `{"title":"mended"}`+kb.Tab)
	b.sees("h1", "mended")
	b.click(".done")
	await(t, "the dialog to close", func() bool { return len(b.texts("dialog")) == 0 })
}

func TestARuleWhoseAnswerWasLostIsNotSavedIntoASecondGroup(t *testing.T) {
	t.Parallel()
	b := browseOneNode(t)
	b.open("/rule", "query", "up == 0")
	b.sees("main", "would not have fired")
	b.retype("[name=Name]", "Down"+kb.Tab)
	b.saveAndLoseTheAnswer()
	b.retype("[name=Group]", "other"+kb.Tab)
	b.click(".save")
	b.sees(".notice.bad", "An earlier try has saved this rule in main / alerts")
	require.Equal(t, 1, strings.Count(callAs(t, "default", "GET", b.node+"/prometheus/config/v1/rules", ""), "Down"))
}
