//go:build e2e

package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
)

func (b *browser) openDashboard(text string) {
	b.t.Helper()
	callAs(b.t, "default", "PUT", b.node+"/api/v1/dashboards/d", text)
	b.open("/dashboards", "id", "d")
}

func (b *browser) param(name string) string {
	return eval[string](b, fmt.Sprintf(`new URLSearchParams(location.search).get(%q)`, name))
}

func TestAQueryLooksTheSameInExploreAndOnADashboard(t *testing.T) {
	t.Parallel()
	p := newPast()
	for host := range 10 {
		// Each host is the highest in one minute of ten.
		p.add(func(s float64) float64 { return float64((int(s)/60 + host) % 10) }, "depth", "host", fmt.Sprint(host))
	}
	b := p.browse(t)
	for _, view := range []string{"table", "heatmap", "stacked"} {
		b.open("/", "query", "topk(3, depth)", "view", view)
		b.click(`a[href*="add="]`)
		b.click(`a[href*="new=1"]`)
		b.click(".save")
		b.sees(".tile .title a", "New panel")
		if view == "table" {
			require.Len(t, b.texts(".tile tbody tr"), 3)
		}
		b.click(".tile .title a")
		require.Equal(t, view, b.param("view"))
	}
}

func TestAVariableIsReadAsItWasTyped(t *testing.T) {
	t.Parallel()
	b := browseOneNode(t)
	callAs(t, "default", "POST", b.node+"/api/v2/write", "cpu,host=a load=1\ncpu,host=b load=1")
	b.openDashboard(`{"title": "d", "variables": [{"name": "", "options": ["x", "y"], "all": ""}], "rows": [{"title": "Once"}]}`)
	b.sees(".heading", "Once")
	require.Len(t, b.texts(".heading"), 1, "the row does not repeat")

	b.click(".edit")
	b.click(".save")
	b.sees(".notice.bad", "A variable has no name")
	for typed, stored := range map[string]string{
		"label_values (cpu_load, host)": `"query":"label_values (cpu_load, host)"`,
		"eu (west), b":                  `"options":["eu (west)","b"]`,
	} {
		b.click(".settings-button")
		b.retype("[name=Name]", "v"+kb.Tab+typed+kb.Tab)
		b.click(".done")
		b.click(".save")
		b.click(".edit")
		require.Contains(t, callAs(t, "default", "GET", b.node+"/api/v1/dashboards/d", ""), stored)
		b.choose("select[name=v]", "b")
	}
}

func TestPanelsShowTheirOwnNumbersAndMistakes(t *testing.T) {
	t.Parallel()
	b := twoRegions().browse(t)
	const graph = `{"type": "timeseries", "title": "Twin", "width": 8, "height": 8, "legend": [], "queries": [{"expr": "depth"}]`
	b.openDashboard(`{"title": "d", "rows": [{"panels": [` + graph + `}, ` + graph + `}, ` + graph + `, "min": 5, "max": 1},
		{"type": "stat", "width": 8, "height": 4, "queries": [{"expr": "999999"}]}]}]}`)
	b.sees(".stat .body", "1M")
	b.sees(".tile:nth-child(3)", "minimum must be below its maximum")
	b.click(".tile:nth-child(1) .legend button")
	await(t, "the pick", func() bool { return len(b.texts(".tile:nth-child(1) .legend [aria-pressed=true]")) == 1 })
	require.Empty(t, b.texts(".tile:nth-child(2) .legend [aria-pressed=true]"))

	b.click(".edit")
	b.click("button.add")
	eval[any](b, `window.confirm = () => (window.asked = true, false), 0`)
	b.click(".discard")
	require.True(t, eval[bool](b, "window.asked"))
	require.Equal(t, []string{"Save"}, b.texts(".save"))
}

func TestADashboardsBannerEndsWithItsOutage(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, localcluster.Config{Nodes: 3, Partitions: 8})
	b := startBrowser(t, c.Nodes[0].URL)
	b.openDashboard(`{"title": "Load"}`)
	b.sees("h1", "Load")
	c.Nodes[1].Kill()
	c.Nodes[2].Kill()
	await(t, "the banner", func() bool {
		b.reload()
		b.sees("h1", "Load")
		return len(b.texts(".notice.warn")) > 0
	})
	b.click(".edit")
	b.click("button.add")
	b.click(".save")
	b.sees(".notice.bad", "It may or may not have been done")
	require.NoError(t, c.Nodes[1].Start())
	require.NoError(t, c.Nodes[2].Start())
	await(t, "the banner to go", func() bool { return len(b.texts(".notice.warn")) == 0 })
	b.click(".save")
	b.sees(".heading", "New row")
}

func TestAnAnswerThatLacksWholeSeriesSaysSoInEveryView(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, localcluster.Config{Nodes: 3, Partitions: 6, Replicas: 1})
	b := startBrowser(t, c.Nodes[0].URL)
	var lines strings.Builder
	const hosts = 40
	for host := range hosts {
		fmt.Fprintf(&lines, "cpu,host=h%d load=1\n", host)
	}
	callAs(t, "default", "PUT", b.node+"/admin/tenants/default", `{"partitions": 6}`)
	callAs(t, "default", "POST", b.node+"/api/v2/write", lines.String())
	c.Nodes[2].Kill()
	for _, view := range []string{"", "stacked", "table"} {
		b.open("/", "query", "cpu_load", "view", view)
		b.sees(".incomplete", "Incomplete answer")
	}
	require.Less(t, len(b.texts("tbody tr")), hosts)
	b.open("/dashboards", "new", "1", "add", "cpu_load", "view", "table")
	b.sees(".tile .mark", "Incomplete")
	b.open("/rule", "query", "cpu_load > 5")
	b.sees(".incomplete", "Incomplete answer")
}

func TestADashboardThatWasSavedInTheCommonFormatShowsItsPanels(t *testing.T) {
	t.Parallel()
	p := newPast()
	p.add(func(float64) float64 { return 1 }, "depth", "host", "a")
	b := p.browse(t)
	b.openDashboard(`{"title": "d", "panels": [{"type": "timeseries", "title": "Depth", "targets": [{"expr": "depth"}]}]}`)
	b.sees(".tile .title a", "Depth")
}
