//go:build slow

package alerts

import (
	"testing"
	"time"

	"github.com/harborlight/tidemark/internal/knownbug"
	"github.com/harborlight/tidemark/lab/verify/delay"
)

func TestACrashLoopDelaysADeadHostsPageNoMoreThanItsTarget(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, "F520", "late page") {
		return
	}
	playOutage(t, 3, 1, byProbe, false, likePrometheus, func(w *world) {
		dead := w.teams[0].agents[1]
		dead.ended = true
		for range 6 {
			w.nodes[0].bounce(5 * sec)
			w.Pass(time.Minute)
		}
		requirePaged(w, delay.TargetOf("crash-loop")[delay.Doubtful].P99, alertOn{"Silent", dead.host})
	})
}

// The host was down for a moment, so its series has a hole that a failed request might still fill.
func TestAnOldHoleDelaysNoLaterPageInACrashLoop(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, "F521", "late page") {
		return
	}
	playOutage(t, 3, 1, byProbe, false, likePrometheus, func(w *world) {
		fleet := w.teams[0]
		fleet.agents[1].deadUntil = w.Now + 45*sec
		var own alertOn
		for round := range 6 {
			if w.nodes[0].bounce(5 * sec); round == 3 {
				own, _ = breach(fleet)
			}
			w.Pass(time.Minute)
		}
		requirePaged(w, delay.TargetOf("crash-loop")[delay.Arrived].P99, own)
	})
}
