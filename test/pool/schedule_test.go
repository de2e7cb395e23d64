package main

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
)

func TestOnlyACalmMachineIsOverbooked(t *testing.T) {
	for calm, want := range map[bool]int{false: 10, true: 16} {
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
			schedule(t.Context(), tests, costs{}, 10, func() bool { return calm }, func(test) {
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
	for _, crowded := range []reading{{after.at, 30, 32, 0, 0}, {after.at, 10, 32, 0.5, 0}, {after.at, 10, 32, 0, 0.9}} {
		require.False(t, crowded.isCalmSince(before), crowded)
	}
}
