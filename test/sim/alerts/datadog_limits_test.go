//go:build slow

package alerts

import (
	"testing"
	"time"

	"github.com/harborlight/tidemark/internal/knownbug"
	"github.com/harborlight/tidemark/internal/tenant"
)

func TestADatadogAgentsFirstPointsAreAwaitedInATenantWithItsOwnLateness(t *testing.T) {
	if knownbug.Open(t, "A24", "early watermark") {
		return
	}
	playOutage(t, 3, 0, byProbe, false, likePrometheus, func(w *world) { w.addDatadogAgents(onAllPartitions(), 2) })
}

func TestTwoDatadogAgentsThatFailBeforeTheirHostsAreReadAreBothAwaited(t *testing.T) {
	if knownbug.Open(t, "F1110", "false page|early watermark") {
		return
	}
	playOutage(t, 3, 0, byProbe, false, likePrometheus, func(w *world) {
		settings, pace := onAllPartitions(), tenant.DatadogPace()
		settings.LatenessSeconds, settings.RetryHorizonSeconds = pace.LatenessSeconds, pace.RetryHorizonSeconds
		agents := w.addDatadogAgents(settings, 1).agents
		w.Pass(2 * time.Minute)
		until := w.Now + 12*time.Minute
		w.bodiesOpaque, agents[1].abandonsUntil = true, until
		w.Pass(4 * time.Minute)
		agents[2].abandonsUntil = until
		w.Pass(12 * time.Minute)
	})
}
