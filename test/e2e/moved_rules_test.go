//go:build e2e

package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/common/model"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
)

// Each of movedRules would give other series or alerts on the stored series, whose labels differ. Its inputs are constant.
const movedRules = `
groups:
- name: records
  interval: 1s
  rules:
  - {record: "job:load:sum", expr: "sum by (job) (load)"}
  - {record: "host:load:share", expr: "load{host='h0'} / ignoring (host, instance) group_left job:load:sum"}
  - {record: "all:errors", expr: "sum(errors) or vector(0)"}
  - {record: "all:constant", expr: "7"}
- name: alerts
  interval: 1s
  rules:
  - {alert: PerTarget, expr: "up <= count by (instance, job) (load)"}
  - {alert: NoLoad, expr: "up == 1 unless count by (instance, job) (load)"}
  - {alert: NoErrors, expr: "all:errors == 0", labels: {seen: "[{{ $labels.cluster }}]"}}
  - alert: Total
    expr: job:load:sum + on () sum(up) == 41
    annotations:
      summary: '{{ $externalLabels.cluster }} has {{ with query "count(load)" }}{{ . | first | value }} {{ . | first | label "cluster" }}{{ end }}'
`

// The oracle is a real Prometheus with the same file. It sends all that it has to one tenant, and only what it scrapes to
// another, which runs the rules beside the series of a second server.
func TestMovedRulesGiveTheSeriesAndAlertsOfTheirPrometheus(t *testing.T) {
	t.Parallel()
	n := clustertest.Start(t, localcluster.Config{Nodes: 1, Partitions: 8}).Nodes[0]
	call("PUT", n.URL+"/admin/tenants/default", `{"lateness_seconds": 3, "external_labels": {"cluster": "eu"}}`)
	file, address := filepath.Join(t.TempDir(), "rules.yml"), localcluster.FreeAddress()
	require.NoError(t, os.WriteFile(file, []byte(movedRules), 0o600))
	launch(t, fmt.Sprintf(`
global: {scrape_interval: 1s, external_labels: {cluster: eu}}
rule_files: [%q]
scrape_configs: [{job_name: web, static_configs: [{targets: [%q]}]}]
remote_write:
- {url: "%s/api/v1/write", headers: {X-Scope-OrgID: theirs}, queue_config: {batch_send_deadline: 200ms}}
- url: "%[3]s/api/v1/write"
  queue_config: {batch_send_deadline: 200ms}
  write_relabel_configs: [{action: keep, source_labels: [__name__], regex: up|load}]
`, file, startExporter(t).address, n.URL), "http://"+address+"/-/ready", program(t, "prometheus"),
		"--web.listen-address", address, "--storage.tsdb.path", t.TempDir(), "--config.file")
	status, answer := call("POST", n.URL+"/datadog/api/v1/series", fmt.Sprintf(`{"series": [
		{"metric": "load", "tags": ["job:web", "cluster:us"], "points": [[%d, 5]]},
		{"metric": "errors", "tags": ["cluster:us"], "points": [[%[1]d, 1]]}]}`, time.Now().Unix()))
	require.Equal(t, 2, status/100, answer)

	out, err := exec.Command(n.Command[0], "rules", "apply", "--url", n.URL, "--external-labels", "cluster=eu", file).CombinedOutput()
	require.NoError(t, err, "%s", out)
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		want := seriesOfRules(t, n.URL, "theirs")
		require.Len(t, want, 7)
		require.Equal(t, want, seriesOfRules(t, n.URL, "default"))
		require.Equal(t, annotationsAt(t, "http://"+address), annotationsAt(t, n.URL))
	}, waitLimit, waitLimit/1000)
}

func seriesOfRules(t require.TestingT, node, tenant string) (lines []string) {
	request, err := http.NewRequest("GET", node+"/api/v1/query?query="+url.QueryEscape(`{__name__=~".*:.*|ALERTS"}`), nil)
	require.NoError(t, err)
	request.Header.Set("X-Scope-OrgID", tenant)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	var answer struct{ Data struct{ Result model.Vector } }
	require.NoError(t, json.NewDecoder(response.Body).Decode(&answer))
	for _, s := range answer.Data.Result {
		lines = append(lines, fmt.Sprint(s.Metric, " ", s.Value))
	}
	return slices.Sorted(slices.Values(lines))
}

func annotationsAt(t require.TestingT, server string) (all []string) {
	var answer struct {
		Data struct{ Alerts []page }
	}
	_, text := call("GET", server+"/api/v1/alerts", "")
	require.NoError(t, json.NewDecoder(strings.NewReader(text)).Decode(&answer))
	for _, a := range answer.Data.Alerts {
		all = append(all, a.Labels["alertname"]+": "+a.Annotations["summary"])
	}
	return slices.Sorted(slices.Values(all))
}
