package query_test

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/tenant"
)

// scrapesOfAHistory is how long a random history is.
const scrapesOfAHistory = 120

// sendHistory has each half of a pair scrape a healthy target, whose counter rises by one a second. Each half is once
// stopped or cut off from the target, but never while the other is. The preferred half's clock is right.
func (p pairedNode) sendHistory(r *rand.Rand, host string, interval, skew float64) {
	halves := []string{p.preferred, p.other}
	r.Shuffle(2, func(i, j int) { halves[i], halves[j] = halves[j], halves[i] })
	from := 10 + r.IntN(40)
	for _, half := range halves {
		to, isCutOff, offset := from+1+r.IntN(25), r.IntN(2) == 0, r.Float64()*interval
		wrong := map[string]float64{p.other: skew}[half]
		var reached, failed []float64
		for i := range scrapesOfAHistory {
			if at := offset + (float64(i)+r.Float64()/500)*interval; i < from || i >= to {
				reached = append(reached, at+wrong)
			} else if isCutOff {
				failed = append(failed, at+wrong)
			}
		}
		p.send("n", host, half, func(at float64) float64 { return risingCounter(at - wrong) }, reached...)
		p.send("n", host, half, staleMarker, failed[:min(len(failed), 1)]...)
		p.send("up", host, half, func(float64) float64 { return 1 }, reached...)
		p.send("up", host, half, func(float64) float64 { return 0 }, failed...)
		// In a rolling restart, the next goes as soon as this one has scraped again.
		from = to + 2 + r.IntN(2)*r.IntN(10)
	}
}

// graph returns the bits of each series' values, by its labels and their time.
func (p pairedNode) graph(expr string, from, to, step float64) map[string]uint64 {
	between := time.Duration(step*1000) * time.Millisecond
	a, err := p.Nodes[0].Range(p.t.Context(), "t", expr, time.UnixMilli(afterEpoch(from)), time.UnixMilli(afterEpoch(to)), between, query.Options{})
	require.NoError(p.t, err)
	values := map[string]uint64{}
	for _, s := range a.Value.(promql.Matrix) {
		for _, point := range s.Floats {
			values[fmt.Sprint(s.Metric, point.T)] = math.Float64bits(point.F)
		}
	}
	return values
}

func TestAPairIsNoWorseThanOneHealthyServer(t *testing.T) {
	const hosts = 25
	r := rand.New(rand.NewPCG(7, 8))
	for _, interval := range []float64{1, 15, 30, 60, 120, 300, 600} {
		for _, skewed := range []bool{false, true} {
			p := newPairedNode(t)
			for host := range hosts {
				skew := map[bool]float64{true: (r.Float64() - 0.5) * interval}[skewed]
				p.sendHistory(r, fmt.Sprint(host), interval, skew)
			}
			end := (scrapesOfAHistory - 2) * interval
			window := func(intervals float64) string { return fmt.Sprintf("[%dms]", int(intervals*interval*1000)) }
			never := func(expr string) {
				require.Empty(t, p.graph(expr, 5*interval, end, interval/8), "%s, at an interval of %v s, skewed: %t", expr, interval, skewed)
			}
			never("resets(n" + window(3) + ") > 0")
			never("irate(n" + window(3) + ") > 3.01")
			never("min_over_time(up" + window(3) + ") == 0")
			never(fmt.Sprintf("abs(count_over_time(n%s) - 50) > 2 and on () vector(time()) > %f", window(50), float64(afterEpoch(52*interval))/1000))
			never(fmt.Sprintf("(count(rate(n%s)) or vector(0)) != %d", window(3.01), hosts))
			if interval < 200 {
				never(fmt.Sprintf("(count(n) or vector(0)) != %d", hosts))
			}
		}
	}
}

// The preferred half misses scrapes at random, and fails at others, but is never whole for ten minutes.
func TestAPairIsNoWorseThanItsHalfThatMissesNothing(t *testing.T) {
	const hosts = 10
	r := rand.New(rand.NewPCG(11, 12))
	for _, interval := range []float64{1, 15, 30, 60, 120} {
		p := newPairedNode(t)
		p.Reshard("t", tenant.Span{From: afterEpoch(70 * interval), ShardSize: 16})
		for host := range hosts {
			var reached, failed []float64
			run := 0.0
			for _, at := range scrapeTimes(interval, r.Float64()*interval, scrapesOfAHistory*interval) {
				if run += interval; run <= 480 && r.IntN(2+host) > 0 {
					reached = append(reached, at)
				} else if run = 0; r.IntN(2) == 0 {
					failed = append(failed, at)
				}
			}
			whole := scrapeTimes(interval, r.Float64()*interval, scrapesOfAHistory*interval)
			p.send("n", fmt.Sprint(host), p.preferred, risingCounter, reached...)
			p.send("n", fmt.Sprint(host), p.preferred, staleMarker, failed...)
			p.send("n", fmt.Sprint(host), p.other, risingCounter, whole...)
			p.send("up", fmt.Sprint(host), p.preferred, func(float64) float64 { return 1 }, reached...)
			p.send("up", fmt.Sprint(host), p.preferred, func(float64) float64 { return 0 }, failed...)
			p.send("up", fmt.Sprint(host), p.other, func(float64) float64 { return 1 }, whole...)
		}
		for _, expr := range []string{"abs(count_over_time(n[%[1]vs]) - 50) > 1", "abs(sum_over_time(up[%[1]vs]) - 50) > 1", "n unless rate(n[%[2]vs])"} {
			expr = fmt.Sprintf(expr, 50*interval, 2*interval)
			require.Empty(t, p.graph(expr, 52*interval, 115*interval, interval/4), expr)
		}
	}
}

