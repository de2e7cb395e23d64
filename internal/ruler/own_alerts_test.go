package ruler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/harborlight/tidemark/internal/clock/bubble"
)

func TestOurOwnAlertOutlastsAnOutageAsARulesDoes(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newTroubledWorld(t)
		for _, n := range w.nodes {
			n.stop()
		}
		time.Sleep(61 * time.Minute)
		assert.True(t, w.pager.fires(setAsideAlert), "it resolved in the outage")
	})
}

// The delay ends with the restart, as it does when the restart is the cure.
func TestOurOwnAlertIsResolvedAfterARestart(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newTroubledWorld(t)
		for _, n := range w.nodes {
			n.stop()
		}
		w.delete("g")
		w.fail("agents", false)
		for i := range nodes {
			w.restart(i)
		}
		time.Sleep(10 * time.Minute)
		assert.False(t, w.pager.fires(setAsideAlert), "it outlives its cause")
		assert.False(t, w.pager.fires(delayedAlert), "it outlives its cause")
	})
}

func TestOurOwnAlertsGoOnAfterARestartIfTheirCauseDoes(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newTroubledWorld(t)
		for i := range nodes {
			w.restart(i)
		}
		time.Sleep(10 * time.Minute)
		assert.False(t, w.pager.has(setAsideAlert+" resolved"))
		assert.False(t, w.pager.has(delayedAlert+" resolved"))

		w.delete("g")
		time.Sleep(time.Minute)
		assert.Empty(t, w.nodes[0].replicas[0].state.Announcements())
	})
}
