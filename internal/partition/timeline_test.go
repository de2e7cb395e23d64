package partition

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/release"
	"github.com/harborlight/tidemark/internal/shard"
)

// A replica that is made from a snapshot, as on a new node, has nothing else to tell it that the date has leapt.
func TestASnapshotKeepsTheLeapsOfTheClockOnceEveryNodeCanReadThem(t *testing.T) {
	before := time.Now().UnixMilli()
	after := before + (31 * 24 * time.Hour).Milliseconds()
	for version, want := range map[release.Version][]shard.Leap{release.ClockLeaps - 1: nil, release.ClockLeaps: {{From: before, To: after}}} {
		s := empty(t)
		s.set.clusterVersion = func() release.Version { return version }
		s.tick(before)
		s.tick(after)
		snapshot, err := s.Capture()()
		require.NoError(t, err)
		restored, err := open(t, s.dir, snapshot)
		require.NoError(t, err)
		require.Equal(t, shard.Timeline{Now: after, Leaps: want}, restored.timeline)
	}
}
