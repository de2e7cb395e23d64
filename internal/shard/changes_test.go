package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/vfs/vfstest"
)

func TestPointsThatAreDroppedAsExpiredAreAChange(t *testing.T) {
	clock := &fixedClock{}
	retention := map[string]time.Duration{"short": 24 * time.Hour, "long": 100 * 24 * time.Hour}
	blocks, dir := newBlockStore(t, vfstest.NewMemory(), nil)
	store := New(Config{Clock: clock, Blocks: blocks, Retention: func(tenant string) time.Duration { return retention[tenant] }})
	sh := openShard(t, store, 0, dir, nil)
	// A reader who knows of a longer retention sees all that is stored.
	raised := everything("short")
	raised.Retention = retention["long"]
	drops := 0
	for clock.now = start; clock.now < start+4*day; clock.now += hour {
		write(sh, "short", "up", 0, 1, clock.now)
		write(sh, "long", "up", 0, 1, clock.now)
		seen := countPoints(t, store, raised)
		compactNow(t, sh, clock.now)
		if countPoints(t, store, raised) < seen {
			drops++
			require.LessOrEqual(t, sh.ChangesSince("short", clock.now).From, int64(start))
		}
		require.Greater(t, sh.ChangesSince("long", clock.now).From, clock.now-hour)
	}
	require.Positive(t, drops)
}
