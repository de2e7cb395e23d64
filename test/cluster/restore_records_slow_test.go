//go:build slow

package cluster

import (
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/knownbug"
	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
)

// ordersRules has each recorded metric's expression. Without the points of orders they give a wrong value, a frozen
// one, a series too many or too few, and the same through another rule.
var ordersRules = [][2]string{
	{"orders:count", "sum(count_over_time(orders_total[3s])) or vector(0)"}, {"orders:max", "max(orders_total)"},
	{"orders:none", "absent_over_time(orders_total[3s])"}, {"orders:each", "max_over_time(orders_total[3s])"},
	{"orders:all", "sum(count_over_time(orders_total[1h]))"}, {"orders:twice", "2 * orders:count"},
}

func ordersGroup() string {
	var rules []string
	for _, rule := range ordersRules {
		rules = append(rules, fmt.Sprintf("{record: %q, expr: %q}", rule[0], rule[1]))
	}
	return "{name: g, interval: 1s, rules: [" + strings.Join(rules, ", ") + "]}"
}

func (m team) recordOrders() {
	m.must("PUT", "/admin/tenants/"+m.id, `{"lateness_seconds": 1, "retry_horizon_seconds": 2}`)
	m.must("POST", "/prometheus/config/v1/rules/n", ordersGroup())
}

// backfillLines writes no live points, since rules wait for a sender that is late or has fallen silent.
func (m team) backfillLines(lines string) {
	eventually(m.t, func(t *assert.CollectT) {
		a := call("POST", m.url+"/api/v2/write", lines, "X-Scope-OrgID", m.id, "X-Tidemark-Backfill", "true")
		require.Equal(t, 2, a.status/100, a.body)
	})
}

// writeOrders backfills ten seconds, which lie so far ahead that no point is late. It returns when they are recorded.
func (m team) writeOrders() (from, to time.Time) {
	m.awaitWindow(time.Now()) // The partitions have leaders before the time is chosen.
	from = time.Now().Add(10 * time.Second)
	lines := ""
	for i := range 10 {
		to = from.Add(time.Duration(i) * time.Second)
		lines += fmt.Sprintf("orders total=%d %d\n", to.Unix(), to.UnixNano())
	}
	m.backfillLines(lines)
	m.awaitWindow(to)
	return from, to
}

// awaitWindow returns the group's latest window, once that is after some time.
func (m team) awaitWindow(after time.Time) (latest model.Time) {
	eventually(m.t, func(t *assert.CollectT) {
		groups := decode[struct {
			Data struct {
				Groups []struct {
					Tidemark struct {
						Latest model.Time `json:"evaluated_through"`
					}
				}
			}
		}](t, m.call("GET", "/api/v1/rules", "")).Data.Groups
		require.Len(t, groups, 1)
		latest = groups[0].Tidemark.Latest
		require.True(t, latest.Time().After(after), m.call("GET", "/api/v1/watermark", "").body)
	})
	return latest
}

// requireRightRecords compares what is recorded since some time with the rules' expressions on the points that are there now.
func (m team) requireRightRecords(since time.Time) {
	last := m.awaitWindow(time.Now())
	first := last.Add(-last.Time().Sub(since).Truncate(time.Second))
	values := func(expr string) (all []model.SamplePair) {
		path := fmt.Sprintf("/api/v1/query_range?partial_response=false&step=1&start=%v&end=%v&query=%s", first, last, url.QueryEscape(expr))
		for _, series := range decode[struct{ Data struct{ Result model.Matrix } }](m.t, m.must("GET", path, "")).Data.Result {
			all = append(all, series.Values...)
		}
		return all
	}
	for _, rule := range ordersRules {
		want := values(rule[1])
		require.NotEmpty(m.t, want, rule[0])
		assert.Equal(m.t, want, values(rule[0]), "the records of %s", rule[0])
	}
}

// recoverWithoutOrders returns a survivor whose rules have run without the orders since some time. The backup has those.
func recoverWithoutOrders(t *testing.T) (survivor *localcluster.Node, backup string, lostFrom time.Time) {
	c, backup := start(t, 3), t.TempDir()
	survivor = c.Nodes[2]
	m := team{t, survivor.URL, "a"}
	m.recordOrders()
	m.writeOrders()
	survivor.Stop()
	lostFrom, _ = team{t, c.Nodes[0].URL, "a"}.writeOrders()
	shell{node: c.Nodes[0]}.run(t, "backup "+backup, 0)
	c.Kill()
	recoverAndStart(t, c.Nodes[:2], c.Nodes[2:])
	m.awaitWindow(time.Now())
	return survivor, backup, lostFrom
}

// namesRecords is what a restore says as it exits with 3.
const namesRecords = "what the rules of tenant a may have recorded"

func TestARestoreMendsWhatRulesRecordedWithoutTheLostPoints(t *testing.T) {
	t.Parallel()
	n, place, from := recoverWithoutOrders(t)
	shell{node: n}.run(t, "restore "+place, 0, "put back: the records of orders:count")
	require.NotContains(t, shell{node: n}.run(t, "restore --json "+place, 0), "replaced")
	acceptLoss(t, []*localcluster.Node{n})
	require.Equal(t, 20, pointsIn(t, n, "a", "orders_total[1h]"))
	team{t, n.URL, "a"}.requireRightRecords(from)
}

// editOrders adds a rule to the group.
func (m team) editOrders() {
	m.must("POST", "/prometheus/config/v1/rules/n", strings.Replace(ordersGroup(), "rules: [", "rules: [{record: one, expr: vector(1)}, ", 1))
	m.awaitWindow(time.Now())
}

