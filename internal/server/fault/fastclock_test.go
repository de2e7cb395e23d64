package fault

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock"
)

func TestAFastClockLeapsInWallAndMonotonicTimeAlike(t *testing.T) {
	path := filepath.Join(t.TempDir(), "clock")
	_, ok := OpenFastClock(clock.System(), path)
	require.False(t, ok)

	require.NoError(t, os.WriteFile(path, []byte("72h"), 0o644))
	c, ok := OpenFastClock(clock.System(), path)
	require.True(t, ok)
	require.WithinDuration(t, time.Now().Add(-72*time.Hour), c.Now(), time.Hour)

	require.NoError(t, os.WriteFile(path, []byte("24h"), 0o644))
	require.Eventually(t, func() bool { return c.Mono() >= 48*time.Hour }, time.Minute, fastClockPoll)
	require.WithinDuration(t, time.Now().Add(-24*time.Hour), c.Now(), time.Hour)
}
