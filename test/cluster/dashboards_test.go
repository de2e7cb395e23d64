package cluster

import (
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const dashboardPath = "/api/v1/dashboards/d"

func TestADashboardKeepsOneOfManyEditsAndOutlivesItsNodes(t *testing.T) {
	t.Parallel()
	c := start(t, 3)
	created := call("PUT", c.Nodes[0].URL+dashboardPath, `{"title": "new"}`, "If-None-Match", "*")
	require.Equal(t, http.StatusOK, created.status, created.body)
	require.Equal(t, http.StatusNotFound, call("GET", c.Nodes[1].URL+dashboardPath, "", "X-Scope-OrgID", "other").status)

	var editors sync.WaitGroup
	accepted := make(chan string, 9)
	for i := range cap(accepted) {
		editors.Go(func() {
			edit := fmt.Sprintf(`{"title": "edit %d"}`, i)
			a := call("PUT", c.Nodes[i%3].URL+dashboardPath, edit, "If-Match", created.header.Get("ETag"))
			if a.status == http.StatusOK {
				accepted <- edit
			} else {
				assert.Equal(t, http.StatusPreconditionFailed, a.status, a.body)
			}
		})
	}
	editors.Wait()
	require.Len(t, accepted, 1)
	kept := <-accepted

	c.Kill()
	require.NoError(t, c.Nodes[1].Start())
	require.NoError(t, c.Nodes[2].Start())
	eventually(t, func(t *assert.CollectT) {
		a := call("GET", c.Nodes[1].URL+dashboardPath, "")
		require.Equal(t, kept, a.body)
		require.Empty(t, a.header.Get("X-Tidemark-Stale"))
	})

	c.Nodes[2].Kill()
	eventually(t, func(t *assert.CollectT) {
		a := call("GET", c.Nodes[1].URL+dashboardPath, "")
		require.Equal(t, kept, a.body)
		require.Equal(t, "true", a.header.Get("X-Tidemark-Stale"))
	})
	eventually(t, func(t *assert.CollectT) {
		mark := call("GET", c.Nodes[1].URL+"/api/v1/watermark", "").body
		require.Contains(t, mark, "2 of its 3 nodes are down")
		require.NotRegexp(t, `[0-9a-f]{16}|127\.0\.0\.1`, mark)
		require.Contains(t, call("GET", c.Nodes[1].URL+"/admin/held", "").body, `"total":1,"tenants":[{"id":"default"`)
	})
}

func TestDashboardsAreBoundedBackedUpAndDeletedWithTheirTenant(t *testing.T) {
	t.Parallel()
	n := start(t, 1).Nodes[0]
	const text = `{"title":"Hosts"}`
	require.Equal(t, http.StatusOK, call("PUT", n.URL+dashboardPath, text).status)
	require.Equal(t, http.StatusOK, call("PUT", n.URL+"/admin/tenants/default", `{"max_dashboard_bytes": 2000}`).status)
	require.Equal(t, http.StatusUnprocessableEntity, call("PUT", n.URL+dashboardPath+"2", text).status)
	require.Equal(t, http.StatusRequestEntityTooLarge, call("PUT", n.URL+dashboardPath, text+strings.Repeat(" ", 1<<20)).status)
	require.Equal(t, http.StatusBadRequest, call("PUT", n.URL+dashboardPath, `[]`).status)

	for _, flags := range []string{"", "--tenant default "} {
		place := t.TempDir()
		shell{node: n}.run(t, "backup "+flags+place, 0)
		require.Equal(t, http.StatusNoContent, call("DELETE", n.URL+"/admin/tenants/default", "").status)
		require.Equal(t, http.StatusOK, call("PUT", n.URL+"/admin/tenants/default", `{}`).status)
		require.Equal(t, http.StatusNotFound, call("GET", n.URL+dashboardPath, "").status)
		shell{node: n}.run(t, "restore "+place, 0)
		require.Equal(t, text, call("GET", n.URL+dashboardPath, "").body)
	}

	noise := make([]byte, 700<<10)
	rand.Read(noise)
	large := fmt.Sprintf(`{"title": "Noise", "noise": %q}`, base64.StdEncoding.EncodeToString(noise))
	eventually(t, func(t *assert.CollectT) {
		require.Contains(t, call("PUT", n.URL+dashboardPath, large).body, "fewer if they are large")
	})
	require.Equal(t, http.StatusOK, call("PUT", n.URL+dashboardPath, text, "X-Scope-OrgID", "neighbour").status)
}
