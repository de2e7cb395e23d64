//go:build e2e

package e2e

import (
	"encoding/json"
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/common/model"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
)

func TestTheOperatorsDashboardAndAlertsWorkOnALiveCluster(t *testing.T) {
	t.Parallel()
	rules := must(filepath.Abs("../../deploy/alerts.yaml"))
	out, err := exec.Command(program(t, "promtool"), "check", "rules", "--lint-fatal", rules).CombinedOutput()
	require.NoError(t, err, "%s", out)

	// The catalog is on all five, so it outlasts two nodes, and some partitions do not.
	c, address := clustertest.Start(t, localcluster.Config{Nodes: 5, Partitions: 64}), localcluster.FreeAddress()
	launch(t, fmt.Sprintf(`
global: {scrape_interval: 1s, evaluation_interval: 1s}
rule_files: [%q]
scrape_configs: [{job_name: tidemark, static_configs: [{targets: [%s]}]}]
`, rules, strings.ReplaceAll(strings.Join(c.URLs(), ", "), "http://", "")), "http://"+address+"/-/ready", program(t, "prometheus"),
		"--web.listen-address", address, "--storage.tsdb.path", t.TempDir(), "--config.file")
	watcher := newReader(t, "http://"+address, "")
	raises := func(want ...string) {
		t.Helper()
		await(t, fmt.Sprint("the alerts ", want), func() bool {
			var got []string
			for _, alert := range must(watcher.Alerts(t.Context())).Alerts {
				got = append(got, string(alert.Labels["alertname"]))
			}
			// Whatever else runs on this machine may be filling its disk.
			got = slices.DeleteFunc(got, func(name string) bool { return name == "TidemarkDiskFilling" })
			return slices.Equal(want, slices.Sorted(slices.Values(got)))
		})
	}
	watcher.awaits(`tidemark_cluster_nodes{state="up"}`, "5")
	watcher.awaits(`tidemark_cluster_partitions{state!="moving"}`, "0 0 64")
	raises()
	requireDashboardHasData(t, c.Nodes[0].URL, watcher)
	c.Nodes[0].Kill()
	raises("TidemarkNodeDown", "TidemarkUnderreplicated")
	c.Nodes[1].Kill()
	raises("TidemarkNodeDown", "TidemarkPartitionsDown", "TidemarkUnderreplicated")
	c.Nodes[2].Kill()
	raises("TidemarkCatalogDown")
	c.Kill()
	raises("TidemarkUnreachable")
}

// requireDashboardHasData gives a node some traffic, and requires an answer to each query of the operator's dashboard.
func requireDashboardHasData(t *testing.T, node string, watcher reader) {
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	require.NoError(t, json.Unmarshal(must(os.ReadFile("../../deploy/dashboard.json")), &dashboard))
	call("PUT", node+"/admin/tenants/default", `{"lateness_seconds": 1}`)
	call("POST", node+"/prometheus/config/v1/rules/n", "{name: g, interval: 1s, rules: [{record: r, expr: load_value}]}")
	variables := strings.NewReplacer("$job", "tidemark", "$instance", ".+", "$__rate_interval", "1m")
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			await(t, "a number from "+target.Expr, func() bool {
				call("POST", node+"/api/v2/write", "load value=1")
				call("GET", node+"/api/v1/query?query=load_value", "")
				value, _, _, err := watcher.Query(t.Context(), variables.Replace(target.Expr), time.Now())
				require.NoError(t, err, target.Expr)
				return slices.ContainsFunc(value.(model.Vector), func(s *model.Sample) bool { return !math.IsNaN(float64(s.Value)) })
			})
		}
	}
}
