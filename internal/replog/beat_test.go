package replog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTheBeatWaitsOnlyWhileTheNodeIsBusy(t *testing.T) {
	const ms = time.Millisecond
	var b beat
	require.Zero(t, b.wait(1000*ms, 1), "an idle node flushes at once")
	require.Zero(t, b.wait(1001*ms, 100))

	require.Equal(t, strayLinger, b.wait(1030*ms, 1), "a stray waits for a burst")
	require.Equal(t, burstLinger, b.wait(1040*ms, 80), "a burst waits for the other intakes")
	require.Equal(t, burstLinger-ms, b.wait(1041*ms, 160), "but no longer as they come")
	require.Zero(t, b.wait(1040*ms+burstLinger, 240))

	require.Zero(t, b.wait(2000*ms, 1), "the node is idle again")
}
