package ruler

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
)

// An Alertmanager takes the resolution of a late page, and the log fails before it can record that. The leader that then
// finds the page unresolved must not repeat it as firing, however long the log was down.
func TestAResolutionThatWasNotRecordedDoesNotPageAgain(t *testing.T) {
	for _, leader := range []int{0, 1} {
		for down := 15; down < 100; down += 16 {
			t.Run(fmt.Sprintf("leader=%d/down=%d", leader, down), func(t *testing.T) {
				bubble.Test(t, func(t *testing.T) {
					w := newWorld(t, "http://a")
					w.send(`load{host="x"} 0-20=1 20-60=9 60-600=1`)
					w.load(`{name: g, interval: 2s, rules: [{alert: High, expr: load > 5}]}`, 0)
					w.runTo(16)
					w.fail("agents", true)
					w.runTo(200)
					w.fail("agents", false)
					require.Contains(t, w.runTo(205), `High{host="x"} fires`)
					w.fail("resolutions to a", true)
					require.NotContains(t, w.runTo(245), "High")
					w.fail("log", true)
					w.fail("resolutions to a", false)
					require.Contains(t, w.runTo(254), `High{host="x"} resolved`)
					if leader != 0 {
						w.elect(0, leader, false)
					}
					require.NotContains(t, w.runTo(245+down), "High")
					w.fail("log", false)
					assert.NotContains(t, w.runTo(420), "High")
				})
			})
		}
	}
}
