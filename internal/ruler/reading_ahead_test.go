package ruler

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/knownbug"
)

// The API refuses such a group, but an earlier release may have stored it.
func TestAStoredGroupThatReadsAheadIntoItselfRecordsTheSameWhenItCatchesUp(t *testing.T) {
	if knownbug.Open(t, "E532", "it has seen newer values") {
		return
	}
	recorded := func(fails bool) (points string) {
		bubble.Test(t, func(t *testing.T) {
			w := newWorld(t, "http://a")
			w.send(`costly 0-200=1`)
			w.load(`{name: g, interval: 10s, rules: [{record: clock, expr: time() % 1000}, {record: ahead, expr: costly * clock offset -20s}]}`, 0)
			w.runTo(80)
			w.fail("bug-in-engine", fails)
			w.runTo(200)
			w.fail("bug-in-engine", false)
			w.runTo(400)
			points = w.points("ahead")
		})
		return points
	}
	require.Equal(t, recorded(false), recorded(true), "it has seen newer values")
}
