//go:build e2e

package e2e

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
)

func TestABudgetKeepsOneJobsBurstFromHidingADeadHost(t *testing.T) {
	t.Parallel()
	var users atomic.Int64
	users.Store(50)
	shop := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "text/plain; version=0.0.4")
		for user := range users.Load() {
			fmt.Fprintf(w, "m%d_total{user_id=\"%d\"} 1\n", user%100, user)
		}
	}))
	t.Cleanup(shop.Close)
	host := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "text/plain; version=0.0.4")
		fmt.Fprintln(w, "load 1")
	}))
	t.Cleanup(host.Close)
	pager := startPager(t, time.Second)
	node := clustertest.Start(t, localcluster.Config{Nodes: 1, Partitions: 16, Alertmanagers: []string{pager.url}}).Nodes[0].URL
	s := &site{t: t, url: node}
	callAs(t, "default", "PUT", node+"/admin/tenants/default", `{"max_series": 1000, "lateness_seconds": 2, "retry_horizon_seconds": 2}`)
	putRules(t, node, `{name: g, interval: 1s, rules: [{alert: Down, expr: 'up{job="host"} == 0'}]}`)
	address := localcluster.FreeAddress()
	launch(t, fmt.Sprintf(`
global: {scrape_interval: 1s}
scrape_configs: [{job_name: shop, static_configs: [{targets: [%q]}]}, {job_name: host, static_configs: [{targets: [%q]}]}]
remote_write: [{url: "%s/api/v1/write", queue_config: {batch_send_deadline: 500ms}}]
`, shop.Listener.Addr(), host.Listener.Addr(), node), "http://"+address+"/-/ready", program(t, "prometheus"),
		"--web.listen-address", address, "--storage.tsdb.path", t.TempDir(), "--config.file")
	await(t, "both jobs", func() bool { return len(s.query("m49_total or load")) == 2 })

	b := startBrowser(t, node)
	b.open("/budgets")
	b.sees("main", "This tenant has no budget")
	b.fill("input[name=Label]", "job")
	b.fill(`input[name="Series for each value"]`, "40")
	b.sees(".panel", "1 full")
	b.fill(`input[name="Series for each value"]`, "300")
	b.sees(".budget", "of 300")
	b.click("button.dry-run")
	b.sees(".panel h2", "job: dry run")
	eval[any](b, "window.confirm = () => true, 0")
	b.click("button.flip")
	b.sees(".panel h2", "job: enforced")

	users.Store(3000)
	require.Contains(t, pager.await(t, "TidemarkSeriesRejected firing").Annotations["summary"], `job="shop"`)
	host.Close()
	pager.await(t, "Down firing")
	require.Contains(t, pager.await(t, "TidemarkSeriesBudget firing").Annotations["link"], "/budgets?tenant=default")
	require.NotContains(t, pager.history(), "TidemarkSeriesLimit firing")
	b.open("/budgets")
	b.sees(".budget", "300 of 300")
	eval[any](b, "window.confirm = () => true, 0")
	b.click("button.remove")
	b.sees("main", "This tenant has no budget")
}
