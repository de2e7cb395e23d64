package cluster

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestAnAlertResolvesAfterExternalLabelsHaveChanged(t *testing.T) {
	t.Parallel()
	node := start(t, 1).Nodes[0]
	hook := startWebhook(t)
	m := team{t, node.URL, "acme"}
	m.configure(hook.URL, true)
	m.must("POST", "/prometheus/config/v1/rules/n", "{name: g, interval: 1s, rules: [{alert: Rule, expr: vector(1)}]}")
	hook.await(t, "firing Rule")
	m.must("PUT", "/admin/tenants/acme", `{"external_labels": {"region": "eu"}}`)
	m.must("POST", "/prometheus/config/v1/rules/n", "{name: g, interval: 1s, rules: [{alert: Rule, expr: vector(1) > 2}]}")
	hook.await(t, "resolved Rule")
	eventually(t, func(t *assert.CollectT) {
		require.Equal(t, "[]\n", m.call("GET", "/alertmanager/api/v2/alerts", "").body)
	})
}

// The receiver takes 4 s to answer. The leader is stopped cleanly meanwhile, as in a rolling restart.
func TestACleanStopRepeatsNoNotification(t *testing.T) {
	t.Parallel()
	c := start(t, 3)
	hook := startWebhook(t)
	arrived := make(chan struct{}, 100)
	slow := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		hook.Config.Handler.ServeHTTP(w, r)
		arrived <- struct{}{}
		time.Sleep(4 * time.Second)
	}))
	t.Cleanup(slow.Close)
	m := team{t, c.Nodes[0].URL, "acme"}
	m.configure(slow.URL, true)
	m.silence("Other")
	leader := m.leader(c)
	m.post("Down", time.Hour)
	<-arrived
	c.Nodes[leader].Stop()

	// A repeat would be due as soon as the next leader runs the pager, and so before this alert's end.
	m.url = c.Nodes[(leader+1)%len(c.Nodes)].URL
	m.post("Later", 3*time.Second)
	hook.await(t, "resolved Later")
	require.Equal(t, []string{"firing Down", "firing Later", "resolved Later"}, hook.history())
}

// The pager's usual leader returns from a restart, and is handed its partitions back while a slow receiver has yet to answer.
func TestALeadershipThatIsHandedBackRepeatsNoNotification(t *testing.T) {
	t.Parallel()
	c := start(t, 3)
	hook := startWebhook(t)
	arrived := make(chan struct{}, 100)
	slow := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		hook.Config.Handler.ServeHTTP(w, r)
		arrived <- struct{}{}
		time.Sleep(9 * time.Second)
	}))
	t.Cleanup(slow.Close)
	m := team{t, c.Nodes[0].URL, "acme"}
	m.configure(slow.URL, true)
	m.silence("Other")
	leader := m.leader(c)
	c.Nodes[leader].Stop()
	m.url = c.Nodes[(leader+1)%len(c.Nodes)].URL
	require.NoError(t, c.Nodes[leader].Start())
	m.post("Down", time.Hour)
	<-arrived
	assert.Never(t, func() bool { return len(arrived) > 0 }, 12*time.Second, time.Second, "the page came twice")
}
