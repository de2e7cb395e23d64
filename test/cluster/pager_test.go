package cluster

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/knownbug"
	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
)

// A webhook is a receiver that remembers each alert that it has taken, like "firing Down".
type webhook struct {
	*httptest.Server
	down atomic.Bool

	mu    sync.Mutex
	heard []string
	links map[string]string
}

func startWebhook(t *testing.T) *webhook {
	h := &webhook{links: map[string]string{}}
	h.Server = httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var message struct {
			Alerts []struct {
				Status, GeneratorURL string
				Labels               map[string]string
			}
		}
		if json.NewDecoder(r.Body).Decode(&message) != nil || h.down.Load() {
			http.Error(w, "cannot take "+r.URL.Path, http.StatusBadGateway)
			return
		}
		h.mu.Lock()
		defer h.mu.Unlock()
		for _, a := range message.Alerts {
			h.heard = append(h.heard, a.Status+" "+a.Labels["alertname"])
			h.links[a.Labels["alertname"]] = a.GeneratorURL
		}
	}))
	t.Cleanup(h.Close)
	return h
}

func (h *webhook) history() []string {
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.Clone(h.heard)
}

func (h *webhook) await(t *testing.T, line string) {
	t.Helper()
	eventually(t, func(t *assert.CollectT) { require.Contains(t, h.history(), line) })
}

// A team is one tenant's client of its pager.
type team struct {
	t       *testing.T
	url, id string
}

func (m team) call(method, path, body string) answer {
	return call(method, m.url+path, body, "X-Scope-OrgID", m.id)
}

// must repeats a request until it is not answered with 503.
func (m team) must(method, path, body string) (a answer) {
	m.t.Helper()
	eventually(m.t, func(t *assert.CollectT) {
		a = m.call(method, path, body)
		require.NotContains(t, []int{0, http.StatusServiceUnavailable}, a.status, a.body)
	})
	require.Equal(m.t, 2, a.status/100, a.body)
	return a
}

func (m team) configure(hookURL string, private bool) {
	m.must("PUT", "/admin/tenants/"+m.id, fmt.Sprintf(`{"receivers_may_be_private": %t, "lateness_seconds": 0}`, private))
	m.must("POST", "/api/v1/alerts", `
alertmanager_config: |
  route: {receiver: hook, group_by: [alertname], group_wait: 1s, group_interval: 1s}
  receivers: [{name: hook, webhook_configs: [{url: "`+hookURL+`/s3cret"}]}]
`)
}

func (m team) post(name string, lasts time.Duration) {
	m.must("POST", "/alertmanager/api/v2/alerts",
		fmt.Sprintf(`[{"labels": {"alertname": %q}, "endsAt": %q}]`, name, time.Now().Add(lasts).Format(time.RFC3339)))
}

func (m team) silence(name string) {
	m.must("POST", "/alertmanager/api/v2/silences",
		fmt.Sprintf(`{"matchers": [{"name": "alertname", "value": %q}], "endsAt": %q}`, name, time.Now().Add(time.Hour).Format(time.RFC3339)))
}

func (m team) awaitReceiver(state string) {
	m.t.Helper()
	eventually(m.t, func(t *assert.CollectT) {
		require.Contains(t, m.call("GET", "/alertmanager/api/v2/receivers", "").body, state)
	})
}

// leader returns the index of the node that runs the team's pager.
func (m team) leader(c *localcluster.Cluster) (leader int) {
	eventually(m.t, func(t *assert.CollectT) {
		leader = slices.IndexFunc(c.Nodes, func(n *localcluster.Node) bool {
			return strings.Contains(call("GET", n.URL+"/metrics", "").body, "\ntidemark_pagers_active 1\n")
		})
		require.NotEqual(t, -1, leader)
	})
	return leader
}

