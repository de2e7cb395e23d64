package cluster

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/knownbug"
)

// These are open bugs in which a node lacks the evidence for the right answer.

func TestANotificationThatArrivedAsItsLeaderDiedIsNotRepeated(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, "A37", "the notification came twice") {
		return
	}
	var heard atomic.Int32
	hook := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		if heard.Add(1) == 1 {
			<-r.Context().Done()
		}
	}))
	t.Cleanup(hook.Close)
	node := start(t, 1).Nodes[0]
	m := team{t, node.URL, "a"}
	m.must("PUT", "/admin/tenants/a", `{"receivers_may_be_private": true}`)
	m.must("POST", "/alertmanager/config", fmt.Sprintf(
		`alertmanager_config: '{route: {receiver: r, group_wait: 0s}, receivers: [{name: r, webhook_configs: [{url: %q}]}]}'`, hook.URL))
	m.must("POST", "/alertmanager/api/v2/alerts", `[{"labels": {"alertname": "Down"}}]`)
	eventually(t, func(t *assert.CollectT) { require.Positive(t, heard.Load()) })
	node.Kill()
	require.NoError(t, node.Start())
	eventually(t, func(t *assert.CollectT) {
		require.Contains(t, m.call("GET", "/alertmanager/api/v2/receivers", "").body, "lastNotified")
	})
	assert.EqualValues(t, 1, heard.Load(), "the notification came twice")
}
