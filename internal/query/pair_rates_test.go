package query_test

import (
	"context"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/query/querytest"
	"github.com/harborlight/tidemark/internal/tenant"
)

// A rollingRestart has the true times of each half's scrapes, and of the moments around those at which one goes or comes.
type rollingRestart struct {
	scrapes map[string][]float64
	moments []float64
	// skew is how far the clock of the half that is not preferred is ahead.
	skew float64
}

// newRollingRestart lasts for 60 intervals. Each half is away once, and the second may go as soon as the first has scraped again.
func (p pairedNode) newRollingRestart(r *rand.Rand, interval, skew float64) rollingRestart {
	h := rollingRestart{scrapes: map[string][]float64{}, skew: math.Round(skew*1000) / 1000}
	halves := []string{p.preferred, p.other}
	r.Shuffle(2, func(i, j int) { halves[i], halves[j] = halves[j], halves[i] })
	from := 15 + r.IntN(3)
	for _, half := range halves {
		to, offset := from+1+r.IntN(8), float64(r.IntN(1000))/1000
		for i := range 60 {
			if i < from || i >= to {
				h.scrapes[half] = append(h.scrapes[half], (float64(i)+offset)*interval)
			}
		}
		h.moments = append(h.moments, (float64(from)+r.Float64()*4-2)*interval, (float64(to)+r.Float64()*4-2)*interval)
		from = to + 1 + r.IntN(2)*r.IntN(8)
	}
	return h
}

// sendCounter writes what the halves see of a counter, as floats and as the count of a native histogram.
func (p pairedNode) sendCounter(h rollingRestart, metric, host string, valueAt func(float64) float64) {
	for half, times := range h.scrapes {
		floats := model.Series{Labels: model.FromStrings("__name__", metric, "host", host, model.HalfLabel, half)}
		histograms := model.Series{Labels: model.FromStrings("__name__", metric+"_native", "host", "native "+host, model.HalfLabel, half)}
		for _, at := range times {
			t, v := afterEpoch(at+map[string]float64{p.other: h.skew}[half]), valueAt(at)
			native := &histogram.FloatHistogram{Count: v, PositiveSpans: []histogram.Span{{Length: 1}}, PositiveBuckets: []float64{v}}
			floats.Points = append(floats.Points, model.Point{T: t, V: v})
			histograms.Histograms = append(histograms.Histograms, model.Histogram{T: t, Data: model.AppendHistogram(nil, native)})
		}
		p.Write("t", floats, histograms)
	}
}

// waysToIncrease are the increase of sendCounter's metric by the nodes and by Prometheus's engine, of floats and of histograms.
func waysToIncrease(metric string, seconds float64) (exprs []string) {
	for _, expr := range []string{
		`increase(%s[%vms])`, `increase({__name__=~"%[1]s|%[1]s_native"}[%vms]) > -1`,
		`histogram_count(sum by (host) (increase(%s_native[%vms])))`, `histogram_count(increase(%s_native[%vms]))`,
	} {
		exprs = append(exprs, fmt.Sprintf(expr, metric, int(seconds*1000)))
	}
	return exprs
}

// ruleValues returns each series' values as a rule would be given them, at some steps of which it may lack any.
func (p pairedNode) ruleValues(expr string, from, to, step float64) promql.Matrix {
	between := time.Duration(step*1000) * time.Millisecond
	a, err := p.Nodes[0].Range(p.t.Context(), "t", expr, time.UnixMilli(afterEpoch(from)), time.UnixMilli(afterEpoch(to)), between, asRule)
	require.NoError(p.t, err)
	return a.Value.(promql.Matrix)
}

// only returns the value of an answer that must have one series.
func (p pairedNode) only(expr string, seconds float64) float64 {
	values := p.at(expr, seconds)
	require.Len(p.t, values, 1, "%s at %v", expr, seconds)
	return values[0]
}

// One server has an even counter's rate at every moment. Wrong clocks put it off by no more than their difference.
func TestAPairHasOneServersRateThroughARollingRestart(t *testing.T) {
	for seed := range uint64(*pairSeeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			requireOneServersRate(t, rand.New(rand.NewPCG(13, 14+seed)))
		})
	}
}

