//go:build e2e

package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
)

const pairRules = `
name: pair
interval: 1s
rules:
  - {alert: Gone, expr: absent(load)}
  - {alert: Miscounted, expr: count(load) != 1}
  - {alert: Gap, expr: 'absent_over_time(load[4s])'}
  - {alert: Reset, expr: 'resets(ticks[1m]) > 0'}
  - {alert: Hot, expr: load > 5}
`

// startHalf starts one Prometheus of a pair. It scrapes at an offset that follows from its name.
func startHalf(t *testing.T, name, target, to string) (kill func()) {
	address := localcluster.FreeAddress()
	config := fmt.Sprintf(`
global: {scrape_interval: 1s, external_labels: {__replica__: %s}}
scrape_configs: [{job_name: shop, params: {half: [%[1]s]}, static_configs: [{targets: [%q]}]}]
remote_write: [{url: "%s/api/v1/push", queue_config: {batch_send_deadline: 1s}}]
`, name, target, to)
	return launch(t, config, "http://"+address+"/-/ready", program(t, "prometheus"),
		"--web.listen-address", address, "--storage.tsdb.path", t.TempDir(), "--config.file")
}

func TestAPairOfPrometheusServersCountsOnceWhileEachIsKilled(t *testing.T) {
	t.Parallel()
	var ticks, extra atomic.Int64
	target := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "text/plain; version=0.0.4")
		fmt.Fprintf(w, "ticks %d\nload %d\n", ticks.Add(1), 1+extra.Load())
	}))
	t.Cleanup(target.Close)
	person := startPager(t, time.Second)
	nodes := clustertest.Start(t, localcluster.Config{Nodes: 3, Partitions: 16, Args: func(int) []string { return []string{"--alertmanager", person.url} }}).Nodes
	start := func(name string, node int) (kill func()) {
		return startHalf(t, name, strings.TrimPrefix(target.URL, "http://"), nodes[node].URL)
	}
	value := func(expr string) float64 {
		var answer struct {
			Data struct{ Result []struct{ Value [2]any } }
		}
		_, body := call("GET", nodes[2].URL+"/api/v1/query?query="+url.QueryEscape(expr), "")
		if json.Unmarshal([]byte(body), &answer) != nil || len(answer.Data.Result) != 1 {
			return 0
		}
		v, _ := strconv.ParseFloat(answer.Data.Result[0].Value[1].(string), 64)
		return v
	}
	// Each half scrapes once a second, so a count of scrapes tells how many are running.
	awaitBoth := func() { await(t, "both halves", func() bool { return value("increase(ticks[5s] offset 2s)") > 8 }) }
	awaitOne := func() {
		from := value("ticks")
		await(t, "the half that is left", func() bool { return value("ticks") > from+10 })
	}

	killA, killB := start("a", 0), start("b", 1)
	awaitBoth()
	await(t, "points from before the rules' first window", func() bool { return value("count_over_time(load[1m])") > 25 })
	putRules(t, nodes[2].URL, pairRules)
	killA()
	awaitOne()
	start("a", 0)
	awaitBoth()
	killB()
	awaitOne()
	extra.Store(9)
	person.await(t, "Hot firing")

	require.Equal(t, []string{"Hot firing"}, person.history())
	seconds := value("max_over_time(timestamp(load offset 5s)[1h:100ms]) - min_over_time(timestamp(load)[1h:100ms])")
	require.InDelta(t, seconds+1, value("count_over_time(load[1h] offset 5s)"), 0.1*seconds)
	_, names := call("GET", nodes[2].URL+"/api/v1/labels", "")
	require.NotContains(t, names, "__replica__")
}

func TestAPairOfPrometheusServersIsDownOnlyIfBothHaveLostTheTarget(t *testing.T) {
	t.Parallel()
	var refused atomic.Pointer[string]
	refused.Store(new(""))
	target := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.Contains(*refused.Load(), r.FormValue("half")) {
			w.WriteHeader(http.StatusForbidden)
			return
		}
		w.Header().Set("Content-Type", "text/plain; version=0.0.4")
		fmt.Fprintln(w, "load 1")
	}))
	t.Cleanup(target.Close)
	node := clustertest.Start(t, localcluster.Config{Nodes: 1, Partitions: 8}).Nodes[0].URL
	holds := func(expr string) bool {
		_, body := call("GET", node+"/api/v1/query?query="+url.QueryEscape(expr), "")
		return strings.Contains(body, `"value"`)
	}
	for _, half := range []string{"a", "b"} {
		startHalf(t, half, strings.TrimPrefix(target.URL, "http://"), node)
	}
	for _, lost := range []string{"a", "b"} {
		refused.Store(new(""))
		await(t, "both halves", func() bool { return holds(`count(sum_over_time(up{__replica__=~".+"}[4s] offset 2s) >= 4) == 2`) })
		refused.Store(&lost)
		await(t, lost+" to lose the target", func() bool { return holds(`max_over_time(up{__replica__="` + lost + `"}[4s] offset 3s) == 0`) })
		await(t, "the pair to be up", func() bool { return holds(`min_over_time(up[3s] offset 3s) == 1 and on () load offset 3s`) })
	}
	refused.Store(new("ab"))
	await(t, "the pair to be down", func() bool { return holds(`up == 0`) })
}
