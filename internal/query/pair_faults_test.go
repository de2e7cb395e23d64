package query_test

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/query/querytest"
	"github.com/harborlight/tidemark/internal/shard"
	"github.com/harborlight/tidemark/internal/tenant"
)

// pairedNode is one node, whose tenant is written to by a pair. Times are in seconds after the epoch.
type pairedNode struct {
	// watermark, unless it is 0, is the one at which send's points arrive.
	watermark int64
	*querytest.Cluster
	t                *testing.T
	preferred, other string
}

func newPairedNode(t *testing.T) pairedNode {
	p := pairedNode{Cluster: querytest.New(t, querytest.Config{Nodes: 1, Partitions: 16}), t: t, preferred: "a", other: "b"}
	p.AddTenant("t", func(s *tenant.Settings) { s.Partitions = 2 })
	rank := func(half string) uint64 {
		return model.NewHasher(1, "t").ID(model.FromStrings("__name__", "n", model.HalfLabel, half)).Rank()
	}
	if rank("b") < rank("a") {
		p.preferred, p.other = "b", "a"
	}
	return p
}

func afterEpoch(seconds float64) int64 { return epoch + int64(math.Round(seconds*1000)) }

// send writes points whose values come from a function of their times.
func (p pairedNode) send(metric, host, half string, valueAt func(float64) float64, times ...float64) {
	s := model.Series{Labels: model.FromStrings("__name__", metric, "host", host, model.HalfLabel, half)}
	for _, at := range times {
		s.Points = append(s.Points, model.Point{T: afterEpoch(at), V: valueAt(at)})
	}
	p.WriteFrom(shard.Origin{Passed: p.watermark}, "t", s)
}

func scrapeTimes(interval, from, to float64) (times []float64) {
	for at := from; at <= to; at += interval {
		times = append(times, at)
	}
	return times
}

func risingCounter(at float64) float64 { return 1e6 + at }
func staleMarker(float64) float64      { return math.Float64frombits(value.StaleNaN) }

// at returns the values of a complete answer.
func (p pairedNode) at(expr string, seconds float64) (values []float64) {
	a, err := p.Nodes[0].Instant(p.t.Context(), "t", expr, time.UnixMilli(afterEpoch(seconds)), query.Options{})
	require.NoError(p.t, err)
	require.True(p.t, a.Complete)
	for _, s := range a.Value.(promql.Vector) {
		values = append(values, s.F)
	}
	return values
}

func TestAPairHidesNoMeasurementThatOnlyOneHalfHas(t *testing.T) {
	p := newPairedNode(t)
	// Each half saw a new series once, two and a half minutes apart.
	p.send("new", "h", p.preferred, risingCounter, 0)
	p.send("new", "h", p.other, risingCounter, 150)
	assert.Equal(t, []float64{risingCounter(150)}, p.at(`new`, 200), "a new series")

	// Both scraped every 15 s, and were silent for an hour. Then each saw the series once, four scrapes apart.
	p.send("back", "h", p.preferred, risingCounter, append(scrapeTimes(15, 0, 600), 4200)...)
	p.send("back", "h", p.other, risingCounter, append(scrapeTimes(15, 4, 604), 4264)...)
	assert.Equal(t, []float64{risingCounter(4264)}, p.at(`back`, 4300), "after a silence")

	// The target stamps its own points, so each time is a measurement.
	p.send("stamped", "h", p.preferred, risingCounter, 0, 16, 27, 45, 58)
	p.send("stamped", "h", p.other, risingCounter, 0, 16, 27, 45, 59)
	assert.Equal(t, []float64{6}, p.at(`count_over_time(stamped[5m])`, 60), "times that are close")
}

