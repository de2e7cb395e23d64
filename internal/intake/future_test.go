package intake_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestASenderWithAFastClockIsDelayedAndHoldsNothing(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		early := hosts("up", 0, 5, time.Now().Add(10*time.Minute+20*time.Second), 1)
		for range 2 {
			c.post("team", early).is(t, 503, "clock_ahead: its points are too far in the future")
			require.Empty(t, c.holds("team"))
		}
		time.Sleep(20 * time.Second)
		c.post("team", early).is(t, 204, "")
	})
}

func TestAFastAgentDoesNotStopTheQueueThatItShares(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		early := hosts("early", 0, 1, time.Now().Add(time.Hour), 9)
		c.post("team", hosts("up", 0, 5, time.Now(), 1)).is(t, 204, "")
		c.post("team", early).is(t, 400, "too far in the future")
		require.Empty(t, c.holds("team"))

		backlog := hosts("up", 0, 5, time.Now().Add(-time.Hour), 1)
		c.post("late", backlog, early).is(t, 400, "too far in the future")
		c.post("late", early).is(t, 400, "too far in the future")
		c.expect("late", 5, 1)
	})
}
