package cluster

import (
	"bytes"
	"encoding/json"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
)

func TestNoNodeOutlivesAKilledClusterCommand(t *testing.T) {
	t.Parallel()
	address := localcluster.FreeAddress()
	_, port, _ := net.SplitHostPort(address)
	cmd := exec.CommandContext(t.Context(), clustertest.Binary(t), "cluster", "--nodes=1", "--partitions=4", "--data", t.TempDir(), "--port", port)
	require.NoError(t, cmd.Start())
	status := func() int { return call("GET", "http://"+address+"/-/ready", "").status }
	eventually(t, func(t *assert.CollectT) { require.Equal(t, 200, status()) })
	_, _ = cmd.Process.Kill(), cmd.Wait()
	eventually(t, func(t *assert.CollectT) { require.Zero(t, status()) })
}

// Whoever runs a command from cluster.json does so in their own environment, with the node's disk or an empty one.
func TestAnEmptyNodeThatIsStartedByItsCommandWaitsForItsPeers(t *testing.T) {
	t.Parallel()
	dir, env := t.TempDir(), append(os.Environ(), "XDG_STATE_HOME="+t.TempDir())
	output, err := os.Create(filepath.Join(dir, "output"))
	require.NoError(t, err)
	defer output.Close()
	run := func(argv ...string) (kill func()) {
		cmd := exec.Command(argv[0], argv[1:]...)
		cmd.Env, cmd.Stderr = env, output
		require.NoError(t, cmd.Start())
		kill = func() { _, _ = cmd.Process.Kill(), cmd.Wait() }
		t.Cleanup(kill)
		return kill
	}
	killAll := run(clustertest.Binary(t), "cluster", "--nodes=2", "--partitions=4", "--data", dir, "--port=0")
	var listed localcluster.Cluster
	eventually(t, func(t *assert.CollectT) {
		data, err := os.ReadFile(filepath.Join(dir, "cluster.json"))
		require.NoError(t, err)
		require.NoError(t, json.Unmarshal(data, &listed))
	})
	first := listed.Nodes[0]
	killAll()
	eventually(t, func(t *assert.CollectT) {
		for _, address := range []string{first.Peer, strings.TrimPrefix(first.URL, "http://"), listed.Nodes[1].Peer} {
			l, err := net.Listen("tcp", address)
			require.NoError(t, err)
			require.NoError(t, l.Close())
		}
		require.NoError(t, os.RemoveAll(first.Data))
	})

	run(first.Command...)
	ready := false
	eventually(t, func(t *assert.CollectT) {
		ready = call("GET", first.URL+"/-/ready", "").status == 200
		log, _ := os.ReadFile(output.Name())
		require.True(t, ready || bytes.Contains(log, []byte("still looking for the cluster")))
	})
	require.False(t, ready, "it serves an empty disk as the whole cluster")
}

// When a process group loses its shell while a member is stopped, the kernel hangs up on all of it.
func TestANodeIsNotInItsRigsProcessGroup(t *testing.T) {
	t.Parallel()
	group, err := syscall.Getpgid(start(t, 1).Nodes[0].PID())
	require.NoError(t, err)
	require.NotEqual(t, syscall.Getpgrp(), group)
}
