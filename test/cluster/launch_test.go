package cluster

import (
	"context"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/localcluster"
)

func TestAllNodesReturnAtNewAddresses(t *testing.T) {
	t.Parallel()
	before, f := start(t, 5), &feed{tenant: "a"}
	f.write(t, before.Nodes[0].URL)
	before.Kill()
	dir := filepath.Dir(before.Nodes[0].Data)
	require.NoError(t, os.Remove(filepath.Join(dir, "cluster.json")))

	after, err := localcluster.Start(patiently(t), localcluster.Config{Binary: before.Nodes[0].Command[0], Dir: dir, Nodes: 5})
	require.NoError(t, err)
	defer after.Kill()
	f.write(t, after.Nodes[4].URL)
	f.check(t, after.Nodes...)
}

func TestAClusterThatRunsIsNotStartedAgain(t *testing.T) {
	t.Parallel()
	n := start(t, 1).Nodes[0]
	dir := filepath.Dir(n.Data)
	_, err := localcluster.Start(patiently(t), localcluster.Config{Binary: n.Command[0], Dir: dir, Nodes: 1})
	require.ErrorContains(t, err, "in use")
	require.FileExists(t, filepath.Join(dir, "cluster.json"))
}

func patiently(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), waitLimit)
	t.Cleanup(cancel)
	return ctx
}

func TestANodeThatEndsUnaskedSaysWhy(t *testing.T) {
	t.Parallel()
	n := start(t, 1).Nodes[0]
	for signal, ending := range map[syscall.Signal]string{syscall.SIGKILL: "signal: killed", syscall.SIGTERM: "exit status 0"} {
		require.NoError(t, syscall.Kill(n.PID(), signal))
		<-n.Exited()
		require.True(t, n.Crashed())
		require.Equal(t, ending, n.Ending())
		require.NoError(t, n.Restart(patiently(t)))
	}
	log, err := os.ReadFile(n.Log())
	require.NoError(t, err)
	require.Contains(t, string(log), "terminated signal received")
}
