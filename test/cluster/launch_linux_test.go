package cluster

import (
	"net"
	"os/exec"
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

// When a process group loses its shell while a member is stopped, the kernel hangs up on all of it.
func TestANodeIsNotInItsRigsProcessGroup(t *testing.T) {
	t.Parallel()
	group, err := syscall.Getpgid(start(t, 1).Nodes[0].PID())
	require.NoError(t, err)
	require.NotEqual(t, syscall.Getpgrp(), group)
}