// A single server that scrapes every 30 s has a rate over a minute at every moment.
func TestAPairHasARateWhileItsPreferredHalfDies(t *testing.T) {
	for _, offset := range []float64{0, 0.5, 2, 13, 26, 29.5} {
		p := newPairedNode(t)
		p.send("n", "h", p.preferred, risingCounter, scrapeTimes(30, 0, 300)...)
		var without []float64
		// A rule is evaluated 15 s after the moment that it is about.
		for at := 280.5; at < 400; at++ {
			p.Advance(afterEpoch(at + 15))
			p.send("n", "h", p.other, risingCounter, scrapeTimes(30, offset, at+15)...)
			if len(p.at(`rate(n[1m])`, at)) == 0 {
				without = append(without, at)
			}
		}
		assert.Empty(t, without, "the other half scrapes %v s later, and there is no rate for %d s", offset, len(without))
	}
}

func TestAPairDoesNotPageForATargetThatOneHalfCanReach(t *testing.T) {
	p := newPairedNode(t)
	p.send("up", "h", p.preferred, func(at float64) float64 { return 1 - math.Floor(at/500) }, scrapeTimes(15, 0, 900)...)
	p.send("up", "h", p.other, func(float64) float64 { return 1 }, scrapeTimes(15, 4, 904)...)
	for _, at := range []float64{520, 700, 890} {
		assert.Empty(t, p.at(`up == 0`, at), "at %v", at)
	}
}

func TestAPairThatScrapesEveryFiveMinutesCountsOnce(t *testing.T) {
	p := newPairedNode(t)
	one := func(float64) float64 { return 1 }
	for host := range 100 {
		p.send("n", fmt.Sprint(host), p.preferred, one, scrapeTimes(300, 0, 10800)...)
		p.send("n", fmt.Sprint(host), p.other, one, scrapeTimes(300, 1+3*float64(host), 10800)...)
	}
	assert.InDelta(t, 100*12, p.at(`sum(sum_over_time(n[1h]))`, 7200)[0], 100)
}

func TestAPairThatScrapesEveryQuarterOfAnHourCountsOnce(t *testing.T) {
	p := newPairedNode(t)
	p.send("n", "h", p.preferred, risingCounter, scrapeTimes(900, 0, 36000)...)
	p.send("n", "h", p.other, risingCounter, scrapeTimes(900, 200, 36000)...)
	assert.InDelta(t, 16, p.at(`count_over_time(n[4h])`, 30000)[0], 1, "the points of four hours")
}

// The preferred half fails two scrapes in every six, and the other none.
func TestASlowPairPagesNobodyWhenOnlyOneHalfLosesTheTarget(t *testing.T) {
	for _, interval := range []float64{900, 1800} {
		p := newPairedNode(t)
		reached := func(at float64) float64 { return min(1, math.Floor(math.Mod(at/interval+4, 6)/2)) }
		for _, at := range scrapeTimes(interval, 0, 40*interval) {
			p.send("up", "h", p.preferred, reached, at)
			if reached(at) == 1 {
				p.send("n", "h", p.preferred, risingCounter, at)
			} else if reached(at-interval) == 1 {
				p.send("n", "h", p.preferred, staleMarker, at)
			}
		}
		other := scrapeTimes(interval, interval-200, 40*interval)
		p.send("up", "h", p.other, func(float64) float64 { return 1 }, other...)
		p.send("n", "h", p.other, risingCounter, other...)
		for _, expr := range []string{"up == 0", fmt.Sprintf("absent_over_time(up[%vs])", interval), "absent(n) and on() present_over_time(n[4m])"} {
			assert.Empty(t, p.graph(expr, 4*interval, 36*interval, 30), expr)
		}

		// Then each of them fails once.
		down := func(float64) float64 { return 0 }
		p.send("up", "h", p.other, down, 41*interval-200)
		p.send("up", "h", p.preferred, down, 41*interval)
		assert.Equal(t, []float64{0}, p.at("up", 41*interval), "neither reaches the target")
	}
}

