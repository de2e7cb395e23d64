//go:build slow

package alerts

import (
	"testing"
	"time"

	"github.com/harborlight/tidemark/internal/knownbug"
)

func TestALoadBalancerThatIsNotProbedLosesANode(t *testing.T) {
	if knownbug.Open(t, "A22", "false page|early watermark") {
		return
	}
	playOutage(t, 3, 1, byProbe, false, likePrometheus, func(w *world) {
		w.nodes[0].probedApart, w.nodes[0].unreachedUntil = true, w.Now+40*sec
		w.Pass(time.Minute)
	})
}
