package pair

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const second, jitter = 1000, 20

// parse reads seconds, each with an x before it if it is a stale marker. A point's Index is its half.
func parse(half int, text string) (s Series) {
	for word := range strings.FieldsSeq(text) {
		number, stale := strings.CutPrefix(word, "x")
		seconds, _ := strconv.ParseFloat(number, 64)
		if at := int64(seconds * second); stale {
			s.Markers = append(s.Markers, at)
		} else {
			s.Points = append(s.Points, Point{T: at, Index: half})
		}
	}
	return s
}

func format(s Series) string {
	var words []string
	for _, p := range s.Points {
		words = append(words, fmt.Sprintf("%c%v", 'a'+p.Index, float64(p.T)/second))
	}
	for _, at := range s.Markers {
		words = append(words, fmt.Sprint("x", float64(at)/second))
	}
	return strings.Join(words, " ")
}

func TestMerge(t *testing.T) {
	for name, c := range map[string]struct{ halves, want string }{
		"both run":                            {"0 10 20 | 3 13 23", "a0 a10 a20"},
		"both run, the other one first":       {"7 17 27 | 0 10 20", "a7 a17 a27"},
		"both have the same timestamps":       {"0 10 20 | 0 10 20 30", "a0 a10 a20 b30"},
		"each has one point":                  {"0 | 7", "a0 b7"},
		"the preferred one dies":              {"0 10 | 3 13 23 33", "a0 a10 b13 b23 b33"},
		"it dies, and the other is later":     {"0 10 | 7 17 27 37", "a0 a10 b17 b27 b37"},
		"the other one dies":                  {"0 10 20 30 | 3 13", "a0 a10 a20 a30"},
		"it misses one scrape":                {"0 10 30 40 | 3 13 23 33 43", "a0 a10 b13 b23 a30 a40"},
		"it starts late":                      {"30 40 | 3 13 23 33 43", "b3 b13 b23 a30 a40"},
		"each dies in turn":                   {"0 10 40 50 60 | 3 13 23 33", "a0 a10 b13 b23 b33 a40 a50 a60"},
		"it returns with a shorter interval":  {"0 10 40 41 | 1 11 21 31 41", "a0 a10 b11 b21 b31 a40 a41"},
		"both are away":                       {"0 10 90 100 | 3 13 93 103", "a0 a10 a90 a100"},
		"both are away, and each sends one":   {"0 5 10 15 35 | 0 5 10 15 40", "a0 a5 a10 a15 a35 b40"},
		"they are back for the same scrape":   {"0 5 10 15 35 | 1 6 11 16 36", "a0 a5 a10 a15 a35"},
		"a stray point misleads only nearby":  {"0 10 18 20 30 40 | 5 15 25 35", "a0 a10 a18 a20 b25 a30 a40"},
		"an uneven series changes halves":     {"0 8 11 19 | 21", "a0 a8 a11 a19 b21"},
		"both have parts of an uneven one":    {"0 8 17 21 30 | 0 8 17 19 30", "a0 a8 a17 b19 a21 a30"},
		"both scrape unevenly":                {"0 11 19 31 | 3 14 22 35", "a0 a11 a19 a31"},
		"both scrape unevenly, side by side":  {"0 11 19 30 | 0.5 10 21 29", "a0 a11 a19 a30"},
		"the other starts beside an even one": {"0 10 20 30 | 37", "a0 a10 a20 a30"},
		"it loses the target":                 {"0 10 x20 | 3 13 23 33", "a0 a10 b13 b23 b33"},
		"the other loses the target":          {"0 10 20 30 | 3 13 x23", "a0 a10 a20 a30"},
		"the target goes":                     {"0 10 x20 | 3 13 x23", "a0 a10 x23"},
		"the target goes, at one timestamp":   {"0 10 x20 | 0 10 x20", "a0 a10 x20"},
		"the target goes and comes back":      {"0 10 x20 90 100 | 3 13 x23 93 103", "a0 a10 a90 a100 x23"},
		"it goes long after the other died":   {"50 60 x70 | 3 13", "b3 b13 a50 a60 x70"},
		"it goes just as the other dies":      {"0 10 x20 | 3 13", "a0 a10 x43"},
		"it is back before the other is due":  {"0 10 x20 30 | 3 13", "a0 a10 a30"},
		"it is back for a short run":          {"0 10 30 40 60 70 | 3 13 23 33 43 53 63 73", "a0 a10 b13 b23 b33 b43 b53 a60 a70"},
		"the other misses a scrape in it":     {"0 10 30 40 60 70 | 3 13 23 43 53 63 73", "a0 a10 b13 b23 a30 a40 b43 b53 a60 a70"},
		"a third takes over from both":        {"0 10 | 3 13 23 | 6 16 26 36 46", "a0 a10 b13 b23 c26 c36 c46"},
	} {
		var halves []Series
		for i, text := range strings.Split(c.halves, "|") {
			halves = append(halves, parse(i, text))
		}
		require.Equal(t, c.want, format(new(Merger).Merge(halves)), name)
	}
}

