//go:build slow

package cluster

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
)

// This is step 6 of a recovery in docs/backup.md, before any node has taken the place of the lost ones.
func TestASoleSurvivorConfirmsItsRetention(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, localcluster.Config{Nodes: 3, Partitions: 1})
	left, lost := c.Nodes[0], c.Nodes[1:]
	writeThrough(t, left, lost[0], "a")
	c.Kill()
	recoverWithout(t, lost, c.Nodes[:1])
	// A recovered node tells the catalog of the lost ones soon after its start.
	eventually(t, func(t *assert.CollectT) {
		a := call("GET", left.URL+"/admin/backup/catalog", "")
		require.Equal(t, len(lost), strings.Count(a.body, `"removed"`), a.body)
	})

	a := call("PUT", left.URL+"/admin/tenants/_default", `{"retention_days": 15}`)
	require.Equal(t, http.StatusOK, a.status, a.body)
}
