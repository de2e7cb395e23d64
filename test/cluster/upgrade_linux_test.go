package cluster

import (
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
)

func TestSandboxesRunTheNodesOwnReleaseAfterItsFileIsReplaced(t *testing.T) {
	t.Parallel()
	binary := clustertest.Build(t)
	n := clustertest.Start(t, localcluster.Config{Binary: binary, Nodes: 1, Partitions: 4}).Nodes[0]
	other := filepath.Join(filepath.Dir(binary), "other")
	require.NoError(t, os.WriteFile(other, []byte("#!/bin/sh\nexit 1\n"), 0o755))
	require.NoError(t, os.Rename(other, binary))

	// The node cannot bound the cost of count_values, so it leaves that to a sandbox.
	query := url.Values{"query": {`count_values("v", vector(1))`}}
	a := call("GET", n.URL+"/api/v1/query?"+query.Encode(), "")
	require.Equal(t, http.StatusOK, a.status, a.body)
	require.Regexp(t, `tidemark_query_sandbox_runs_total\{.*\} 1\n`, call("GET", n.URL+"/metrics", "").body)
}