// seemsStopped reports whether the latest scrape that a step can see is, by its timestamp, an interval old.
// The step must then answer as for one server that has died, since it sees no later point.
func (p pairedNode) seemsStopped(h rollingRestart, at int64, interval float64) bool {
	latest, stamp := 0.0, int64(0)
	for half, times := range h.scrapes {
		for _, scraped := range times {
			if t := afterEpoch(scraped + map[string]float64{p.other: h.skew}[half]); t <= at && scraped > latest {
				latest, stamp = scraped, t
			}
		}
	}
	return float64(at-stamp) >= 1000*interval
}

func requireOneServersRate(t *testing.T, r *rand.Rand) {
	const hosts, stepsPerInterval = 12, 10
	for _, interval := range []float64{1, 15, 300} {
		for _, mostSkew := range []float64{0, 0.5} {
			p, histories := newPairedNode(t), map[string]rollingRestart{}
			for host := range hosts {
				histories[fmt.Sprint(host)] = p.newRollingRestart(r, interval, (r.Float64()*2-1)*mostSkew*interval)
				p.sendCounter(histories[fmt.Sprint(host)], "n", fmt.Sprint(host), risingCounter)
			}
			for _, intervals := range []float64{2, 2.5, 3, 3.5, 4} {
				mostOff := 1e-6 + 1.021*mostSkew/(math.Floor(intervals)-1)
				for _, expr := range waysToIncrease("n", intervals*interval) {
					all := p.ruleValues(expr, 10*interval, 55*interval, interval/stepsPerInterval)
					require.Len(t, all, hosts, expr)
					for _, s := range all {
						h, points := histories[strings.TrimPrefix(s.Metric.Get("host"), "native ")], s.Floats
						for step := range 45*stepsPerInterval + 1 {
							at, share := afterEpoch(interval*(10+float64(step)/stepsPerInterval)), 0.0
							if len(points) > 0 && points[0].T == at {
								share, points = points[0].F/intervals/interval, points[1:]
							}
							least, most := max(1-mostOff, 1e-9), 1+mostOff
							if mostSkew > 0 && p.seemsStopped(h, at, interval) {
								least, most = 0.25, 1+2*mostOff // Its samples may span as little as half an interval.
								if intervals == 2 {
									least = 0
								}
							}
							if !(least <= share && share <= most) {
								t.Fatalf("%s is %v of the true one at step %d, with a skew of %v and the scrapes %.3f", expr, share, step, h.skew,
									[][]float64{h.scrapes[p.preferred][12:30], h.scrapes[p.other][12:30]})
							}
						}
					}
				}
			}
		}
	}
}

// burstsInRollingRestarts has four counters for each host. Each rises once, by 100, as a half goes or comes.
func burstsInRollingRestarts(t *testing.T, hosts int, interval float64) pairedNode {
	r := rand.New(rand.NewPCG(15, 16))
	p := newPairedNode(t)
	for host := range hosts {
		h := p.newRollingRestart(r, interval, 0)
		for i, moment := range h.moments {
			burst := func(at float64) float64 { return 1e6 + 100*min(1, math.Floor(at/moment)) }
			p.sendCounter(h, "n", fmt.Sprint(host, i), burst)
		}
	}
	return p
}

// One server shows a burst for all of a window but one interval, and stretches it by as much. A rule must not see it for
// less, nor for longer than the window, by which a `for` tells it from a lasting rise.
func TestAPairShowsABurstAsOneServerDoesThroughARollingRestart(t *testing.T) {
	const hosts, interval, stepsPerInterval = 12, 15, 10
	p := burstsInRollingRestarts(t, hosts, interval)
	for _, intervals := range []float64{2, 3, 4, 12} {
		for _, expr := range waysToIncrease("n", intervals*interval) {
			all := p.ruleValues(expr+" > 0", 10*interval, 58*interval, float64(interval)/stepsPerInterval)
			require.Len(t, all, 4*hosts, expr)
			for _, s := range all {
				require.InDelta(t, intervals-0.5, float64(len(s.Floats))/stepsPerInterval, 0.5,
					"the intervals for which %s has it", expr)
				for _, point := range s.Floats {
					require.LessOrEqual(t, point.F, 102.1*intervals/(intervals-1), expr)
				}
			}
		}
	}
}

