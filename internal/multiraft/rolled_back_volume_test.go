package multiraft_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/knownbug"
	"github.com/harborlight/tidemark/internal/rpc"
)

func TestAVolumeSavedAsANodeLeftDoesNotForkTheLog(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, "L19", "the two went on") {
		return
	}
	bubble.Test(t, func(t *testing.T) {
		h := rollback{lagging: []rpc.NodeID{1}, restored: 2, knowing: []rpc.NodeID{3}, leaves: "power", load: 20 * time.Millisecond}
		require.NotEqual(t, "forked", h.play(t, newCluster(t)), "the two went on")
	})
}