// sendDisorder has halves scrape at random, with no regard for each other.
func (p pairedNode) sendDisorder(r *rand.Rand, host string, interval float64, halves []string) {
	for _, half := range halves {
		var points, markers []float64
		at := r.Float64() * interval
		for range 8 {
			for range r.IntN(12) {
				points = append(points, at)
				at += interval
			}
			if r.IntN(2) == 0 {
				markers = append(markers, at)
			}
			at += interval * float64(1+r.IntN(12))
		}
		p.send("n", host, half, func(at float64) float64 { return at + r.Float64()*interval/2 }, points...)
		p.send("n", host, half, staleMarker, markers...)
		p.send("up", host, half, func(float64) float64 { return float64(min(1, r.IntN(3))) }, points...)
	}
}

func TestAnAnswerAboutAPairDependsNeitherOnTheRangeNorOnAResharding(t *testing.T) {
	for seed, interval := range []float64{1, 15, 30, 70, 120, 300, 600, 900} {
		var nodes [2]pairedNode
		for i := range nodes {
			nodes[i] = newPairedNode(t)
			if i == 1 {
				nodes[i].Reshard("t", tenant.Span{From: afterEpoch(40 * interval), ShardSize: 16})
			}
			r := rand.New(rand.NewPCG(9, uint64(seed)))
			for host := range 12 {
				nodes[i].sendDisorder(r, fmt.Sprint(host), interval, []string{nodes[i].preferred, nodes[i].other, ""}[:2+r.IntN(4)/3])
			}
			nodes[i].Advance(afterEpoch(1000 * interval))
		}
		graph := func(expr string) map[string]uint64 {
			whole := nodes[0].graph(expr, 0, 100*interval, interval)
			require.NotEmpty(t, whole)
			require.Equal(t, whole, nodes[1].graph(expr, 0, 100*interval, interval), "%s, every %v s", expr, interval)
			return whole
		}
		graph(fmt.Sprintf("mad_over_time(n[%vs])", 3*interval)) // This is left to Prometheus's engine.
		for _, expr := range []string{"up", fmt.Sprintf("sum_over_time(n[%vs])", interval), "n"} {
			whole := graph(expr)
			steps := map[string]uint64{}
			for step := range 101 {
				at := float64(step) * interval
				maps.Copy(steps, nodes[step%2].graph(expr, at, at, interval))
			}
			require.Equal(t, whole, steps, "%s, every %v s", expr, interval)
		}
	}
}

// requireSameInAnyRange compares a graph of some disorderly senders with its steps, each of which is asked for by itself.
func requireSameInAnyRange(t *testing.T, senders int) {
	const interval, last = 600, 120
	var halves []string
	for i := range senders {
		halves = append(halves, fmt.Sprint("pod-", i))
	}
	p := newPairedNode(t)
	r := rand.New(rand.NewPCG(9, 10))
	for host := range 40 {
		p.sendDisorder(r, fmt.Sprint(host), interval, halves)
	}
	p.Advance(afterEpoch(1000 * interval))
	for _, expr := range []string{"up", "sum_over_time(n[10m])"} {
		steps := map[string]uint64{}
		for step := range last + 1 {
			maps.Copy(steps, p.graph(expr, float64(step*interval), float64(step*interval), interval))
		}
		require.True(t, maps.Equal(p.graph(expr, 0, last*interval, interval), steps), "the graph of %s is not its steps, with %d senders", expr, senders)
	}
}

// The replica label may be a pod's name, so that each restart adds a sender.
func TestAnAnswerAboutSeveralSendersDoesNotDependOnTheRange(t *testing.T) {
	for _, senders := range []int{4, 6, 8} {
		requireSameInAnyRange(t, senders)
	}
}

func TestAnAnswerAboutADozenSendersDoesNotDependOnTheRange(t *testing.T) {
	requireSameInAnyRange(t, 12)
}
