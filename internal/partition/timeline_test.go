package partition

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/timeline"
)

// A replica that is made from a snapshot, as on a new node, has nothing else to tell it that the date has leapt.
func TestASnapshotKeepsTheLeapsOfTheClock(t *testing.T) {
	before := time.Now().UnixMilli()
	after := before + (31 * 24 * time.Hour).Milliseconds()
	s := empty(t)
	s.tick(before)
	s.tick(after)
	snapshot, err := s.Capture()()
	require.NoError(t, err)
	restored, err := open(t, s.dir, snapshot)
	require.NoError(t, err)
	require.Equal(t, timeline.Timeline{Now: after, Leaps: []timeline.Leap{{From: before, To: after}}}, restored.timeline)
}

// A replica of the last release records no leap of under 15 minutes. That may change when it hides an expired point,
// but nothing on which replicas must agree.
func TestReplicasWithDifferentLeapsApplyALogAlike(t *testing.T) {
	now := time.Now().UnixMilli()
	current, old := empty(t), empty(t)
	for range 300 {
		now += (14 * time.Minute).Milliseconds()
		current.tick(now)
		old.tick(now)
		old.timeline.Leaps = nil
		old.followClock()
		for _, age := range []time.Duration{0, 30 * time.Hour} {
			batch := point(1, "up", true, now-age.Milliseconds())
			require.Equal(t, old.write(t, batch), current.write(t, batch))
		}
	}
	require.NotEmpty(t, current.timeline.Leaps)
	require.Equal(t, old.watermark.Snapshot(), current.watermark.Snapshot())
}