// The other half begins as the preferred one ends. In the first case its clock is 6 s ahead, and no half has a point
// for 16 s.
func TestAPairHasARateThoughItsHalvesDoNotOverlap(t *testing.T) {
	for begins, skew := range map[float64]float64{310: 6, 314: 0} {
		for _, slowness := range []float64{1, 40} {
			p := newPairedNode(t)
			interval := 15 * slowness
			scrapes := map[string][]float64{p.preferred: scrapeTimes(interval, 0, 300*slowness), p.other: scrapeTimes(interval, begins*slowness, 900*slowness)}
			p.sendCounter(rollingRestart{scrapes: scrapes, skew: skew * slowness}, "n", "h", risingCounter)
			for _, expr := range waysToIncrease("n", 4*interval) {
				for at := 310.5; at < 365; at++ {
					require.InDelta(t, 4*interval, p.only(expr, at*slowness), 1e-3+2*skew*slowness, "%s at %v", expr,
						at)
				}
			}
		}
	}
}

// Each half scrapes itself, so the counters are their own, and begin again as each is restarted. The merged points only
// fall, and the rate must not take in a rise from the other half's old counter to the preferred one's.
func TestAPairsRateDoesNotLeapBetweenCountersThatEachHalfKeeps(t *testing.T) {
	p := newPairedNode(t)
	p.send("n", "h", p.preferred, risingCounter, scrapeTimes(15, 0, 600)...)
	p.send("n", "h", p.other, func(at float64) float64 { return 1000 + at }, scrapeTimes(15, 2, 500)...)
	p.send("n", "h", p.other, func(at float64) float64 { return at - 560 }, scrapeTimes(15, 582, 1200)...)
	// This series is new, and the other half's first point is not shown.
	p.send("n", "new", p.preferred, risingCounter, scrapeTimes(15, 510, 600)...)
	p.send("n", "new", p.other, func(at float64) float64 { return 1000 + at }, scrapeTimes(15, 500, 540)...)
	p.send("n", "new", p.other, func(at float64) float64 { return at - 560 }, scrapeTimes(15, 579, 1200)...)
	require.Less(t, p.only(`max(max_over_time(rate(n[5m])[10m:1s]))`, 1100), 1.2)
}

// The rule is evaluated 15 s after the moment that it is about, and so before the halves' later points have come.
func TestARuleSeesNoDipAsThePreferredHalfDies(t *testing.T) {
	for _, offset := range []float64{0.5, 4, 7.5, 13} {
		p := newPairedNode(t)
		p.send("n", "h", p.preferred, risingCounter, scrapeTimes(15, 0, 300)...)
		for at := 290.25; at < 350; at++ {
			p.Advance(afterEpoch(at + 15))
			p.send("n", "h", p.other, risingCounter, scrapeTimes(15, offset, at+15)...)
			require.InDelta(t, 1, p.only(`rate(n[30s])`, at), 1e-6, "at %v, with an offset of %v", at, offset)
		}
	}
}

func TestAPairsRateDependsNeitherOnTheRangeNorOnAResharding(t *testing.T) {
	for seed, interval := range []float64{15, 70, 400} {
		// The rest are resharded during the history, and so that it has the beginning and the end of the seam.
		nodes := make([]pairedNode, 4)
		for i := range nodes {
			p := newPairedNode(t)
			if i > 0 {
				p.Reshard("t", tenant.Span{From: afterEpoch(20*interval + []float64{0, 1860, -3720}[i-1]), ShardSize: 16})
			}
			r := rand.New(rand.NewPCG(17, uint64(seed)))
			for host := range 3 {
				p.sendCounter(p.newRollingRestart(r, interval, (r.Float64()-0.5)*interval), "n", fmt.Sprint(host), func(at float64) float64 { return at * at })
				p.sendDisorder(r, fmt.Sprint("disorder ", host), interval, []string{"a", "b", "c"}[:2+host%2])
			}
			p.Advance(afterEpoch(1000 * interval))
			nodes[i] = p
		}
		for _, intervals := range []float64{2, 4} {
			exprs := waysToIncrease("n", intervals*interval)
			require.Equal(t, nodes[0].graph(exprs[0], 0, 60*interval, interval/5), nodes[0].graph(exprs[1], 0, 60*interval, interval/5), "the nodes and the engine")
			for _, expr := range exprs {
				step := 0.6 * interval
				whole := nodes[0].graph(expr, 0, 70*step, step)
				for i, p := range nodes {
					require.True(t, maps.Equal(whole, p.graph(expr, 0, 70*step, step)), "%s with resharding %d", expr, i)
				}
				steps := map[string]uint64{}
				for i := range 71 {
					maps.Copy(steps, nodes[i%len(nodes)].graph(expr, float64(i)*step, float64(i)*step, step))
				}
				require.True(t, maps.Equal(whole, steps), "the graph of %s is not its steps", expr)
			}
		}
	}
}

