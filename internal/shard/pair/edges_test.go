package pair

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/harborlight/tidemark/internal/shard/chunk"
)

// takingTurns returns halves that come and go, but never let an interval pass without a scrape. Their clocks are true,
// and their counter is the time. All but one stay for two scrapes, or nothing might show the interval.
func takingTurns(r *rand.Rand, interval, scrapes int64) []chunk.Points {
	type scrape struct {
		half int
		at   int64
	}
	halves := make([]chunk.Points, []int{2, 2, 2, 3}[r.IntN(4)])
	var due []scrape
	for h := range halves {
		for at := r.Int64N(interval); at < scrapes*interval; at += interval {
			due = append(due, scrape{h, at})
		}
	}
	slices.SortFunc(due, func(a, b scrape) int { return int(a.at - b.at) })
	isAway, changes, newest := make([]bool, len(halves)), []int{2, 5, 20}[r.IntN(3)], int64(0)
	fickle := r.IntN(len(halves))
	for i, s := range due {
		sent := halves[s.half].T
		mustStay := s.half != fickle && !isAway[s.half] && len(sent) > 1 && sent[len(sent)-2] < s.at-2*interval
		if s.at > 5*interval && !mustStay && r.IntN(changes) == 0 {
			isAway[s.half] = !isAway[s.half]
		}
		if isLastChance := i+1 == len(due) || due[i+1].at > newest+interval; isLastChance || !isAway[s.half] {
			halves[s.half].AddFloat(s.at, float64(s.at))
			newest, isAway[s.half] = s.at, false
		}
	}
	return halves
}

// roughen delays each scrape by up to some jitter, and has a half that goes leave a stale marker half of the time.
func roughen(r *rand.Rand, halves []chunk.Points, interval, jitter int64) {
	for h, half := range halves {
		halves[h] = chunk.Points{}
		for i, at := range half.T {
			late := at + r.Int64N(jitter+1)
			halves[h].AddFloat(late, float64(late))
			if goes := i+1 == half.Len() || half.T[i+1] > at+interval; goes && r.IntN(2) == 0 {
				halves[h].AddFloat(at+interval, staleMarker())
			}
		}
	}
}

// riseIn is what a function takes from the window of some width that ends at maxT.
func riseIn(t *testing.T, halves []chunk.Points, f Function, width, maxT int64) rise {
	minT := maxT - width + 1
	points := windowOf(t, read("n", halves, minT, maxT), minT, maxT, f)
	if last := points.Len() - 1; f.ofLastStep && last > 0 {
		points = chunk.Points{T: points.T[last-1:], V: points.V[last-1:]}
	}
	return riseOf(points)
}

// One server's window begins where that of a range less an interval earlier has ended, and its points span all
// the range's whole intervals but one. With jitter, that holds only for a window whose edges are clear of its scrapes.
func TestARateMissesNoRiseAndStretchesNoneFurtherThanOneServer(t *testing.T) {
	const scrapes = 60
	r, rough := rand.New(rand.NewPCG(11, 12)), rand.New(rand.NewPCG(17, 18))
	for range 300 * *scale {
		interval := []int64{1, 15, 60, 300, 900}[r.IntN(5)] * second
		halves := takingTurns(r, interval, scrapes)
		width := []int64{2, 2, 3, 4, 20}[r.IntN(5)]*interval + r.Int64N(2)*r.Int64N(interval)
		f := FunctionNamed([]string{"rate", "rate", "delta", "changes", "resets", "irate", "idelta"}[r.IntN(7)])
		later := width - interval
		if f.ofLastStep {
			later = lessJitter(interval) // The other half's point can pass for the next scrape that much sooner.
		}
		jitter, roughened := rough.Int64N(2)*interval/200, slices.Clone(halves)
		roughen(rough, roughened, interval, jitter)
		check := func(halves []chunk.Points, at, jitter int64) {
			now, next := riseIn(t, halves, f, width, at), riseIn(t, halves, f, width, at+later)
			if next.from > now.until {
				t.Fatalf("%+v over %d: the window at %d has %v and a later one %v, of %v",
					f, width, at, now, next, timesOf(halves))
			}
			least := (width/interval - 1) * (interval - jitter)
			if f.byEdges && now.until-now.from < least-least/partsOfJitter {
				t.Fatalf("over %d, the window at %d has only %v, of %v", width, at, now, timesOf(halves))
			}
		}
		isAtAScrape := func(edge int64) bool {
			return slices.ContainsFunc(halves, func(h chunk.Points) bool {
				return (edge-h.T[0]+interval+2*jitter)%interval < 5*jitter
			})
		}
		for at := width + 4*interval; at+width < scrapes*interval; at += 1 + r.Int64N(interval) {
			check(halves, at, 0)
			if !slices.ContainsFunc([]int64{at, at - width, at + later, at + later - width}, isAtAScrape) {
				check(roughened, at, jitter)
			}
		}
	}
}

