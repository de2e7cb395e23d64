package query_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func scrapesBut(offset, from, until float64) []float64 {
	return slices.DeleteFunc(scrapeTimes(15, offset, 1800), func(at float64) bool { return from <= at && at < until })
}

// requireWholeCounts has one half away from 960 s to 1,020 s. The other goes away at some time, so neither is whole.
func requireWholeCounts(t *testing.T, secondGoesAt float64) {
	for _, halves := range [][2]string{{"a", "b"}, {"b", "a"}} {
		p := newPairedNode(t)
		p.send("x", "h", halves[0], risingCounter, scrapesBut(0, 960, 1020)...)
		p.send("x", "h", halves[1], risingCounter, scrapesBut(1, secondGoesAt, secondGoesAt+60)...)
		counts := p.graph("count_over_time(x[10m])", secondGoesAt+1.5, secondGoesAt+14.5, 1)
		require.NotEmpty(t, counts)
		for step, count := range counts {
			assert.InDelta(t, 40, math.Float64frombits(count), 0, "the count is short at %s", step)
		}
	}
}

func TestACountStaysWholeAsTheSecondHalfRestarts(t *testing.T) { requireWholeCounts(t, 1200) }

func TestACountStaysWholeAsOneHalfGoesJustAsTheOtherReturns(t *testing.T) {
	requireWholeCounts(t, 1020)
}

// Both halves miss one scrape, and the preferred one has been overdue for longer.
func TestARateIsNoLowerThanTheFurthestHalfsWhileBothAreOverdue(t *testing.T) {
	p := newPairedNode(t)
	p.send("x", "h", p.preferred, risingCounter, scrapesBut(0, 900, 915)...)
	p.send("x", "h", p.other, risingCounter, scrapesBut(5, 900, 915)...)
	furthest, got := p.graph(`sum(rate(x{__replica__="`+p.other+`"}[1m]))`, 908, 910, 1), p.graph("sum(rate(x[1m]))", 908, 910, 1)
	require.Len(t, furthest, 3)
	for step, least := range furthest {
		assert.GreaterOrEqual(t, math.Float64frombits(got[step]), math.Float64frombits(least)-1e-9, "the rate is too low at %s", step)
	}
}

// A server that comes back under a new name has another offset, so a window begins and ends in different halves.
func TestAJoinedWindowHasAsManyPointsAsOneServers(t *testing.T) {
	p, r := newPairedNode(t), rand.New(rand.NewPCG(511, uint64(*pairSeeds)))
	for host := range 60 {
		from := 0.0
		for turn, half := range r.Perm(3) {
			until := []float64{400, 700, 1400}[turn] + 200*r.Float64()
			p.send("x", fmt.Sprint(host), fmt.Sprint(half), func(float64) float64 { return 1 }, scrapeTimes(15, from, until)...)
			from = math.Round(1000*(until-45-15*r.Float64())) / 1000
		}
	}
	for _, expr := range []string{"count_over_time(x[5m]) != 20", "sum_over_time(x[10m]) != 40", "+sort(count_over_time(x[5m])) != 20"} {
		require.Zero(t, len(p.graph(expr, 600, 1400, 7)), expr)
	}
}
