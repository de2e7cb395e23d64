package sim

import (
	"flag"
	"fmt"
	"maps"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/replog/core"
)

var (
	seeds = flag.Uint64("seeds", 12, "how many seeds to run")
	first = flag.Uint64("first", 1, "the first of them")
	seed  = flag.Uint64("seed", 0, "replay this one seed, and tell its story")
)

const (
	enoughSeeds    = 500 // to reach every rare path
	enoughFailures = 10  // to stop
)

func rarePaths() []string {
	paths := []string{
		"killed_in_mid_job", "stopped_by_failed_sync", "stale_disk_refused", "damaged_log_refused", "deposed_leader_in_use",
		"outcome_unknown", "refused_busy", "refused_disk_full", "read", "read_across_memberships", "window_evaluated",
	}
	for _, e := range core.Events() {
		paths = append(paths, string(e))
	}
	return paths
}

func TestSimulation(t *testing.T) {
	if *seed != 0 {
		_, err := simulate(*seed, func(line string) { fmt.Println(line) })
		require.NoError(t, err)
		return
	}
	defer debug.SetGCPercent(debug.SetGCPercent(800))
	var (
		next, failed atomic.Uint64
		workers      sync.WaitGroup
		mu           sync.Mutex
		reached      = map[string]int{}
		seedsReached = map[string]int{}
		failures     = map[string]int{}
	)
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for failed.Load() < enoughFailures {
				i := next.Add(1) - 1
				if i >= *seeds {
					return
				}
				w, err := simulate(*first+i, nil)
				mu.Lock()
				for path, count := range w.reached {
					reached[path] += count
					seedsReached[path]++
				}
				if err != nil {
					failed.Add(1)
					check, _, _ := strings.Cut(err.Error(), ":")
					if failures[check]++; failures[check] <= 3 {
						t.Errorf("-seed %d: %v", *first+i, err)
					}
				}
				mu.Unlock()
			}
		})
	}
	workers.Wait()
	for _, check := range slices.Sorted(maps.Keys(failures)) {
		t.Errorf("%q failed in %d of %d seeds", check, failures[check], min(next.Load(), *seeds))
	}
	for _, path := range rarePaths() {
		t.Logf("%-26s %10d times in %6d seeds", path, reached[path], seedsReached[path])
		if reached[path] == 0 && *seeds >= enoughSeeds && !t.Failed() {
			t.Errorf("no seed reached %s", path)
		}
	}
}

func TestASeedReplaysExactly(t *testing.T) {
	once, _ := simulate(3, nil)
	again, _ := simulate(3, nil)
	require.Equal(t, once.digest, again.digest)
	require.Equal(t, once.reached, again.reached)
}
