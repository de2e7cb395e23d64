//go:build slow

package cluster

import (
	"cmp"
	"fmt"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/common/model"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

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

// recoverWithoutOrders returns a survivor whose rules have come to the orders that it lacks since some time. The backup has those.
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
	m.awaitOwed()
	return survivor, backup, lostFrom
}

// awaitOwed returns once the group has a rule that waits for the end of a recovery.
func (m team) awaitOwed() {
	eventually(m.t, func(t *assert.CollectT) {
		require.Contains(t, m.call("GET", "/api/v1/rules", "").body, "loss_accepted_until")
	})
}

// storedUpTo returns the points of the hour before some time.
func (m team) storedUpTo(selector string, end model.Time) model.Matrix {
	a := m.must("GET", "/api/v1/query?query="+url.QueryEscape(fmt.Sprint(selector, "[1h] @ ", end)), "")
	return decode[struct{ Data struct{ Result model.Matrix } }](m.t, a).Data.Result
}

// The group is edited after the recovery. A recorded metric is deleted as soon as that is allowed, while its rule may still owe windows.
func TestRulesRecordTheLostTimeOnceItIsRestored(t *testing.T) {
	t.Parallel()
	n, place, from := recoverWithoutOrders(t)
	m := team{t, n.URL, "a"}
	m.must("POST", "/prometheus/config/v1/rules/n", strings.Replace(ordersGroup(), "rules: [", "rules: [{record: one, expr: vector(1)}, ", 1))
	requireOpenRecovery(t, n, "a", "orders:each")
	for range 2 {
		shell{node: n}.run(t, "restore "+place, 0)
	}
	acceptLoss(t, []*localcluster.Node{n})
	require.Equal(t, 20, pointsIn(t, n, "a", "orders_total[1h]"))
	m.requireRightRecords(from)
}

func TestARecordThatIsDeletedAfterARecoveryIsNotRecordedAgain(t *testing.T) {
	t.Parallel()
	n, place, from := recoverWithoutOrders(t)
	m := team{t, n.URL, "a"}
	shell{node: n}.run(t, "restore "+place, 0)
	acceptLoss(t, []*localcluster.Node{n})
	end := model.TimeFromUnix(from.Unix() + 9)
	m.must("POST", fmt.Sprint("/api/v1/admin/tsdb/delete_series?match[]=orders:each&end=", end), "")
	m.awaitWindow(time.Now())
	require.Empty(t, m.storedUpTo("orders:each", end))
}

// ordersGroupAs gives the series of orders:each another label, unless that is empty.
func ordersGroupAs(text string) string {
	if text == "" {
		return ordersGroup()
	}
	return strings.Replace(ordersGroup(), `"orders:each",`, `"orders:each", labels: {text: `+text+`},`, 1)
}

// requireLostEditsCount has the edits made while the survivor is down, each before some orders. The function runs before the restore.
func requireLostEditsCount(t *testing.T, edits []string, afterRecovery func(team)) {
	c, place := start(t, 3), t.TempDir()
	survivor := c.Nodes[2]
	m, other := team{t, survivor.URL, "a"}, team{t, c.Nodes[0].URL, "a"}
	m.recordOrders()
	m.writeOrders()
	survivor.Stop()
	var ends []time.Time
	for _, text := range edits {
		other.must("POST", "/prometheus/config/v1/rules/n", ordersGroupAs(text))
		_, to := other.writeOrders()
		ends = append(ends, to)
	}
	sums := func(of team) (all model.Vector) {
		for _, to := range ends {
			a := of.must("GET", fmt.Sprint("/api/v1/query?query=sum_over_time(orders:each[5s])&time=", to.Unix()), "")
			all = append(all, decode[struct{ Data struct{ Result model.Vector } }](t, a).Data.Result...)
		}
		return all
	}
	want := sums(other)
	require.Len(t, want, len(edits))
	shell{node: c.Nodes[0]}.run(t, "backup "+place, 0)
	c.Kill()
	recoverAndStart(t, c.Nodes[:2], c.Nodes[2:])
	m.awaitOwed()
	afterRecovery(m)

	shell{node: survivor}.run(t, "restore "+place, 0)
	acceptLoss(t, c.Nodes[2:])
	m.awaitWindow(time.Now())
	require.Equal(t, want, sums(m), "the records of the lost time")
}

func TestTheLostTimeIsRecordedByARuleAsItWasEditedThen(t *testing.T) {
	t.Parallel()
	requireLostEditsCount(t, []string{"later"}, func(team) {})
}

// A deployment applies its rule files before the operator has restored anything.
func TestALostEditCountsThoughTheGroupHasBeenSavedAgain(t *testing.T) {
	t.Parallel()
	for _, text := range []string{"later", "latest"} {
		t.Run(text, func(t *testing.T) {
			t.Parallel()
			var present team
			requireLostEditsCount(t, []string{"later"}, func(m team) {
				present = m
				m.must("POST", "/prometheus/config/v1/rules/n", ordersGroupAs(text))
			})
			require.Contains(t, present.must("GET", "/prometheus/config/v1/rules/n", "").body, text)
		})
	}
}

func TestEachOfTwoLostEditsCounts(t *testing.T) {
	t.Parallel()
	for _, last := range []string{"latest", ""} {
		t.Run("then "+cmp.Or(last, "back"), func(t *testing.T) {
			t.Parallel()
			requireLostEditsCount(t, []string{"later", last}, func(team) {})
		})
	}
}

// The survivor has applied the deletion. The operator repeats it as soon as that is allowed, as the manual says.
func TestNothingIsRecordedFromPointsThatWereDeletedAfterTheBackup(t *testing.T) {
	t.Parallel()
	c, place := start(t, 3), t.TempDir()
	survivor := c.Nodes[2]
	m := team{t, survivor.URL, "a"}
	m.backfillLines(fmt.Sprintf("orders,is=good total=1 %d\norders,is=bad total=1 %[1]d", time.Now().Add(-10*time.Minute).UnixNano()))
	shell{node: survivor}.run(t, "backup "+place, 0)
	c.Nodes[0].Kill() // So the deletion needs the survivor.
	deletion := "/api/v1/admin/tsdb/delete_series?match[]=" + url.QueryEscape(`{is="bad"}`)
	m.must("POST", deletion, "")
	m.recordOrders()
	m.awaitWindow(time.Now())
	c.Kill()
	recoverAndStart(t, c.Nodes[:2], c.Nodes[2:])
	m.awaitOwed()
	shell{node: survivor}.run(t, "restore "+place, 0)
	require.Contains(t, m.call("POST", deletion+"&after_restores=true", "").body, "name only metrics that no rule records")
	m.must("POST", "/api/v1/admin/tsdb/delete_series?after_restores=true&match[]="+url.QueryEscape(`orders_total{is="bad"}`), "")
	acceptLoss(t, c.Nodes[2:])
	for _, point := range m.storedUpTo("orders:all", m.awaitWindow(time.Now()))[0].Values {
		require.EqualValues(t, 1, point.Value, "a deleted point is counted at %v", point.Timestamp)
	}
}

func TestRulesRecordTheLostTimeOfAResetOnceTheBucketIsRestored(t *testing.T) {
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
	m.awaitOwed()
	sealMore(t, n, "file://"+root, "after")

	shell{node: n}.run(t, "restore --from-bucket file://"+root, 0)
	acceptLoss(t, []*localcluster.Node{n})
	require.Equal(t, 10, pointsIn(t, n, "a", "orders_total[1h]"))
	m.requireRightRecords(from)
}
