package ruler

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
)

// An alert is resolved while all requests hang. It then fires again, in its own group or in another, and the requests
// arrive at some time in the next eight minutes.
func TestAResolutionThatArrivesLateEndsALaterPageForFiveSecondsAtMost(t *testing.T) {
	t.Parallel()
	for seed := range 2 * *histories {
		bubble.Test(t, func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			w := newWorld(t, "http://a")
			firing := func() bool {
				w.heardMu.Lock()
				defer w.heardMu.Unlock()
				_, fires := w.firing[`a: High{host="a"}`]
				return fires
			}
			w.send(`load{host="a"} 0-100=9 100-150=1 150-800=9 800-900=1`)
			w.load(highGroup, 0)
			w.runTo(105)
			w.fail("posts", true)
			w.runTo(120)
			w.fail("posts", false)
			if seed%4 != 0 {
				w.load(`{name: new, interval: 10s, rules: [{alert: High, expr: load > 5}]}`, random.IntN(partitions))
				w.delete("g")
			}
			arrival := 200 + random.IntN(400)
			if seed%4 > 1 {
				w.runTo(150 + random.IntN(arrival-160))
				w.elect(int(seed%2), 2, false)
			}
			w.runTo(arrival)
			require.True(t, firing(), "seed %d: a missed page", seed)
			w.arrive()
			require.False(t, firing(), "seed %d: no resolution was on its way", seed)
			w.runTo(arrival + 5)
			assert.True(t, firing(), "seed %d: the later page stays ended", seed)
			w.runTo(900)
			assert.False(t, firing(), "seed %d: a missed resolution", seed)
		})
	}
}

// The leader has led for long, and has had the resolution taken at its second try, so it need not repeat that page.
func TestANewLeaderMendsWhatItsPredecessorsResolutionEnds(t *testing.T) {
	for arrival, moves := range map[int]bool{815: true, 825: false, 835: true, 845: false} {
		history := func(t *testing.T) {
			w := newWorld(t, "http://a")
			w.send(`load{host="a"} 0-650=1 650-700=9 700-750=1 750-1000=9`)
			w.load(highGroup, 0)
			w.runTo(705)
			w.fail("posts", true)
			w.runTo(720)
			w.fail("posts", false)
			if moves {
				w.load(`{name: new, interval: 10s, rules: [{alert: High, expr: load > 5}]}`, 1)
				w.delete("g")
			}
			w.runTo(800)
			w.elect(0, 2, false)
			w.runTo(arrival)
			w.arrive()
			const mended = `High{host="a"} resolved.*\n.*High{host="a"} fires`
			assert.Regexp(t, mended, w.runTo(arrival+5))
		}
		t.Run(fmt.Sprint(arrival, ", moves: ", moves), func(t *testing.T) { bubble.Test(t, history) })
	}
}
