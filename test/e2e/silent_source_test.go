//go:build e2e

package e2e

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
)

func TestATeamIsToldOfADeadPrometheusAndGivesItUp(t *testing.T) {
	t.Parallel()
	var load atomic.Int64
	target := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "text/plain; version=0.0.4")
		fmt.Fprintf(w, "load %d\n", load.Load())
	}))
	t.Cleanup(target.Close)
	pager := startPager(t, time.Second)
	c := clustertest.Start(t, localcluster.Config{Nodes: 3, Partitions: 16, Alertmanagers: []string{pager.url}})
	node := c.Nodes[0].URL
	status, answer := call("PUT", node+"/admin/tenants/default", `{"retry_horizon_seconds": 10}`)
	require.Equal(t, http.StatusOK, status, answer)
	startSite := func(name string) (stop func()) {
		address := localcluster.FreeAddress()
		return launch(t, fmt.Sprintf(`
global: {scrape_interval: 1s, external_labels: {site: %[1]s}}
scrape_configs:
- job_name: shop
  static_configs: [{targets: [%[2]q], labels: {instance: %[1]s1}}, {targets: [%[2]q], labels: {instance: %[1]s2}}]
remote_write: [{url: "%[3]s/api/v1/write", headers: {X-Tidemark-Source: %[1]s}}]
`, name, target.Listener.Addr(), node), "http://"+address+"/-/ready", program(t, "prometheus"),
			"--web.listen-address", address, "--storage.tsdb.path", t.TempDir(), "--config.file")
	}
	startSite("us")
	stopEU := startSite("eu")
	await(t, "both sources to be followed", func() bool {
		return len((&site{t: t, url: node}).query("count_over_time(load[5m]) > 30")) == 4
	})
	putRules(t, node, `{name: g, interval: 2s, labels: {team: shop}, rules: [
		{alert: Gone, expr: 'absent_over_time(load{site="eu"}[10s])'},
		{alert: Any, expr: max(load) > 1},
		{alert: InUS, expr: 'sum(load{site="us"}) > 1'}]}`)

	stopEU()
	load.Store(2)
	pager.await(t, "Any firing")
	pager.await(t, "InUS firing")
	notice := pager.await(t, "TidemarkSourceSilent firing")
	require.Equal(t, "shop", notice.Labels["team"])
	require.Equal(t, "eu", notice.Annotations["source"])
	require.Contains(t, notice.Annotations["may_fire"], "Gone")

	b := startBrowser(t, node)
	b.open("/alerts")
	b.sees(".notice.bad", "Source eu is silent")
	b.sees(".awaited", "eu1")
	require.NotRegexp(t, "us[12]", strings.Join(b.texts(".awaited"), " "))
	out, err := exec.Command(c.Nodes[0].Command[0], "release", "us", "--url", node).CombinedOutput()
	require.Error(t, err, "%s", out)
	require.Contains(t, string(out), "nothing was released")
	require.NotContains(t, pager.history(), "Gone firing")

	eval[any](b, `window.confirm = () => true`)
	b.click("button.release")
	require.Contains(t, pager.await(t, "Gone firing").Annotations["tidemark_given_up"], "source eu")
	pager.await(t, "TidemarkSourceSilent resolved")
}
