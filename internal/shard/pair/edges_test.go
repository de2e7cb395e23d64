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

// One server's window begins where that of a range less an interval earlier has ended, and its points span all
// the range's whole intervals but one.
func TestARateMissesNoRiseAndStretchesNoneFurtherThanOneServer(t *testing.T) {
	const scrapes = 60
	r := rand.New(rand.NewPCG(11, 12))
	for range 300 * *scale {
		interval := []int64{1, 15, 60, 300, 900}[r.IntN(5)] * second
		halves := takingTurns(r, interval, scrapes)
		width := []int64{2, 2, 3, 4, 20}[r.IntN(5)]*interval + r.Int64N(2)*r.Int64N(interval)
		f := FunctionNamed([]string{"rate", "rate", "delta", "changes", "resets", "irate", "idelta"}[r.IntN(7)])
		later := width - interval
		if f.ofLastStep {
			later = lessJitter(interval) // The other half's point can pass for the next scrape that much sooner.
		}
		riseUntil := func(maxT int64) rise {
			minT := maxT - width + 1
			points := windowOf(t, read("n", halves, minT, maxT), minT, maxT, f)
			if last := points.Len() - 1; f.ofLastStep && last > 0 {
				points = chunk.Points{T: points.T[last-1:], V: points.V[last-1:]}
			}
			return riseOf(points)
		}
		for at := width + 4*interval; at+width < scrapes*interval; at += 1 + r.Int64N(interval) {
			now, next := riseUntil(at), riseUntil(at+later)
			if next.from > now.until {
				t.Fatalf("%+v over %d: the window at %d has %v and a later one %v, of %v", f, width, at, now, next, timesOf(halves))
			}
			if least := (width/interval - 1) * interval; f.byEdges && now.until-now.from < least-least/partsOfJitter {
				t.Fatalf("over %d, the window at %d has only %v, of %v", width, at, now, timesOf(halves))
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
