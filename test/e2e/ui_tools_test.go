//go:build e2e

package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
)

// A past is history to backfill: an hour of points, 15 seconds apart, that ends five minutes ahead.
type past struct {
	start  time.Time
	series []prompb.TimeSeries
}

func newPast() *past { return &past{start: time.Now().Truncate(time.Minute).Add(-55 * time.Minute)} }

// add takes labels in sorted order, as name, value, name, value. value is given the seconds since the start.
func (p *past) add(value func(seconds float64) float64, metric string, labels ...string) *prompb.TimeSeries {
	s := prompb.TimeSeries{Labels: []prompb.Label{{Name: "__name__", Value: metric}}}
	for pair := range slices.Chunk(labels, 2) {
		s.Labels = append(s.Labels, prompb.Label{Name: pair[0], Value: pair[1]})
	}
	for since := time.Duration(0); since <= time.Hour && value != nil; since += 15 * time.Second {
		s.Samples = append(s.Samples, prompb.Sample{Timestamp: p.start.Add(since).UnixMilli(), Value: value(since.Seconds())})
	}
	p.series = append(p.series, s)
	return &p.series[len(p.series)-1]
}

func constant(v float64) func(float64) float64 { return func(float64) float64 { return v } }

// browse starts a node with this history, and a browser.
func (p *past) browse(t *testing.T) *browser {
	node := clustertest.Start(t, localcluster.Config{Nodes: 1, Partitions: 8}).Nodes[0].URL
	body, err := (&prompb.WriteRequest{Timeseries: p.series}).Marshal()
	require.NoError(t, err)
	backfill(t, node, snappy.Encode(nil, body))
	return startBrowser(t, node)
}

func backfill(t *testing.T, node string, body []byte) {
	request, err := http.NewRequest("POST", node+"/api/v1/write", bytes.NewReader(body))
	require.NoError(t, err)
	request.Header.Set("Content-Type", "application/x-protobuf")
	request.Header.Set("Content-Encoding", "snappy")
	request.Header.Set("X-Tidemark-Backfill", "true")
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, 2, response.StatusCode/100)
}

func TestExploreKeepsSeveralQueriesAndTheirViewsInItsAddress(t *testing.T) {
	t.Parallel()
	p := newPast()
	for i := range 150 {
		p.add(constant(float64(i)), "depth", "queue", fmt.Sprint(i))
	}
	for le, count := range map[string]float64{"1": 3, "2": 10, "+Inf": 11} {
		p.add(constant(count), "wait_bucket", "le", le)
	}
	h := &histogram.FloatHistogram{Count: 7, PositiveSpans: []histogram.Span{{Offset: 1, Length: 2}}, PositiveBuckets: []float64{2, 5}}
	p.add(nil, "size").Histograms = []prompb.Histogram{prompb.FromFloatHistogram(time.Now().Add(-9*time.Minute).UnixMilli(), h)}
	b := p.browse(t)

	b.open("/graph", "g0.expr", "depth", "g0.tab", "0", "g0.stacked", "1", "g0.range_input", "20m", "g1.expr", "sum(depth)", "g1.tab", "1")
	b.sees(".panel header", "150 series · step 5s")
	b.sees(".asked:last-child td", "11175")
	require.Equal(t, []string{"20m", "Live", "Stacked", "Table"}, b.texts(".choice a[aria-current]"))
	b.click(`.legend button[title="Sort by max"]`)
	b.sees(".legend tbody tr:first-child", "queue=149149149149149")
	b.choose("select", "60")
	b.sees(".panel header", "step 1m")

	b.click(".row > a.button")
	b.sees(".asked:nth-of-type(4)", "")
	b.press("wait_bucket" + kb.Escape + kb.Enter)
	b.click(`.asked:last-child a[href*="view=heatmap"]`)
	b.sees(".ramp", "7 in a bucket")
	b.click(`[aria-label="Remove this query"]`)
	b.do(chromedp.Navigate(eval[string](b, "location.href")))
	b.sees(".ramp", "7 in a bucket")
	require.Equal(t, []string{"20m", "Live", "Table", "Heatmap"}, b.texts(".choice a[aria-current]"))

	b.open("/", "query", "size", "view", "heatmap")
	b.sees(".ramp", "5 in a bucket")
	b.sees(".history", "wait_bucket")
	b.open("/", "query", "depth", "series", "50")
	b.sees(".notice", "Only the first 50 series")
	b.click(".notice a")
	b.sees(".panel header", "150 series")
}

