package main

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
)

func TestOnlyGrantedCoresAreFilledAndOnlyACalmMachineIsOverbooked(t *testing.T) {
	for machine, want := range map[load]int{{false, 1}: 10, {true, 1}: 16, {false, 0.5}: 5, {true, 0.5}: 8} {
		bubble.Test(t, func(t *testing.T) {
			var tests []test
			for i := range 40 {
				tests = append(tests, test{testProgram{"race", "a"}, fmt.Sprint("Test", i)})
			}
			var mu sync.Mutex
			var running, most, ran int
			add := func(n int) {
				mu.Lock()
				defer mu.Unlock()
				running += n
				most, ran = max(most, running), ran+max(n, 0)
			}
			schedule(t.Context(), tests, costs{}, 10, func() load { return machine }, func(test) {
				add(1)
				time.Sleep(time.Minute)
				add(-1)
			})
			require.Equal(t, want, most)
			require.Equal(t, len(tests), ran)
		})
	}
}

func TestWorkOfLowPriorityLeavesAMachineCalm(t *testing.T) {
	before := reading{at: time.Unix(0, 0)}
	after := reading{at: time.Unix(1, 0), busy: 10, all: 32}
	require.True(t, after.isCalmSince(before))
	for _, crowded := range []reading{
		{at: after.at, busy: 30, all: 32}, {at: after.at, busy: 10, all: 32, diskIO: 0.5}, {at: after.at, busy: 10, all: 32, memory: 0.9},
	} {
		require.False(t, crowded.isCalmSince(before), crowded)
	}
}

func TestTimeThatTheHostWithholdsIsNotGranted(t *testing.T) {
	before := reading{wanted: 100, stolen: 90}
	require.Equal(t, 1.0, before.grantedSince(before))
	require.Equal(t, 0.75, reading{wanted: 132, stolen: 98}.grantedSince(before))
	require.Equal(t, leastGranted, reading{wanted: 132, stolen: 122}.grantedSince(before))
}
