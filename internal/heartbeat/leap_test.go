//go:build slow

package heartbeat_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
)

// Each of these tests lives through six hours of heartbeats, which takes up to a minute under the race detector.

func TestALeapHidesAndRefusesNoPointWhoeverSharesIt(t *testing.T) {
	t.Parallel()
	const leap = 31 * 24 * time.Hour
	for name, senders := range map[string][]time.Duration{"nobody": nil, "one of three": {leap, 0, 0}, "all": {leap}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) {
				n := newCluster(t, 1, 1).nodes[0]
				n.send(0, 10*sec)
				n.restart(leap)
				n.run(time.Minute)
				n.restart(leap)
				for range 6*6 + 1 {
					for _, ahead := range senders {
						n.accept(ahead)
					}
					n.run(10 * time.Minute)
					require.WithinDuration(t, time.Now().Add(leap), n.time.Now(), sec)
					require.WithinDuration(t, time.Now(), n.sureTime(), 5*sec)
				}
			})
		})
	}
}

func TestTheTimeThatOneNodeWasDownCountsIfTheOthersRan(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, 1)
		c.nodes[0].send(0, 10*sec)
		c.nodes[2].kill()
		c.run(6*time.Hour + time.Minute)
		c.nodes[2].start()
		c.run(5 * sec)
		require.WithinDuration(t, time.Now(), c.nodes[2].sureTime(), sec)
	})
}