// A hundred requests come in each second, and thirty in all are slow, just before the preferred half ends. The counters come from
// the same scrapes, so a wrong clock puts their rates off alike. A fix of that must keep the share of slow requests.
func TestAPairsWrongClockCancelsInARatioOfRates(t *testing.T) {
	all := func(at float64) float64 { return 100 * risingCounter(at) }
	fast := func(at float64) float64 { return all(at) - 30*min(1, math.Floor(at/295)) }
	for _, skew := range []float64{-1.5, 1.5} {
		p := newPairedNode(t)
		h := rollingRestart{scrapes: map[string][]float64{p.preferred: scrapeTimes(15, 0, 300), p.other: scrapeTimes(15, 4, 900)}, skew: skew}
		p.sendCounter(h, "all", "h", all)
		p.sendCounter(h, "fast", "h", fast)
		for _, expr := range []string{`1 - rate(fast[1m]) / rate(all[1m])`, `1 - histogram_count(rate(fast_native[1m])) / histogram_count(rate(all_native[1m]))`} {
			// One server has 30 of 4,500. The pair's points may span up to an interval more.
			for _, point := range p.ruleValues(expr, 301, 340, 1)[0].Floats {
				assert.InDelta(t, 0.006, point.F, 0.001, "%s at %d, with a skew of %v", expr, point.T-epoch, skew)
			}
		}
	}
}

// The counter rises by 100 more at 301 s, just after the preferred half's last scrape and just before the other's first. In the
// second case that half's clock is so slow that the halves seem to overlap.
func TestAPairsBurstThatNeitherHalfHasSeenAloneIsNotTakenForAWrongClock(t *testing.T) {
	for _, skew := range []float64{0, -7} {
		p := newPairedNode(t)
		scrapes := map[string][]float64{p.preferred: scrapeTimes(15, 0, 300), p.other: scrapeTimes(15, 305, 900)}
		p.sendCounter(rollingRestart{scrapes: scrapes, skew: skew}, "n", "h", func(at float64) float64 { return risingCounter(at) + 100*min(1, math.Floor(at/301)) })
		for _, expr := range waysToIncrease("n", 60) {
			require.Greater(t, p.only(expr, 340), 160.0, "%s with a skew of %v", expr, skew)
		}
	}
}

// Either half alone has a rate of exactly 1, also for the counter whose steps are uneven. The pair's is off by the error
// of the other half's clock, over one server's span, and only while the window has the change of half.
func TestAWrongClockPutsAPairsRateOffOnlyAcrossAChangeOfHalf(t *testing.T) {
	uneven := func(at float64) float64 { return risingCounter(at) + 2*math.Sin(2*math.Pi*at/45) }
	for name, c := range map[string]struct {
		preferred, other []float64
		valueAt          func(float64) float64
		// A wider window also has other steps of the uneven counter.
		unevenness float64
	}{
		"the halves do not overlap": {scrapeTimes(15, 0, 300), scrapeTimes(15, 305.5, 900), risingCounter, 0},
		"the preferred half ends":   {scrapeTimes(15, 0, 300), scrapeTimes(15, 5.5, 900), risingCounter, 0},
		"the preferred half begins": {scrapeTimes(15, 300, 900), scrapeTimes(15, 5.5, 900), risingCounter, 0},
		"the steps are uneven":      {scrapeTimes(15, 0, 300), scrapeTimes(15, 5.5, 900), uneven, 1.5},
	} {
		p := newPairedNode(t)
		p.sendCounter(rollingRestart{scrapes: map[string][]float64{p.preferred: c.preferred, p.other: c.other}, skew: -1.5}, "n", "h", c.valueAt)
		for _, point := range p.ruleValues(`rate(n[1m])`, 120, 600, 1)[0].Floats {
			mostError := 1e-6
			if point.T >= afterEpoch(315) && point.T < afterEpoch(360) {
				mostError = (1.5 + c.unevenness) / 45
			}
			assert.InDelta(t, 1, point.F, mostError, "at %d if %s", point.T-epoch, name)
		}
	}
}

