package server

import (
	"context"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A named pipe without a writer hangs whoever opens it, as a file server that has gone away does.
func TestALoneNodeStopsThoughItsPeersFileHangs(t *testing.T) {
	n := emptiedFounder(t)
	n.lone.taken.Store(true)
	file := leavePeersFile(t, n.cfg.Data, 1, 1, 2).PeersFile()
	require.NoError(t, os.Remove(file))
	require.NoError(t, syscall.Mkfifo(file, 0o600))
	t.Cleanup(func() {
		writer, err := os.OpenFile(file, os.O_RDWR, 0) // This lets the reader go.
		require.NoError(t, err)
		require.NoError(t, os.Remove(file))
		require.NoError(t, writer.Close())
	})

	ctx, stop := context.WithCancel(t.Context())
	stop()
	ended := make(chan error, 1)
	go func() { ended <- n.watchForRestoredMemory(ctx) }()
	select {
	case err := <-ended:
		require.NoError(t, err)
	case <-time.After(time.Minute):
		require.Fail(t, "the node does not stop")
	}
}
