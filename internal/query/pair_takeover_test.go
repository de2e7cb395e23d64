package query_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/tenant"
)

// sendHistograms writes native histograms whose count rises by one a second.
func (p pairedNode) sendHistograms(metric, host, half string, times ...float64) {
	s := model.Series{Labels: model.FromStrings("__name__", metric, "host", host, model.HalfLabel, half)}
	for _, at := range times {
		h := &histogram.FloatHistogram{Count: risingCounter(at), ZeroCount: risingCounter(at)}
		s.Histograms = append(s.Histograms, model.Histogram{T: afterEpoch(at), Data: model.AppendHistogram(nil, h)})
	}
	p.Write("t", s)
}

// withAnOutage has the scrapes of a half that is away from 300 s until 600 s.
func withAnOutage() []float64 {
	return append(scrapeTimes(15, 0, 300), scrapeTimes(15, 600, 1200)...)
}

// A selector that meets a native histogram is left to Prometheus's engine, unless it is in a sum of rates.
func TestAPairsRateIsEvenAcrossEachChangeOfHalf(t *testing.T) {
	// The points that are near a resharding are merged by the coordinator, and those of the last are so only in part.
	for _, resharded := range []float64{0, 310, 2163} {
		p := newPairedNode(t)
		if resharded > 0 {
			p.Reshard("t", tenant.Span{From: afterEpoch(resharded), ShardSize: 16})
		}
		offsets := []float64{0.5, 1, 4, 7.5, 13, 14.5}
		for _, offset := range offsets {
			p.send("n", fmt.Sprint(offset), p.preferred, risingCounter, withAnOutage()...)
			p.send("n", fmt.Sprint(offset), p.other, risingCounter, scrapeTimes(15, offset, 1200)...)
			p.sendHistograms("wait", fmt.Sprint("h", offset), p.preferred, withAnOutage()...)
			p.sendHistograms("wait", fmt.Sprint("h", offset), p.other, scrapeTimes(15, offset, 1200)...)
		}
		for _, expr := range []string{
			`rate(n[%ds])`, `increase(n[%ds] offset 20s) / %[1]d`, `delta(n[%ds]) / %[1]d`,
			`rate({__name__=~"n|wait"}[%ds] offset 20s) > -1`, `histogram_count(rate(wait[%ds]))`, `histogram_count(sum by (host) (rate(wait[%ds])))`,
		} {
			for _, seconds := range []int{45, 60, 120} {
				expr := fmt.Sprintf(expr, seconds)
				values := p.graph(expr, 290, 749, 1)
				require.Len(t, values, 460*len(offsets), expr)
				for at, bits := range values {
					require.InDelta(t, 1, math.Float64frombits(bits), 1e-6, "%s for %s, resharded at %v", expr, at, resharded)
				}
			}
		}
	}
}

func TestTheNodesAndTheEngineAgreeOnTheRatesOfPairs(t *testing.T) {
	r := rand.New(rand.NewPCG(3, 4))
	p := newPairedNode(t)
	for host := range 20 {
		p.sendHistory(r, fmt.Sprint(host), 15, (r.Float64()-0.5)*15)
		p.sendDisorder(r, fmt.Sprint("disorder", host), 15, []string{"a", "b", "c"})
	}
	p.sendHistograms("wait", "h", "a", 100)
	for _, function := range []string{"rate", "increase", "delta", "irate", "idelta", "changes", "resets"} {
		whole := p.graph(function+`(n[1m])`, 0, 1500, 7)
		require.Equal(t, whole, p.graph(function+`({__name__=~"n|wait"}[1m]) unless on (host) last_over_time(wait[1m])`, 0, 1500, 7), function)
		for at := 0.0; at < 1500; at += 49 {
			require.Subset(t, whole, p.graph(function+`(n[1m])`, at, at, 1), "%s at %v", function, at)
		}
	}
}

// The halves' interval must not carry a series that has ended further than half a gap, as for one server.
func TestAPairThatEndsSoonAfterATakeoverIsNotCarriedOn(t *testing.T) {
	p := newPairedNode(t)
	p.send("n", "h", p.preferred, risingCounter, scrapeTimes(15, 0, 300)...)
	p.send("n", "h", p.other, risingCounter, scrapeTimes(15, 4, 334)...)
	// The window has five points from 270 s, so half a mean gap is 8 s.
	require.InDelta(t, 334-260+8, p.at(`increase(n[2m])`, 380)[0], 1e-6)
}

