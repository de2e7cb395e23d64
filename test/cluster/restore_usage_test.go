package cluster

import (
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestARestoreIsNotBilled(t *testing.T) {
	t.Parallel()
	source, target, place := start(t, 1).Nodes[0], start(t, 1).Nodes[0], t.TempDir()
	team{t, source.URL, "a"}.must("PUT", "/admin/tenants/a", `{"otlp_scope_labels": false}`)
	writeHosts(t, source, "a", "m", 20, time.Now())
	shell{node: source}.run(t, "backup "+place, 0)
	team{t, target.URL, "a"}.must("PUT", "/admin/tenants/a", `{}`) // So the restore asks whether it has series.
	shell{node: target}.run(t, "restore "+place, 0, "20 points")
	writeHosts(t, target, "a", "live", 3, time.Now())

	type used struct{ Points, Queries int }
	require.Equal(t, []used{{Points: 3}}, decode[[]used](t, call("GET", target.URL+"/admin/usage", "")))
}

func TestGrafanasJSONIsNotSavedAsADashboardWithoutPanels(t *testing.T) {
	t.Parallel()
	n := start(t, 1).Nodes[0]
	shipped, err := os.ReadFile("../../deploy/dashboard.json")
	require.NoError(t, err)
	own := `{"title": "d", "rows": [{"panels": [{"type": "stat", "width": 6, "height": 4, "queries": [{"expr": "up"}]}]}]}`
	team{t, n.URL, "default"}.must("PUT", "/api/v1/dashboards/d", own)
	for _, foreign := range []string{
		string(shipped),
		`{"title": "d", "panels": [{"gridPos": {"w": 12, "h": 8}, "targets": [{"expr": "up"}]}]}`,
		`{"title": "d", "rows": [{"panels": [{"span": 6, "targets": [{"expr": "up"}]}]}]}`,
		`{"title": "d", "elements": {"panel-1": {"kind": "Panel"}}}`,
	} {
		a := call("PUT", n.URL+"/api/v1/dashboards/d", foreign)
		require.Equal(t, http.StatusBadRequest, a.status, foreign)
		require.Contains(t, a.body, "Import")
	}
	require.JSONEq(t, own, call("GET", n.URL+"/api/v1/dashboards/d", "").body)
}
