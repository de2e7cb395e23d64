package multiraft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestProposalsLingerOnlyWhileTheNodeIsBusy(t *testing.T) {
	const ms = time.Millisecond
	var b flushPolicy
	require.Zero(t, b.wait(1000*ms, 1, 0), "an idle node flushes at once")
	require.Zero(t, b.wait(1001*ms, 100, 0))

	require.Equal(t, busyLinger, b.wait(1030*ms, 1, 0), "a lone proposal waits for a burst")
	require.Equal(t, burstLinger, b.wait(1040*ms, 80, 0), "a burst waits for the other intakes")
	require.Equal(t, burstLinger-ms, b.wait(1041*ms, 160, 0), "but no longer as they come")
	require.Zero(t, b.wait(1040*ms+burstLinger, 240, 0))

	b.flushWithin(1050*ms, 2*ms)
	require.Equal(t, 2*ms, b.wait(1050*ms, 1, 0), "its sender knows when the others are due")
	require.Zero(t, b.wait(1052*ms, 2, 0))

	b.extendLinger(1060 * ms)
	require.Equal(t, busyLinger, b.wait(1060*ms, 80, 0), "its sender knows that many more are coming")
	require.Zero(t, b.wait(1060*ms+busyLinger, 800, 0))

	require.Zero(t, b.wait(2000*ms, 1, 0), "the node is idle again")
}

func TestALeaderOfOneGroupGathersTheIntakesButKeepsNoLoneWriterWaiting(t *testing.T) {
	const ms = time.Millisecond
	var b flushPolicy
	for i := range time.Duration(30) {
		require.Zero(t, b.wait(1000*ms+3*i*ms, 1, 0), "one write after another")
	}
	for i := range time.Duration(busyOverlaps) {
		require.Zero(t, b.wait(2000*ms+i*ms, 1, 1))
	}
	for at := 2240 * ms; at < 5000*ms; at += 240 * ms {
		require.Equal(t, busyLinger, b.wait(at, 1, 0), "the first intake waits for the others")
		require.Zero(t, b.wait(at+busyLinger, 8, 7))
	}
	require.Zero(t, b.wait(7000*ms, 1, 0), "the intakes have gone quiet")
}
