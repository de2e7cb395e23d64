//go:build slow

package alerts

import (
	"testing"
	"time"

	"github.com/harborlight/tidemark/internal/knownbug"
)

// loseTheNodeOfASlowSender has node 1 go down for ten minutes, a minute before its only sender is due to send again.
func loseTheNodeOfASlowSender(t *testing.T, interval time.Duration) {
	playLongHold(t, 1, func(w *world, fleet *team) {
		fleet.agents[1].every = interval
		w.Pass(interval - time.Minute)
		w.nodes[0].kill(true)
		w.Pass(10 * time.Minute)
		w.nodes[0].start()
		w.Pass(4 * time.Minute)
		w.Require(w.behind() == "", "alerts stalled: %s", w.behind())
	})
}

func TestASenderThatWritesEveryQuarterOfAnHourIsAwaited(t *testing.T) {
	t.Parallel()
	loseTheNodeOfASlowSender(t, 15*time.Minute)
}

// Its series have been forgotten by the time that the node is lost.
func TestASenderThatWritesEveryHalfHourIsAwaited(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, "F8", "early watermark") {
		return
	}
	loseTheNodeOfASlowSender(t, 30*time.Minute)
}
