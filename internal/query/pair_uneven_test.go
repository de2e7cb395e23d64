package query_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/knownbug"
)

// A busy half scrapes up to two seconds late. The other returns at 900 s, with a clock that is five seconds ahead.
func TestAnUnevenHalfShowsNoResetAsTheOtherReturns(t *testing.T) {
	p, r := newPairedNode(t), rand.New(rand.NewPCG(12, 1))
	for i := range 60 {
		halves, times := [][2]string{{"a", "b"}, {"b", "a"}}[i%2], scrapeTimes(15, 0, 1200)
		for n := range times {
			times[n] += 2 * r.Float64()
		}
		p.send("x", fmt.Sprint(i), halves[0], risingCounter, times...)
		p.send("x", fmt.Sprint(i), halves[1], func(at float64) float64 { return risingCounter(at - 5) }, scrapeTimes(15, 900+float64(i)/4, 1200)...)
	}
	for _, expr := range []string{"resets(x[1m]) > 0", "rate(x[1m]) > 2"} {
		require.Empty(t, p.graph(expr, 850, 1100, 1), expr)
	}
}

func TestAPairShowsABurstAtATakeoverNoLongerThanOneServer(t *testing.T) {
	if knownbug.Open(t, "Q49", "the seconds of the burst") {
		return
	}
	for _, burstAt := range []float64{295, 302} {
		require.LessOrEqual(t, secondsOfABurst(t, 60, burstAt, scrapeTimes(15, 4, 900)), 45, "the seconds of the burst")
	}
}
