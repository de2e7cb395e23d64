package cluster

import (
	"bytes"
	"encoding/json"
	"net"
	"os"
	"os/exec"
	"path/filepath"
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

// Whoever runs a command from cluster.json does so in their own environment, and the node must find its peers file there too.
func TestANodeThatIsStartedByItsCommandRemembersItsPeers(t *testing.T) {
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
	binary, second, secondPeer := clustertest.Binary(t), localcluster.FreeAddress(), localcluster.FreeAddress()
	_, port, _ := net.SplitHostPort(localcluster.FreeAddress())
	killFirst := run(binary, "cluster", "--nodes=1", "--partitions=4", "--data", dir, "--port", port)
	var listed localcluster.Cluster
	eventually(t, func(t *assert.CollectT) {
		data, err := os.ReadFile(filepath.Join(dir, "cluster.json"))
		require.NoError(t, err)
		require.NoError(t, json.Unmarshal(data, &listed))
	})
	first := listed.Nodes[0]
	killSecond := run(binary, "serve", "--data", t.TempDir(), "--listen", second, "--peer-listen", secondPeer, "--join", first.Peer)
	eventually(t, func(t *assert.CollectT) { require.Equal(t, 200, call("GET", "http://"+second+"/-/ready", "").status) })
	killSecond()
	killFirst()
	eventually(t, func(t *assert.CollectT) {
		for _, address := range []string{first.Peer, "127.0.0.1:" + port} {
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
		require.True(t, ready || bytes.Contains(log, []byte("may live on at ["+secondPeer+"]")))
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
