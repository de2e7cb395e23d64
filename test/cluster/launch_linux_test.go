package cluster

import (
	"net"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/lab/rig"
	"github.com/harborlight/tidemark/internal/lab/rig/rigtest"
)

func TestNoNodeOutlivesAKilledClusterCommand(t *testing.T) {
	t.Parallel()
	address := rig.FreeAddress()
	_, port, _ := net.SplitHostPort(address)
	cmd := exec.CommandContext(t.Context(), rigtest.Binary(t), "cluster", "--nodes=1", "--partitions=4", "--data", t.TempDir(), "--port", port)
	require.NoError(t, cmd.Start())
	status := func() int { return call("GET", "http://"+address+"/-/ready", "").status }
	eventually(t, func(t *assert.CollectT) { require.Equal(t, 200, status()) })
	_, _ = cmd.Process.Kill(), cmd.Wait()
	eventually(t, func(t *assert.CollectT) { require.Zero(t, status()) })
}
