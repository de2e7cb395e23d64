//go:build slow

package alerts

import (
	"testing"
	"time"

	"github.com/harborlight/tidemark/internal/knownbug"
)

// In each of these stories, dead hosts leave the record of late ones, or the other way round.

func TestTwoHostsThatDieWhileTheirNodeIsAwayPageOnceThatIsBack(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, "E512", "no page") {
		return
	}
	killHostsWhile(t, func(n *node) { n.bounce(time.Minute) })
}

func TestHostsThatDieAsTheirNodePausesPage(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, "E541", "no page") {
		return
	}
	killHostsWhile(t, func(n *node) { n.freeze(45 * sec) })
}

// killHostsWhile leaves three hosts at the first node. One moves on when that fails, and the other two die.
func killHostsWhile(t *testing.T, fault func(*node)) {
	playOutage(t, 3, 1, unwatched, true, likePrometheus, func(w *world) {
		hosts := w.teams[0].agents
		for _, a := range hosts[3:] {
			a.home = w.nodes[2]
		}
		w.Pass(4 * time.Minute)
		hosts[0].failsOver = true
		fault(w.nodes[0])
		w.Pass(20 * sec)
		hosts[1].ended, hosts[2].ended = true, true
		w.Pass(time.Minute + 2*inTime)
		requirePaged(w, time.Minute+2*inTime, alertOn{"Silent", hosts[1].host})
	})
}

func TestAHostThatDiesJustBeforeMostTenantsAreCutOffPagesOnceTheyAreBack(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, "E517", "alerts stalled: group . of b") {
		return
	}
	playOutage(t, 3, 0, unwatched, true, likePrometheus, func(w *world) {
		hosts := loneHostsOfSixTenants(w)
		hosts[1].ended = true
		w.Pass(30 * sec)
		requireCutAwaited(w, append(hosts[2:], hosts[0]))
	})
}

func TestAHostWhoseOwnLinkIsCutForFourMinutesDoesNotPage(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, "E511", "false page") {
		return
	}
	playOutage(t, 3, 1, byProbe, false, likePrometheus, func(w *world) {
		const lasts = 4 * time.Minute
		host := w.teams[0].agents[0]
		host.failsUnseen, host.restUntil = true, w.Now+lasts
		w.After(lasts, host.send)
		w.Pass(lasts)
	})
}