// The other half's clock is a minute slow, which is a fifth of the interval. Either half alone has a rate of exactly 1.
func TestAPairsRateOverAnHourIsOffByNoMoreThanItsClocksDiffer(t *testing.T) {
	p := newPairedNode(t)
	scrapes := map[string][]float64{p.preferred: scrapeTimes(300, 0, 6000), p.other: scrapeTimes(300, 160, 12_000)}
	p.sendCounter(rollingRestart{scrapes: scrapes, skew: -60}, "n", "h", risingCounter)
	require.InDelta(t, 0, p.only(`max_over_time(abs(rate(n[1h]) - 1)[2h:20s])`, 11_400), 60.0/3300, "the largest error")
}

// The other half's clock is 7 s ahead, and the burst comes between its last scrape and the preferred half's first. Each
// half's value never changes, as if each had a counter of its own, so the burst is shown for less time, by up to that error at each end.
func TestAWrongClockShortensABurstByTwiceItsErrorAtMost(t *testing.T) {
	p := newPairedNode(t)
	scrapes := map[string][]float64{p.preferred: scrapeTimes(15, 302, 900), p.other: scrapeTimes(15, 0, 300)}
	burst := func(at float64) float64 { return 1e6 + 100*min(1, math.Floor(at/301)) }
	p.sendCounter(rollingRestart{scrapes: scrapes, skew: 7}, "n", "h", burst)
	for _, window := range []int{30, 60, 300} {
		seconds := len(p.graph(fmt.Sprintf(`increase(n[%ds]) > 0`, window), 200.5, 800, 1))
		require.GreaterOrEqual(t, seconds, window-15-2*7, "the seconds of the burst over %d", window)
	}
}

// If both halves miss a scrape at about the same time, nobody has scraped for over an interval. PromQL then dips, and stretches a
// burst, as it does for one server that has missed a scrape.
func TestAPairWhoseHalvesBothMissAScrapeIsNoWorseThanOneServerThatDoes(t *testing.T) {
	requireNoWorseThanOneServerThatMissesAScrape(t, 0)
}

func TestAPairWhoseHalvesBothMissAScrapeIsNoWorseThoughItsClocksDiffer(t *testing.T) {
	requireNoWorseThanOneServerThatMissesAScrape(t, 7)
}

func requireNoWorseThanOneServerThatMissesAScrape(t *testing.T, mostSkew float64) {
	p := newPairedNode(t)
	r := rand.New(rand.NewPCG(19, 20))
	missingOne := func(offset float64, missed int) []float64 {
		return slices.Delete(scrapeTimes(15, offset, 900), missed, missed+1)
	}
	for host := range 100 {
		burstAt := 200 + 4*float64(host)
		burst := func(at float64) float64 { return 1e6 + 100*min(1, math.Floor(at/burstAt)) }
		pair := rollingRestart{scrapes: map[string][]float64{p.preferred: missingOne(0, 26), p.other: missingOne(float64(r.IntN(15)), 25+r.IntN(3))}, skew: float64(r.IntN(15)-7) * mostSkew / 7}
		for name, h := range map[string]rollingRestart{"pair": pair, "alone": {scrapes: map[string][]float64{p.preferred: pair.scrapes[p.preferred]}}} {
			p.sendCounter(h, "even_"+name, fmt.Sprint(host), risingCounter)
			p.sendCounter(h, "burst_"+name, fmt.Sprint(host), burst)
		}
	}
	for _, expr := range []string{`-min(min_over_time(rate(even_%s[1m])[8m:1s]))`, `max(max_over_time(increase(burst_%s[3m])[8m:1s]))`} {
		require.LessOrEqual(t, p.only(fmt.Sprintf(expr, "pair"), 750), p.only(fmt.Sprintf(expr, "alone"), 750)+1e-6, expr)
	}
}

func TestAPairStretchesABurstOverAnHourNoMoreThanOneServerDoes(t *testing.T) {
	burst := func(at float64) float64 { return 1e6 + 100*min(1, math.Floor(at/5800)) }
	p := newPairedNode(t)
	p.send("n", "h", p.preferred, burst, scrapeTimes(300, 0, 6000)...)
	p.send("n", "h", p.other, burst, scrapeTimes(300, 80, 12_000)...)
	p.send("alone", "h", p.other, burst, scrapeTimes(300, 80, 12_000)...)
	highest := func(metric string) float64 { return p.at(`max_over_time(increase(`+metric+`[1h])[1h:20s])`, 9600)[0] }
	require.InDelta(t, highest("alone"), highest("n"), 1, "the highest increase")
}

