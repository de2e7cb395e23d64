package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/vfs/vfstest"
)

// The node believes each date at once, as it does after its probation.
func TestALeapDropsNoPointBeforeItsRetentionHasBeenRunThrough(t *testing.T) {
	clock := &fixedClock{now: start}
	blocks, dir := newBlockStore(t, vfstest.NewMemory(), nil)
	store := New(Config{Clock: clock, Blocks: blocks, Retention: func(string) time.Duration { return 24 * time.Hour }})
	sh := openShard(t, store, 0, dir, nil)
	var line Timeline
	step := func(d int64) {
		clock.now += d
		line = line.Then(clock.now)
		sh.SetTimeline(line)
		sh.Advance(clock.now)
	}
	runHours := func(hours int) {
		for range hours {
			for range 6 {
				step(10 * minute)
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
	require.Zero(t, countPoints(t, store, everything("a")), "they are hidden by the date")
	require.Equal(t, 130, countPoints(t, store, stored))

	step(-31 * day)
	runHours(1)
	require.Equal(t, 130, countPoints(t, store, everything("a")), "they are back once the date is right")

	step(31 * day)
	runHours(26)
	require.Zero(t, countPoints(t, store, stored), "after a true stop their space comes back")
}

func TestATimelineCountsOnlyTheTimeThatItRanThrough(t *testing.T) {
	line := Timeline{Now: start}
	// It runs for ten minutes of every day.
	for range 2 * maxLeaps {
		line = line.Then(line.Now + day - 10*minute)
		line = line.Then(line.Now + 10*minute)
	}
	require.Len(t, line.Leaps, maxLeaps)
	require.Equal(t, line.Now-5*minute, line.runningAgo(5*minute))
	require.Equal(t, line.Now-3*day-5*minute, line.runningAgo(35*minute))

	back := line.Then(line.Now - day - 5*minute)
	require.Len(t, back.Leaps, maxLeaps-1)
	require.Equal(t, back.Now-day-minute, back.runningAgo(11*minute))
	require.Len(t, line.Leaps, maxLeaps)
}