func TestAPairsRateOverTwoIntervalsDoesNotDip(t *testing.T) {
	p := newPairedNode(t)
	p.send("n", "h", p.preferred, risingCounter, scrapeTimes(15, 0, 300)...)
	p.send("n", "h", p.other, risingCounter, scrapeTimes(15, 4, 900)...)
	require.InDelta(t, 1, p.at(`min_over_time(rate(n[30s])[8m:1s])`, 600)[0], 0.01, "the lowest rate over two intervals")
}

// One server's points span all of a window but one interval, so over four it stretches a burst by a third at most.
func TestAPairStretchesABurstNoMoreThanOneServerDoes(t *testing.T) {
	burst := func(at float64) float64 { return 1e6 + 100*min(1, math.Floor(at/290)) }
	p := newPairedNode(t)
	p.send("n", "h", p.preferred, burst, scrapeTimes(15, 0, 300)...)
	p.send("n", "h", p.other, burst, scrapeTimes(15, 4, 900)...)
	p.send("alone", "h", p.other, burst, scrapeTimes(15, 4, 900)...)
	highest := func(metric string) float64 { return p.at(`max_over_time(increase(`+metric+`[1m])[8m:1s])`, 600)[0] }
	require.InDelta(t, highest("alone"), highest("n"), 1, "the highest increase")
}

func TestJoinedHalvesStretchABurstNoMoreThanOneServerDoes(t *testing.T) {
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
	require.GreaterOrEqual(t, secondsOfABurst(t, 30, 302, scrapeTimes(15, 303, 900)), 15, "the seconds of the burst")
}

func TestAPairHasARateOverTwoIntervalsInARollingRestart(t *testing.T) {
	p := newPairedNode(t)
	bySlowClock := func(at float64) float64 { return risingCounter(at + 1.5) }
	p.send("n", "h", p.preferred, risingCounter, append(scrapeTimes(15, 0, 285), scrapeTimes(15, 360, 900)...)...)
	p.send("n", "h", p.other, bySlowClock, append(scrapeTimes(15, 14, 359), scrapeTimes(15, 479, 900)...)...)
	require.Empty(t, p.graph(`absent(rate(n[30s]))`, 60, 600, 0.5), "the moments without a rate")
}

// Something happens at each second around the preferred half's end and return. One server would show each for an interval.
func TestEveryFunctionOfStepsShowsWhatHappensAtATakeover(t *testing.T) {
	p := newPairedNode(t)
	events := 0
	for _, offset := range []float64{4, 11} {
		for _, change := range []float64{300, 600} {
			for at := change - 19.5; at < change+20; at++ {
				for metric, after := range map[string]float64{"rises": 1100, "falls": 3} {
					valueAt := func(scraped float64) float64 { return map[bool]float64{false: 1000, true: after}[scraped > at] }
					p.send(metric, fmt.Sprint(events), p.preferred, valueAt, withAnOutage()...)
					p.send(metric, fmt.Sprint(events), p.other, valueAt, scrapeTimes(15, offset, 1200)...)
				}
				events++
			}
		}
	}
	for _, call := range []string{
		"increase(rises[30s])", "increase(falls[30s])", "-delta(falls[30s])", "changes(rises[30s])", "changes(falls[30s])",
		"resets(falls[30s])", "irate(rises[2m])", "-idelta(falls[2m])",
	} {
		all := p.ruleValues(call+" > 0", 200.5, 800, 1)
		require.Len(t, all, events, call)
		for _, s := range all {
			require.GreaterOrEqual(t, len(s.Floats), 15, "the seconds of %s in %s", s.Metric, call)
		}
	}
}

// The target restarts at 295 s, between the preferred half's last two scrapes. All its requests are fast, but for a few
// at 290 s.
func TestAShareOfAPairsRatesIsNoMoreThanAllThoughTheTargetRestarts(t *testing.T) {
	p := newPairedNode(t)
	for metric, slow := range map[string]float64{"fast": 0, "all": 50} {
		valueAt := func(at float64) float64 {
			if at < 295 {
				return 1e6 + 10*at + slow*math.Floor(at/290)
			}
			return 10 * (at - 295)
		}
		p.send(metric, "h", p.preferred, valueAt, scrapeTimes(15, 0, 300)...)
		p.send(metric, "h", p.other, valueAt, scrapeTimes(15, 8, 900)...)
	}
	require.Empty(t, p.graph(`rate(fast[1m]) / rate(all[1m]) > 1`, 200, 500, 1))
}

