package pair

import (
	"context"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/shard/chunk"
)

var scale = flag.Int("pair.scale", 1, "multiplies the number of random histories")

const second = 1000

func pairOf(metric string, halves ...chunk.Points) *Pair {
	p := new(Pair)
	p.Reset(model.FromStrings(model.MetricName, metric))
	for _, half := range halves {
		p.Add().Add(&half, 0, half.Len())
	}
	return p
}

// read returns the pair as a shard reads it for a range.
func read(metric string, halves []chunk.Points, minT, maxT int64) (p *Pair) {
	for _, history := range []int64{History, LongHistory} {
		p = pairOf(metric)
		for _, half := range halves {
			p.Add().Add(&half, countBefore(half.T, minT-history), countUntil(half.T, maxT))
		}
		if !p.NeedsLongHistory(minT) {
			break
		}
	}
	return p
}

func rawOf(t *testing.T, p *Pair, minT, maxT int64) (points chunk.Points) {
	require.NoError(t, p.Raw(t.Context(), minT, maxT, &points))
	return points
}

func instantsOf(p *Pair, minT, maxT int64) (points chunk.Points) {
	p.Instants(minT, maxT, &points)
	return points
}

func windowOf(t *testing.T, p *Pair, minT, maxT int64, f Function) (points chunk.Points) {
	stretches, err := p.Window(t.Context(), minT, maxT, f)
	require.NoError(t, err)
	for _, s := range stretches {
		points.Add(s.Points, s.Lo, s.Hi)
	}
	return points
}

// parse reads halves of seconds, each with an x before it if it is a stale marker. A point's value is its half.
func parse(text string) (halves []chunk.Points) {
	for h, text := range strings.Split(text, "|") {
		var half chunk.Points
		for word := range strings.FieldsSeq(text) {
			number, stale := strings.CutPrefix(word, "x")
			seconds, _ := strconv.ParseFloat(number, 64)
			half.AddFloat(int64(seconds*second), map[bool]float64{false: float64(h), true: staleMarker()}[stale])
		}
		halves = append(halves, half)
	}
	return halves
}

func format(points chunk.Points) string {
	var words []string
	for i, t := range points.T {
		letter := 'x'
		if !value.IsStaleNaN(points.V[i]) {
			letter = 'a' + rune(points.V[i])
		}
		words = append(words, fmt.Sprintf("%c%v", letter, float64(t)/second))
	}
	return strings.Join(words, " ")
}

func TestARawReadIsOneWindow(t *testing.T) {
	for name, c := range map[string]struct{ halves, want string }{
		"both run":                           {"0 10 20 | 3 13 23", "a0 a10 a20"},
		"both run, the other one first":      {"7 17 27 | 0 10 20", "a7 a17 a27"},
		"both have the same timestamps":      {"0 10 20 | 0 10 20 30", "b0 b10 b20 b30"},
		"the same, but for some jitter":      {"0 10 20 | 29.99", "a0 a10 a20 b29.99"},
		"each has one point":                 {"0 | 7", "a0 b7"},
		"those would look like a reset":      {"7 | 0", "a7"},
		"the preferred one dies":             {"0 10 | 3 13 23 33", "b3 b13 b23 b33"},
		"the other one dies":                 {"0 10 20 30 | 3 13", "a0 a10 a20 a30"},
		"it misses one scrape":               {"0 10 30 40 | 3 13 23 33 43", "b3 b13 b23 b33 b43"},
		"it starts late":                     {"30 40 | 3 13 23 33 43", "b3 b13 b23 b33 b43"},
		"each dies in turn":                  {"0 10 40 50 60 | 3 13 23 33", "a0 a10 b23 b33 a40 a50 a60"},
		"both are away":                      {"0 10 90 100 | 3 13 93 103", "a0 a10 a90 a100"},
		"both are away, and each sends one":  {"0 5 10 15 35 | 0 5 10 15 40", "a0 a5 a10 a15 a35 b40"},
		"they are back for the same scrape":  {"0 5 10 15 35 | 1 6 11 16 36", "a0 a5 a10 a15 a35"},
		"the other scrapes more often":       {"0 20 40 | 3 13 23 33 43", "b3 b13 b23 b33 b43"},
		"an uneven series changes halves":    {"0 8 11 19 | 21", "a0 a8 a11 a19 b21"},
		"both have parts of an uneven one":   {"0 8 17 21 30 | 0 8 17 19 30", "a0 a8 a17 b19 a21 a30"},
		"it misses two scrapes, then one":    {"0 30 50 | 18 28", "a0 b18 b28 a50"},
		"both scrape unevenly":               {"0 11 19 31 | 3 14 22 35", "a0 a11 a19 a31"},
		"both scrape unevenly, side by side": {"0 11 19 30 | 0.5 10 21 29", "a0 a11 a19 a30"},
		"the other starts beside it":         {"0 10 20 30 | 37", "a0 a10 a20 a30"},
		"it loses the target":                {"0 10 x20 | 3 13 23 33", "b3 b13 b23 b33"},
		"the other loses the target":         {"0 10 20 30 | 3 13 x23", "a0 a10 a20 a30"},
		"the target goes":                    {"0 10 x20 | 3 13 x23", "a0 a10 x23"},
		"the target goes, at one timestamp":  {"0 10 x20 | 0 10 x20", "a0 a10 x20"},
		"the target goes and comes back":     {"0 10 x20 90 100 | 3 13 x23 93 103", "a0 a10 x23 a90 a100"},
		"it goes long after the other died":  {"50 60 x70 | 3 13", "b3 b13 a50 a60 x70"},
		"it goes just as the other dies":     {"0 10 x20 | 3 13", "a0 a10 x43"},
		"it is back before the other is due": {"0 10 x20 30 | 3 13", "a0 a10 a30"},
		"a third takes over from both":       {"0 10 | 13 23 | 26 36 46", "a0 a10 b23 c36 c46"},
	} {
		assert.Equal(t, c.want, format(rawOf(t, pairOf("n", parse(c.halves)...), math.MinInt64, math.MaxInt64)), name)
	}
}

