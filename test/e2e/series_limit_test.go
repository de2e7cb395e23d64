//go:build e2e

package e2e

import (
	"encoding/json"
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

func TestATenantFreesAPrometheusThatIsStuckOnTheSeriesLimit(t *testing.T) {
	t.Parallel()
	const admin, room, flood = "a-token-for-the-administrator", 50, 300
	var load, sessions atomic.Int64
	target := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "text/plain; version=0.0.4")
		fmt.Fprintf(w, "load %d\n", load.Load())
		for i := range sessions.Load() {
			fmt.Fprintf(w, "session_bytes{id=\"%d\"} 1\n", i)
		}
	}))
	t.Cleanup(target.Close)
	pager := startPager(t, time.Second)
	c := clustertest.Start(t, localcluster.Config{
		Nodes: 3, Partitions: 16, Alertmanagers: []string{pager.url}, Args: func(int) []string { return []string{"--admin-token", admin} },
	})
	node := c.Nodes[0].URL
	s := &site{t: t, url: strings.Replace(node, "//", "//admin:"+admin+"@", 1)}
	var issued struct{ Token string }
	_, answer := call("POST", s.url+"/admin/tokens", `{"tenant": "default", "scopes": ["read", "write", "rules"]}`)
	require.NoError(t, json.Unmarshal([]byte(answer), &issued))
	asTenant := func(args ...string) string {
		out, _ := exec.Command(c.Nodes[0].Command[0], append(args, "--url", c.Nodes[1].URL, "--token", issued.Token)...).CombinedOutput()
		return string(out)
	}

	// Prometheus adds five series to a target's own.
	status, answer := call("PUT", s.url+"/admin/tenants/default", fmt.Sprintf(`{"max_series": %d}`, 1+5+room))
	require.Equal(t, http.StatusOK, status, answer)
	putRules(t, s.url, "{name: load, interval: 2s, rules: [{alert: Busy, expr: load > 1}]}")
	address := localcluster.FreeAddress()
	// The flood may make Prometheus reshard. It then drops the stuck request at its flush deadline, and so frees itself.
	launch(t, fmt.Sprintf(`
global: {scrape_interval: 1s}
scrape_configs: [{job_name: shop, static_configs: [{targets: [%q]}]}]
remote_write: [{url: "%s/api/v1/write", authorization: {credentials: %q}}]
`, target.Listener.Addr(), node, issued.Token), "http://"+address+"/-/ready", program(t, "prometheus"),
		"--web.listen-address", address, "--storage.tsdb.path", t.TempDir(), "--storage.remote.flush-deadline", "1h", "--config.file")
	await(t, "the first points", func() bool { return len(s.query("load")) > 0 })

	sessions.Store(flood)
	notice := pager.await(t, "TidemarkSeriesLimit firing")
	require.Contains(t, notice.Annotations["sender"], "127.0.0.1:")
	require.Contains(t, notice.Annotations["series"], "session_bytes")
	require.Contains(t, notice.Annotations["series"], `job="shop"`)
	_, command, _ := strings.Cut(notice.Annotations["remedy"], ": tidemark ")
	require.Equal(t, "tenant reject --tenant default session_bytes", command)
	require.Regexp(t, `Sender 127\.0\.0\.1:\d+ is stuck on new series like .*session_bytes.*tidemark tenant reject`, asTenant("status"))

	// The bad target is mended, but Prometheus still retries the old request, so a real breach cannot reach Tidemark.
	sessions.Store(0)
	load.Store(2)
	b := startBrowser(t, node)
	b.open("/alerts")
	b.click("input[type=password]")
	b.press(issued.Token + "\r")
	b.sees(".notice.bad", "is stuck on the series limit")
	newReader(t, "http://"+address, "").awaits("load", "2")
	require.Empty(t, s.query("load > 1"))
	b.sees(".awaited", "load")

	require.Contains(t, asTenant(strings.Fields(command)...), "New series of session_bytes are rejected")
	pager.await(t, "Busy firing")
	require.Len(t, s.query("last_over_time(session_bytes[1h])"), room)

	// Undoing it brings the refusals back, and the button ends them as the command did.
	b.click("button.allow")
	await(t, "the undoing", func() bool { return !strings.Contains(asTenant("status"), "are rejected") })
	sessions.Store(flood)
	newReader(t, "http://"+address, "").awaits("count(session_bytes)", fmt.Sprint(flood))
	load.Store(0)
	b.sees("button.reject", "Reject new series of session_bytes")
	eval[any](b, `window.confirm = question => (window.asked = question, true), 0`)
	b.click("button.reject")
	require.Contains(t, eval[string](b, "window.asked"), "lost for good")
	pager.await(t, "Busy resolved")
	pager.await(t, "TidemarkSeriesLimit resolved")
}
