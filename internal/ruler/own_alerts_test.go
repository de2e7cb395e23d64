package ruler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/knownbug"
)

func TestOurOwnAlertOutlastsAnOutageAsARulesDoes(t *testing.T) {
	if knownbug.Open(t, "N18", "it resolved in the outage") {
		return
	}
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
	if knownbug.Open(t, "N18", "it outlives its cause") {
		return
	}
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