func TestWhatAnInstantSelectorSees(t *testing.T) {
	for name, c := range map[string]struct{ halves, want string }{
		"both run":                       {"0 10 20 | 3 13 23", "a0 b3 a10 a20"},
		"the preferred one dies":         {"0 10 | 13 23 33", "a0 a10 b23 b33"},
		"it comes back":                  {"0 10 40 | 13 23 33 43", "a0 a10 b23 b33 a40"},
		"the other goes on at its times": {"0 10 | 19.99", "a0 a10 b19.99"},
		"it loses the target":            {"0 10 x20 | 13 23", "a0 a10 b23"},
		"the target goes":                {"0 10 x20 | 13 x23", "a0 a10 x23"},
		"the target stamps its points":   {"0 8 11 19 | 21", "a0 a8 a11 a19 b21"},
		"a takeover outlasts a lookback": {"0 240 | 100 340 580", "a0 b100 a240 b340 b580"},
	} {
		assert.Equal(t, c.want, format(instantsOf(pairOf("n", parse(c.halves)...), 0, math.MaxInt64)), name)
	}
}

// The oracle knows which scrapes were due.
func TestAWindowIsOneWholeHalfIfThereIsOne(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	for range 20_000 * *scale {
		interval := []int64{1000, 15_000, 300_000, 7_200_000}[r.IntN(4)]
		minT := 3*interval + r.Int64N(interval)
		maxT := minT + 2*interval - 1 + r.Int64N(interval*[]int64{1, 4, 40}[r.IntN(3)])
		halves := make([]chunk.Points, 2+r.IntN(3))
		var whole []chunk.Points
		for h := range halves {
			loss, missed := []float64{0, 0.03, 0.3}[r.IntN(3)], false
			for at := r.Int64N(interval); at <= maxT; at += interval {
				if at >= minT && r.Float64() < loss {
					missed = true
				} else {
					halves[h].AddFloat(at, float64(h))
				}
			}
			if !missed {
				whole = append(whole, instantsOf(pairOf("n", halves[h]), minT, maxT))
			}
		}
		got := windowOf(t, pairOf("n", halves...), minT, maxT, Function{})
		isGot := func(half chunk.Points) bool { return slices.Equal(half.T, got.T) && slices.Equal(half.V, got.V) }
		if len(whole) > 0 && !slices.ContainsFunc(whole, isGot) {
			t.Fatalf("from %d to %d, %v gave %v", minT, maxT, halves, got)
		}
		// The points of a new series are all shown, and no history tells it from one that is this slow.
		mayBeNew := interval > LongHistory && got.Len() <= len(halves)
		for i := 1; i < got.Len() && !mayBeNew; i++ {
			if got.T[i]-got.T[i-1] < interval/2 {
				t.Fatalf("from %d to %d, %v gave points that are too close: %v", minT, maxT, halves, got)
			}
		}
	}
}

// The second half's next scrape is due at 40.05 s, after the window.
func TestAHalfIsWholeThoughItScrapesJustAfterTheOther(t *testing.T) {
	p := pairOf("n", parse("0 10 20 40 | 0.05 10.05 20.05 30.05")...)
	require.Equal(t, "b20.05 b30.05", format(windowOf(t, p, 15*second, 40*second, Function{})))
}

