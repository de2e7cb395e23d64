package cluster

import (
	"encoding/pem"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
	"github.com/harborlight/tidemark/internal/release"
	"github.com/harborlight/tidemark/internal/server/datadir"
	"github.com/harborlight/tidemark/internal/vfs"
)

// savedCatalog reads a node's saved copy of the catalog.
func savedCatalog(t require.TestingT, n *localcluster.Node) *catalog.Snapshot {
	saved, err := datadir.Dir{FS: vfs.OS(n.Data)}.Catalog()
	require.NoError(t, err)
	require.NotNil(t, saved)
	return saved
}

// restartEmpty gives each node an empty disk and some more flags, and waits until all answer.
func restartEmpty(t *testing.T, c *localcluster.Cluster, args ...string) {
	c.Kill()
	for _, n := range c.Nodes {
		require.NoError(t, n.Wipe())
		n.Command = append(n.Command, args...)
		require.NoError(t, n.Start())
	}
	for _, n := range c.Nodes {
		eventually(t, func(t *assert.CollectT) { require.NotZero(t, call("GET", n.URL+"/-/healthy", "").status) })
	}
}

func TestInitFoundsAClusterOnceAtAnyOfItsNodes(t *testing.T) {
	t.Parallel()
	c := startGuarded(t, 3)
	restartEmpty(t, c, "--expect", "3")
	first, last := c.Nodes[0], c.Nodes[2]
	admin := shell{node: c.Nodes[1], env: []string{"TIDEMARK_TOKEN=" + adminToken}}
	require.Equal(t, http.StatusServiceUnavailable, post(first.URL, remoteWrite(), bearer(adminToken)...).status)
	shell{node: first}.run(t, "init", 1, "give --token")
	shell{node: first}.run(t, "init --token tm_a_guess", 1, "HTTP 401")

	last.Kill()
	admin.run(t, "init --wait 0s", 1, last.Peer+" does not answer")
	require.NoError(t, last.Start())
	id := strings.TrimSpace(admin.run(t, "init --wait 2m", 0))
	require.NoError(t, c.WaitReady(patiently(t)))
	for _, admin.node = range c.Nodes {
		require.Equal(t, id, fmt.Sprintf("%016x", savedCatalog(t, admin.node).InitialCluster.Cluster.ID))
		admin.run(t, "init", 3, "already belongs to cluster "+id)
	}

	last.Kill()
	last.Command = append(last.Command, "--cluster-id", "00000000000000a2")
	said, err := last.Try(patiently(t), last.Command[0])
	require.Error(t, err)
	require.Contains(t, said, "belongs to cluster "+id)
	last.Command = append(last.Command, "--cluster-id", id)
	require.NoError(t, last.Restart(patiently(t)))
}

// The node's address is no loopback one by its spelling, though it leads there.
func TestBeyondLoopbackEvenASingleNodeNeedsInitAndAnExternalURL(t *testing.T) {
	t.Parallel()
	c := start(t, 1, "--insecure")
	n := c.Nodes[0]
	n.Kill()
	dropFlags(n, "--join")
	n.Command = append(n.Command, "--advertise", strings.Replace(n.Peer, "127.0.0.1", "LOCALHOST", 1))
	require.NoError(t, n.Restart(patiently(t)), "a member starts without either")
	require.Contains(t, call("GET", n.URL+"/metrics", "").body, "tidemark_external_url_missing 1\n")
	shell{node: n}.run(t, "status", 3, "has no --external-url", "has no --alertmanager")

	restartEmpty(t, c)
	shell{node: n}.run(t, "init", 1, "--external-url none")
	shell{node: n}.run(t, "status", 1, "tidemark init")
	restartEmpty(t, c, "--external-url", "none")
	require.Equal(t, http.StatusForbidden, call("POST", n.URL+"/admin/init", "", "Sec-Fetch-Site", "cross-site").status)
	shell{node: n}.run(t, "init --json", 0, `"cluster_id"`, "has no --alertmanager")
	require.NoError(t, n.WaitReady(patiently(t)))
	require.Contains(t, call("GET", n.URL+"/metrics", "").body, "tidemark_external_url_missing 0\n")
}

// Nobody has signed the certificate, and it is not for the name localhost. The refusal shows that the call arrived.
func TestInitCanTrustANodeByItsVeryCertificate(t *testing.T) {
	t.Parallel()
	binary := clustertest.Binary(t)
	n := startHTTPS(t, binary)
	url := "https://" + strings.Replace(n.address, "127.0.0.1", "localhost", 1)
	sh := shell{node: &localcluster.Node{URL: url, Command: []string{binary}}, dir: n.dir}
	other := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: []byte("another")})
	require.NoError(t, os.WriteFile(filepath.Join(n.dir, "other"), other, 0o600))
	sh.run(t, "init --wait 0s", 1, "failed to verify certificate")
	sh.run(t, "init --tls-cert other", 1, "is not the one in other")
	sh.run(t, "init --tls-cert key", 2, "does not begin with a certificate")
	sh.run(t, "init --tls-cert cert", 3, "already belongs to cluster")
}

func TestLocalNodesFillTheirZonesInOrder(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, localcluster.Config{Nodes: 4, Zones: 2, Partitions: 1})
	var zones []string
	for _, n := range c.Nodes {
		m, _ := savedCatalog(t, n).MemberAt(n.Peer)
		zones = append(zones, m.Zone)
	}
	require.Equal(t, []string{"zone-0", "zone-0", "zone-1", "zone-1"}, zones)
}

func TestBeyondLoopbackFinalizingNeedsAnExternalURL(t *testing.T) {
	t.Parallel()
	n := start(t, 1, "--insecure").Nodes[0]
	n.Kill()
	// The folder becomes that of a cluster which the last release has only just founded.
	initial := savedCatalog(t, n).InitialCluster
	initial.Members[0].Supports.Newest = release.V11
	require.NoError(t, os.RemoveAll(filepath.Join(n.Data, "node/log")))
	require.NoError(t, datadir.Dir{FS: vfs.OS(n.Data)}.SaveCatalog(catalog.InitialSnapshot(initial)))
	n.Command = append(n.Command, "--advertise", strings.Replace(n.Peer, "127.0.0.1", "LOCALHOST", 1))
	require.NoError(t, n.Restart(patiently(t)))
	sh := shell{node: n}
	eventually(t, func(t *assert.CollectT) { sh.run(t, "upgrade", 0, "tidemark upgrade finalize") })
	sh.run(t, "upgrade finalize", 1, "--external-url none")

	n.Kill()
	n.Command = append(n.Command, "--external-url", "none")
	require.NoError(t, n.Restart(patiently(t)))
	sh.run(t, "upgrade finalize", 0, fmt.Sprint("is at version ", release.Supported().Newest))
}
