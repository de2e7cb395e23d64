//go:build e2e

package e2e

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
)

func TestHistoryMovesInFromPrometheusAndOutAgain(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, localcluster.Config{Nodes: 3, Partitions: 16})
	node := c.Nodes[0].URL
	tidemark := func(args ...string) {
		cmd := exec.Command(c.Nodes[0].Command[0], append(args, "--url", node, "--progress-file", filepath.Join(t.TempDir(), "progress"))...)
		out, err := cmd.CombinedOutput()
		require.NoError(t, err, "%s", out)
	}
	prometheus := func(config, folder string) (url string) {
		address := localcluster.FreeAddress()
		launch(t, config, "http://"+address+"/-/ready", program(t, "prometheus"), "--web.listen-address", address, "--storage.tsdb.path", folder, "--config.file")
		return "http://" + address
	}

	folder := t.TempDir()
	source := prometheus(fmt.Sprintf(`
global: {scrape_interval: 200ms, scrape_native_histograms: true}
scrape_configs: [{job_name: shop, static_configs: [{targets: [%q]}]}]
`, startShop(t)), folder)
	theirs := newReader(t, source, "")
	theirs.awaits("count(count_over_time(up[1h]) > 10)", "1")
	at := time.Now().Add(-time.Second)
	requireSame := func(url, tenant string) {
		t.Helper()
		for _, expr := range []string{"count_over_time(orders_total[1h])", "sum_over_time(scrape_duration_seconds[1h])", "basket_euros", `count({job="shop"})`} {
			require.Equal(t, theirs.at(expr, at).String(), newReader(t, url, tenant).at(expr, at).String(), expr)
		}
	}

	tidemark("import", "--tenant", "from-folder", folder)
	requireSame(node, "from-folder")
	tidemark("import", "--tenant", "from-server", source+"/api/v1/read")
	requireSame(node, "from-server")

	exported := t.TempDir()
	tidemark("export", "--tenant", "from-folder", exported)
	requireSame(prometheus("", exported), "")
	requireSame(prometheus(fmt.Sprintf("remote_read: [{url: %s/api/v1/read, read_recent: true, headers: {X-Scope-OrgID: from-server}}]", node), t.TempDir()), "")

	everything := &prompb.Query{EndTimestampMs: at.UnixMilli(), Matchers: []*prompb.LabelMatcher{{Name: "job", Value: "shop"}}}
	read := func() (status int, body []byte) {
		encoded := snappy.Encode(nil, must((&prompb.ReadRequest{Queries: []*prompb.Query{{}, everything}}).Marshal()))
		request := must(http.NewRequest("POST", node+"/api/v1/read", bytes.NewReader(encoded)))
		request.Header.Set("X-Scope-OrgID", "from-folder")
		response := must(http.DefaultClient.Do(request))
		defer response.Body.Close()
		return response.StatusCode, must(io.ReadAll(response.Body))
	}
	var sampled prompb.ReadResponse
	_, body := read()
	require.NoError(t, sampled.Unmarshal(must(snappy.Decode(nil, body))))
	require.Empty(t, sampled.Results[0].Timeseries)
	require.Equal(t, theirs.value(`count({job="shop"})`), fmt.Sprint(len(sampled.Results[1].Timeseries)))

	call("PUT", node+"/admin/tenants/from-folder", `{"max_query_series": 2}`)
	await(t, "a read over the limit to be refused", func() bool { status, _ := read(); return status == http.StatusUnprocessableEntity })
	call("PUT", node+"/admin/tenants/from-folder", `{"max_query_series": null}`)
	await(t, "the limit to be lifted", func() bool { status, _ := read(); return status == http.StatusOK })
	c.Nodes[1].Kill()
	c.Nodes[2].Kill()
	status, body := read()
	require.Equal(t, http.StatusServiceUnavailable, status)
	require.Contains(t, string(body), "incomplete:")
}