// Halves without a scrape in common have the points of a target that stamps its own, whose newest the second has missed.
func TestHalvesThatHaveNeverOverlappedAreJoinedWithinTheirJitter(t *testing.T) {
	p := pairOf("n", parse("40 | 0.05 10.05 20.05 30.05")...)
	require.Equal(t, "b20.05 b30.05 a40", format(windowOf(t, p, 15*second, 40*second, Function{})))
}

// An exporter that stamps its own points, as cAdvisor does, gives both halves the same uneven times.
func TestNoPointOfAnUnevenSeriesIsHiddenWhicheverHalfSentIt(t *testing.T) {
	r := rand.New(rand.NewPCG(3, 4))
	for n := range 1000 * *scale {
		jitter := []int64{6000, 15}[n/500%2]
		var all []int64
		halves := make([]chunk.Points, 2)
		for spell := range 6 {
			healthy := r.IntN(2)
			// The other half has sent all of this spell, the start of it, or nothing.
			copies := r.IntN(3) * 4
			for i := range 8 {
				at := int64(spell*8+i)*7500 + r.Int64N(jitter)
				all = append(all, at)
				halves[healthy].AddFloat(at, 0)
				if i < copies {
					halves[1-healthy].AddFloat(at, 0)
				}
				p := pairOf("n", halves...)
				if last := all[max(len(all)-2, 0):]; !slices.Equal(last, rawOf(t, p, last[0], at).T) {
					t.Fatalf("a window of the last two points lacks one of them: %v", halves)
				}
				for _, got := range []chunk.Points{rawOf(t, p, 0, at), rawOf(t, p, 0, math.MaxInt64),
					instantsOf(p, 0, at)} {
					if !slices.Equal(all, got.T) {
						require.Equal(t, all, got.T, "the halves are %v", halves)
					}
				}
			}
		}
	}
}

// A server that is short of processor time scrapes late, but its pair must still count once.
func TestHalvesThatScrapeUnevenlyCountOnce(t *testing.T) {
	r := rand.New(rand.NewPCG(5, 6))
	for range 2000 * *scale {
		interval := []int64{second, 15 * second, 30 * second, 60 * second}[r.IntN(4)]
		halves := make([]chunk.Points, 2)
		for i := range halves {
			for at := r.Int64N(interval); at < 40*interval; at += interval {
				halves[i].AddFloat(at+r.Int64N(interval/10), 0)
			}
		}
		got := rawOf(t, pairOf("n", halves...), math.MinInt64, math.MaxInt64)
		require.InDelta(t, 40, got.Len(), 2, "there may be one more point at either end")
	}
}

// disorder returns halves that come and go at random. Some are steady, some miss many scrapes, and some are slower.
func disorder(r *rand.Rand, count int, shortest int64) []chunk.Points {
	halves := make([]chunk.Points, count)
	jitter := []int64{1, 1, shortest / 500, shortest / 2}[r.IntN(4)]
	isHealthy := r.IntN(4) == 0
	for i := range halves {
		interval := shortest * []int64{1, 1, 1, 2, 4}[r.IntN(5)]
		run := func() int { return r.IntN([]int{3, 12, 80}[i%3]) }
		if isHealthy {
			interval, run = shortest, func() int { return 200 }
		}
		longestGap := []int64{1, 12, 100}[r.IntN(3)]
		for at := r.Int64N(160) * shortest / 4; at < 200*shortest; at += interval * (1 + r.Int64N(longestGap)) {
			for range run() {
				halves[i].AddFloat(at+r.Int64N(jitter), float64(min(1, r.IntN(8))*int(at)))
				at += interval
			}
			if r.IntN(2) == 0 {
				halves[i].AddFloat(at, staleMarker())
			}
		}
	}
	r.Shuffle(count, func(i, j int) { halves[i], halves[j] = halves[j], halves[i] })
	return halves
}

// A rise is what a counter's rate takes from its points, besides their number.
type rise struct {
	from, until int64
	first, by   float64
}

func riseOf(points chunk.Points) rise {
	last := points.Len() - 1
	r := rise{points.T[0], points.T[last], points.V[0], points.V[last] - points.V[0]}
	for i, v := range points.V[1:] {
		if v < points.V[i] {
			r.by += points.V[i]
		}
	}
	return r
}

