//go:build slow

package heartbeat_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/knownbug"
)

// Each of these tests lives through six hours of heartbeats, which takes up to a minute under the race detector.

func TestALeapIsProvenOnlyByHoursOfRunning(t *testing.T) {
	t.Parallel()
	const leap = 31 * 24 * time.Hour
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, 1, 1)
		n := c.nodes[0]
		c.run(10 * sec)
		for range 2 {
			n.restart(leap)
			c.run(time.Minute)
			require.WithinDuration(t, time.Now().Add(leap), n.time.Now(), sec)
			require.WithinDuration(t, time.Now(), n.time.Earliest(), 5*sec)
		}
		n.accept(leap)
		c.run(5 * time.Hour)
		require.WithinDuration(t, time.Now(), n.time.Earliest(), 5*sec)
		c.run(time.Hour)
		require.WithinDuration(t, time.Now().Add(leap), n.time.Earliest(), sec)
	})
}

func TestANodeThatWasDownForLongTakesTheWordOfThoseThatRan(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, 1)
		c.nodes[0].send(0, 10*sec)
		c.nodes[2].kill()
		c.run(6*time.Hour + time.Minute)
		c.nodes[2].start()
		c.run(5 * sec)
		require.WithinDuration(t, time.Now(), c.nodes[2].time.Earliest(), sec)
	})
}

func TestALeapThatSendersDoNotShareIsNeverProven(t *testing.T) {
	t.Parallel()
	const leap = 31 * 24 * time.Hour
	for name, senders := range map[string][]time.Duration{"none": nil, "one on the machine, and two others": {leap, 0, 0}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) {
				n := newCluster(t, 1, 1).nodes[0]
				n.send(0, 10*sec)
				n.restart(leap)
				for range 6*6 + 1 {
					for _, ahead := range senders {
						n.accept(ahead)
					}
					n.run(10 * time.Minute)
				}
				require.WithinDuration(t, time.Now(), n.time.Earliest(), 5*sec)
			})
		})
	}
}

func TestALeapThatEverySenderSharesHidesAndRefusesNoPoint(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, "K19", "points are hidden and refused by the wrong date") {
		return
	}
	const leap = 31 * 24 * time.Hour
	bubble.Test(t, func(t *testing.T) {
		n := newCluster(t, 1, 1).nodes[0]
		n.send(0, 10*sec)
		n.restart(leap)
		n.send(leap, 10*sec)
		n.run(6*time.Hour + time.Minute)
		require.WithinDuration(t, time.Now(), n.time.Earliest(), time.Minute, "points are hidden and refused by the wrong date")
	})
}