func TestAPairThatScrapesEveryHourCountsOnce(t *testing.T) {
	for _, offset := range []float64{200, 1800, 3000} {
		p := newPairedNode(t)
		p.Reshard("t", tenant.Span{From: afterEpoch(37_000), ShardSize: 16})
		for host := range 10 {
			p.send("n", fmt.Sprint(host), p.preferred, risingCounter, scrapeTimes(3600, 0, 108_000)...)
			p.send("n", fmt.Sprint(host), p.other, risingCounter, scrapeTimes(3600, offset, 108_000)...)
		}
		assert.Equal(t, []float64{10 * 24}, p.at(`sum(count_over_time(n[1d]))`, 100_000), "the points of a day")
		for at := 36_050.0; at < 46_800; at += 600 {
			assert.Equal(t, []float64{10}, p.at(`sum(count_over_time(n[1h]))`, at), "the points of the hour until %v", at)
		}
	}
}

func TestAPairThatScrapesEveryTwoHoursCountsOnce(t *testing.T) {
	p := newPairedNode(t)
	p.send("n", "h", p.preferred, risingCounter, scrapeTimes(7200, 0, 108_000)...)
	p.send("n", "h", p.other, risingCounter, scrapeTimes(7200, 200, 108_000)...)
	assert.InDelta(t, 12, p.at(`count_over_time(n[1d])`, 100_000)[0], 1, "the points of a day")
}

func TestAPairCountsOnceThoughItsPreferredHalfOftenMissesAScrape(t *testing.T) {
	p := newPairedNode(t)
	p.send("n", "h", p.preferred, risingCounter, scrapeTimes(45, 0, 1800)...)
	p.send("n", "h", p.preferred, risingCounter, scrapeTimes(45, 15, 1800)...)
	p.send("n", "h", p.other, risingCounter, scrapeTimes(15, 4, 1800)...)
	assert.InDelta(t, 60, p.at(`count_over_time(n[15m])`, 1500)[0], 1, "the scrapes of a quarter of an hour")
}

func TestAPairCountsOnceThoughItsPreferredHalfMissesAScrapeEveryHalfHour(t *testing.T) {
	p := newPairedNode(t)
	for from := 0.0; from < 18_000; from += 1800 {
		p.send("n", "h", p.preferred, risingCounter, scrapeTimes(15, from, from+1770)...)
	}
	p.send("n", "h", p.other, risingCounter, scrapeTimes(15, 4, 18_000)...)
	assert.InDelta(t, 960, p.at(`count_over_time(n[4h])`, 17_000)[0], 1, "the scrapes of four hours")
}

// Both halves are healthy. The target is away for an hour, as a pod of a StatefulSet or a host that reboots may be.
func TestAPairsGraphAgreesWithItsRule(t *testing.T) {
	p := newPairedNode(t)
	for half, offset := range map[string]float64{p.preferred: 0, p.other: 9} {
		p.send("n", "h", half, risingCounter, append(scrapeTimes(15, offset, 600+offset), scrapeTimes(15, 4200+offset, 4500)...)...)
		p.send("n", "h", half, staleMarker, 615+offset)
	}
	p.Advance(afterEpoch(4515))
	const at = 612
	graph, err := p.Nodes[0].Range(t.Context(), "t", "n", time.UnixMilli(afterEpoch(at)), time.UnixMilli(afterEpoch(4500)), time.Minute, query.Options{})
	require.NoError(t, err)
	assert.Equal(t, p.at("n", at)[0], graph.Value.(promql.Matrix)[0].Floats[0].F)
}

// A partition that chose between the halves by itself would take the moment of a resharding for the end of both.
func TestAReshardingChangesNoAnswerAboutAPair(t *testing.T) {
	var resets, counts [2][]float64
	for i := range 2 {
		p := newPairedNode(t)
		if i == 1 {
			p.Reshard("t", tenant.Span{From: afterEpoch(599.5), ShardSize: 16})
		}
		for host := range 20 {
			// The other half's clock is 2 s slow, which is well within the half interval that is allowed.
			p.send("n", fmt.Sprint(host), p.preferred, risingCounter, scrapeTimes(15, 0, 900)...)
			p.send("n", fmt.Sprint(host), p.other, func(at float64) float64 { return risingCounter(at + 2) }, scrapeTimes(15, 14, 900)...)
			// Only the preferred half loses this target, just before the resharding.
			p.send("m", fmt.Sprint(host), p.preferred, risingCounter, scrapeTimes(15, 7, 577)...)
			p.send("m", fmt.Sprint(host), p.preferred, staleMarker, 592)
			p.send("m", fmt.Sprint(host), p.other, risingCounter, scrapeTimes(15, 14.9, 900)...)
		}
		resets[i] = p.at(`max(rate(n[5m]))`, 700)
		counts[i] = p.at(`min_over_time(count(m)[5m:1s])`, 700)
	}
	assert.InDelta(t, resets[0][0], resets[1][0], 0.1, "the rate of a counter that rises by one a second")
	assert.Equal(t, counts[0], counts[1], "the series that are there")
}