func TestAStepOfAGraphHasThePointsThatItWouldHaveAlone(t *testing.T) {
	r := rand.New(rand.NewPCG(7, 8))
	names := []string{"rate", "rate", "delta", "changes", "irate", "", "", ""}
	for range 100 * *scale {
		interval := []int64{1, 15, 30, 60, 70, 120, 300, 600, 900, 1800, 3600}[r.IntN(11)] * second
		halves := disorder(r, []int{2, 2, 2, 3, 5, 24}[r.IntN(6)], interval)
		metric := []string{"n", "n", UpMetric}[r.IntN(3)]
		steps := Steps{Range: (1 + r.Int64N(24)) * interval / 4, Step: (1 + r.Int64N(8)) * interval / 4, Count: 100}
		steps.End, steps.Function = r.Int64N(3)*r.Int64N(100*interval), FunctionNamed(names[r.IntN(len(names))])
		from, to := steps.End-steps.Range+1, steps.End+99*steps.Step
		instants := instantsOf(read(metric, halves, steps.End-History+1, to), steps.End-History+1, to)
		requireSame := func(want, got any, at int64) {
			if fmt.Sprint(want) != fmt.Sprint(got) {
				t.Fatalf("%s at %d of %+v has %v alone, and %v in a graph of %v", metric, at, steps, want, got, halves)
			}
		}
		newest := func(points chunk.Points, at int64) any {
			if i := points.Until(at) - 1; i >= 0 && points.T[i] > at-History && !value.IsStaleNaN(points.V[i]) {
				return points.T[i]
			}
			return nil
		}
		err := read(metric, halves, from, to).EachRun(t.Context(), steps, func(run Run) error {
			for step := run.From; step < run.To; step++ {
				maxT := steps.End + int64(step)*steps.Step
				minT := maxT - steps.Range + 1
				alone := windowOf(t, read(metric, halves, minT, maxT), minT, maxT, steps.Function)
				if run.Gaps > 0 {
					requireSame(alone.Len()-1, run.Gaps, maxT)
					requireSame(riseOf(alone), riseOf(run.Points), maxT)
				} else if inRun := run.T[countBefore(run.T, minT):run.Until(maxT)]; steps.Function.ofLastStep {
					requireSame(alone.T[max(alone.Len()-2, 0):], inRun[max(len(inRun)-2, 0):], maxT)
				} else {
					requireSame(alone.T, inRun, maxT)
				}
				minT = maxT - History + 1
				requireSame(newest(instantsOf(read(metric, halves, minT, maxT), minT, maxT), maxT),
					newest(instants, maxT), maxT)
			}
			return nil
		})
		require.NoError(t, err)
	}
}

func TestManyHalvesThatRunAtOnceCountOnce(t *testing.T) {
	r := rand.New(rand.NewPCG(9, 10))
	for _, interval := range []int64{15 * second, 900 * second, 1800 * second} {
		halves := make([]chunk.Points, 200)
		for i := range halves {
			for at := r.Int64N(interval); at < 100*interval; at += interval {
				halves[i].AddFloat(at, 0)
			}
		}
		require.Len(t, rawOf(t, pairOf("n", halves...), 10*interval+1, 90*interval).T, 80)
	}
}

func TestChoosingAmongThousandsOfHalvesCanBeStopped(t *testing.T) {
	halves := make([]chunk.Points, 5000)
	for i := range halves {
		halves[i] = chunk.Points{T: []int64{int64(2 * i * second), int64((2*i + 1) * second)}, V: []float64{0, 0}}
	}
	ctx, stop := context.WithCancel(t.Context())
	stop()
	_, err := pairOf("n", halves...).Window(ctx, 0, math.MaxInt64, Function{})
	require.ErrorIs(t, err, context.Canceled)
}

func FuzzChosenPointsAreInOrderAndAreTheHalvesOwn(f *testing.F) {
	f.Add([]byte{1, 40, 2, 80, 3, 7, 130, 9}, uint8(0), uint8(255))
	f.Fuzz(func(t *testing.T, steps []byte, from, width uint8) {
		halves := make([]chunk.Points, 3)
		var at int64
		for _, step := range steps {
			at += 1 + int64(step>>3)*second
			halves[int(step&3)%3].AddFloat(at, map[bool]float64{false: float64(at), true: staleMarker()}[step&4 != 0])
		}
		minT := int64(from) * second
		maxT := minT + int64(width)*second
		got := windowOf(t, pairOf("n", halves...), minT, maxT, FunctionNamed("rate"))
		previous := minT - LongHistory
		for i, at := range got.T {
			require.True(t, previous < at && (i == 0 || minT <= at) && at <= maxT && got.V[i] == float64(at))
			previous = at
		}
	})
}
