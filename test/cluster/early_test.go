package cluster

import (
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// One sender is stuck at the series limit, which holds its tenant for good. Only the alerts that read it may wait,
// and the aggregate of a service, of which it may be holding new series.
func TestAlertsThatDoNotReadAStuckSenderPage(t *testing.T) {
	t.Parallel()
	c := start(t, 3)
	base := c.Nodes[0].URL
	require.Equal(t, http.StatusOK, call("PUT", base+"/admin/tenants/default", `{"lateness_seconds": 3, "retry_horizon_seconds": 8, "max_series": 100}`).status)
	write := func(lines string) int { return call("POST", base+"/api/v2/write?precision=ms", lines).status }
	point := func(host, service string, value int, at int64) string {
		return fmt.Sprintf("load,host=%s,service=%s value=%d %d\n", host, service, value, at)
	}

	// Timestamps keep a rhythm whenever they are sent, and each host repeats a request until it is accepted.
	const every = 500
	began := time.Now().UnixMilli()
	stuckAt, highAt := began+12*every, began+20*every
	var hosts sync.WaitGroup
	done := make(chan struct{})
	defer hosts.Wait()
	defer close(done)
	run := func(request func(at int64) string) {
		for at := began; ; {
			if at <= time.Now().UnixMilli() && write(request(at)) == http.StatusNoContent {
				at += every
				continue
			}
			select {
			case <-done:
				return
			case <-time.After(100 * time.Millisecond):
			}
		}
	}
	eventually(t, func(t *assert.CollectT) {
		require.Equal(t, http.StatusNoContent, write(point("well", "db", 0, began)+point("stuck", "web", 0, began)))
	})
	hosts.Go(func() {
		run(func(at int64) string { return point("well", "db", int(at/highAt), at) })
	})
	hosts.Go(func() {
		run(func(at int64) string {
			lines := point("stuck", "web", 0, at)
			for i := 0; at == stuckAt && i < 300; i++ {
				lines += fmt.Sprintf("burst,id=%d value=1 %d\n", i, at)
			}
			return lines
		})
	})
	made := call("POST", base+"/prometheus/config/v1/rules/n", `{name: g, interval: 1s, rules: [
		{alert: Host, expr: load_value > 0},
		{alert: Service, expr: sum by (service) (load_value) > 0},
		{alert: Own, expr: sum by (host) (load_value) > 0},
		{alert: Silent, expr: 'absent_over_time(load_value{host="stuck"}[2s])'},
		{alert: FewInBurst, expr: count(burst_value) < 300}]}`)
	require.Equal(t, http.StatusAccepted, made.status, made.body)

	firing := func(t require.TestingT) (names []string) {
		for _, a := range decode[struct {
			Data struct {
				Alerts []struct{ Labels map[string]string }
			}
		}](t, call("GET", c.Nodes[1].URL+"/api/v1/alerts", "")).Data.Alerts {
			names = append(names, a.Labels["alertname"])
		}
		slices.Sort(names)
		return names
	}
	time.Sleep(time.Until(time.UnixMilli(highAt)))
	eventually(t, func(t *assert.CollectT) { require.Contains(t, firing(t), "Host") })
	eventually(t, func(t *assert.CollectT) { require.Contains(t, firing(t), "Own") })
	time.Sleep(time.Until(time.UnixMilli(highAt).Add(12 * time.Second))) // That is over a horizon and a lateness.
	require.Equal(t, []string{"Host", "Own"}, firing(t))
	require.Less(t, markOf(t, c.Nodes[1], "default").Watermark, float64(stuckAt)/1000)

	ask := func(t require.TestingT, expr string) (mark int64, warnings string) {
		answer := decode[struct {
			Warnings []string
			Tidemark struct{ Watermark float64 }
		}](t, call("GET", base+"/api/v1/query?query="+url.QueryEscape(expr), ""))
		return int64(answer.Tidemark.Watermark * 1000), strings.Join(answer.Warnings, "\n")
	}
	eventually(t, func(t *assert.CollectT) {
		mark, warnings := ask(t, `load_value{host="well"}`)
		require.Greater(t, mark, highAt)
		require.Empty(t, warnings)
		for _, expr := range []string{`load_value{host="stuck"}`, `{__name__=~"load_.+",host="stuck"}[1m]`, `sum(load_value)`, `burst_value{id="299"}`} {
			mark, warnings = ask(t, expr)
			require.Less(t, mark, stuckAt+every, expr)
			require.Regexp(t, "^late: .*max_series", warnings, expr)
		}
	})

	require.Equal(t, http.StatusOK, call("PUT", base+"/admin/tenants/default", `{"max_series": 1000}`).status)
	eventually(t, func(t *assert.CollectT) {
		require.Greater(t, markOf(t, c.Nodes[1], "default").Watermark, float64(highAt)/1000+5)
	})
	eventually(t, func(t *assert.CollectT) { require.Contains(t, firing(t), "Service") })
	require.Equal(t, []string{"Host", "Own", "Service"}, firing(t))
}