// One half's last scrape is at 300 s and the other's first is soon after, with a reset between them. A counter of its own,
// or a wrong clock, would fall there too.
func TestAResetThatNeitherHalfHasSeenIsShownForTwoIntervalsLessAtMost(t *testing.T) {
	p := newPairedNode(t)
	restarted := func(at float64) float64 { return math.Mod(at+1e6-300.5, 1e6) }
	for gap := 1.0; gap <= 15; gap++ {
		for first, second := range map[string]string{p.preferred: p.other, p.other: p.preferred} {
			p.send("n", fmt.Sprint(first, gap), first, restarted, scrapeTimes(15, 0, 300)...)
			p.send("n", fmt.Sprint(first, gap), second, restarted, scrapeTimes(15, 300+gap, 900)...)
		}
	}
	for _, window := range []int{60, 300} {
		all := p.ruleValues(fmt.Sprintf(`resets(n[%ds]) == 1`, window), 200.5, 800, 1)
		require.Len(t, all, 30)
		for _, s := range all {
			require.GreaterOrEqual(t, len(s.Floats), window-3*15, "the seconds of %s over %d", s.Metric, window)
		}
		require.Empty(t, p.graph(fmt.Sprintf(`rate(n[%ds]) > 1.01`, window), 200.5, 800, 1))
	}
}

// The preferred half's points from 150 s on are late, and all come just after a rule has run at 303 s. A counter rises at
// each second around then. One server would show each rise for all of the range but one interval.
func TestARuleLosesNothingOfABurstAsALateHalfCatchesUp(t *testing.T) {
	const bursts = 30
	briefest := math.MaxInt
	for _, offset := range []float64{1, 4, 14} {
		p := newPairedNode(t)
		send := func(half string, times []float64) {
			for host := range bursts {
				burst := func(at float64) float64 { return 1e6 + min(1, math.Floor(at/(280.5+float64(host)))) }
				p.send("n", fmt.Sprint(host), half, burst, times...)
			}
		}
		send(p.other, scrapeTimes(15, offset, 900))
		send(p.preferred, scrapeTimes(15, 0, 149))
		early := p.ruleValues(`increase(n[1m]) > 0`, 200, 303, 1)
		p.watermark = afterEpoch(303)
		send(p.preferred, scrapeTimes(15, 150, 900))
		seconds := map[string]int{}
		for _, s := range append(early, p.ruleValues(`increase(n[1m]) > 0`, 304, 500, 1)...) {
			seconds[s.Metric.Get("host")] += len(s.Floats)
		}
		require.Len(t, seconds, bursts)
		for host, shown := range seconds {
			require.InDelta(t, 45, shown, 15, "the seconds of burst %s", host)
			briefest = min(briefest, shown)
		}
	}
	require.GreaterOrEqual(t, briefest, 45, "the seconds of the briefest burst")
}

// The target restarts at 400 s, and its counter is higher than before by the time that the preferred half is back.
func TestARateDoesNotGoByAHalfThatWasAwayDuringAReset(t *testing.T) {
	p := newPairedNode(t)
	restarted := func(at float64) float64 { return map[bool]float64{true: at, false: 2 * (at - 400)}[at < 400] }
	p.send("n", "h", p.preferred, restarted, withAnOutage()...)
	p.send("n", "h", p.other, restarted, scrapeTimes(15, 4, 1200)...)
	require.InDelta(t, 200+2*400, p.only(`increase(n[10m])`, 800), 15)
}

// Both halves have just come, but that is no takeover.
func TestANewSeriesOfAHealthyPairHasOneHalfsRate(t *testing.T) {
	p := newPairedNode(t)
	for half, from := range map[string]float64{p.preferred: 104, p.other: 100} {
		p.send("n", "h", half, risingCounter, scrapeTimes(15, from, 300)...)
		p.send(half, "h", half, risingCounter, scrapeTimes(15, from, 300)...)
	}
	require.Len(t, p.graph(`increase(n[1m]) == increase(a[1m]) or increase(n[1m]) == increase(b[1m])`, 119, 300, 1), 182)
}

// The series ends after the scrape at about 300 s. One server then has a rate of over a half, or none.
func TestTwoPointsOfOneScrapeGiveNoRate(t *testing.T) {
	p := newPairedNode(t)
	p.send("n", "h", p.preferred, risingCounter, scrapeTimes(15, 0, 300)...)
	p.send("n", "h", p.other, risingCounter, scrapeTimes(15, 2, 302)...)
	require.Empty(t, p.graph(`rate(n[30s]) < 0.5`, 200, 400, 1))
}
