package cluster

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// The group is the tenant's lateness behind. It is edited and deleted before its first window is due, and then the node crashes.
func TestEachRevisionOfAGroupEvaluatesItsOwnWindowsAfterACrash(t *testing.T) {
	t.Parallel()
	node := start(t, 1).Nodes[0]
	m := team{t, node.URL, "acme"}
	m.must("PUT", "/admin/tenants/acme", `{"lateness_seconds": 5, "retry_horizon_seconds": 5}`)
	for _, value := range []string{"1", "2"} {
		m.must("POST", "/prometheus/config/v1/rules/n", "{name: g, interval: 100ms, rules: [{record: value, expr: vector("+value+")}]}")
		time.Sleep(time.Second) // Each revision is in force for some windows.
	}
	m.must("DELETE", "/prometheus/config/v1/rules/n", "")
	node.Kill()
	require.NoError(t, node.Start())
	eventually(t, func(t *assert.CollectT) {
		require.Contains(t, m.call("GET", "/api/v1/query?query=changes(value[5m])", "").body, `"1"]`)
		require.Contains(t, m.call("GET", "/api/v1/query?query=absent(value)", "").body, `"1"]`)
	})
}
