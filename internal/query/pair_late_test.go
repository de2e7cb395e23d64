package query_test

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/shard"
	"github.com/harborlight/tidemark/internal/tenant"
)

// These are in seconds. Rules run at every lateStep, so that a history shows several rules that run once in each interval.
const (
	lateInterval, lateStep = 15, 3
	lateFrom, lateUntil    = 330, 1290
)

// A lateHistory is a pair whose counter rises once. Each half has the moments of its scrapes, and the watermark as each arrived.
type lateHistory struct {
	burst            float64
	scrapes, arrives [2][]float64
}

// newLateHistory has some halves be late in turn, 0 being the preferred. Each is stuck and then works off its backlog,
// and the burst comes near the beginning or the end of that.
func newLateHistory(r *rand.Rand, turns []int) (h lateHistory) {
	for half := range h.scrapes {
		h.scrapes[half] = scrapeTimes(lateInterval, float64(r.IntN(1000*lateInterval))/1000, lateUntil)
		for _, at := range h.scrapes[half] {
			h.arrives[half] = append(h.arrives[half], at-1)
		}
	}
	from := 400 + r.Float64()*lateInterval
	moments := []float64{from}
	for _, half := range turns {
		back, speed := from+2+r.Float64()*r.Float64()*150, []float64{4, 1000}[r.IntN(2)]
		until := back + (back-from)/(speed-1)
		for i, at := range h.scrapes[half] {
			if from <= at && at < until {
				h.arrives[half][i] = back + (at-from)/speed
			}
		}
		moments = append(moments, from, until, until)
		from = until + lateInterval*(2+r.Float64()*2)
	}
	h.burst = moments[r.IntN(len(moments))] + (r.Float64()*4-3)*lateInterval
	return h
}

// deliver writes the points of a half that arrive between two watermarks, as floats and as native histograms.
func (p pairedNode) deliver(h lateHistory, half int, host, name string, from, until float64, tells bool) {
	for i, at := range h.scrapes[half] {
		if arrives := h.arrives[half][i]; from <= arrives && arrives < until {
			t, v := afterEpoch(at), 1e6+100*min(1, math.Floor(at/h.burst))
			native := &histogram.FloatHistogram{Count: v, ZeroCount: v}
			p.WriteFrom(shard.Origin{Passed: map[bool]int64{true: afterEpoch(arrives)}[tells]}, "t", model.Series{
				Labels: model.FromStrings("__name__", "n", "host", host, model.HalfLabel, name), Points: []model.Point{{T: t, V: v}},
			}, model.Series{
				Labels:     model.FromStrings("__name__", "native", "host", host, model.HalfLabel, name),
				Histograms: []model.Histogram{{T: t, Data: model.AppendHistogram(nil, native)}},
			})
		}
	}
}

// shownBursts has the values of each expression that are above 0, by host and time.
type shownBursts map[[2]string]map[int64]float64

func (s shownBursts) evaluate(p pairedNode, from, to float64) {
	for expr := range lateRules {
		for _, series := range p.ruleValues(expr+" > 0", from, to, lateStep) {
			key := [2]string{expr, series.Metric.Get("host")}
			if s[key] == nil {
				s[key] = map[int64]float64{}
			}
			for _, point := range series.Floats {
				s[key][point.T] = point.F
			}
		}
	}
}

// lateRules gives for how many intervals one server shows a burst.
var lateRules = map[string]int{
	"increase(n[30s])": 1, "increase(n[1m])": 3, "increase(n[5m])": 19, "changes(n[1m])": 3, "irate(n[2m])": 1,
	"histogram_count(increase(native[1m]))": 3,
}

// playLate evaluates the rules as the watermark moves, or only afterwards if they are behind.
func playLate(t *testing.T, histories []lateHistory, tells, areBehind, resharded bool) shownBursts {
	p, shown := newPairedNode(t), shownBursts{}
	if resharded {
		p.Reshard("t", tenant.Span{From: afterEpoch(450), ShardSize: 16})
	}
	for at, before := float64(lateFrom), math.Inf(-1); at <= lateUntil; at, before = at+lateStep, at {
		for host, h := range histories {
			for half, name := range []string{p.preferred, p.other} {
				p.deliver(h, half, fmt.Sprint(host), name, before, at, tells)
			}
		}
		if !areBehind {
			shown.evaluate(p, at, at)
		}
	}
	if areBehind {
		shown.evaluate(p, lateFrom, lateUntil)
	}
	return shown
}

