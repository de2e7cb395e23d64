//go:build e2e

package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
	"github.com/harborlight/tidemark/lab/agents"
)

const hostile = `"><img src=http://elsewhere.invalid/ onerror=alert(1)><script>alert(1)</script>`

const shownRules = `
name: load
interval: 2s
rules:
  - {alert: Busy, expr: "cpu.load > 1", annotations: {summary: "<b>{{ $labels.note }}</b>"}}
  - {alert: Gone, expr: "absent(cpu.load)", for: 1h}
`

// writeLoad gives the default tenant ten minutes of cpu.load, up to five minutes ahead. One host is busy, and has a hostile label.
func writeLoad(t *testing.T, node string) {
	encoder := agents.NewEncoder()
	for host := range hosts {
		note, load := "calm", 1.0
		if host == 0 {
			note, load = hostile, 2
		}
		for ago := 5 * time.Minute; ago > -5*time.Minute; ago -= 15 * time.Second {
			ls := []labels.Label{{Name: "__name__", Value: "cpu.load"}, {Name: "host.name", Value: fmt.Sprint("h", host)}, {Name: "note", Value: note}}
			encoder.AddPoint(ls, time.Now().Add(-ago).UnixMilli(), load)
		}
	}
	backfill(t, node, encoder.Finish())
}

func TestThePagesShowATenantAndKeepItsLabelsHarmless(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Config{Nodes: 1, Partitions: 16}).Nodes[0].URL
	b := startBrowser(t, node)
	b.open("/")
	b.sees(".empty", "has sent nothing")
	b.open("/tenant")
	b.sees(".empty", "There is no tenant")

	writeLoad(t, node)
	putRules(t, node, shownRules)
	b.open("/")
	b.sees(".metrics", "cpu.load")
	b.click(".editor")
	b.press("cpu.l")
	b.sees(".cm-completionLabel", "cpu.load")
	b.press("oad{host.n")
	b.sees(".cm-completionLabel", "host.name")
	b.press(`ame=~"h3`)
	b.sees(".cm-completionLabel", "h39")
	b.press(`9|h0"}` + kb.Escape + kb.Enter)
	b.sees(".legend", hostile)
	b.sees(".panel header", "2 series")
	b.sees(".filling", "watermark")
	require.Empty(t, b.texts(".incomplete, .cm-lintRange"))

	b.click(`a[href*="view=table"]`)
	b.sees("table", hostile)
	shared := eval[string](b, "location.href")
	b.open("/", "query", "sum(")
	b.sees(".notice", "Not understood")
	b.sees(".cm-lintRange, .cm-lintPoint", "")
	b.do(chromedp.Navigate(shared))
	b.sees("table", "h39")

	b.click(`nav a[href="/alerts"]`)
	b.sees(".alert", "<b>"+hostile+"</b>")
	b.sees(".progress", "Evaluated through")
	b.click(`a[href*="state=inactive"]`)
	await(t, "the filter", func() bool { return strings.Join(b.texts(".rule b"), " ") == "Gone" })

	b.open("/tenant", "rows", "100")
	b.sees(".meters", "of 2,000,000")
	b.sees(".ranking", "note="+hostile)
	b.click(`.ranking a[title="cpu.load"]`)
	b.sees(".rankings .stack", fmt.Sprint("host.name", hosts))

	b.click(".picker input")
	b.sees("datalist", "series")
	b.press("other" + kb.Enter)
	b.sees(".empty", "“other”")

	background := func() string { return eval[string](b, "getComputedStyle(document.documentElement).backgroundColor") }
	before := background()
	b.click(".theme")
	await(t, "the other theme", func() bool { return background() != before })
	b.open("/cluster")
	b.sees("tbody", "up")
	require.NotEqual(t, before, background())
}

