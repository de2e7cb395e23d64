package sim

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"
)

var (
	seeds  = flag.Uint64("seeds", 6, "how many seeds to run")
	first  = flag.Uint64("first", 1, "the first of them")
	replay = flag.Uint64("replay", 2, "how many of them to run twice, to see that they replay exactly")
	seed   = flag.Uint64("seed", 0, "replay this one seed, and tell its story")
)

const (
	enoughSeeds    = 500 // to reach every rare path
	enoughFailures = 10  // to stop
)

// A tally is what the seeds have come to so far.
type tally struct {
	sync.Mutex
	wanted, begun, failed  uint64
	times, seeds, failures map[string]int
}

// Run plays the seeds that the flags ask for, on all cores. Enough of them must reach all the rare paths.
func Run(t *testing.T, rarePaths []string, play func(*testing.T, *World)) {
	RunFewer(t, 1, rarePaths, play)
}

// RunSeed plays one seed, whatever the flags say, and ends the test if it fails.
func RunSeed(t *testing.T, seed uint64, play func(*testing.T, *World)) {
	w := newWorld(seed, nil)
	play(t, w)
	if w.err != nil {
		t.Fatalf("seed %d: %v", seed, w.err)
	}
}

// RunFewer is Run for a long story, of which it plays one seed for every so many that are asked for.
func RunFewer(t *testing.T, oneFor uint64, rarePaths []string, play func(*testing.T, *World)) {
	if *seed != 0 {
		w := newWorld(*seed, func(line string) { fmt.Println(line) })
		play(t, w)
		if w.err != nil {
			t.Fatal(w.err)
		}
		return
	}
	defer debug.SetGCPercent(debug.SetGCPercent(800))
	all := &tally{wanted: (*seeds + oneFor - 1) / oneFor, times: map[string]int{}, seeds: map[string]int{}, failures: map[string]int{}}
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for i, ok := all.next(); ok; i, ok = all.next() {
				w := newWorld(*first+i, nil)
				if i < *replay {
					playTwice(t, w, newWorld(*first+i, nil), play)
				} else {
					play(t, w)
				}
				all.add(t, *first+i, w)
			}
		})
	}
	workers.Wait()
	for _, check := range slices.Sorted(maps.Keys(all.failures)) {
		t.Errorf("%q failed in %d of %d seeds", check, all.failures[check], all.begun)
	}
	for _, path := range rarePaths {
		t.Logf("%-28s %10d times in %6d seeds", path, all.times[path], all.seeds[path])
		if all.times[path] == 0 && *seeds >= enoughSeeds && !t.Failed() {
			t.Errorf("no seed reached %s", path)
		}
	}
}

// playTwice plays two worlds of one seed side by side, since the longest story is what a run of all tests waits for.
// That saves nothing for a story in a bubble under the race detector, which keeps the program to one core.
func playTwice(t *testing.T, w, again *World, play func(*testing.T, *World)) {
	var both sync.WaitGroup
	both.Go(func() { play(t, w) })
	both.Go(func() { play(t, again) })
	both.Wait()
	if w.err == nil && (again.digest != w.digest || !maps.Equal(again.Reached, w.Reached)) {
		w.err = fmt.Errorf("replay: the trace is %x at first, and then %x", w.digest, again.digest)
	}
	// A check that fails after the last traced event leaves the digests equal.
	w.err = cmp.Or(w.err, again.err)
}

func (a *tally) next() (i uint64, ok bool) {
	a.Lock()
	defer a.Unlock()
	if a.begun == a.wanted || a.failed >= enoughFailures {
		return 0, false
	}
	a.begun++
	return a.begun - 1, true
}

func (a *tally) add(t *testing.T, seed uint64, w *World) {
	a.Lock()
	defer a.Unlock()
	for path, count := range w.Reached {
		a.times[path] += count
		a.seeds[path]++
	}
	if w.err != nil {
		check, _, _ := strings.Cut(w.err.Error(), ":")
		a.failed++
		a.failures[check]++
		t.Errorf("-seed %d: %v", seed, w.err)
	}
}