func TestADashboardIsImportedAndEditedWithoutLosingAnothersChange(t *testing.T) {
	t.Parallel()
	p := newPast()
	for i, shop := range [][]string{{"east", "a+1"}, {"east", "b"}, {"west", hostile}} {
		p.add(func(s float64) float64 { return s * float64(i+1) }, "sold_total", "region", shop[0], "shop", shop[1])
		p.add(constant(1024*float64(i+1)), "stock_bytes", "region", shop[0], "shop", shop[1])
	}
	b := p.browse(t)
	foreign, err := os.ReadFile("testdata/shops.json")
	require.NoError(t, err)
	quoted, _ := json.Marshal(string(foreign))

	b.open("/dashboards")
	b.click(".import")
	b.click("dialog textarea")
	eval[any](b, fmt.Sprintf(`document.execCommand("insertText", false, %s)`, quoted))
	b.sees(".notice", "5 panels in 2 rows, and 2 variables")
	require.Equal(t, []string{"The statistic p95 Sales", "Panels of type geomap Whereabouts"}, b.texts(".left-out"))
	b.click(".save")

	b.sees(".stat", "Stock of a+11 KiB")
	b.sees(".stat .bad", "2 KiB")
	b.sees(".gauge", "50.0%")
	b.sees(".bargauge", "a+1 isopenb isopen")
	b.sees(".legend", "Flagship1 ops/sb sold2 ops/s")
	require.Len(t, b.texts(".legend tbody tr"), 2)
	require.Len(t, b.texts(".tile .mark"), 5)
	b.click(".heading")
	b.sees(".sheet", "regionshopStockSellingeasta+11.024k1")

	b.click(".menu summary")
	b.click(".menu .check:last-child")
	await(t, "one shop", func() bool { return slices.Equal(b.texts(".stat .title"), []string{"Stock of b"}) })
	b.choose("select[name=region]", "west")
	b.sees(".stat", "Stock of "+hostile+"3 KiB")

	id := eval[string](b, `new URLSearchParams(location.search).get("id")`)
	rename := func(title string) {
		b.click(".edit")
		b.click(".gauge .open")
		b.fill("dialog [name=Title]", title)
		b.click(".done")
		b.click(".save")
	}
	rename("Fullness")
	b.sees("button.edit", "")
	path := b.node + "/api/v1/dashboards/" + id
	_, saved := call("GET", path, "")
	require.Contains(t, saved, "Fullness")

	theirs := strings.Replace(saved, "Fullness", "Theirs", 1)
	call("PUT", path, theirs)
	rename("Mine")
	b.sees(".notice", "Someone else has changed")
	b.click(".copy")
	b.sees("button.edit", "")
	b.sees("h1", "Shops (copy)")
	b.sees(".gauge", "Mine")
	_, saved = call("GET", path, "")
	require.Equal(t, theirs, saved)
}

const commentedRules = `
name: queues
interval: 15s
rules:
  # Ask the queue team before changing this.
  - alert: Deep
    expr: depth > 0
    for: 5m
  - {alert: Other, expr: depth < 0}
`

func TestTheRuleEditorShowsWhenARuleWouldHaveFired(t *testing.T) {
	t.Parallel()
	p := newPast()
	// The queue is deep from minute 10 to minute 13, and from minute 15 to minute 25.
	p.add(func(s float64) float64 {
		if (600 <= s && s < 780) || (900 <= s && s < 1500) {
			return 1
		}
		return 0
	}, "depth", "queue", "mail")
	b := p.browse(t)
	putRules(t, b.node, commentedRules)

	b.open("/alerts", "search", "queue")
	b.click(".rule .edit")
	b.sees(".backtest", "queue=mail1× · 5m")
	b.fill("[name=For]", "2m")
	b.sees(".backtest", "queue=mail2× · 9m")
	b.fill(`[name="Keep firing for"]`, "3m")
	b.sees(".backtest", "queue=mail1× · 16m")
	b.fill(`[name="Try it on"]`, "3d")
	b.sees("main", "It would have fired 1 time in the last 3d")
	b.fill("[name=Until]", time.Now().AddDate(0, 0, -2).Format(time.DateTime))
	b.sees("main", "It would not have fired in the 3d until")
	b.click(".save")
	b.sees(".rule", "for 2m")
	_, all := call("GET", b.node+"/prometheus/config/v1/rules/e2e/queues", "")
	require.Contains(t, all, "# Ask the queue team")
	require.Contains(t, all, "keep_firing_for: 3m")
	require.Contains(t, all, "Other")

	b.open("/rule", "query", "depth > 1")
	b.sees(".panel h2", "It would not have fired")
	b.click(".save")
	b.sees(".notice", "Not done")
	b.fill("[name=Name]", "Deeper")
	b.click(".save")
	b.sees(".rule", "Deeper")
}

func TestReceiversAndSilencesAreSetUpInTheBrowser(t *testing.T) {
	t.Parallel()
	p := newPast()
	p.add(constant(1), "depth", "queue", hostile)
	b := p.browse(t)
	call("PUT", b.node+"/admin/tenants/default", `{"lateness_seconds": 1}`)

	b.open("/receivers")
	b.fill(".config", "alertmanager_config: 'route: {receiver: nobody}'")
	b.click(".save")
	b.sees(".notice.bad", "nobody")
	// A retry that meets the silence below sends nothing and clears the failure, until the next group_interval.
	b.fill(".config", "alertmanager_config: '{route: {receiver: team, group_wait: 0s, group_interval: 1s}, "+
		`receivers: [{name: team, webhook_configs: [{url: "http://127.0.0.1:1/secret-path"}]}]}'`)
	b.click(".save")
	b.sees(".receiver", "team")
	b.sees(".config", "")
	require.NotContains(t, eval[string](b, `document.querySelector(".config").value`), "secret-path")
	putRules(t, b.node, "{name: queues, interval: 1s, rules: [{alert: Deep, expr: depth > 0}]}")

	silenced := func() bool {
		_, alerts := call("GET", b.node+"/alertmanager/api/v2/alerts", "")
		return strings.Contains(alerts, "suppressed")
	}
	b.open("/alerts")
	b.click(".alert a")
	b.sees(".affected", "It matches 1 firing alert")
	b.fill("[name=Reason]", "Draining")
	b.fill(`[name="Your name"]`, "Ada")
	b.click(".save")
	b.sees(".silence", "Draining · Ada · ends in")
	await(t, "the silence to cover the alert", silenced)
	b.click(".expire")
	b.sees(".silence", "expired")
	require.False(t, silenced())

	b.do(chromedp.Navigate(b.node + `/alertmanager/tenants/default/#/silences/new?filter={alertname=~"D.*"}`))
	b.sees(".affected", "It matches 1 firing alert")
	b.open("/receivers")
	b.sees(".receiver", "failing since")
}
