package cluster

import (
	"fmt"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/localcluster"
)

// The label takes a new value in each window, so each window starts 100 alerts and 200 series.
func TestAValueInALabelLeavesRoomForSendersAndOtherAlerts(t *testing.T) {
	t.Parallel()
	base := start(t, 1).Nodes[0].URL
	const maxSeries = 1000
	call("PUT", base+"/admin/tenants/default", `{"lateness_seconds": 1, "confirm_seconds": 0, "max_series": 1000, "max_alert_state_bytes": 1000000}`)
	(&feed{}).write(t, base)
	put := func(group string) {
		require.Equal(t, http.StatusAccepted, call("POST", base+"/prometheus/config/v1/rules/n", group).status)
	}
	rules := func() string { return call("GET", base+"/api/v1/rules?exclude_alerts=true", "").body }
	value := func(t require.TestingT, expr string) int {
		type result struct{ Value [2]any }
		found := decode[struct{ Data struct{ Result []result } }](t, call("GET", base+"/api/v1/query?query="+url.QueryEscape(expr), "")).Data.Result
		require.Len(t, found, 1, expr)
		n, err := strconv.Atoi(found[0].Value[1].(string))
		require.NoError(t, err)
		return n
	}

	put(`{name: g, interval: 100ms, rules: [{alert: Restless, expr: cpu.load * 0 + time(), keep_firing_for: 1h, labels: {v: "{{ $value }}"}}]}`)
	eventually(t, func(t *assert.CollectT) {
		require.Contains(t, rules(), "max_alert_state_bytes")
		require.Contains(t, rules(), `its label \"v\"`)
	})
	require.LessOrEqual(t, value(t, `count(count_over_time(ALERTS[1h])) + count(count_over_time(ALERTS_FOR_STATE[1h]))`), maxSeries/2)

	require.Equal(t, 2, call("POST", base+"/api/v2/write", "newcomer up=0").status/100)
	put(`{name: g, interval: 100ms, rules: [
  {alert: Restless, expr: cpu.load * 0 + time(), keep_firing_for: 1h, labels: {v: "{{ $value }}"}},
  {alert: Down, expr: newcomer_up == 0}]}`)
	eventually(t, func(t *assert.CollectT) {
		require.Equal(t, 1, value(t, `ALERTS{alertname="Down", alertstate="firing"}`))
	})
}

// owingRecorders is a cluster whose group g has 900 recording rules. Each starts a series in every window, so they soon
// owe one. The group reader has an alert that fires if they record less, and another that reads none of them.
// Its limit keeps both from being evaluated early.
type owingRecorders struct {
	*localcluster.Cluster
	shell
}

func startOwingRecorders(t *testing.T, nodes int) owingRecorders {
	const recorders = 900
	c := start(t, nodes)
	o := owingRecorders{c, shell{node: c.Nodes[0], dir: t.TempDir()}}
	o.run(t, "tenant set default lateness_seconds=1 retry_horizon_seconds=5 max_series=10", 0)
	var file strings.Builder
	file.WriteString("groups:\n- {name: g, interval: 2s, rules: [")
	for i := range recorders {
		fmt.Fprintf(&file, `{record: m%039d, expr: 'count_values("at", vector(time()))'}, `, i)
	}
	fmt.Fprintf(&file, `]}
- {name: reader, interval: 2s, limit: 10, rules: [
    {alert: Short, expr: '(count({__name__=~"m0.*"}) or vector(0)) < %d', for: 4s},
    {alert: Free, expr: vector(1), for: 8s}]}`, recorders)
	require.NoError(t, os.WriteFile(filepath.Join(o.dir, "n.yaml"), []byte(file.String()), 0o600))
	eventually(t, func(t *assert.CollectT) { o.run(t, "rules apply n.yaml", 0) })
	o.awaitDebt(t)
	o.run(t, "rules list", 0, "new series of this rule wait for room")
	return o
}

func (o owingRecorders) awaitDebt(t *testing.T) {
	var listed string
	eventually(t, func(t *assert.CollectT) {
		listed = o.run(t, "rules list", 0)
		require.Regexp(t, `Short .* group n/g has yet to write`, listed)
		require.Regexp(t, `Free +firing [^/]*\n`, listed)
	})
	require.NotRegexp(t, `Short +firing`, listed, "a false page")
}

func TestOwedWindowsAreMadeUpOnceThereIsRoom(t *testing.T) {
	t.Parallel()
	o := startOwingRecorders(t, 1)
	raised := float64(time.Now().Unix())
	o.run(t, "tenant set default max_series=0", 0)
	type group struct {
		Tidemark struct {
			Through float64 `json:"evaluated_through"`
		}
	}
	eventually(t, func(t *assert.CollectT) {
		listed := call("GET", o.node.URL+"/api/v1/rules?rule_group[]=reader", "")
		groups := decode[struct{ Data struct{ Groups []group } }](t, listed).Data.Groups
		require.Greater(t, groups[0].Tidemark.Through, raised)
	})
	fired := url.QueryEscape(`ALERTS{alertstate="firing"}[1h]`)
	history := call("GET", o.node.URL+"/api/v1/query?query="+fired, "").body
	require.Contains(t, history, "Free")
	require.NotContains(t, history, "Short", "a false page")
}

func TestTheDebtOfALargeDeletedGroupOutlastsARestartOfEveryNodeUntilItIsSkipped(t *testing.T) {
	t.Parallel()
	o := startOwingRecorders(t, 3)
	o.run(t, "rules delete n g", 0)
	o.Stop()
	for _, n := range o.Nodes {
		require.NoError(t, n.Start())
	}
	o.awaitDebt(t)
	o.run(t, "rules skip n other", 1, "no rule groups found")
	o.run(t, "rules skip n g", 0)
	eventually(t, func(t *assert.CollectT) { require.Regexp(t, `Short +firing`, o.run(t, "rules list", 0)) })
}

func TestApplyCanGiveUpOwedWindows(t *testing.T) {
	t.Parallel()
	o := startOwingRecorders(t, 1)
	time.Sleep(4 * time.Second) // The windows that are skipped must outlast the alert's "for".
	o.run(t, "rules apply --skip-owed n.yaml", 0)
	eventually(t, func(t *assert.CollectT) { require.Regexp(t, `Short +firing`, o.run(t, "rules list", 0)) })
}
