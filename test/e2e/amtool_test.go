//go:build e2e

package e2e

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
)

const routes = `
template_files:
  team.tmpl: '{{ define "team.title" }}{{ .Status }}: {{ .CommonLabels.alertname }}{{ end }}'
alertmanager_config: |
  templates: [team.tmpl]
  route:
    receiver: chat
    group_by: [alertname]
    group_wait: 1s
    group_interval: 1s
    routes: [{matchers: [severity="page"], receiver: on-call}]
  inhibit_rules: [{source_matchers: [alertname="Down"], target_matchers: [alertname="Slow"], equal: [host]}]
  receivers:
    - name: chat
      slack_configs: [{api_url: "SERVER/slack/s3cret", title: '{{ template "team.title" . }}'}]
    - name: on-call
      pagerduty_configs: [{url: SERVER/pagerduty, routing_key: s3cret}]
`

func TestAmtoolRunsATenantsPagerThroughAFailover(t *testing.T) {
	t.Parallel()
	var mu sync.Mutex
	var requests string
	services := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		mu.Lock()
		defer mu.Unlock()
		requests += string(body)
		_, _ = io.WriteString(w, "ok")
	}))
	t.Cleanup(services.Close)
	heard := func(text string) bool {
		mu.Lock()
		defer mu.Unlock()
		return strings.Contains(requests, text)
	}
	c := clustertest.Start(t, localcluster.Config{Nodes: 3, Partitions: 4})
	url := c.Nodes[0].URL
	amtool := func(args ...string) string {
		out, err := exec.Command(program(t, "amtool"), append([]string{"--alertmanager.url", url + "/alertmanager", "--no-version-check"}, args...)...).CombinedOutput()
		require.NoError(t, err, "%s", out)
		return strings.TrimSpace(string(out))
	}
	call("PUT", url+"/admin/tenants/_default", `{"receivers_may_be_private": true}`)
	status, answer := call("POST", url+"/api/v1/alerts", strings.ReplaceAll(routes, "SERVER", services.URL))
	require.Equal(t, http.StatusCreated, status, answer)

	require.Contains(t, amtool("config", "show"), "routing_key: <secret>")
	require.Equal(t, "on-call", amtool("config", "routes", "test", "severity=page"))
	require.Contains(t, amtool("cluster", "show"), "ready")

	id := amtool("silence", "add", "alertname=Noisy", `host=~"db-.*"`, "--comment", "planned", "--author", "me")
	amtool("alert", "add", "Noisy", "host=db-1")
	amtool("alert", "add", "Down", "host=a", "severity=page", "--annotation", "summary=unreachable")
	amtool("alert", "add", "Slow", "host=a")
	await(t, "PagerDuty to be told", func() bool { return heard(`"event_action":"trigger"`) })
	require.Regexp(t, `^Alertname.*\nDown .* unreachable +active$`, amtool("alert", "query"))
	require.Contains(t, amtool("alert", "query", "--silenced"), "Noisy")
	require.Contains(t, amtool("alert", "query", "--inhibited", `host=~"a|b"`), "Slow")
	require.NotContains(t, amtool("alert", "query", "--receiver", "chat"), "Down")
	amtool("silence", "update", id, "--duration", "3h")

	for i, n := range c.Nodes {
		if _, metrics := call("GET", n.URL+"/metrics", ""); strings.Contains(metrics, "\ntidemark_pagers_active 1\n") {
			n.Kill()
			url = c.Nodes[(i+1)%3].URL
			break
		}
	}
	require.Equal(t, id, amtool("silence", "query", "--quiet", "alertname=Noisy"))
	require.False(t, heard("Noisy") || heard("Slow"))
	amtool("silence", "expire", id)
	require.Empty(t, amtool("silence", "query", "--quiet"))
	require.Equal(t, id, amtool("silence", "query", "--quiet", "--expired"))
	await(t, "Slack to be told", func() bool { return heard(`"title":"firing: Noisy"`) })
	require.False(t, heard("Slow"))
}