func TestThePagesShowAStalledPartitionAndADeadNode(t *testing.T) {
	t.Parallel()
	s := &site{t: t, Cluster: clustertest.Start(t, localcluster.Config{Nodes: 3, Partitions: 32})}
	s.url = s.Nodes[0].URL
	writeLoad(t, s.url)
	putRules(t, s.url, shownRules)
	status, _ := call("PUT", s.url+"/api/v1/dashboards/load",
		`{"title": "Load", "rows": [{"panels": [{"type": "stat", "width": 6, "height": 3, "queries": [{"expr": "sum(cpu.load)"}]}]}]}`)
	require.Equal(t, http.StatusOK, status)
	b := startBrowser(t, s.url)
	b.open("/alerts", "search", "g")
	b.sees(".progress", "Evaluated through")
	b.open("/cluster")
	b.sees("h1", "Every partition is on time")
	require.Len(t, b.texts(".map div"), 32)

	var tenant struct {
		Partitions []int `json:"partition_ids"`
	}
	require.True(t, s.get("/api/v1/status/tenant", &tenant))
	stalled := tenant.Partitions[0]
	if stalled == s.awaitGroup("load", "its owner partition", func(group) bool { return true }).Tidemark.Partition {
		stalled = tenant.Partitions[1]
	}
	s.stall(stalled, time.Hour)
	b.sees("h1", fmt.Sprintf("Partition %d has no leader", stalled))
	b.sees(".map .shown:not(.lag0)", strconv.Itoa(stalled))
	b.sees(".held", fmt.Sprint("Partition ", stalled))
	require.Equal(t, []string{"default"}, b.texts(".held > a"))

	b.open("/dashboards", "id", "load")
	b.sees(".tile.partial .mark", "Incomplete")

	b.open("/", "query", "sum(cpu.load)")
	b.sees(".incomplete", fmt.Sprintf("Partition %d has no working majority", stalled))
	b.sees(".partial .filling", "watermark")
	b.open("/tenant")
	b.sees(".incomplete", "Incomplete")
	b.open("/alerts")
	// If the watermark had passed a window just before the stall, the group is stopped in that window instead.
	waits := regexp.MustCompile(fmt.Sprintf(`^Waiting for (the watermark|a whole answer|its output to be stored): .*partitions? \[?%d\b`, stalled))
	await(t, "the group to name the stalled partition", func() bool { return slices.ContainsFunc(b.texts(".waiting"), waits.MatchString) })
	b.sees(".notice", fmt.Sprint("Partition ", stalled))
	b.sees(".tide", "held")
	b.sees(".cause", "Part of your data is out of reach")
	require.NotRegexp(t, "[0-9a-f]{16}", b.texts("main")[0], "a tenant's page names a node")

	b.open("/cluster")
	s.Nodes[2].Kill()
	b.sees("tbody", "down")
	s.Nodes[0].Kill()
	b.sees(".notice", "Not updated since")
}

func TestThePagesAskForAToken(t *testing.T) {
	t.Parallel()
	const admin = "a-token-for-the-administrator"
	node := clustertest.Start(t, localcluster.Config{Nodes: 1, Partitions: 16, Args: func(int) []string { return []string{"--admin-token", admin} }}).Nodes[0].URL
	asAdmin := strings.Replace(node, "//", "//admin:"+admin+"@", 1)
	writeLoad(t, asAdmin)
	var issued struct{ Token string }
	_, answer := call("POST", asAdmin+"/admin/tokens", `{"tenant": "default", "scopes": ["read"]}`)
	require.NoError(t, json.Unmarshal([]byte(answer), &issued))

	b := startBrowser(t, node)
	signIn := func(token string) {
		b.click("input[type=password]")
		b.press(token + kb.Enter)
	}
	b.open("/", "tenant", "other")
	signIn("a guess")
	b.sees("[role=alert]", "The token is wrong")
	signIn(issued.Token)
	b.sees("[role=alert]", "The token is for tenant default")
	b.click(".empty a")
	b.sees(".metrics", "cpu.load")
	b.open("/tenant")
	b.sees(".ranking", "cpu.load")
	b.open("/cluster")
	b.sees(".empty", "for administrators")

	b.click(".top button")
	b.sees(".empty", "asks for a token")
	signIn(admin)
	b.sees("tbody", "up")
}

// The editor parses for 20 ms after a key, and leaves the rest for later. Here each look at the clock takes longer than that.
func TestTheEditorCompletesOnABusyMachine(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Config{Nodes: 1, Partitions: 16}).Nodes[0].URL
	writeLoad(t, node)
	b := startBrowser(t, node)
	b.open("/")
	b.sees(".metrics", "cpu.load")
	b.click(".editor")
	require.True(t, eval[bool](b, `((now, lost) => (Date.now = () => now() + (lost += 25), true))(Date.now, 0)`))
	b.press("cpu.load{host.n")
	b.sees(".cm-completionLabel", "host.name")
}
