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
