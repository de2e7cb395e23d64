package budget

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock"
)

func TestBackfillLeavesRoomForLiveWritesInAPoolThatShrinks(t *testing.T) {
	const limit = 1 << 30
	left := int64(limit)
	b := New(clock.System(), limit, func() int64 { return left })
	for _, pool := range []*Pool{b.Bodies, b.Writes, b.Proposals} {
		left = limit
		for pool.Take(Holder{Tenant: "a", Backfill: true}, 64<<10) {
		}
		left = 0
		require.Greater(t, pool.Used(), pool.Size())
		require.True(t, pool.Take(Holder{Tenant: "a"}, pool.Size()/8), "the live write is refused")
		require.False(t, pool.Take(Holder{Tenant: "b"}, pool.Size()/2))
		require.False(t, pool.Take(Holder{Tenant: "b", Backfill: true}, 1))
	}
}
