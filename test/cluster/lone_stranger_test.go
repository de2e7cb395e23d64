package cluster

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestALoneNodeThatIsToldToJoinAnotherClusterServesNothing(t *testing.T) {
	t.Parallel()
	ours, theirs := start(t, 2), start(t, 1)
	theirs.Kill()
	n := ours.Nodes[1]
	for range 3 {
		n.Kill()
		require.NoError(t, n.RestoreDisk(theirs.Nodes[0].Data))
		require.NoError(t, n.Start())
		for deadline := time.Now().Add(waitLimit); n.Running(); time.Sleep(time.Millisecond) {
			require.NotEqual(t, http.StatusOK, call("GET", n.URL+"/api/v1/status/buildinfo", "").status)
			require.True(t, time.Now().Before(deadline), "the node has not stopped")
		}
	}
	n.Kill()
}
