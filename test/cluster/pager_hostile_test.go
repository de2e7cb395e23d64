package cluster

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestNoTemplateOfAReceiverEndsANode(t *testing.T) {
	t.Parallel()
	// This prints a list that contains itself, which overflows the stack.
	const recursion = `{{ $a := append (list 1 2) 3 }}{{ $b := append $a 4 }}{{ $_ := append $a $b }}{{ print $b }}`
	for name, integration := range map[string]string{
		// With no other template, the sandbox would not be asked at all if the field were overlooked.
		"rocketchat": `rocketchat_configs: [{token: a, token_id: b, api_url: "%s/", color: a, emoji: a, icon_url: a, text: a, title: a, title_link: a,` +
			` fields: [{value: '{{ if eq .CommonLabels.alertname "Down0" }}` + recursion + `{{ end }}'}]}]`,
		// A team's name is expanded twice. The sandbox rehearses that, so this template does harm only at every other try.
		"opsgenie": `opsgenie_configs: [{api_key: k, api_url: "%s/", responders: [{type: teams, name: '{{ ` +
			"`" + `{{ if match "[0-4]$" (print now.Nanosecond) }}` + recursion + "{{ end }}`" + ` }}'}]}]`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const alerts = 24
			var heard atomic.Int64
			service := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
				heard.Add(1)
				_, _ = io.WriteString(w, `{"success": true}`)
			}))
			t.Cleanup(service.Close)
			node := start(t, 1).Nodes[0]
			m := team{t, node.URL, "acme"}
			m.must("PUT", "/admin/tenants/acme", `{"receivers_may_be_private": true}`)
			m.must("POST", "/api/v1/alerts", "alertmanager_config: |\n  {route: {receiver: a, group_by: [alertname], group_wait: 1s}, "+
				"receivers: [{name: a, "+fmt.Sprintf(integration, service.URL)+"}]}")
			var all []string
			for i := range alerts {
				all = append(all, fmt.Sprintf(`{"labels": {"alertname": "Down%d"}}`, i))
			}
			m.must("POST", "/alertmanager/api/v2/alerts", "["+strings.Join(all, ",")+"]")
			require.Eventually(t, func() bool { return !node.Running() || heard.Load() >= alerts }, waitLimit, 100*time.Millisecond)
			require.True(t, node.Running(), "the node has ended")
		})
	}
}

// The error of this URL is not UTF-8. A failure that cannot be recorded is not shown, and is tried again without a pause.
func TestAFailureOfAnOddURLIsShownAndWaitedOut(t *testing.T) {
	t.Parallel()
	node := start(t, 1).Nodes[0]
	m := team{t, node.URL, "acme"}
	m.must("POST", "/api/v1/alerts", `
alertmanager_config: |
  route: {receiver: hook, group_wait: 1s}
  receivers: [{name: hook, webhook_configs: [{url: "http://a]%ff/"}]}]
`)
	m.post("Down", time.Hour)
	failures := regexp.MustCompile(`failures_total\{integration="webhook"\} (\d+)`)
	var attempts int
	eventually(t, func(t *assert.CollectT) {
		found := failures.FindStringSubmatch(call("GET", node.URL+"/metrics", "").body)
		require.NotNil(t, found)
		attempts, _ = strconv.Atoi(found[1])
		require.GreaterOrEqual(t, attempts, 3)
	})
	require.Contains(t, m.must("GET", "/alertmanager/api/v2/receivers", "").body, "failingSince")
	require.Less(t, attempts, 10)
}