// A rolling restart: the preferred half is back for its scrape at 360 s, and the other is stopped just then.
// The other's clock is 1.5 s slow, or its scrapes take that much longer.
func TestAPairsCounterDoesNotResetInARollingRestart(t *testing.T) {
	p := newPairedNode(t)
	p.send("n", "h", p.preferred, risingCounter, append(scrapeTimes(15, 0, 285), scrapeTimes(15, 360, 900)...)...)
	p.send("n", "h", p.other, func(at float64) float64 { return risingCounter(at + 1.5) }, append(scrapeTimes(15, 14, 359), scrapeTimes(15, 479, 900)...)...)
	assert.InDelta(t, 1, p.at(`rate(n[5m])`, 600)[0], 0.1)
}

// The history is that of the test above. There is a rate over three intervals at every moment.
func TestAPairHasARateInARollingRestartThoughItsClocksDiffer(t *testing.T) {
	p := newPairedNode(t)
	p.send("n", "h", p.preferred, risingCounter, append(scrapeTimes(15, 0, 285), scrapeTimes(15, 360, 900)...)...)
	p.send("n", "h", p.other, func(at float64) float64 { return risingCounter(at + 1.5) }, append(scrapeTimes(15, 14, 359), scrapeTimes(15, 479, 900)...)...)
	assert.Empty(t, p.graph(`absent(rate(n[45s]))`, 60, 600, 0.5), "the moments without a rate")
}

// Both clocks are right, and the other half misses nothing. Either half alone has a rate of exactly 1 at every moment.
func TestAPairsRateDoesNotDipWhenTheOtherHalfTakesOver(t *testing.T) {
	p := newPairedNode(t)
	p.send("n", "h", p.preferred, risingCounter, scrapeTimes(15, 0, 300)...)
	p.send("n", "h", p.other, risingCounter, scrapeTimes(15, 4, 900)...)
	assert.InDelta(t, 1, p.at(`min_over_time(rate(n[1m])[8m:1s])`, 600)[0], 0.01, "the lowest rate over four intervals")
}

func TestAPairPagesForATargetThatNeitherHalfCanReach(t *testing.T) {
	p := newPairedNode(t)
	down := func(at float64) float64 { return 1 - math.Floor(at/500) }
	p.send("up", "both see it", p.preferred, down, scrapeTimes(15, 0, 900)...)
	p.send("up", "both see it", p.other, down, scrapeTimes(15, 4, 904)...)
	p.send("up", "the other is dead", p.preferred, down, scrapeTimes(15, 0, 900)...)
	p.send("up", "the other is dead", p.other, down, scrapeTimes(15, 4, 499)...)
	require.Empty(t, p.at(`up == 0`, 509))
	require.Len(t, p.at(`up == 0`, 514), 1, "both halves have failed a scrape")
	require.Len(t, p.at(`up == 0`, 525), 2)
}

