package ruler

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/knownbug"
)

// These are open bugs in which a node lacks the evidence for the right answer.

func TestSomebodyIsToldOfAnOutageWithoutAnAlertmanagerOfTheOperators(t *testing.T) {
	if knownbug.Open(t, "A34", "nobody is told of the outage") {
		return
	}
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a")
		w.fail("operator", true)
		w.fail("first node's replicas", true)
		w.load("{name: g, interval: 5s, rules: [{alert: Never, expr: nothing}]}", 1)
		w.runTo(30)
		w.nodes[1].stop()
		w.nodes[2].stop()
		w.fail("progress", true)
		assert.Contains(t, w.runTo(900), delayedAlert, "nobody is told of the outage")
	})
}

func TestAnAlertWhosePointsAreLostInAResetIsResolved(t *testing.T) {
	if knownbug.Open(t, "A36", "a missed resolution") {
		return
	}
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a")
		w.send(`load{host="a"} 0-100=1 100-400=9`)
		w.load(highGroup, 0)
		require.Contains(t, w.runTo(300), `High{host="a"} fires`)
		w.elect(0, 9, false)
		w.lock.Lock()
		clear(w.sent)
		w.lock.Unlock()
		w.send(`load{host="a"} 400-1500=1`)
		w.runTo(400)
		w.resetPartition()
		assert.Contains(t, w.runTo(1400), `High{host="a"} resolved`, "a missed resolution")
	})
}

func TestAResolutionThatArrivesLateEndsNoLaterPage(t *testing.T) {
	if knownbug.Open(t, "W27", "the later page is ended") {
		return
	}
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a")
		w.send(`load{host="a"} 0-100=9 100-150=1 150-800=9`)
		w.load(highGroup, 0)
		w.runTo(105)
		w.fail("posts", true)
		w.runTo(120)
		w.fail("posts", false)
		require.Contains(t, w.runTo(300), `High{host="a"} fires from 150s`)
		w.arrive()
		assert.NotContains(t, w.runTo(305), `High{host="a"} resolved`, "the later page is ended")
	})
}
