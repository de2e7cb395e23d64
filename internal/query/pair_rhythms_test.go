package query_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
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

// A scrapeHistory returns the scrapes of a half. One half of each pair is chosen.
type scrapeHistory func(r *rand.Rand, isChosen bool) []float64

// isOneHalfs allows for a half that shows less because it has paused for its reload: a rate that is truer than both will do too.
func isOneHalfs(got, a, b, truth float64) bool {
	return math.Abs(got-a) < 1e-3 || math.Abs(got-b) < 1e-3 || math.Abs(got-truth) < min(math.Abs(a-truth), math.Abs(b-truth))
}

func requireOneHalfsAnswers(t *testing.T, truths map[string]float64, from float64, scrapes scrapeHistory) {
	compareWithHalves(t, truths, from, scrapes, func(got, a, b, truth float64, where string) {
		require.True(t, isOneHalfs(got, a, b, truth), "the answer is neither half's: %s", where)
	})
}

// compareWithHalves checks the answers of pairs against their halves' from some time on. Each counter rises by 1 a second.
func compareWithHalves(t *testing.T, truths map[string]float64, from float64, scrapes scrapeHistory, check func(got, a, b, truth float64, where string)) {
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
			check(math.Float64frombits(got), math.Float64frombits(a[step]), math.Float64frombits(b[step]), truth, expr+" at "+step)
		}
	}
}

func shortGaps() (all []scrapeHistory) {
	for _, c := range [][2]float64{{60, 15}, {20, 5}, {15, 15}} {
		all = append(all, func(r *rand.Rand, _ bool) []float64 { return reloaded(r, c[0], c[1]) })
	}
	return append(all, func(r *rand.Rand, moves bool) []float64 {
		if moves {
			return reloaded(r, 15, 15)
		}
		return scrapeTimes(15, 15*r.Float64(), 1200)
	})
}

func requireOneHalfAcrossShortGaps(t *testing.T, truths map[string]float64) {
	for _, scrapes := range shortGaps() {
		requireOneHalfsAnswers(t, truths, 600, scrapes)
	}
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
	requireOneHalfAcrossShortGaps(t, ratesOfAPair)
	requireOneHalfsAnswers(t, ratesOfAPair, 970, slowedDown)
}

// Prometheus scrapes a target at the same offset after a reload, so the slower scrapes are among the faster.
func TestAHealthyPairAnswersAsOneHalfWhenItsIntervalChangesInStep(t *testing.T) {
	for _, c := range [][2]float64{{15, 60}, {15, 30}, {60, 15}} {
		for _, truths := range []map[string]float64{countsOfAPair, ratesOfAPair} {
			requireOneHalfsAnswers(t, truths, 600, func(r *rand.Rand, _ bool) []float64 { return reloadingInStep(c[0], c[1])(r)[0].scrapes })
		}
	}
}

// Both halves write a zero at the counter's start time, which is no scrape of up.
func TestAHealthyPairAnswersAsOneHalfJustAfterAZeroAtTheStart(t *testing.T) {
	p, r := newPairedNode(t), rand.New(rand.NewPCG(628, 2))
	for i := range 40 {
		for _, half := range []string{"a", "b"} {
			scrapes := scrapeTimes(15, 15*r.Float64(), 800)
			p.sendScrapes("up", fmt.Sprint(i), half, 1, scrapes)
			p.sendScrapes("x", fmt.Sprint(i), half, 0, []float64{600})
			for _, at := range scrapes[40:] {
				p.sendScrapes("x", fmt.Sprint(i), half, at-600, []float64{at})
			}
		}
	}
	for _, truths := range []map[string]float64{countsOfAPair, ratesOfAPair} {
		for expr, truth := range truths {
			graph := func(matcher string) map[string]uint64 {
				return p.graph("sum by (instance) ("+fmt.Sprintf(expr, matcher)+")", 600, 700, 1)
			}
			a, b := graph(`{__replica__="a"}`), graph(`{__replica__="b"}`)
			for step, got := range graph("") {
				got, a, b := math.Float64frombits(got), math.Float64frombits(a[step]), math.Float64frombits(b[step])
				require.True(t, isOneHalfs(got, a, b, truth), "%s at %s is %v, and the halves have %v and %v", expr, step, got, a, b)
			}
		}
	}
}

func slowedDown(r *rand.Rand, _ bool) []float64 { return reloaded(r, 15, 60) }

func TestAHealthyPairAnswersAsOneHalfJustAfterItSlowsDown(t *testing.T) {
	requireOneHalfsAnswers(t, countsOfAPair, 600, slowedDown)
}

func TestAHealthyPairHasOneHalfsRateJustAfterItSlowsDown(t *testing.T) {
	requireOneHalfsAnswers(t, ratesOfAPair, 600, slowedDown)
}

func TestAHealthyPairsRateStaysNearItsHalvesWhenItsRhythmChanges(t *testing.T) {
	// The first history and the last are between 15 s and a minute.
	lowBy := []float64{0.25, 1.0 / 6, 1.0 / 6, 1.0 / 6, 0.3}
	for i, scrapes := range append(shortGaps(), slowedDown) {
		compareWithHalves(t, ratesOfAPair, 600, scrapes, func(got, a, b, truth float64, where string) {
			assert.GreaterOrEqual(t, got, min(a, b)-truth*lowBy[i], "history %d, %s", i, where)
			assert.LessOrEqual(t, got, max(a, b, truth)*1.001, "history %d, %s", i, where)
		})
	}
}
