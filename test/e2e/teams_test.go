//go:build e2e

package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
)

func TestATeamContainsARealPrometheussBurstFromItsOwnPages(t *testing.T) {
	t.Parallel()
	const admin = "a-token-for-the-administrator"
	var stage atomic.Int64
	target := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "text/plain; version=0.0.4")
		reached := stage.Load()
		for user := range 1000 * min(reached, 1) {
			fmt.Fprintf(w, "checkout_total{user_id=\"%d\"} 1\n", user)
		}
		if reached == 2 {
			fmt.Fprint(w, "checkout_total{code=\"500\"} 1\ndisk_used{pod=\"new\"} 1\n")
		}
	}))
	t.Cleanup(target.Close)
	pager := startPager(t, time.Second)
	node := clustertest.Start(t, localcluster.Config{
		Nodes: 1, Partitions: 16, Alertmanagers: []string{pager.url}, Args: func(int) []string { return []string{"--admin-token", admin} },
	}).Nodes[0].URL
	s := &site{t: t, url: strings.Replace(node, "//", "//admin:"+admin+"@", 1)}
	var manager struct{ Token string }
	_, answer := call("POST", s.url+"/admin/tokens", `{"tenant": "default", "scopes": ["read", "manage"]}`)
	require.NoError(t, json.Unmarshal([]byte(answer), &manager))
	status, answer := call("PUT", s.url+"/admin/tenants/default", `{"max_series": 300, "lateness_seconds": 2}`)
	require.Equal(t, http.StatusOK, status, answer)
	putRules(t, s.url, `{name: g, interval: 1s, rules: [{alert: Full, expr: disk_used > 0.9}, {alert: Failing, expr: 'checkout_total{code="500"}'}]}`)

	b := startBrowser(t, node)
	b.open("/manage", "tenant", "default")
	b.click("input[type=password]")
	b.press(manager.Token + "\r")
	save := func(name, value, stored string) {
		b.fill("input[name="+name+"]", value)
		b.click("button.save")
		await(t, name, func() bool {
			_, settings := call("GET", s.url+"/api/v1/settings", "")
			return strings.Contains(settings, stored)
		})
	}
	save("max_series", "301", `"max_series":300,`)
	b.sees(".notice.bad", "at most 300")
	eval[any](b, "window.confirm = () => true, 0")
	b.click(".brand")
	b.open("/manage", "tenant", "default")
	save("max_series_per_metric", "100", `"max_series_per_metric":100,`)
	b.open("/manage", "tenant", "default")
	b.fill("input[name=Name]", "prometheus")
	b.click(".check:nth-child(2) input")
	b.click("button.create")
	b.sees(".tokens", "prometheus")
	address := localcluster.FreeAddress()
	launch(t, fmt.Sprintf(`
global: {scrape_interval: 1s}
scrape_configs: [{job_name: shop, static_configs: [{targets: [%q]}]}]
remote_write: [{url: "%s/api/v1/write", authorization: {credentials: %q}, queue_config: {batch_send_deadline: 500ms}}]
`, target.Listener.Addr(), node, b.texts(".secret")[0]), "http://"+address+"/-/ready", program(t, "prometheus"),
		"--web.listen-address", address, "--storage.tsdb.path", t.TempDir(), "--config.file")
	await(t, "the first points", func() bool { return len(s.query("up")) > 0 })

	stage.Store(1)
	require.Contains(t, pager.await(t, "TidemarkSeriesRejected firing").Annotations["summary"], "checkout_total")
	stage.Store(2)
	pager.await(t, "Full firing")
	await(t, "the capped series", func() bool { return len(s.query("checkout_total")) == 100 })

	save("metric_relabel_configs", `[{"action": "drop", "source_labels": ["user_id"], "regex": ".+"}]`, "user_id")
	pager.await(t, "Failing firing")
	require.NotContains(t, pager.history(), "TidemarkSeriesLimit firing")

	b.open("/manage", "tenant", "default")
	eval[any](b, `window.confirm = () => true, 0`)
	b.click(`button[aria-label="Revoke prometheus"]`)
	await(t, "the revocation", func() bool { return len(b.texts(".tokens tr")) == 1 })
}
