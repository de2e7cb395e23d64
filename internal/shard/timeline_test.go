package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/timeline"
	"github.com/harborlight/tidemark/internal/vfs/vfstest"
)

// The node believes each date at once.
func TestALeapHidesAndDropsNoPointBeforeItsRetentionHasBeenRunThrough(t *testing.T) {
	clock := &fixedClock{now: start}
	blocks, dir := newBlockStore(t, vfstest.NewMemory(), nil)
	store := New(Config{Clock: clock, Blocks: blocks, Retention: func(string) time.Duration { return 24 * time.Hour }})
	sh := openShard(t, store, 0, dir, nil)
	var line timeline.Timeline
	step := func(d int64) {
		clock.now += d
		line = line.Then(clock.now)
		sh.SetTimeline(line)
		sh.Advance(clock.now)
	}
	runHours := func(hours int) {
		for range hours {
			for range 60 {
				step(minute)
			}
			compactNow(t, sh, clock.now)
			snapshotNow(t, sh)
		}
	}
	stored := everything("a")
	stored.Retention = 400 * 24 * time.Hour
	step(0)
	write(sh, "a", "up", 0, 10, start)
	runHours(3)

	step(31 * day)
	// So many snapshots in one period have their files merged.
	for i := range int64(12) {
		write(sh, "a", "up", 0, 10, start+(i+1)*minute)
		snapshotNow(t, sh)
	}
	runHours(8)
	require.Equal(t, 130, countPoints(t, store, everything("a")), "the date hides none")
	require.Equal(t, 130, countPoints(t, store, stored))

	step(-31 * day)
	runHours(1)
	require.Equal(t, 130, countPoints(t, store, everything("a")), "nor does setting it right")

	step(31 * day)
	runHours(26)
	require.Zero(t, countPoints(t, store, stored), "after a true stop their space comes back")
}