// Each half has a counter of its own. The preferred one misses a scrape just as the other goes.
func TestAPairsRateDoesNotLeapToTheOtherHalfsCounterForOneScrape(t *testing.T) {
	p := newPairedNode(t)
	p.send("n", "h", p.preferred, risingCounter, append(scrapeTimes(15, 0, 300), scrapeTimes(15, 330, 900)...)...)
	p.send("n", "h", p.other, func(at float64) float64 { return at }, scrapeTimes(15, 8, 308)...)
	p.send("n", "both miss some", p.preferred, risingCounter, slices.Concat(scrapeTimes(15, 0, 240), []float64{300}, scrapeTimes(15, 330, 900))...)
	p.send("n", "both miss some", p.other, func(at float64) float64 { return 2e6 + at },
		slices.Concat(scrapeTimes(15, 13.5, 253.5), []float64{298.5, 313.5}, scrapeTimes(15, 343.5, 900))...)
	for _, window := range []string{"30s", "1m", "5m"} {
		require.InDelta(t, 1, p.only(`max(max_over_time(rate(n[`+window+`])[8m:1s]))`, 700), 0.01, window)
	}
}

// The other half's clock is 6 s ahead, so its point at 304 s is from before the burst, and the preferred half's at 300
// s from after it. One server shows a burst for 45 s. A pair may lose the clock's error.
func TestAPairShowsABurstForLongEnoughThoughItsClocksDiffer(t *testing.T) {
	burst := func(at float64) float64 { return 1e6 + 100*min(1, math.Floor(at/299)) }
	for name, c := range map[string]struct{ preferredFrom, otherUntil float64 }{"the preferred half comes": {300, 900}, "the other goes": {285, 298}} {
		p := newPairedNode(t)
		scrapes := map[string][]float64{p.preferred: scrapeTimes(15, c.preferredFrom, 900), p.other: scrapeTimes(15, 13, c.otherUntil)}
		p.sendCounter(rollingRestart{scrapes: scrapes, skew: 6}, "n", "h", burst)
		for _, expr := range waysToIncrease("n", 60) {
			seconds := len(p.graph(expr+" > 0", 200.5, 500, 1))
			require.GreaterOrEqual(t, seconds, 45-6, "%s: %s", name, expr)
			require.LessOrEqual(t, seconds, 60, "%s: %s", name, expr)
		}
	}
}

// The other half's first point is the oldest that is kept, and the counter has risen by 100 since the preferred half's last.
func TestAPairsRateIsNotLedInByAnExpiredPoint(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		p := newPairedNode(t)
		cutoff := float64(time.Now().AddDate(0, 0, -1).UnixMilli()-epoch) / 1000
		p.send("n", "h", p.preferred, func(float64) float64 { return 1000 }, scrapeTimes(15, cutoff-305, cutoff-5)...)
		p.send("n", "h", p.other, func(float64) float64 { return 1100 }, scrapeTimes(15, cutoff+5, cutoff+305)...)
		p.Advance(time.Now().UnixMilli())
		p.AddTenant("t", func(s *tenant.Settings) { s.RetentionDays = 1 })
		p.Nodes[0].SyncCatalog()
		require.Empty(t, p.at(`n`, cutoff))
		require.Empty(t, p.graph(`increase(n[30s]) > 0`, cutoff, cutoff+60, 1))
	})
}

// The preferred half's clock is 6 s slow, and the other half begins as it ends. At 317 s, the points are those of one
// server that has died, which has no rate over two intervals either.
func TestAPairHasOneServersRateBeforeTheOtherHalfsFirstPoint(t *testing.T) {
	p := newPairedNode(t)
	p.send("n", "h", p.preferred, func(at float64) float64 { return risingCounter(at + 6) }, scrapeTimes(15, 0, 300)...)
	for range 2 {
		require.Empty(t, p.at(`rate(n[30s])`, 317))
		require.InDelta(t, (300-257+7.5)/60, p.only(`rate(n[1m])`, 317), 1e-9)
		p.send("n", "h", p.other, risingCounter, scrapeTimes(15, 320, 600)...)
	}
}

// secondsOfABurst is for how long an increase over some seconds has a burst, if the preferred half ends at 300 s.
func secondsOfABurst(t *testing.T, window int, burstAt float64, other []float64) int {
	burst := func(at float64) float64 { return 1e6 + 100*min(1, math.Floor(at/burstAt)) }
	p := newPairedNode(t)
	p.send("n", "h", p.preferred, burst, scrapeTimes(15, 0, 300)...)
	p.send("n", "h", p.other, burst, other...)
	return len(p.graph(fmt.Sprintf(`increase(n[%ds]) > 0`, window), 200.5, 500, 1))
}