// scrapes returns an hour of a pair at random offsets. Each half is down once, but never both.
func scrapes(r *rand.Rand, interval int64) []Series {
	const hour = 3600 * second
	halves := make([]Series, 2)
	first := r.IntN(2)
	for i := range halves {
		down := int64((i+first)%2)*hour/2 + hour/10 + r.Int64N(hour/10)
		up := down + interval + r.Int64N(hour/6)
		for at := r.Int64N(interval); at < hour; at += interval {
			if at < down || at > up {
				halves[i].Points = append(halves[i].Points, Point{T: at + r.Int64N(jitter), Index: i})
			}
		}
	}
	return halves
}

func between(points []Point, from, to int64) []Point {
	return points[countUntil(points, from):countUntil(points, to)]
}

func TestAPairLooksLikeOneSenderThatNeverFailed(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		interval := []int64{second, 15 * second, 60 * second, 120 * second}[r.IntN(4)]
		halves := scrapes(r, interval)
		merged := new(Merger).Merge(halves).Points
		// The preferred half's outage adds one point, without which some gap would be longer than an interval.
		require.InDelta(t, 3600*second/interval+1, len(merged), 1)
		gaps := make([]int64, len(merged)-1)
		for i := range gaps {
			gaps[i] = merged[i+1].T - merged[i].T
		}
		require.Positive(t, slices.Min(gaps))
		require.LessOrEqual(t, slices.Max(gaps), interval+jitter)
		require.LessOrEqual(t, len(slices.DeleteFunc(gaps[1:len(gaps)-1], func(gap int64) bool { return gap >= interval-jitter })), 2, "only a change of half shortens a gap")

		from := r.Int64N(3600 * second)
		to := from + r.Int64N(300*second)
		for i := range halves {
			halves[i].Points = between(halves[i].Points, from-Far, to+Far)
		}
		part := between(new(Merger).Merge(halves).Points, from, to)
		require.True(t, slices.Equal(between(merged, from, to), part), "a shorter range has other points")
	}
}

// An exporter that stamps its own points, as cAdvisor does, gives both halves the same uneven times.
func TestNoPointOfAnUnevenSeriesIsHiddenWhicheverHalfSentIt(t *testing.T) {
	r := rand.New(rand.NewPCG(3, 4))
	for range 500 {
		var all []int64
		halves := make([]Series, 2)
		for spell := range 6 {
			healthy := r.IntN(2)
			// The other half has sent all of this spell, the start of it, or nothing.
			copies := r.IntN(3) * 4
			for i := range 8 {
				at := int64(spell*8+i)*7500 + r.Int64N(6000)
				all = append(all, at)
				halves[healthy].Points = append(halves[healthy].Points, Point{T: at})
				if i < copies {
					halves[1-healthy].Points = append(halves[1-healthy].Points, Point{T: at})
				}
				var merged []int64
				for _, p := range new(Merger).Merge(halves).Points {
					merged = append(merged, p.T)
				}
				if !slices.Equal(all, merged) {
					require.Equal(t, all, merged, "the halves are %v", halves)
				}
			}
		}
	}
}