// A target restarts while the halves take turns. Its counters rise unevenly, and must all have the same edges, or a ratio
// of their rates would be no server's. If one of two halves has scraped on both sides of the reset, no rise is lost.
func TestAllCountersOfATargetHaveTheSameEdgesThoughItRestarts(t *testing.T) {
	const interval, scrapes = 15, 40
	r := rand.New(rand.NewPCG(19, 20))
	for range 1000 * *scale {
		times, resetAt := takingTurns(r, interval*second, scrapes), (15*interval+r.Int64N(10*interval))*second
		counter := func(rise func() int) []chunk.Points {
			sums := []float64{1e6}
			for s := range scrapes * interval {
				sums = append(sums, sums[s]+float64(rise()))
			}
			halves := make([]chunk.Points, len(times))
			for h := range times {
				for _, at := range times[h].T {
					halves[h].AddFloat(at, sums[at/second]-sums[resetAt/second]*float64(min(at/resetAt, 1)))
				}
			}
			return halves
		}
		even, bursty := counter(func() int { return 1 }), counter(func() int { return r.IntN(20) / 19 * r.IntN(100) })
		isSeen := len(times) == 2 && slices.ContainsFunc(times, func(h chunk.Points) bool {
			after := countBefore(h.T, resetAt)
			return after > 0 && after < h.Len() && h.T[after]-h.T[after-1] == interval*second
		})
		f, width := FunctionNamed("rate"), []int64{2, 3, 4, 8}[r.IntN(4)]*interval*second
		for at := resetAt - width; at < resetAt+width+2*interval*second; at += r.Int64N(interval * second / 2) {
			now, other := riseIn(t, bursty, f, width, at), riseIn(t, even, f, width, at)
			next := riseIn(t, bursty, f, width, at+width-interval*second)
			// A reset hides the rise since the point before it, and a cut may be one and a half intervals long.
			hidden := other.until/second - other.from/second - int64(other.by)
			isLost := hidden > interval*3/2+1 || next.from > now.until
			if now.from != other.from || now.until != other.until || hidden < 0 || (isSeen && isLost) {
				t.Fatalf("over %d with a reset at %d, the window at %d has %v and %v, and a later one %v, of %v",
					width, resetAt, at, now, other, next, timesOf(times))
			}
		}
	}
}

func TestARateSeesNoResetThoughClocksDiffer(t *testing.T) {
	const interval, scrapes = 15 * second, 60
	r := rand.New(rand.NewPCG(13, 14))
	for range 300 * *scale {
		halves := takingTurns(r, interval, scrapes)
		for _, half := range halves {
			skew := r.Int64N(interval / 2)
			for i := range half.T {
				half.T[i], half.V[i] = half.T[i]+skew, half.V[i]+1e9
			}
		}
		p, width := pairOf("n", halves...), 2*interval+r.Int64N(3*interval)
		for at := width; at < scrapes*interval; at += r.Int64N(interval) {
			got := windowOf(t, p, at-width+1, at, FunctionNamed("rate"))
			if !slices.IsSorted(got.T) || !slices.IsSorted(got.V) {
				t.Fatalf("over %d, the window at %d has %v, of %v", width, at, got, timesOf(halves))
			}
		}
	}
}

// A counter is small just after a restart, so that a fall to its value is no larger than an ordinary step.
func TestARateSeesNoSecondResetThoughClocksDiffer(t *testing.T) {
	const interval, scrapes = 15 * second, 30
	r := rand.New(rand.NewPCG(21, 22))
	for range 1000 * *scale {
		halves, resetAt := takingTurns(r, interval, scrapes), 15*interval+r.Int64N(interval)
		for _, half := range halves {
			skew := r.Int64N(interval / 2)
			for i, at := range half.T {
				half.T[i], half.V[i] = at+skew, float64((at-resetAt+1e9)%1e9)
			}
		}
		p, width := pairOf("n", halves...), 2*interval+r.Int64N(3*interval)
		for at := resetAt; at < resetAt+2*width; at += r.Int64N(interval / 2) {
			got := windowOf(t, p, at-width+1, at, FunctionNamed("rate"))
			restarted := max(0, slices.IndexFunc(got.V, func(v float64) bool { return v < 1e8 }))
			if !slices.IsSorted(got.V[:restarted]) || !slices.IsSorted(got.V[restarted:]) {
				t.Fatalf("over %d, the window at %d has %v, of %v", width, at, got, halves)
			}
		}
	}
}

// Each half counts for itself, and one is away for a while, after which it may begin again. The other misses nothing.
func TestARateDoesNotLeapToACounterThatTheOtherHalfKeeps(t *testing.T) {
	const interval, scrapes = 15 * second, 120
	r := rand.New(rand.NewPCG(15, 16))
	for range 300 * *scale {
		halves, restarted := make([]chunk.Points, 2), r.IntN(2)
		apart := []float64{-1e7, 1e7}[r.IntN(2)]
		goes, awayFor, isReset := 30+r.Int64N(10), 1+r.Int64N(40), r.IntN(2) == 0
		for h := range halves {
			for at := r.Int64N(interval); at < scrapes*interval; at += interval {
				switch since := at - (goes+awayFor)*interval; {
				case h != restarted:
					halves[h].AddFloat(at, 1e9+float64(at))
				case at < goes*interval || (since >= 0 && !isReset):
					halves[h].AddFloat(at, 1e9+apart+float64(at))
				case since >= 0:
					halves[h].AddFloat(at, float64(since))
				}
			}
		}
		p, width := pairOf("n", halves...), []int64{2, 3, 4, 20}[r.IntN(4)]*interval
		for at := width; at < scrapes*interval; at += r.Int64N(interval) {
			got := riseOf(windowOf(t, p, at-width+1, at, FunctionNamed("rate")))
			if got.by > 2*float64(got.until-got.from) {
				t.Fatalf("over %d, the window at %d has %v, of %v", width, at, got, timesOf(halves))
			}
		}
	}
}

func timesOf(halves []chunk.Points) (times [][]int64) {
	for _, half := range halves {
		times = append(times, half.T)
	}
	return times
}