// The other half begins 3 s after the preferred one's last scrape. A rule that is evaluated every 15 s must not miss the burst.
func TestAPairShowsABurstBetweenTwoCloseScrapesForAnInterval(t *testing.T) {
	require.GreaterOrEqual(t, secondsOfABurst(t, 45, 302, scrapeTimes(15, 303, 900)), 15, "the seconds of the burst")
}

// One half's last point and the other's first are a minute apart. One server has a burst for 55 minutes.
func TestAPairShowsABurstBetweenTwoCloseScrapesOverAnHourToWithinAnInterval(t *testing.T) {
	for burstAt, scrapes := range map[float64][2][]float64{
		6030: {scrapeTimes(300, 0, 6000), scrapeTimes(300, 6060, 12_000)},
		5970: {scrapeTimes(300, 6000, 12_000), scrapeTimes(300, 240, 5940)},
	} {
		p := newPairedNode(t)
		h := rollingRestart{scrapes: map[string][]float64{p.preferred: scrapes[0], p.other: scrapes[1]}}
		p.sendCounter(h, "n", "h", func(at float64) float64 { return 1e6 + 100*min(1, math.Floor(at/burstAt)) })
		for _, expr := range waysToIncrease("n", 3600) {
			require.InDelta(t, 55, len(p.graph(expr+" > 0", 5010, 11_010, 60)), 5,
				"the minutes for which %s has the burst at %v", expr, burstAt)
		}
	}
}

// Each counter rises once, and one does so in every second. A fix of how high or for how long a pair shows one burst must not
// put their sum off, which is 1 for either half alone.
func TestTheSumOfAPairsBurstsIsEvenAcrossAChangeOfHalf(t *testing.T) {
	for _, offset := range []float64{4, 11} {
		p := newPairedNode(t)
		for burstAt := 200.5; burstAt < 400; burstAt++ {
			burst := func(at float64) float64 { return 1e6 + min(1, math.Floor(at/burstAt)) }
			p.send("n", fmt.Sprint(burstAt), p.preferred, burst, scrapeTimes(15, 0, 300)...)
			p.send("n", fmt.Sprint(burstAt), p.other, burst, scrapeTimes(15, offset, 900)...)
		}
		for _, expr := range []string{`sum(rate(n[30s]))`, `sum(rate(n[1m]))`} {
			for _, point := range p.ruleValues(expr, 290, 380, 1)[0].Floats {
				require.InDelta(t, 1, point.F, 1e-6, "%s at %d, with an offset of %v", expr, point.T-epoch, offset)
			}
		}
	}
}

// The other half's clock is 5 s slow, so its point at 298 s has a burst that the preferred half's first, at 300 s, lacks.
func TestAPairShowsABurstNoLongerThanItsWindowThoughAClockIsBehind(t *testing.T) {
	p := newPairedNode(t)
	scrapes := map[string][]float64{p.preferred: scrapeTimes(15, 300, 900), p.other: scrapeTimes(15, 3, 900)}
	p.sendCounter(rollingRestart{scrapes: scrapes, skew: -5}, "n", "h", func(at float64) float64 { return 1e6 + 100*min(1, math.Floor(at/302)) })
	require.LessOrEqual(t, len(p.graph(`increase(n[1m]) > 0`, 254, 404, 15)), 4, "the evaluations with the burst")
}

// One server has a burst for 45 s, and a pair for up to 4 s more, by which its halves' scrapes are apart.
func TestAPairShowsABurstLongerThanOneServerOnlyByItsHalvesOffset(t *testing.T) {
	longest := 0
	for _, burstAt := range []float64{295, 302} {
		longest = max(longest, secondsOfABurst(t, 60, burstAt, scrapeTimes(15, 4, 900)))
	}
	require.LessOrEqual(t, longest, 45+4, "the seconds of the burst")
}