// A server that is short of processor time scrapes late, but its pair must still count once.
func TestHalvesThatScrapeUnevenlyCountOnce(t *testing.T) {
	r := rand.New(rand.NewPCG(5, 6))
	for range 2000 {
		interval := []int64{second, 15 * second, 30 * second, 60 * second}[r.IntN(4)]
		halves := make([]Series, 2)
		for i := range halves {
			for at := r.Int64N(interval); at < 40*interval; at += interval {
				halves[i].Points = append(halves[i].Points, Point{T: at + r.Int64N(interval/10), Index: i})
			}
		}
		require.InDelta(t, 40, len(new(Merger).Merge(halves).Points), 2, "there may be one more point at either end")
	}
}

// disorder returns halves that come and go at random. Some are steady, and some miss many scrapes.
func disorder(r *rand.Rand, count int, interval int64) []Series {
	halves := make([]Series, count)
	for i := range halves {
		longestRun, longestGap := []int{3, 12, 80}[r.IntN(3)], []int64{1, 12, 100}[r.IntN(3)]
		for at := r.Int64N(40 * interval); at < 200*interval; at += interval * (1 + r.Int64N(longestGap)) {
			for range r.IntN(longestRun) {
				halves[i].Points = append(halves[i].Points, Point{T: at, V: float64(min(1, r.IntN(8)) * int(at)), Index: i})
				at += interval
			}
			if r.IntN(2) == 0 {
				halves[i].Markers = append(halves[i].Markers, at)
			}
		}
	}
	return halves
}

// mergeBetween merges as a reader does, who finds only the halves that have something within the widest margin of the range.
func mergeBetween(m *Merger, halves []Series, from, to int64) []Point {
	for margin := m.Margin(); ; {
		ahead := min(margin, Reach)
		var read []Series
		for _, half := range halves {
			if hasPoint(half, from-History, to+Reach) || hasMarker(half, from-History, to+Reach) {
				markers := slices.DeleteFunc(slices.Clone(half.Markers), func(at int64) bool { return at <= from-margin || at > to+ahead })
				read = append(read, Series{Points: between(half.Points, from-margin, to+ahead), Markers: markers})
			}
		}
		switch merged := m.Merge(read); {
		case margin < Reach && m.NeedsMore(from+1-margin, to+margin):
			margin = Reach
		case margin == Reach && m.NeedsHistory(from+1, to):
			margin = History
		default:
			return between(merged.Points, from, to)
		}
	}
}

func TestThePointsOfAnyNumberOfHalvesDoNotDependOnTheRange(t *testing.T) {
	r := rand.New(rand.NewPCG(7, 8))
	for range 720 {
		interval := []int64{1, 15, 30, 60, 70, 120, 300, 600, 900, 1800, 2700, 3600}[r.IntN(12)] * second
		halves := disorder(r, []int{2, 2, 3, 5, 12, 40}[r.IntN(6)], interval)
		m := Merger{Up: r.IntN(3) == 0}
		whole := slices.Clone(m.Merge(halves).Points)
		for range 20 {
			from := r.Int64N(200 * interval)
			to := from + r.Int64N(3*interval)
			if want, got := between(whole, from, to), mergeBetween(&m, halves, from, to); !slices.Equal(want, got) {
				require.Equal(t, want, got, "%d halves, every %d ms, up: %t", len(halves), interval, m.Up)
			}
		}
	}
}

func TestManyHalvesThatRunAtOnceCountOnce(t *testing.T) {
	r := rand.New(rand.NewPCG(9, 10))
	for _, interval := range []int64{15 * second, 900 * second, 1800 * second} {
		halves := make([]Series, 200)
		for i := range halves {
			for at := r.Int64N(interval); at < 100*interval; at += interval {
				halves[i].Points = append(halves[i].Points, Point{T: at, Index: i})
			}
		}
		require.Len(t, between(new(Merger).Merge(halves).Points, 10*interval, 90*interval), 80)
	}
}

func TestManyHalvesHaveNoGapThatOneOfThemLacks(t *testing.T) {
	requireNoGapBesideAWholeHalf(t, 15*second)
}

func TestManySlowHalvesHaveNoGapThatOneOfThemLacks(t *testing.T) {
	for _, interval := range []int64{300, 600, 900, 1800, 3600} {
		requireNoGapBesideAWholeHalf(t, interval*second)
	}
}