func TestAPagerLosesNoSilenceAndNoPageWhenNodesAreKilled(t *testing.T) {
	t.Parallel()
	c := start(t, 3, "--external-url", "http://127.0.0.1:1/tidemark")
	hook := startWebhook(t)
	m := team{t, c.Nodes[0].URL, "acme"}
	m.configure(hook.URL, true)
	m.silence("Muted")
	m.post("Muted", time.Hour)
	m.must("POST", "/prometheus/config/v1/rules/n", "{name: g, interval: 1s, rules: [{alert: Rule, expr: vector(1)}]}")
	hook.await(t, "firing Rule")
	m.awaitReceiver("lastNotified")

	// Brief comes and goes while the receiver is down. It is still owed when the leader dies.
	hook.down.Store(true)
	m.post("Brief", time.Hour)
	m.awaitReceiver("the receiver answered 502 Bad Gateway")
	m.post("Brief", -time.Second)
	leader := m.leader(c)
	c.Nodes[leader].Kill()
	hook.down.Store(false)
	m.url = c.Nodes[(leader+1)%3].URL
	hook.await(t, "resolved Brief")

	// The next notification is planned after the last one was recorded.
	hook.down.Store(true)
	m.post("Last", time.Hour)
	m.awaitReceiver("the receiver answered 502 Bad Gateway")
	c.Kill()
	hook.down.Store(false)
	for _, n := range c.Nodes {
		require.NoError(t, n.Start())
	}
	hook.await(t, "firing Last")
	m.must("DELETE", "/prometheus/config/v1/rules/n", "")
	hook.await(t, "resolved Rule")
	require.Equal(t, []string{"firing Rule", "firing Brief", "resolved Brief", "firing Last", "resolved Rule"}, hook.history())
	require.Contains(t, m.must("GET", "/alertmanager/api/v2/alerts?filter=alertname=Muted", "").body, `"state":"suppressed"`)
}

func TestAPagersReceiversAreItsTenantsOwnTrouble(t *testing.T) {
	t.Parallel()
	outside := startWebhook(t)
	var postedOutside sync.Map
	outside.Config.Handler = http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { postedOutside.Store(r.Header.Get("X-Scope-OrgID"), true) })
	node := start(t, 1, "--alertmanager", outside.URL, "--external-url", "http://127.0.0.1:1/ui", "--log-level", "debug").Nodes[0]
	hook := startWebhook(t)

	// These receivers take the request and never answer.
	var hanging atomic.Int64
	hung := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		hanging.Add(1)
		<-t.Context().Done()
	}))
	t.Cleanup(hung.Close)
	for i := range 3 {
		stuck := team{t, node.URL, fmt.Sprint("stuck", i)}
		stuck.configure(hung.URL, true)
		for j := range 12 {
			stuck.post(fmt.Sprint("Alert", j), time.Hour)
		}
	}
	eventually(t, func(t *assert.CollectT) { require.GreaterOrEqual(t, hanging.Load(), int64(24)) })

	m := team{t, node.URL, "acme"}
	m.configure(hook.URL, false)
	const rules = "{name: g, interval: 1s, rules: [{alert: Rule, expr: vector(1)}]}"
	m.must("POST", "/prometheus/config/v1/rules/n", rules)
	m.awaitReceiver("receivers_may_be_private")
	require.Empty(t, hook.history())

	// What was read back can be posted again, and still has its secret.
	shown := m.must("GET", "/alertmanager/config", "").body
	m.must("POST", "/alertmanager/config", strings.Replace(shown, "group_wait: 1s", "group_wait: 2s", 1))
	m.must("PUT", "/admin/tenants/acme", `{"receivers_may_be_private": true}`)
	hook.await(t, "firing Rule")
	hook.mu.Lock()
	require.Regexp(t, `^http://127.0.0.1:1/ui/\?end=\d+&query=vector%281%29&tenant=acme$`, hook.links["Rule"])
	hook.mu.Unlock()

	plain := team{t, node.URL, "plain"}
	plain.must("PUT", "/admin/tenants/plain", `{"lateness_seconds": 0}`)
	plain.must("POST", "/prometheus/config/v1/rules/n", rules)
	eventually(t, func(t *assert.CollectT) {
		_, ok := postedOutside.Load("plain")
		require.True(t, ok)
	})
	_, ok := postedOutside.Load("acme")
	require.False(t, ok, "a pager takes the place of the cluster's Alertmanager")
	require.Equal(t, "[]\n", plain.must("GET", "/alertmanager/api/v2/alerts", "").body)

	hook.down.Store(true)
	m.post("Echoed", time.Hour)
	m.awaitReceiver("502")
	log, err := os.ReadFile(node.Log())
	require.NoError(t, err)
	require.NotContains(t, string(log), "s3cret")
	for _, path := range []string{"/alertmanager/config", "/alertmanager/api/v2/status", "/alertmanager/api/v2/receivers", "/admin/tenants/acme"} {
		require.NotContains(t, m.must("GET", path, "").body, "s3cret")
	}
}