// One half's points need 4 MiB, and both would need 8.
func TestARemoteReadTakesNoMoreMemoryAtAChangeOfHalf(t *testing.T) {
	p := newPairedNode(t)
	p.Cluster = querytest.New(t, querytest.Config{Nodes: 1, Partitions: 16, Memory: 7 << 20})
	p.AddTenant("t", func(s *tenant.Settings) { s.Partitions = 2 })
	for host := range 50 {
		p.send("n", fmt.Sprint(host), p.preferred, risingCounter, scrapeTimes(1, 0, 1700)...)
		p.send("n", fmt.Sprint(host), p.other, risingCounter, scrapeTimes(1, 0.3, 1800)...)
	}
	selectors, err := query.ParseSelectors([]string{"n"})
	require.NoError(t, err)
	all := []query.Selection{{Matchers: selectors[0], MinT: epoch, MaxT: afterEpoch(1800)}}
	_, err = p.Nodes[0].Points(t.Context(), "t", all, query.Options{}, func(_ context.Context, selected [][]storage.Series, _ func(int64) error) error {
		assert.Len(t, selected[0], 50)
		return nil
	})
	require.NoError(t, err)
}

// The selector meets a native histogram, so the nodes cannot take the rate for the engine.
func TestTheEngineChoosesAHalfWhereverAQueryTakesARate(t *testing.T) {
	for _, resharded := range []bool{false, true} {
		p := newPairedNode(t)
		if resharded {
			p.Reshard("t", tenant.Span{From: afterEpoch(310), ShardSize: 16})
		}
		p.send("n", "h", p.preferred, risingCounter, scrapeTimes(15, 0, 300)...)
		p.send("n", "h", p.other, risingCounter, scrapeTimes(15, 4, 900)...)
		p.sendHistograms("wait", "other", "a", 300)
		for _, expr := range []string{
			`increase(%s) / 30`, `delta(%s) / 30`, `abs(-(rate(%s)))`, `min_over_time(min_over_time(rate(%s)[10s:1s])[20s:5s])`,
			`n * 0 + on (host) rate(%s)`, `vector(scalar(rate(%s)))`, `topk(scalar(round(rate(%s))), vector(1))`,
			fmt.Sprintf(`rate(%%s @ %d)`, afterEpoch(317)/1000),
		} {
			expr = fmt.Sprintf(expr, `{__name__=~"n|wait"}[30s]`)
			require.InDelta(t, 1, p.only(expr, 317), 1e-6, "%s, resharded: %v", expr, resharded)
		}
	}
}

// The other half's clock is 3 s ahead, so its point at 301 s is from before the burst, and the preferred half's at 300 s from
// after it. The burst must leave the window when the first of those does.
func TestAPairDoesNotShowABurstAgainForAClockThatIsAhead(t *testing.T) {
	burst := func(at float64) float64 { return 1e6 + 100*min(1, math.Floor(at/299)) }
	for name, scrapes := range map[string][2][]float64{
		"the preferred half ends": {scrapeTimes(15, 0, 300), scrapeTimes(15, 13, 900)},
		"a rolling restart":       {append(scrapeTimes(15, 0, 300), scrapeTimes(15, 330, 900)...), scrapeTimes(15, 13, 328)},
	} {
		p := newPairedNode(t)
		p.sendCounter(rollingRestart{scrapes: map[string][]float64{p.preferred: scrapes[0], p.other: scrapes[1]}, skew: 3}, "n", "h", burst)
		for _, expr := range waysToIncrease("n", 60) {
			shown := p.ruleValues(expr+" > 0", 200.5, 500, 1)[0].Floats
			assert.GreaterOrEqual(t, len(shown), 45-3, "%s: %s", name, expr)
			assert.Less(t, shown[len(shown)-1].T, afterEpoch(301+60), "%s: %s", name, expr)
		}
	}
}

// One server's points span 15 s of a window of 30 s, so it doubles a burst. The pair's span 26 s at the only evaluation that has it.
func TestAPairShowsABurstAsHighAsOneServerDoes(t *testing.T) {
	burst := func(at float64) float64 { return 1e6 + 100*min(1, math.Floor(at/298)) }
	p := newPairedNode(t)
	p.send("n", "h", p.preferred, burst, scrapeTimes(15, 0, 300)...)
	p.send("n", "h", p.other, burst, scrapeTimes(15, 11, 900)...)
	require.NotEmpty(t, p.graph(`increase(n[30s]) > 150`, 252, 402, 15), "the highest increase")
}

// G430: the clocks put 17 s between the last scrape of one half and the first of the other.
func TestAShortRateReachesBackToTheHalfThatHasJustGone(t *testing.T) {
	p := newPairedNode(t)
	p.send("n", "a", p.other, risingCounter, scrapeTimes(15, 0, 300)...)
	p.send("n", "a", p.preferred, risingCounter, scrapeTimes(15, 317, 600)...)
	require.InDelta(t, 1, p.only("rate(n[30s])", 331), 1e-6)
}
