//go:build slow

package cluster

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/localcluster"
)

// failReads makes a stopped node's identity read as empty, which the node takes for damage just as it does EIO.
// The function that it returns puts the file back, also if the node has moved its folder aside meanwhile.
func failReads(t *testing.T, n *localcluster.Node) (mend func()) {
	identity, intact := filepath.Join(n.Data, "node", "identity"), filepath.Join(t.TempDir(), "identity")
	require.NoError(t, os.Rename(identity, intact))
	require.NoError(t, os.WriteFile(identity, nil, 0o600))
	return func() {
		if aside, _ := filepath.Glob(n.Data + "/discarded/*/identity"); len(aside) > 0 {
			identity = aside[0]
		}
		require.NoError(t, os.Rename(intact, identity))
	}
}

func keepsItsDisk(n *localcluster.Node) bool {
	return len(logLines(n, "this disk cannot be read, and is kept")) > 0
}

// The storage that two of three nodes share is out for a moment, as they start. No disk has lost a byte.
func TestReadsThatFailForAMomentOnTwoNodesLeaveTheClusterWhole(t *testing.T) {
	t.Parallel()
	c, f := start(t, 3), &feed{tenant: "a"}
	lagging, hit := c.Nodes[0], c.Nodes[1:]
	f.write(t, lagging.URL)
	lagging.Kill()
	f.write(t, hit[0].URL)
	c.Kill()
	for _, n := range hit {
		mend := failReads(t, n)
		require.NoError(t, n.Start())
		require.True(t, comesTrue(waitLimit, func() bool {
			aside, _ := filepath.Glob(n.Data + "/discarded/*")
			return n.Crashed() || len(aside) > 0 || keepsItsDisk(n)
		}))
		n.Kill()
		mend()
	}

	for _, n := range c.Nodes {
		require.NoError(t, n.Start())
	}
	require.True(t, comesTrue(20*time.Second, func() bool {
		got, complete := countAllOnce(lagging, "cpu.load", "X-Scope-OrgID", "a")
		return complete && got == 2*feedSeries
	}), "the intact disks are not used again")
}

func TestANodeWhoseReadsKeepFailingIsRefilledByARunningMajority(t *testing.T) {
	t.Parallel()
	c, f := start(t, 3), &feed{tenant: "a"}
	f.write(t, c.Nodes[0].URL)
	hit := c.Nodes[2]
	hit.Kill()
	failReads(t, hit)
	require.NoError(t, hit.Start())
	require.NoError(t, c.WaitReady(patiently(t)))
	f.check(t, c.Nodes...)
}

func TestANodeWhoseReadsKeepFailingWaitsForPeersThatStartLater(t *testing.T) {
	t.Parallel()
	c, f := start(t, 3), &feed{tenant: "a"}
	f.write(t, c.Nodes[0].URL)
	c.Kill()
	hit := c.Nodes[2]
	failReads(t, hit)
	require.NoError(t, hit.Start())
	require.True(t, comesTrue(waitLimit, func() bool { return hit.Crashed() || keepsItsDisk(hit) }))
	require.False(t, hit.Crashed(), "the node has exited, and nobody starts it again")
	for _, n := range c.Nodes[:2] {
		require.NoError(t, n.Start())
	}
	require.NoError(t, c.WaitReady(patiently(t)))
	f.check(t, c.Nodes...)
}
