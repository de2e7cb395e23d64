package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/shard/block"
)

func TestAGrowingShardIsSealedEachTimeItDoublesAndAChurningOneSteadily(t *testing.T) {
	const step = 1 << 16
	cuts := func(inMemory func(created int) int) (atSteps []int) {
		var p period
		for i := 1; i <= 64; i++ {
			p.newSeries += step
			if p.full(inMemory(i*step), block.MaxNewSeries) {
				atSteps = append(atSteps, i)
				p = period{}
			}
		}
		return atSteps
	}
	require.Equal(t, []int{4, 8, 16, 32, 64}, cuts(func(created int) int { return created }))
	require.Len(t, cuts(func(int) int { return 2 * step }), 16)
}
