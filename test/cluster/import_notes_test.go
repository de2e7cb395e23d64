package cluster

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// G142
func TestACopyOfATenantKnowsWhichOfItsTagsHaveSeveralValues(t *testing.T) {
	t.Parallel()
	n, folder, now := start(t, 1).Nodes[0], t.TempDir(), time.Now().Unix()
	datadogTeam{t: t, url: n.URL}.flush("a", now, "role:db", "role:web")
	shell{node: n}.run(t, fmt.Sprintf("export --start %d %s", now-60, folder), 0)
	for id, source := range map[string]string{"of-folder": folder, "of-read": n.URL + "/api/v1/read"} {
		shell{node: n}.run(t, fmt.Sprintf("import --start %d --tenant %s %s", now-60, id, source), 0)
		d := datadogTeam{t, n.URL, []string{"X-Scope-OrgID", id}}
		require.Len(t, d.ask(`queue{role="db"}`, now), 1, id)
		require.Empty(t, d.ask(`queue{role!="db"}`, now), id)
	}
}

// G142
func TestACopyOfATenantKeepsItsWarnings(t *testing.T) {
	t.Parallel()
	n, folder := start(t, 1).Nodes[0], t.TempDir()
	writeHourly(t, n, 3)
	require.Equal(t, http.StatusOK, call("PUT", n.URL+"/admin/tenants/default", `{"retention_rules": [{"match": "x", "hours": 24}]}`).status)
	shell{node: n}.run(t, "export "+folder, 0)
	shell{node: n}.run(t, "import --tenant copy "+folder, 0)
	require.Contains(t, call("GET", n.URL+"/api/v1/query?query=x[2d]", "", "X-Scope-OrgID", "copy").body, "expired:")
}

// E311
func TestAnExportIsNotCutByAHostsTag(t *testing.T) {
	t.Parallel()
	n, folder, now := start(t, 1).Nodes[0], t.TempDir(), time.Now().Unix()
	source := datadogTeam{t: t, url: n.URL}
	for h := range 4 {
		source.announce(fmt.Sprint("h", h), fmt.Sprint("env:e", h%2))
		for pod := range 5 {
			source.flush(fmt.Sprint("h", h), now, fmt.Sprint("pod:p", pod))
		}
	}
	require.Equal(t, http.StatusOK, call("PUT", n.URL+"/admin/tenants/default", `{"max_query_series": 12}`).status)
	shell{node: n}.run(t, fmt.Sprintf("export --start %d %s", now-60, folder), 0)
	shell{node: n}.run(t, "import --tenant copy "+folder, 0)
	d := datadogTeam{t, n.URL, []string{"X-Scope-OrgID", "copy"}}
	require.Equal(t, map[string]string{"[env:e0]": "10", "[env:e1]": "10"}, d.ask(`count by (env) (queue)`, now))
}