func TestAPagerIsBackedUpRestoredAndDeletedWithItsTenant(t *testing.T) {
	t.Parallel()
	t.Run("with --replace", func(t *testing.T) { backUpAndRestoreAPager(t, true) })
	t.Run("without", func(t *testing.T) { backUpAndRestoreAPager(t, false) })
}

func backUpAndRestoreAPager(t *testing.T, replace bool) {
	t.Parallel()
	node := start(t, 1).Nodes[0]
	binary := clustertest.Binary(t)
	tidemark := func(args ...string) string {
		out, err := exec.Command(binary, append(args, "--url", node.URL, "--tenant", "acme")...).CombinedOutput()
		require.NoError(t, err, "%s", out)
		return string(out)
	}
	hook := startWebhook(t)
	m := team{t, node.URL, "acme"}
	m.configure(hook.URL, true)
	team{t, node.URL, "other"}.configure(hook.URL, true)
	tidemark("silence", "add", "Muted", `host!~"db-.*"`, "--for", "2h", "--comment", "planned")
	folder := filepath.Join(t.TempDir(), "backup")
	tidemark("backup", folder)
	manifest, err := os.ReadFile(filepath.Join(folder, "manifest.json"))
	require.NoError(t, err)
	require.NotContains(t, string(manifest), `"other"`)

	m.must("DELETE", "/admin/tenants/acme", "")
	require.Equal(t, http.StatusNotFound, m.call("GET", "/alertmanager/config", "").status)
	m.configure("http://elsewhere.invalid", true)
	require.NotContains(t, tidemark("silence"), "planned")

	if replace {
		tidemark("restore", "--replace", folder)
	} else {
		shell{node: node}.run(t, "restore --tenant acme "+folder, 3, "left out: the pager of tenant acme", "give --replace")
		require.Contains(t, tidemark("restore", folder), "kept: the later edit of the pager of tenant acme")
		tidemark("pager", "delete")
		tidemark("restore", folder)
	}
	tidemark("restore", folder)
	require.Equal(t, 1, strings.Count(tidemark("silence"), `alertname="Muted" host!~"db-.*"`))
	tidemark("pager", "test", "alertname=Muted")
	tidemark("pager", "test")
	hook.await(t, "firing TidemarkTest")
	require.Regexp(t, `Muted +suppressed`, tidemark("pager", "alerts"))

	file := filepath.Join(t.TempDir(), "pager.yaml")
	require.NoError(t, os.WriteFile(file, []byte(tidemark("pager", "get")), 0o600))
	tidemark("pager", "apply", file)
	tidemark("silence", "expire", strings.Fields(strings.Split(tidemark("silence"), "\n")[1])[0])
	hook.await(t, "firing Muted")
	require.Regexp(t, `hook +webhook\[0\] +notified`, tidemark("pager"))

	tidemark("pager", "delete")
	m.configure(hook.URL, true)
	require.Equal(t, "[]\n", m.must("GET", "/alertmanager/api/v2/silences", "").body)
}

