package delay_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/lab/verify/delay"
)

func TestATargetIsMissedByLatePagesAndByNone(t *testing.T) {
	pages := func(prompt, late int, by time.Duration) delay.Summary {
		delays := make([]time.Duration, prompt+late)
		for i := range late {
			delays[i] = by
		}
		return delay.Summarize(delays)
	}
	misses := func(arrived, doubtful delay.Summary) []string {
		return delay.TargetOf("quick-restart").Misses(map[delay.Class]delay.Summary{delay.Arrived: arrived, delay.Doubtful: doubtful})
	}
	prompt := pages(10, 0, 0)
	require.Empty(t, misses(pages(99, 1, time.Hour), pages(5, 5, 110*time.Second)))
	require.Len(t, misses(pages(98, 1, 26*time.Second), prompt), 1, "the 99th percentile")
	require.Len(t, misses(prompt, pages(4, 5, 61*time.Second)), 1, "the median")
	require.Len(t, misses(prompt, pages(999, 1, 111*time.Second)), 1, "the slowest")
	require.Len(t, misses(prompt, pages(0, 0, 0)), 1, "nothing was measured")
}
