package bootstrap

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/knownbug"
)

func TestInitFoundsNoSecondClusterWhileTheFirstIsDown(t *testing.T) {
	if knownbug.Open(t, "D562", "a second cluster was founded") {
		return
	}
	onSite(t, [][]int{nil, {1, 2}, {1, 2}}, func(t *testing.T, s *site) {
		s.machines[0].cfg.FoundsItself = true
		s.startAll()
		s.machines[0].stop()
		time.Sleep(callerLifetime)
		require.NotEqual(t, Outcome{Cluster: 2}, s.machines[1].node.Found(t.Context(), Wish{}), "a second cluster was founded")
	})
}