// The first two halves show an interval of 1800 s, by which the point at 325 s is the same scrape as that at 0 s.
func TestHalvesThatMissScrapesDoNotHideThoseOfAThird(t *testing.T) {
	halves := []Series{parse(0, "0 1800 2700"), parse(1, "325"), parse(2, "210 1110"), parse(3, "-1180 -280 620 1520 2420")}
	merged := between(new(Merger).Merge(halves).Points, -1, 1800*second)
	for i := 1; i < len(merged); i++ {
		require.LessOrEqual(t, merged[i].T-merged[i-1].T, int64(900*second), "the gap after %v", merged[i-1])
	}
}

// One half misses nothing. The others come and go, and may be more preferred or less.
func requireNoGapBesideAWholeHalf(t *testing.T, interval int64) {
	const scrapes = 100
	r := rand.New(rand.NewPCG(11, 12))
	for range 1000 {
		halves := make([]Series, 3+r.IntN(6))
		whole := r.IntN(len(halves))
		for i := range halves {
			offset, staysFor := r.Int64N(interval), []int{3, 12, 80}[r.IntN(3)]
			running := true
			for at := offset; at < scrapes*interval; at += interval {
				if running = running != (r.IntN(staysFor) == 0); running || i == whole {
					halves[i].Points = append(halves[i].Points, Point{T: at, V: float64(at), Index: i})
				}
			}
		}
		merged := between(new(Merger).Merge(halves).Points, 3*interval, (scrapes-3)*interval)
		for i := 1; i < len(merged); i++ {
			require.LessOrEqual(t, merged[i].T-merged[i-1].T, interval, "the gap after %v, among %d halves", merged[i-1], len(halves))
		}
	}
}

// gapAround is the time between the points on either side of t.
func gapAround(points []Point, t int64) int64 {
	n := countUntil(points, t)
	if n == 0 || n == len(points) {
		return endless
	}
	return points[n].T - points[n-1].T
}

// One sender's own targets are taken for halves, and one of them is down.
func TestAFailureThatIsLeftOutForASuccessOfTheSameTimeIsDisputed(t *testing.T) {
	down, up := Series{Points: []Point{{T: second}}}, Series{Points: []Point{{T: second, V: 1}}}
	m := Merger{Up: true}
	for _, halves := range [][]Series{{down, up}, {up, down}, {up, up, down}} {
		require.Equal(t, up.Points, m.Merge(halves).Points)
		require.True(t, m.Disputed(0, second), halves)
	}
	m.Merge([]Series{{Points: []Point{{T: 2 * second}}}, up})
	require.False(t, m.Disputed(0, 2*second), "a real pair scrapes at different times")
}

func FuzzMergedPointsAreInOrderAndAreTheHalvesOwn(f *testing.F) {
	f.Add([]byte{1, 40, 2, 80, 3, 7, 130, 9})
	f.Fuzz(func(t *testing.T, steps []byte) {
		halves := make([]Series, 3)
		var at int64
		for i, step := range steps {
			at += 1 + int64(step>>3)*second
			if half := &halves[int(step&3)%3]; step&4 != 0 {
				half.Markers = append(half.Markers, at)
			} else {
				half.Points = append(half.Points, Point{T: at, Index: i})
			}
		}
		merged := new(Merger).Merge(halves)
		require.True(t, slices.IsSorted(merged.Markers))
		require.True(t, slices.IsSortedFunc(merged.Points, func(a, b Point) int { return cmp.Compare(a.T, b.T) }))
		for _, p := range halves[0].Points {
			if !slices.Contains(merged.Points, p) {
				covers := func(half Series) bool {
					gap := gapAround(half.Points, p.T)
					return gap <= Far/3 && gapAround(merged.Points, p.T) <= 2*gap
				}
				require.True(t, slices.ContainsFunc(halves[1:], covers), "nothing stands in for %v", p)
			}
		}
		require.Subset(t, slices.Concat(halves[0].Points, halves[1].Points, halves[2].Points), merged.Points)
	})
}
