package cluster

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
)

func TestASenderWhoseTokenHasExpiredIsAwaitedUntilTheTokenIsDeleted(t *testing.T) {
	t.Parallel()
	url := clustertest.Start(t, localcluster.Config{
		Nodes: 1, Partitions: 8, Args: func(int) []string { return []string{"--admin-token", adminToken} },
	}).Nodes[0].URL
	asAdmin := []string{"Authorization", "Bearer " + adminToken, "X-Scope-OrgID", "shop"}
	set := call("PUT", url+"/admin/tenants/shop", `{"lateness_seconds": 5, "retry_horizon_seconds": 8}`, asAdmin...)
	require.Equal(t, http.StatusOK, set.status, set.body)
	token := decode[issued](t, call("POST", url+"/admin/tokens",
		`{"tenant": "shop", "name": "agents", "scopes": ["write"], "expires_in": "5s"}`, asAdmin...))
	// writeAndExplain returns the answer to a write, and then what holds the tenant.
	writeAndExplain := func() (status int, held string) {
		status = call("POST", url+"/api/v2/write", fmt.Sprint("load,host=a value=1 ", time.Now().UnixNano()),
			"Authorization", "Bearer "+token.Token, "X-Tidemark-Source", "eu-1").status
		return status, call("GET", url+"/api/v1/watermark", "", asAdmin...).body
	}
	eventually(t, func(t *assert.CollectT) {
		status, held := writeAndExplain()
		require.Equal(t, http.StatusUnauthorized, status)
		require.Contains(t, held, "source eu-1 is turned away because its token "+token.ID+" agents has expired")
	})

	require.Less(t, call("DELETE", url+"/admin/tokens/"+token.ID, "", asAdmin...).status, http.StatusMultipleChoices)
	eventually(t, func(t *assert.CollectT) {
		_, held := writeAndExplain()
		require.NotContains(t, held, `"reason"`)
	})
}
