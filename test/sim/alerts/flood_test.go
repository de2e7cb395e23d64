//go:build slow

package alerts

import (
	"testing"
	"time"
)

// Every node turns strangers away without end, as in a flood of handshakes, while senders and probes get through (X6).
func TestAFloodAtEveryNodeDelaysADeadHostsPageByThreeHorizons(t *testing.T) {
	const within = 270*sec + asInHealth
	eachOf(t, map[string]int{"three nodes": 3, "one node": 1}, func(t *testing.T, nodes int) {
		playOutage(t, nodes, 1, byProbe, false, likePrometheus, func(w *world) {
			for _, n := range w.nodes {
				w.Every(sec/2, func() { n.life.sender.Missed("handshakes are turned away") })
			}
			w.Pass(time.Minute)
			dead := w.teams[0].agents[1]
			dead.ended = true
			w.Pass(within + 20*sec)
			requirePaged(w, within, alertOn{"Silent", dead.host})
		})
	})
}
