//go:build e2e

package e2e

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
)

func TestTheReadyMadeAlertsFollowAnOutage(t *testing.T) {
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
	c.Nodes[0].Kill()
	raises("TidemarkNodeDown", "TidemarkUnderreplicated")
	c.Nodes[1].Kill()
	raises("TidemarkNodeDown", "TidemarkPartitionsDown", "TidemarkUnderreplicated")
	c.Nodes[2].Kill()
	raises("TidemarkCatalogDown")
	c.Kill()
	raises("TidemarkUnreachable")
}
