package query_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/knownbug"
)

func TestJoinedHalvesStretchABurstNoMoreThanOneServerDoes(t *testing.T) {
	if knownbug.Open(t, "P32", "the highest increase") {
		return
	}
	const hosts, interval = 12, 15
	p := burstsInRollingRestarts(t, hosts, interval)
	for _, intervals := range []float64{12, 4, 3, 2} {
		for _, expr := range waysToIncrease("n", intervals*interval) {
			highest := p.only(fmt.Sprintf("max(max_over_time((%s)[12m:1500ms]))", expr), 58*interval)
			require.LessOrEqual(t, highest, 1.021*100*intervals/(intervals-1), "the highest increase of %s", expr)
		}
	}
}

// A rule that is evaluated once in each interval can miss a burst that is shown for less.
func TestAPairShowsEveryBurstForAnIntervalOverAShortRange(t *testing.T) {
	if knownbug.Open(t, "Q310", "the bursts that|the steps at which") {
		return
	}
	const hosts, interval, stepsPerInterval = 12, 15, 10
	p := burstsInRollingRestarts(t, hosts, interval)
	for _, intervals := range []float64{2, 3} {
		for _, expr := range waysToIncrease("n", intervals*interval) {
			all := p.ruleValues(expr+" > 0", 10*interval, 58*interval, float64(interval)/stepsPerInterval)
			require.Equal(t, 4*hosts, len(all), "the bursts that %s has", expr)
			for _, s := range all {
				require.GreaterOrEqual(t, len(s.Floats), stepsPerInterval, "the steps at which %s has a burst", expr)
			}
		}
	}
}

func TestAPairShowsABurstBetweenTwoCloseScrapesOverTwoIntervals(t *testing.T) {
	if knownbug.Open(t, "Q310", "the seconds of the burst") {
		return
	}
	require.GreaterOrEqual(t, secondsOfABurst(t, 30, 302, scrapeTimes(15, 303, 900)), 15, "the seconds of the burst")
}

func TestAPairHasARateOverTwoIntervalsInARollingRestart(t *testing.T) {
	if knownbug.Open(t, "Q310", "the moments without a rate") {
		return
	}
	p := newPairedNode(t)
	bySlowClock := func(at float64) float64 { return risingCounter(at + 1.5) }
	p.send("n", "h", p.preferred, risingCounter, append(scrapeTimes(15, 0, 285), scrapeTimes(15, 360, 900)...)...)
	p.send("n", "h", p.other, bySlowClock, append(scrapeTimes(15, 14, 359), scrapeTimes(15, 479, 900)...)...)
	require.Empty(t, p.graph(`absent(rate(n[30s]))`, 60, 600, 0.5), "the moments without a rate")
}