func TestAPagerRefusesWhatIsTooMuchAndSaysWhenItIsFull(t *testing.T) {
	t.Parallel()
	node := start(t, 1).Nodes[0]
	hook := startWebhook(t)
	m := team{t, node.URL, "acme"}
	const silences = "/alertmanager/api/v2/silences"
	silence := func(pattern string) string {
		return `{"matchers": [{"name": "a", "isRegex": true, "value": "` + pattern + `"}], "endsAt": "2999-01-01T00:00:00Z"}`
	}
	require.Equal(t, http.StatusPreconditionFailed, m.call("POST", silences, silence("b")).status)
	m.configure(hook.URL, true)
	for _, c := range []struct{ method, path, body, want string }{
		{"POST", silences, silence(strings.Repeat(".{999}", 20)), "too large"},
		{"POST", silences, silence(".*"), "does not match the empty string"},
		{"POST", silences, strings.Replace(silence("b"), "2999", "2001", 1), "must be in the future"},
		{"GET", "/alertmanager/api/v2/alerts?filter=a=~" + strings.Repeat(".%7B999%7D", 20), "", "too large"},
		{"POST", "/alertmanager/api/v2/alerts", `[{"labels": {}}]`, "at least one label"},
		{"POST", "/alertmanager/config", "route: {receiver: a}", "alertmanager_config"},
		{"POST", "/alertmanager/config", `alertmanager_config: "{route: {receiver: a, routes: [null]}, receivers: [{name: a}]}"`, "empty item"},
		{"POST", "/alertmanager/config", strings.Repeat(" ", 1<<20+1), "bytes at most"},
	} {
		a := m.call(c.method, c.path, c.body)
		require.Equal(t, 4, a.status/100, a.body)
		require.Contains(t, a.body, c.want)
	}

	m.must("PUT", "/admin/tenants/acme", `{"max_alert_state_bytes": 4000}`)
	m.post("First", time.Hour)
	many := `[{"labels": {"alertname": "A"}}, {"labels": {"alertname": "B"}}, {"labels": {"alertname": "C"}}]`
	require.Contains(t, m.call("POST", "/alertmanager/api/v2/alerts", many).body, "no room for 1 of the alerts")
	hook.await(t, "firing TidemarkPagerFull")
	hook.await(t, "firing First")
	groups := decode[[]struct {
		Labels map[string]string
		Alerts []struct{}
	}](t, m.must("GET", `/alertmanager/api/v2/alerts/groups?filter={alertname=~"F.*"}`, ""))
	require.Len(t, groups, 1)
	require.Equal(t, map[string]string{"alertname": "First"}, groups[0].Labels)

	// This is where the links of Alertmanager's default templates lead.
	landed, err := http.Get(node.URL + "/alertmanager/tenants/acme/#/alerts")
	require.NoError(t, err)
	defer landed.Body.Close()
	require.Equal(t, "/alerts?tenant=acme", landed.Request.URL.RequestURI())
}

func TestAFullPagerStillTellsTheRouteOfAnAlertThatItHasNoRoomFor(t *testing.T) {
	t.Parallel()
	const symptom = "nothing has the name by which the alert is routed"
	if knownbug.Open(t, "A35", symptom) {
		return
	}
	m := team{t, start(t, 1).Nodes[0].URL, "acme"}
	m.configure(startWebhook(t).URL, true)
	m.must("PUT", "/admin/tenants/acme", `{"max_alert_state_bytes": 4000}`)
	for _, name := range []string{"A", "B", "C", "D", "DatabaseDown"} {
		m.call("POST", "/alertmanager/api/v2/alerts", `[{"labels": {"alertname": "`+name+`"}}]`)
	}
	listed := m.must("GET", "/alertmanager/api/v2/alerts", "").body
	require.Contains(t, listed, "TidemarkPagerFull")
	require.Contains(t, listed, `"alertname":"DatabaseDown"`, symptom)
}
