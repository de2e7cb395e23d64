package shard

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/budget"
	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/shard/outline"
	"github.com/harborlight/tidemark/internal/vfs"
	"github.com/harborlight/tidemark/internal/vfs/vfstest"
)

var windowSeeds = flag.Uint64("window-seeds", 18, "how many histories TestAKeptWindowGivesWhatAFullReadDoes tries")

// windowWorld is a shard with a rule that keeps its windows.
type windowWorld struct {
	*testing.T
	store     *Store
	sh        *Shard
	dir       vfs.FS
	memory    *budget.Pool
	windows   *Windows
	what      Repeated
	retention time.Duration
	// These count the series that were read, and those of them with points left out.
	read, shortened int
}

func newWindowWorld(t *testing.T, what Repeated, memory int64) *windowWorld {
	w := &windowWorld{T: t, what: what, memory: budget.New(clock.System(), memory, func() int64 { return memory }).Windows}
	blocks, dir := newBlockStore(t, vfstest.NewMemory(), nil)
	w.store = New(Config{
		Blocks: blocks, BlockDuration: 20 * time.Minute, Retention: func(string) time.Duration { return w.retention },
		Earliest: func() time.Time { return time.UnixMilli(2 * start) },
	})
	w.dir, w.windows = dir, NewWindows(clock.System(), w.memory)
	w.sh = openShard(t, w.store, 0, dir, nil)
	return w
}

func (w *windowWorld) write(now int64, host int, at int64, v float64) {
	w.sh.Append("red", Origin{At: now}, []model.Series{windowPoint(host, at, v)})
}

func windowPoint(host int, at int64, v float64) model.Series {
	return point("red", at, v, "__name__", "m", "host", fmt.Sprint(host), "odd", fmt.Sprint(host%2))
}

func (w *windowWorld) delete(host int, minT, maxT int64) {
	d := &Deletion{ID: rand.Uint64(), Tenant: "red", Selectors: [][]*labels.Matcher{everything("red", "host", fmt.Sprint(host)).Matchers}, MinT: minT, MaxT: maxT}
	require.NoError(w, w.sh.Prepare(w.Context(), d))
	w.sh.Delete(d)
}

// compare reads some windows, 30 s apart, in both ways. It calls each of the given functions in turn: after the
// series have been selected, and after the reader has been opened.
func (w *windowWorld) compare(firstEnd int64, steps int, movesOn bool, sel Selection, meanwhile ...func()) {
	spread := int64(steps-1) * 30_000
	sel.MinT, sel.MaxT = firstEnd-w.what.Range+1, firstEnd+spread
	set, err := w.store.Select(w.Context(), sel, bounded)
	require.NoError(w, err)
	defer set.Close()
	meanwhile = append(meanwhile, func() {}, func() {})
	meanwhile[0]()
	reader := w.windows.Open(set, w.what, spread, movesOn)
	if reader != nil {
		defer reader.Close()
	}
	meanwhile[1]()
	for i := range set.Len() {
		if !reader.Has(i) {
			continue
		}
		var got, want Samples
		leftOut, err := reader.Read(w.Context(), i, &got)
		require.NoError(w, err)
		require.NoError(w, set.Read(w.Context(), i, &want))
		require.Equal(w, want.Histograms, got.Histograms)
		for end := firstEnd; end <= sel.MaxT; end += 30_000 {
			require.Equal(w, w.describe(&want, end), w.describe(&got, end), "%s at %d s", set.Labels(i, nil), (end-start)/1000)
		}
		if w.read++; leftOut > 0 {
			w.shortened++
		}
	}
}

// describe lists all that a function may take from a window: its ends, both sides of each break in a run, and the number of points.
func (w *windowWorld) describe(s *Samples, end int64) (facts []uint64) {
	first, last := -1, -1
	for i, v := range s.V {
		if value.IsStaleNaN(v) || s.T[i] <= end-w.what.Range || s.T[i] > end {
			continue
		}
		if first < 0 {
			first = i
		} else if before := s.V[last]; (w.what.Run == outline.Rising && v < before) || (w.what.Run == outline.Level && floatText(v) != floatText(before)) {
			facts = append(facts, math.Float64bits(before), math.Float64bits(v))
		}
		last = i
	}
	if first < 0 {
		return nil
	}
	count := int64(len(slices.DeleteFunc(slices.Clone(s.V[first:last+1]), value.IsStaleNaN)))
	if len(s.Skipped) > 0 {
		count += s.Skipped[last] - s.Skipped[first]
	}
	return append(facts, uint64(s.T[first]), math.Float64bits(s.V[first]), uint64(s.T[last]), math.Float64bits(s.V[last]), uint64(count))
}

