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
