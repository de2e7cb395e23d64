package ruler

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
)

// The date is ten minutes ahead for a while. The breach comes after it has been set right, and after the partition is lost.
func TestAPartitionThatIsResetPagesForTheMinutesThatAWrongDateHadPassed(t *testing.T) {
	for name, setBackAndLose := range map[string]func(*world){
		"set back while the catalog is down": func(w *world) {
			w.fail("catalog", true)
			w.ahead.Store(0)
			w.runTo(320)
			w.elect(0, 9, false)
			w.fail("catalog", false)
		},
		"set back once the partition is lost": func(w *world) {
			w.elect(0, 9, false)
			w.ahead.Store(0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				w := newWorld(t, "http://a")
				w.send(`load{host="a"} 0-400=1 400-460=9 460-1500=1`)
				w.load(highGroup, 0)
				w.runTo(200)
				w.ahead.Store(600_000)
				pages := w.runTo(310)
				setBackAndLose(w)
				require.NotContains(t, pages+w.runTo(1000), "High")
				w.resetPartition()
				assert.Contains(t, w.runTo(1100), `High{host="a"} fires from 400s`, "a missed page")
			})
		})
	}
}

// Alertmanager is down from before the breach until the reset. The partition takes with it the points from the middle of the breach on.
func TestAPartitionThatIsResetSendsAnOwedPageOfWhosePointsSomeAreLost(t *testing.T) {
	for name, breach := range map[string]string{"it has ended": "400-560=9 560-1000=1", "it goes on": "400-1000=9"} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				w := newWorld(t, "http://a")
				w.send(`load{host="a"} 0-400=1 ` + breach)
				w.load(highGroup, 0)
				w.fail("a", true)
				require.NotContains(t, w.runTo(950), "a: High")
				w.elect(0, 9, false)
				w.lock.Lock()
				clear(w.sent)
				w.lock.Unlock()
				w.send(`load{host="a"} 0-400=1 400-500=9`)
				w.resetPartition()
				w.fail("a", false)
				assert.Contains(t, w.runTo(1400), `a: High{host="a"} fires from 400s`, "a missed page")
			})
		})
	}
}
