package query_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/knownbug"
)

// reloaded returns the scrapes of a half that misses none, and begins anew with another interval soon after 600 s.
func reloaded(r *rand.Rand, before, after float64) []float64 {
	at := 600 + 5*r.Float64()
	return append(scrapeTimes(before, before*r.Float64(), at), scrapeTimes(after, at+after*r.Float64(), 1200)...)
}

// Expressions, and their true values if they have any.
var (
	countsOfAPair = map[string]float64{"count_over_time(x%s[2m])": math.NaN(), "changes(x%s[2m])": math.NaN()}
	ratesOfAPair  = map[string]float64{"rate(x%s[2m])": 1, "rate(x%s[1m])": 1, "increase(x%s[5m])": 300}
)

// requireOneHalfsAnswers compares pairs with their halves from some time on. Each counter rises by 1 a second. A half that
// has paused for its reload may show less, so a rate that is truer than both will do too.
func requireOneHalfsAnswers(t *testing.T, truths map[string]float64, from float64, scrapes func(r *rand.Rand, isChosen bool) []float64) {
	p, r := newPairedNode(t), rand.New(rand.NewPCG(628, 1))
	for i := range 40 {
		for n, half := range []string{"a", "b"} {
			times := scrapes(r, i%2 == n)
			startedAt := 600 * math.Floor(times[0]/600)
			p.send("x", fmt.Sprint(i), half, func(at float64) float64 { return at - startedAt }, times...)
		}
	}
	for expr, truth := range truths {
		graph := func(matcher string) map[string]uint64 {
			return p.graph("sum by (host) ("+fmt.Sprintf(expr, matcher)+")", from, 1150, 5)
		}
		a, b := graph(`{__replica__="a"}`), graph(`{__replica__="b"}`)
		for step, got := range graph("") {
			is := func(want float64) bool { return math.Abs(math.Float64frombits(got)-want) < 1e-3 }
			off := func(bits uint64) float64 { return math.Abs(math.Float64frombits(bits) - truth) }
			require.True(t, is(math.Float64frombits(a[step])) || is(math.Float64frombits(b[step])) || off(got) < min(off(a[step]), off(b[step])),
				"the answer is neither half's: %s at %s", expr, step)
		}
	}
}

func requireOneHalfAcrossShortGaps(t *testing.T, truths map[string]float64) {
	for _, c := range [][2]float64{{60, 15}, {20, 5}, {15, 15}} {
		requireOneHalfsAnswers(t, truths, 600, func(r *rand.Rand, _ bool) []float64 { return reloaded(r, c[0], c[1]) })
	}
	requireOneHalfsAnswers(t, truths, 600, func(r *rand.Rand, moves bool) []float64 {
		if moves {
			return reloaded(r, 15, 15)
		}
		return scrapeTimes(15, 15*r.Float64(), 1200)
	})
}

func TestAHealthyPairAnswersAsOneHalfWhenItsRhythmChanges(t *testing.T) {
	requireOneHalfAcrossShortGaps(t, countsOfAPair)
	requireOneHalfsAnswers(t, countsOfAPair, 970, slowedDown)
	for _, truths := range []map[string]float64{countsOfAPair, ratesOfAPair} {
		requireOneHalfsAnswers(t, truths, 635, func(r *rand.Rand, _ bool) []float64 {
			const zeroAtTheStart = 600
			return append([]float64{zeroAtTheStart}, scrapeTimes(15, 600.01+15*r.Float64(), 1200)...)
		})
	}
}

func TestAHealthyPairHasOneHalfsRateWhenItsRhythmChanges(t *testing.T) {
	if knownbug.Open(t, "T628", "the answer is neither half's") {
		return
	}
	requireOneHalfAcrossShortGaps(t, ratesOfAPair)
	requireOneHalfsAnswers(t, ratesOfAPair, 970, slowedDown)
}

func slowedDown(r *rand.Rand, _ bool) []float64 { return reloaded(r, 15, 60) }

func TestAHealthyPairAnswersAsOneHalfJustAfterItSlowsDown(t *testing.T) {
	if knownbug.Open(t, "T628", "the answer is neither half's") {
		return
	}
	requireOneHalfsAnswers(t, countsOfAPair, 600, slowedDown)
}