func TestARestoreMendsTheRecordsOfAGroupThatWasEditedAfterTheRecovery(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, "T233", "the records of orders:count") {
		return
	}
	n, place, from := recoverWithoutOrders(t)
	m := team{t, n.URL, "a"}
	m.editOrders()
	shell{node: n}.run(t, "restore "+place, 3, namesRecords) // With T233 fixed, this is 0.
	acceptLoss(t, []*localcluster.Node{n})
	m.requireRightRecords(from)
}

func TestMendingSparesASendersPointsAndWhatWasRecordedBeforeTheLoss(t *testing.T) {
	t.Parallel()
	n, place, from := recoverWithoutOrders(t)
	m := team{t, n.URL, "a"}
	latest := m.awaitWindow(from).Time()
	lost := latest.Add(-latest.Sub(from).Truncate(time.Second) + 5*time.Second)
	point := func(metric, by string, at time.Time) prompb.TimeSeries {
		return prompb.TimeSeries{
			Labels:  []prompb.Label{{Name: "__name__", Value: metric}, {Name: "by", Value: by}},
			Samples: []prompb.Sample{{Timestamp: at.UnixMilli(), Value: 1}},
		}
	}
	body := remoteWrite(point("orders:max", "sender", lost.Add(time.Millisecond)), point("orders:each", "correction", lost.Add(-10*time.Minute)))
	eventually(t, func(t *assert.CollectT) {
		a := post(n.URL, body, "X-Scope-OrgID", "a", "X-Tidemark-Backfill", "true")
		require.Equal(t, 2, a.status/100, a.body)
	})
	shell{node: n}.run(t, "restore "+place, 3, "the mending of the records of orders:max", "put back: the records of orders:each")
	acceptLoss(t, []*localcluster.Node{n})
	assert.Equal(t, 1, pointsIn(t, n, "a", `orders:max{by="sender"}[1h]`))
	assert.Equal(t, 1, pointsIn(t, n, "a", `orders:each{by="correction"}[1h]`))
}

func TestARestoreKeepsWhatRulesRecordedAndTheManualsStepsMendIt(t *testing.T) {
	t.Parallel()
	n, place, from := recoverWithoutOrders(t)
	m := team{t, n.URL, "a"}
	edited := time.Now()
	m.editOrders()
	latest := m.awaitWindow(time.Now().Add(3 * time.Second))
	// These two still read the lost points after the edit, so their records from then on must change. No other may.
	mended := map[string]int64{"orders:all": 20, "orders:max": from.Unix() + 9}
	recorded := func() (points []string) {
		a := m.must("GET", "/api/v1/query?query="+url.QueryEscape(fmt.Sprint(`{__name__=~"orders:.+"}[1h] @ `, latest)), "")
		for _, series := range decode[struct{ Data struct{ Result model.Matrix } }](t, a).Data.Result {
			_, readsTheLoss := mended[string(series.Metric[model.MetricNameLabel])]
			for _, point := range series.Values {
				if !readsTheLoss || point.Timestamp.Time().Before(edited) {
					points = append(points, fmt.Sprint(series.Metric, point))
				}
			}
		}
		return points
	}
	before := recorded()
	require.NotEmpty(t, before)
	for range 2 {
		shell{node: n}.run(t, "restore "+place, 3, namesRecords)
	}
	require.Subset(t, recorded(), before)
	for metric, want := range mended {
		values := m.storedUpTo(metric, latest)[0].Values
		for i := 1; i < len(values); i++ {
			if values[i].Timestamp.Time().After(edited) {
				require.Equal(t, time.Second, values[i].Timestamp.Sub(values[i-1].Timestamp), "%s has a hole", metric)
			}
		}
		for _, point := range values[len(values)-3:] {
			require.EqualValues(t, want, point.Value, metric)
		}
	}

	acceptLoss(t, []*localcluster.Node{n})
	begin := from.Add(-3 * time.Second) // A replay ends only the series that it has seen.
	end := m.awaitWindow(time.Now())
	m.awaitWindow(end.Time().Add(time.Second))
	span := url.Values{"match[]": {`{__name__=~"orders:.+"}`}, "start": {fmt.Sprint(begin.Unix())}, "end": {end.String()}}
	m.must("POST", "/api/v1/admin/tsdb/delete_series?"+span.Encode(), "")
	file := filepath.Join(t.TempDir(), "n.yml")
	require.NoError(t, os.WriteFile(file, []byte("namespace: n\ngroups: ["+ordersGroup()+"]"), 0o600))
	shell{node: n}.run(t, fmt.Sprintf("rules replay %s --record --tenant a --from %s", file, begin.UTC().Format(time.RFC3339)), 0)
	m.requireRightRecords(from)
}

func TestARestoreFromTheBucketMendsWhatRulesRecordedAfterAReset(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	n := clustertest.Start(t, sealingInto("file://"+root, 1)).Nodes[0]
	m := team{t, n.URL, "a"}
	m.recordOrders()
	from, _ := m.writeOrders()
	sealMore(t, n, "file://"+root, "before")
	n.Stop()
	shell{node: n}.run(t, "recover --accept-loss --reset 0 --data "+n.Data, 0, "Done")
	require.NoError(t, n.Restart(patiently(t)))
	m.awaitWindow(time.Now())
	sealMore(t, n, "file://"+root, "after")

	shell{node: n}.run(t, "restore --from-bucket file://"+root, 0)
	acceptLoss(t, []*localcluster.Node{n})
	require.Equal(t, 10, pointsIn(t, n, "a", "orders_total[1h]"))
	m.requireRightRecords(from)
}
