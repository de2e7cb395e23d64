package ruler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/knownbug"
)

// The date is ten minutes ahead for half a minute, and no sender holds the watermark back. The load rises before that date comes.
func TestWhatWasRecordedUnderAFutureDateGivesWayToTheTrueValues(t *testing.T) {
	if knownbug.Open(t, "A14", "values of the wrong date have stayed") {
		return
	}
	recorded := func(ahead time.Duration) (points string) {
		bubble.Test(t, func(t *testing.T) {
			w := newWorld(t, "http://a")
			w.send(`load 0-100=1 100-900=9`)
			w.load(`{name: g, interval: 10s, rules: [{record: total, expr: sum(load)}]}`, 0)
			for i, by := range []time.Duration{ahead, 0} {
				w.runTo(30 * (i + 1))
				for _, n := range w.nodes {
					n.clock.step.Store(int64(by))
				}
				w.ahead.Store(by.Milliseconds())
			}
			w.runTo(800)
			points = w.points("total")
		})
		return points
	}
	require.Equal(t, recorded(0), recorded(10*time.Minute), "values of the wrong date have stayed")
}