// playAlone has one half be a healthy server.
func playAlone(t *testing.T, histories []lateHistory, half int) shownBursts {
	p, shown := newPairedNode(t), shownBursts{}
	for host, h := range histories {
		p.deliver(h, half, fmt.Sprint(host), "", math.Inf(-1), math.Inf(1), false)
	}
	shown.evaluate(p, lateFrom, lateUntil)
	return shown
}

// fires reports whether a rule that runs in each interval, at some phase, is true so many times in a row.
func fires(values map[int64]float64, phase float64, times int) bool {
	run := 0
	for at := lateFrom + phase; at <= lateUntil && run < times; at += lateInterval {
		if run++; values[afterEpoch(at)] == 0 {
			run = 0
		}
	}
	return run == times
}

// wrongPages counts the pages that both halves would send as healthy servers and the pair does not, and those that
// neither would and the pair does. The rules' `for` is none, the longest that fires for one server, or an interval more.
func wrongPages(shown shownBursts, alone [2]shownBursts) (pages struct{ Due, Lost, Undue, False int }) {
	for key := range alone[0] {
		for _, times := range slices.Compact([]int{1, lateRules[key[0]], lateRules[key[0]] + 1}) {
			for phase := 0.0; phase < lateInterval; phase += lateStep {
				a, b, got := fires(alone[0][key], phase, times), fires(alone[1][key], phase, times), fires(shown[key], phase, times)
				if a && b {
					pages.Due++
					pages.Lost += map[bool]int{false: 1}[got]
				} else if !a && !b {
					pages.Undue++
					pages.False += map[bool]int{true: 1}[got]
				}
			}
		}
	}
	return pages
}

// It compares with shards that are not told of the watermark.
func TestARuleLosesNoPageWhicheverHalfIsLate(t *testing.T) {
	for _, c := range []struct {
		name                 string
		turns                []int
		seed                 uint64
		areBehind, resharded bool
	}{
		{name: "the other", turns: []int{1}, seed: 1},
		{name: "the preferred", turns: []int{0}, seed: 2},
		{name: "resharded", turns: []int{0}, seed: 2, resharded: true},
		{name: "each in turn", turns: []int{0, 1, 0}, seed: 3},
		{name: "the rules too", turns: []int{0}, seed: 5, areBehind: true},
	} {
		t.Run(c.name, func(t *testing.T) {
			r, histories := rand.New(rand.NewPCG(515, c.seed)), make([]lateHistory, 12**pairSeeds)
			for i := range histories {
				histories[i] = newLateHistory(r, c.turns)
			}
			alone := [2]shownBursts{playAlone(t, histories, 0), playAlone(t, histories, 1)}
			require.Len(t, alone[0], len(histories)*len(lateRules))
			untold := wrongPages(playLate(t, histories, false, c.areBehind, false), alone)
			shown := playLate(t, histories, true, c.areBehind, c.resharded)
			pages := wrongPages(shown, alone)
			t.Logf("untold: %+v, told: %+v", untold, pages)
			require.Zero(t, pages.Lost)
			if !c.areBehind {
				require.Equal(t, untold.False, pages.False, "the false pages")
			}
			if !slices.Contains(c.turns, 0) {
				require.Equal(t, alone[0], shown, "the preferred half was on time")
			}
			for key := range alone[0] {
				require.LessOrEqual(t, len(shown[key]), len(alone[0][key])+lateInterval/lateStep, "the steps of %v", key)
				if key[0] != "irate(n[2m])" { // Its one step can be shorter than an interval at a takeover.
					highest := func(s shownBursts) float64 { return slices.Max(slices.Collect(maps.Values(s[key]))) }
					require.LessOrEqual(t, highest(shown), 1.021*max(highest(alone[0]), highest(alone[1])), "the highest of %v", key)
				}
			}
		})
	}
}

func TestAGraphHasThePreferredHalfsRateThoughThatWasLate(t *testing.T) {
	p := newPairedNode(t)
	uneven := func(at float64) float64 { return at * at }
	p.send("n", "h", p.other, uneven, scrapeTimes(15, 4, 600)...)
	p.watermark = afterEpoch(600)
	p.send("n", "h", p.preferred, uneven, scrapeTimes(15, 0, 600)...)
	p.send("alone", "h", p.preferred, uneven, scrapeTimes(15, 0, 600)...)
	require.Equal(t, p.graph("rate(alone[1m])", 100, 500, 1), p.graph("rate(n[1m])", 100, 500, 1))
}
