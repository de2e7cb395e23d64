package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/api/adminapi"
)

func TestStatusNamesSlowNodesAndAnOverloadedCluster(t *testing.T) {
	nodes := []adminapi.Node{{URL: "http://a"}, {URL: "http://b"}, {URL: "http://c"}}
	says := func() string { return strings.Join(describeLoad(nodes), "\n") }
	require.Empty(t, says())
	nodes[1].SlowAt, nodes[1].Overloaded = 0.45, true
	require.Contains(t, says(), "http://b is slow: it gets 45%")
	require.Contains(t, says(), "These nodes are overloaded: http://b.")
	nodes[2].Overloaded = true
	require.Contains(t, says(), "The cluster is overloaded: 2 of 3 nodes")
}
