//go:build slow

package alerts

import (
	"testing"
	"time"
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

// The limit: a sender's series are forgotten after 20 minutes, so that one which has ended holds nothing when its
// node is lost.
func TestASenderThatHasBeenSilentForOverTwentyMinutesIsNotAwaited(t *testing.T) {
	t.Parallel()
	playLongHold(t, 1, func(w *world, fleet *team) {
		fleet.agents[1].ended = true
		w.Pass(29 * time.Minute)
		w.nodes[0].kill(true)
		w.Pass(3 * time.Minute)
		w.Require(w.behind() == "", "alerts stalled: %s", w.behind())
	})
}