func TestEveryPointOfAPairCanBeReadByNamingTheReplicaLabel(t *testing.T) {
	p := newPairedNode(t)
	p.send("n", "h", "a", risingCounter, scrapeTimes(15, 0, 60)...)
	p.send("n", "h", "b", risingCounter, scrapeTimes(15, 4, 49)...)
	// This was written while another label was the replica label.
	p.Write("t", model.Series{Labels: model.FromStrings("__name__", "n", "__replica__", "a", "host", "old"), Points: []model.Point{{T: afterEpoch(1)}}})
	require.Equal(t, []float64{4}, p.at(`count_over_time(n{__replica__="b"}[5m])`, 70))
	require.Equal(t, []float64{6, 4}, p.at(`sort_desc(sum by (__replica__) (count_over_time(n{__replica__=~".+"}[5m])))`, 70))
	require.Equal(t, []float64{5}, p.at(`count_over_time(n{__replica__=~".*", host="h"}[5m])`, 70), "this does not require the label")

	a, err := p.Nodes[0].Instant(t.Context(), "t", `n{__replica__="b"}[5m]`, time.UnixMilli(afterEpoch(70)), query.Options{})
	require.NoError(t, err)
	require.Equal(t, `{__name__="n", __replica__="b", host="h"}`, a.Value.(promql.Matrix)[0].Metric.String())
}

func TestASingleSenderGoesOnFromAPairAcrossAResharding(t *testing.T) {
	p := newPairedNode(t)
	p.Reshard("t", tenant.Span{From: afterEpoch(600), ShardSize: 16})
	for host := range 20 {
		p.send("n", fmt.Sprint(host), "a", risingCounter, scrapeTimes(15, 0, 300)...)
		p.send("n", fmt.Sprint(host), "", risingCounter, scrapeTimes(15, 315, 900)...)
	}
	require.Equal(t, []float64{20 * 61}, p.at(`sum(count_over_time(n[1h]))`, 900))
}

// A pair's halves are looked for an hour back, where these series are found too.
func TestSeriesThatEndedLongAgoTakeLittleOfAPairQuerysMemory(t *testing.T) {
	p := pairedNode{Cluster: querytest.New(t, querytest.Config{Nodes: 1, Partitions: 4, Memory: 1 << 20}), t: t}
	p.AddTenant("t", func(s *tenant.Settings) { s.Partitions = 2 })
	for host := range 3000 {
		p.send("n", fmt.Sprint(host), "a", risingCounter, 0)
	}
	p.send("n", "h", "a", risingCounter, scrapeTimes(15, 0, 2700)...)
	p.send("n", "h", "b", risingCounter, scrapeTimes(15, 4, 2700)...)
	assert.InDeltaSlice(t, []float64{1}, p.at(`sum(rate(n[5m]))`, 2700), 1e-6)
}

// A burst's series are too many to linger in memory, so the search for halves finds them on disk.
func TestABurstThatHasLeftMemoryTakesNoneOfALaterPairQuerys(t *testing.T) {
	p := pairedNode{Cluster: querytest.New(t, querytest.Config{Nodes: 1, Partitions: 4, Memory: 1 << 20}), t: t}
	p.AddTenant("t", func(s *tenant.Settings) { s.Partitions = 2 })
	for host := range 3000 {
		p.send("n", fmt.Sprintf("%0200d", host), "a", risingCounter, 0)
	}
	p.Forget(afterEpoch(2400))
	p.Snapshot()
	p.send("n", "h", "a", risingCounter, scrapeTimes(15, 0, 2700)...)
	p.send("n", "h", "b", risingCounter, scrapeTimes(15, 4, 2700)...)
	assert.InDeltaSlice(t, []float64{1}, p.at(`sum(rate(n[5m]))`, 2700), 1e-6)
}

// The slow half's last scrape is found only by the wider search, and only on disk.
func TestAHalfThatHasLeftMemoryStillExcusesItsPartner(t *testing.T) {
	p := newPairedNode(t)
	one, zero := func(float64) float64 { return 1 }, func(float64) float64 { return 0 }
	p.send("up", "h", p.other, one, 0, 1800, 3600)
	p.Advance(afterEpoch(4 * 3600))
	p.Forget(afterEpoch(4 * 3600))
	p.Snapshot()
	p.send("up", "h", p.preferred, one, 1500, 3300)
	p.send("up", "h", p.preferred, zero, 5100)
	assert.Empty(t, p.at(`up == 0`, 5110))
}
