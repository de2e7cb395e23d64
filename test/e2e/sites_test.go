//go:build e2e

package e2e

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
)

// Two Prometheus servers write to one load balancer, and name no source. One of them stops.
func TestOneOfTwoPrometheusServersBehindALoadBalancerIsAwaited(t *testing.T) {
	t.Parallel()
	for name, told := range map[string]struct {
		label, source string
		addresses     map[string]string
	}{
		"by address": {"shop", "lb from 192.0.2.1", map[string]string{"eu": "192.0.2.1", "us": "192.0.2.2"}},
		"by label":   {"cluster", "lb from cluster=eu", nil},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			target := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
				w.Header().Set("Content-Type", "text/plain; version=0.0.4")
				fmt.Fprintln(w, "load 1")
			}))
			t.Cleanup(target.Close)
			pager := startPager(t, time.Second)
			c := clustertest.Start(t, localcluster.Config{Nodes: 3, Partitions: 16, Alertmanagers: []string{pager.url}})
			node := c.Nodes[0].URL
			status, answer := call("PUT", node+"/admin/tenants/default", `{"retry_horizon_seconds": 10}`)
			require.Equal(t, http.StatusOK, status, answer)
			startSite := func(name string) (stop func()) {
				var turn atomic.Int64
				balancer := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
					r.Out.Host, r.Out.URL.Scheme = "lb", "http"
					r.Out.URL.Host = strings.TrimPrefix(c.Nodes[turn.Add(1)%3].URL, "http://")
					if address := told.addresses[name]; address != "" {
						r.Out.Header.Set("X-Forwarded-For", address)
					}
				}})
				t.Cleanup(balancer.Close)
				address := localcluster.FreeAddress()
				return launch(t, fmt.Sprintf(`
global: {scrape_interval: 1s, external_labels: {%[4]s: %[1]s}}
scrape_configs:
- job_name: shop
  static_configs:
  - {targets: [%[2]q], labels: {instance: %[1]s1}}
  - {targets: [%[2]q], labels: {instance: %[1]s2}}
  - {targets: [%[2]q], labels: {instance: %[1]s3}}
remote_write: [{url: "%[3]s/api/v1/write"}]
`, name, target.Listener.Addr(), balancer.URL, told.label), "http://"+address+"/-/ready", program(t, "prometheus"),
					"--web.listen-address", address, "--storage.tsdb.path", t.TempDir(), "--config.file")
			}
			startSite("us")
			stopEU := startSite("eu")
			await(t, "both sources to be followed", func() bool {
				return len((&site{t: t, url: node}).query("count_over_time(load[5m]) > 30")) == 6
			})
			putRules(t, node, `{name: g, interval: 2s, rules: [{alert: Gone, expr: 'absent_over_time(load{instance="eu1"}[10s])'}]}`)

			stopEU()
			notice := pager.await(t, "TidemarkSourceSilent firing")
			require.Contains(t, notice.Annotations["source"], told.source)
			require.Contains(t, notice.Annotations["may_fire"], "Gone")
			require.NotContains(t, pager.history(), "Gone firing")
			status, answer = call("POST", node+"/api/v1/watermark/release", fmt.Sprintf(`{"source": %q}`, told.source))
			require.Equal(t, http.StatusOK, status, answer)
			pager.await(t, "Gone firing")
		})
	}
}
