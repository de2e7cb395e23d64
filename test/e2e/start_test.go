//go:build e2e

package e2e

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
)

// runScript runs the Get started page's script for Prometheus as it is, on a host of the given name.
func runScript(t *testing.T, script, host, exporter string) {
	dir := t.TempDir()
	prometheus, err := filepath.Abs(program(t, "prometheus"))
	require.NoError(t, err)
	const functions = `hostname() { echo %q; }; prometheus() { exec %q --web.listen-address %s "$@"; }` + "\n"
	cmd := exec.Command("sh", "-c", fmt.Sprintf(functions, host, prometheus, localcluster.FreeAddress())+script)
	cmd.Dir, cmd.Env = dir, append(os.Environ(), "NODE_EXPORTER="+exporter)
	require.NoError(t, cmd.Start())
	t.Cleanup(func() {
		_ = cmd.Process.Signal(syscall.SIGKILL)
		_ = cmd.Wait()
	})
}

func TestAnEmptyTenantGetsAPageForADeadHostByClicking(t *testing.T) {
	t.Parallel()
	const admin = "a-token-for-the-administrator"
	exporter := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "text/plain; version=0.0.4")
		fmt.Fprint(w, "node_load1 0.5\nnode_memory_MemAvailable_bytes 250\nnode_memory_MemTotal_bytes 1000\n")
	}))
	t.Cleanup(exporter.Close)
	var bodies sync.Map
	hook := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		bodies.Store(r.URL.Path+" "+string(body), true)
	}))
	t.Cleanup(hook.Close)
	heard := func(path, text string) {
		await(t, text+" at "+path, func() (found bool) {
			for body := range bodies.Range {
				found = found || (strings.HasPrefix(body.(string), path+" ") && strings.Contains(body.(string), text))
			}
			return found
		})
	}
	node := clustertest.Start(t, localcluster.Config{
		Nodes: 1, Partitions: 16, Args: func(int) []string { return []string{"--admin-token", admin} },
	}).Nodes[0].URL
	asAdmin := strings.Replace(node, "//", "//admin:"+admin+"@", 1)
	callAs(t, "shop", "PUT", asAdmin+"/admin/tenants/shop", `{"receivers_may_be_private": true, "lateness_seconds": 8}`)
	var first struct{ Token string }
	require.NoError(t, json.Unmarshal([]byte(callAs(t, "shop", "POST", asAdmin+"/admin/tokens", `{"tenant": "shop", "scopes": ["read", "rules", "dashboards", "manage"]}`)), &first))

	b := startBrowser(t, node)
	b.open("/", "tenant", "shop")
	b.click("input[type=password]")
	b.press(first.Token + "\r")
	b.click(".empty a.button")
	b.click("button.token")
	b.sees(".script", "tm_")
	runScript(t, b.texts(".script")[0], "web-1", exporter.Listener.Addr().String())
	b.fill("input[name=URL]", hook.URL+"/first")
	b.click("button.add-receiver")
	b.click(`button[aria-label="Test on-call"]`)
	b.sees(".trial", "took the test")
	heard("/first", "TidemarkTest")

	// This host died an hour ago, which spares the test the wait for its silence.
	died, err := http.NewRequest("POST", asAdmin+"/api/v2/write?precision=s",
		strings.NewReader(fmt.Sprint("node,instance=db-1 load1=1 ", time.Now().Unix()-3600)))
	require.NoError(t, err)
	died.Header = http.Header{"X-Scope-Orgid": {"shop"}, "X-Tidemark-Backfill": {"true"}}
	answer, err := http.DefaultClient.Do(died)
	require.NoError(t, err)
	require.NoError(t, answer.Body.Close())
	b.sees(".notice", "1 host will page at once")
	b.click("button.install")
	b.sees(".status", "Installed")
	b.sees(".status", "2 hosts heard")
	b.open("/dashboards", "tenant", "shop", "id", "starter-hosts")
	b.sees("main", "75%")
	heard("/first", "db-1 has sent nothing for 1h")

	b.open("/hosts", "tenant", "shop")
	b.sees(".hosts tr", "deaddb-1")
	b.sees(".hosts tr", "aliveweb-1")
	eval[any](b, "window.confirm = () => true, 0")
	b.click(`button[aria-label="Retire db-1"]`)
	b.sees(".hosts tr", "retireddb-1")

	b.open("/receivers", "tenant", "shop")
	b.fill("input[name=Name]", "no")
	b.choose("select[name=Kind]", "slack")
	b.fill(`input[name="Webhook URL"]`, hook.URL+"/second")
	b.fill(`input[name="Takes the alerts with"]`, "team=db")
	b.click("button.add-receiver")
	b.click(`button[aria-label="Test no"]`)
	heard("/second", "This is a test of the receiver no.")
	callAs(t, "shop", "POST", asAdmin+"/alertmanager/api/v2/alerts", `[{"labels": {"alertname": "Other"}}, {"labels": {"alertname": "Slow", "team": "db"}}]`)
	heard("/second", "Slow")
	heard("/first", "Other")
}

func TestTheFormForAReceiverKeepsTheOtherRoutesAndHidesAKey(t *testing.T) {
	t.Parallel()
	b := browseOneNode(t)
	// Alertmanager takes each of these as the text that it is, though YAML has a shorter form for it.
	values := []string{"089012345678", "12345678901234567890", "12e34", "1_000", "+4912345", "2027-1-2", "0xAB", "yes"}
	config := "route:\n  receiver: old\n  group_by:\n  routes:\n"
	for _, value := range values {
		config += "    - continue: true\n      match:\n        account: " + value + "\n"
	}
	document, err := json.Marshal(map[string]string{"alertmanager_config": config + "receivers: [{name: old}]\n"})
	require.NoError(t, err)
	callAs(t, "default", "POST", b.node+"/alertmanager/config", string(document))

	b.open("/receivers")
	b.sees(".receiver", "old")
	b.fill("input[name=Name]", "007")
	b.choose("select[name=Kind]", "pagerduty")
	b.fill(`input[name="Integration key"]`, "hush")
	assert.Equal(t, "password", eval[string](b, `document.querySelector('input[name="Integration key"]').type`))
	b.fill(`input[name="Takes the alerts with"]`, "team=db")
	b.click("button.add-receiver")
	b.sees(".receiver", "007")
	saved := callAs(t, "default", "GET", b.node+"/alertmanager/config", "")
	for _, value := range values {
		assert.Contains(t, saved, "account: "+value+"\n")
	}
	require.Contains(t, saved, "send_resolved: true")
}