// scrapeAll writes a point of most hosts. Some are silent for long, send in bursts, or are always late.
func (w *windowWorld) scrapeAll(rng *rand.Rand, now int64, values []float64, backlog *[]model.Series) {
	for host := range min(len(values), int(now-start)/200_000+2) {
		if w.what.Run != outline.Level || rng.IntN(100) == 0 {
			values[host] += []float64{float64(rng.IntN(100)), float64(rng.IntN(100)) / 100, rng.Float64()}[host%3]
		}
		at, v := now-rng.Int64N(1+int64(host%4)*1500), values[host]
		switch n := rng.IntN(2000); {
		case n < 6 || (host == 7 && n < 200):
			values[host] = 0
		case n < 20:
			v = math.Float64frombits(value.StaleNaN)
		case n < 24:
			v = []float64{math.NaN(), math.Inf(1), math.Copysign(0, -1), -v}[n%4]
		case n < 30:
			at -= rng.Int64N(w.what.Range)
		case n < 100 || (host == 3 && now/900_000%3 == 0) || (host == 4 && now/60_000%4 > 0) || (host == 6 && now > start+3_000_000):
			continue
		}
		if host == 9 {
			at -= 240_000
		}
		s := windowPoint(host, at, v)
		if host == 8 && rng.IntN(300) == 0 {
			s.Points, s.Histograms = nil, []model.Histogram{{T: at, Data: []byte{0, 1, 2}}}
		}
		if host != 5 {
			w.sh.Append("red", Origin{At: now}, []model.Series{s})
		} else if *backlog = append(*backlog, s); rng.IntN(20) == 0 {
			w.sh.Append("red", Origin{At: now}, *backlog)
			*backlog = nil
		}
	}
}

// upset now and then does one of the things that happen to a shard.
func (w *windowWorld) upset(rng *rand.Rand, now int64) {
	switch n := rng.IntN(400); {
	case n < 20:
		w.sh.Forget(now - 300_000)
		snapshotNow(w, w.sh)
	case n < 40:
		compactNow(w, w.sh, now)
	case n < 42:
		from := now - rng.Int64N(w.what.Range)
		w.delete(rng.IntN(10), from, from+rng.Int64N(600_000))
	case n < 43:
		state, _ := snapshotNow(w, w.sh)
		w.sh = openShard(w, w.store, 0, w.dir, state)
	case n < 44: // More than the list of rewrites holds.
		for range 40 {
			w.write(now, rng.IntN(3), now-rng.Int64N(w.what.Range), 7)
		}
	case n < 45:
		w.retention = time.Duration(w.what.Range/2) * time.Millisecond
		compactNow(w, w.sh, now)
		snapshotNow(w, w.sh)
		if rng.IntN(2) == 0 {
			w.compare(now-20_000, 1, true, everything("red"))
		}
		w.retention = 0
		w.what.Revision++
	}
}

func TestAKeptWindowGivesWhatAFullReadDoes(t *testing.T) {
	for seed := range *windowSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			rng := rand.New(rand.NewPCG(seed, 1))
			run := []outline.Run{outline.Rising, outline.Rising, outline.Rising, outline.Rising, outline.Level, outline.Any}[seed/3%6]
			w := newWindowWorld(t, Repeated{Group: 1, Range: []int64{300_000, 1_800_000, 3_600_000}[seed%3], Run: run}, 1<<30)
			values, backlog := make([]float64, 10), []model.Series{}
			for now := start; now < start+150*60_000; now += 15_000 {
				w.scrapeAll(rng, now, values, &backlog)
				w.upset(rng, now)
				if now/15_000%2 == 0 || rng.IntN(10) == 0 || (seed%4 == 0 && now/600_000%5 == 0) {
					continue
				}
				end := now - 50_000
				switch rng.IntN(12) {
				case 0: // An early pass.
					w.compare(end+30_000*rng.Int64N(3), 1+rng.IntN(4), false, everything("red"))
				case 1: // A rule that is behind.
					w.compare(end-30_000*rng.Int64N(20), 1, true, everything("red"))
				case 2: // A group that catches up.
					w.compare(end, 1+rng.IntN(20), true, everything("red"))
				}
				w.compare(end, 1, true, everything("red", "odd", "1"))
				w.compare(end, 1, true, everything("red"))
			}
			if w.what.Range > 300_000 { // Most outlines of a shorter one list all its points.
				require.Greater(t, w.shortened, w.read/5)
			}
		})
	}
}

// steadyWindows returns a world whose four counters have an hour of points, and a function that goes on by 30 s. That
// returns how many of the series it had to read in full.
func steadyWindows(t *testing.T, memory int64) (_ *windowWorld, now *int64, next func(meanwhile ...func()) int) {
	w := newWindowWorld(t, Repeated{Group: 1, Range: 1_800_000, Run: outline.Rising}, memory)
	now = new(start)
	scrapeUntil := func(until int64) {
		for ; *now < until; *now += 15_000 {
			for host := range 4 {
				w.write(*now, host, *now, float64(*now%1_000_000_000))
			}
		}
	}
	scrapeUntil(start + 3_600_000)
	return w, now, func(meanwhile ...func()) int {
		scrapeUntil(*now + 30_000)
		before := w.shortened
		w.compare(*now-40_000, 1, true, everything("red"), meanwhile...)
		return 4 - (w.shortened - before)
	}
}

