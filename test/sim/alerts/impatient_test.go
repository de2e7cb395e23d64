//go:build slow

package alerts

import (
	"testing"
	"time"
)

// The sender gives up in its TLS handshake, so the node wakes to a closed connection without a request. The other side
// is TestMaintenanceInWhichNoRequestFailsDelaysNoPage.
func TestASenderThatHangsUpInAShortPauseIsAwaited(t *testing.T) {
	eachOf(t, map[string]time.Duration{"3 s": 3 * sec, "5 s": 5 * sec}, func(t *testing.T, pause time.Duration) {
		playOutage(t, 3, 1, byProbe, false, likePrometheus, func(w *world) {
			l, impatient := w.nodes[0].life, w.teams[0].agents[1]
			l.freeze(pause)
			l.after(sec, l.sender.HungUp)
			impatient.restUntil = w.Now + time.Minute
			w.After(time.Minute, impatient.send)
			requireDeathPaged(t, w.teams[0].agents[2], "meanwhile", 110*sec)
		})
	})
}

func TestStrangersThatHangUpDelayNoPage(t *testing.T) {
	t.Parallel()
	playOutage(t, 3, 1, byProbe, false, likePrometheus, func(w *world) {
		w.Every(300*ms, w.nodes[0].life.sender.HungUp)
		requireDeathPaged(t, w.teams[0].agents[2], "meanwhile", 20*sec)
	})
}

// A node that is slow to read its requests is like one that pauses: probes show whether anybody has failed meanwhile.
func TestANodeThatReadsNothingForFiveSecondsHoldsOnlyIfAClientHungUp(t *testing.T) {
	eachOf(t, map[string]bool{"all wait": false, "one hangs up": true}, func(t *testing.T, hangsUp bool) {
		playOutage(t, 3, 1, byProbe, false, likePrometheus, func(w *world) {
			l, impatient, within := w.nodes[0].life, w.teams[0].agents[1], 20*sec
			l.starveFor(5800 * ms)
			if hangsUp {
				l.after(3*sec, l.sender.HungUp)
				impatient.restUntil, within = w.Now+time.Minute, 115*sec
				w.After(time.Minute, impatient.send)
			}
			requireDeathPaged(t, w.teams[0].agents[2], "meanwhile", within)
		})
	})
}