func TestOnlyTheSeriesWhosePastHasChangedAreReadInFull(t *testing.T) {
	w, now, next := steadyWindows(t, 1<<30)
	require.Equal(t, 4, next())
	for range 100 {
		require.Zero(t, next())
	}
	for range 100 {
		w.write(*now, 1, *now-15_000, 1)
	}
	require.Zero(t, next(), "a retry of points that no window has had yet")
	w.write(*now, 1, *now-600_001, 1)
	require.Equal(t, 1, next())
	require.Zero(t, next(), "that made a reset, which is kept too")
	snapshotNow(t, w.sh)
	compactNow(t, w.sh, *now)
	require.Zero(t, next())
}

func TestAChangeInTheMiddleOfAReadIsNeitherKeptNorHalfSeen(t *testing.T) {
	w, now, next := steadyWindows(t, 1<<30)
	for i := range int64(20) {
		next()
		next(func() {}, func() { w.write(*now, 1, *now-40_000-w.what.Range+7000+i, 1) })
		next(func() { w.delete(2, *now-900_000, *now-880_000) })
	}
}

func TestKeptWindowsStayInTheirBudgetAndGoWhenIdle(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const needed = bytesPerTable + bytesPerPart + 4*bytesPerWindow
		for memory, inFull := range map[int64]int{64 * needed: 0, 64*needed - 64: 4} {
			w, _, next := steadyWindows(t, memory)
			next()
			require.Equal(t, inFull, next())
			require.Equal(t, needed-int64(inFull)*bytesPerWindow, w.memory.Used())
			w.windows.Trim()
			require.Equal(t, inFull, next())
			time.Sleep(windowsIdle + time.Second)
			w.windows.Trim()
			require.Zero(t, w.memory.Used())
		}
	})
}

// A merge that began while the retention was lowered may end after it has been raised again.
func TestKeptWindowsLoseThePointsOfABlockThatIsDropped(t *testing.T) {
	w, now, next := steadyWindows(t, 1<<30)
	compactNow(t, w.sh, *now)
	snapshotNow(t, w.sh)
	for range 20 {
		next()
	}
	w.retention = time.Minute
	settleBlocks(t, w.sh, *now)
	w.retention = 0
	require.Equal(t, 4, next())
}

func TestShortWindowsLeaveHalfOfTheBudgetToLongOnes(t *testing.T) {
	w, _, next := steadyWindows(t, 1<<20)
	require.True(t, w.memory.Take(budget.Holder{Tenant: "blue"}, w.memory.Size()/2))
	w.what.Range = 300_000
	next()
	require.Equal(t, w.memory.Size()/2, w.memory.Used())
	w.what.Range++
	next()
	require.Greater(t, w.memory.Used(), w.memory.Size()/2)
}

// Once a series in the window has ended so long ago that only blocks list it, those are searched, and give the live series too.
func TestAKeptWindowFollowsADelayedSeriesThatIsAlsoFoundInABlock(t *testing.T) {
	const hour = 3_600_000
	w := newWindowWorld(t, Repeated{Group: 1, Range: 72 * hour, Run: outline.Rising}, 1<<30)
	w.write(start, 1, start, 1)
	now := start
	for ; now < start+48*hour; now += hour {
		w.write(now, 0, now-300_000, float64(now-start))
		w.sh.Forget(now - hour/2)
		snapshotNow(t, w.sh)
		compactNow(t, w.sh, now)
	}
	for end := now + hour; now < end; now += 30_000 {
		w.write(now, 0, now-300_000, float64(now-start))
		w.compare(now-20_000, 1, true, everything("red"))
	}
	require.Greater(t, w.shortened, w.read/3)
}

// Series stay in memory for over an hour after their end, so only longer windows than the above have any that have left it.
func TestAKeptWindowOfHoursOutlivesItsSeries(t *testing.T) {
	const minute = 60_000
	for seed := range *windowSeeds / 6 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			rng := rand.New(rand.NewPCG(seed, 2))
			w := newWindowWorld(t, Repeated{Group: 1, Range: 240 * minute, Run: outline.Rising}, 1<<30)
			var isAway [8]bool
			for now := start; now < start+720*minute; now += minute {
				for host := range isAway {
					if isAway[host] = isAway[host] != (host > 1 && rng.IntN(150) == 0); !isAway[host] {
						w.write(now, host, now-int64(host%2)*5*minute, float64((now-start)%(300*minute)))
					}
				}
				if rng.IntN(100) == 0 {
					w.write(now, rng.IntN(len(isAway)), now-rng.Int64N(w.what.Range), 7)
				}
				w.upset(rng, now)
				w.compare(now-20_000-rng.Int64N(20)/19*100*minute, 1+rng.IntN(3), true, everything("red"))
			}
			require.Greater(t, w.shortened, w.read/5)
		})
	}
}
