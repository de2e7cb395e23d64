package watermark

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCutsInARowAreOneWait(t *testing.T) {
	r, a := newRig(t), usual("a")
	hosts := r.add(a, "eu", 5)
	r.pass(2 * minute)
	first := r.now
	for cut := range 8 {
		stop(hosts, true)
		r.pass(minute)
		require.Equal(t, []string{"source eu is silent"}, names(r.outlook(a).Waits))
		require.InDelta(t, first, r.outlook(a).Waits[0].Since, 7*second)
		stop(hosts, false)
		r.pass(40 * second)
		r.restoreTwin()
		if cut == 0 {
			require.Empty(t, r.outlook(a).Waits)
			require.Less(t, r.state.ExplainFor(a)[0].Lasted, int64(minute))
			continue
		}
		require.Equal(t, []string{"source eu keeps falling silent"}, names(r.outlook(a).Waits))
		require.InDelta(t, first, r.outlook(a).Waits[0].Since, 7*second)
		require.InDelta(t, r.now-first, r.state.ExplainFor(a)[0].Lasted, 7*second)
	}
	r.pass(minute)
	require.Empty(t, r.outlook(a).Waits)
	require.Zero(t, r.delay(a))

	stop(hosts, true)
	r.pass(minute)
	require.InDelta(t, r.now-minute, r.outlook(a).Waits[0].Since, 7*second, "a later cut stands alone")
}

func TestBackoffsFromKnownFailuresAreNoCuts(t *testing.T) {
	r, a := newRig(t), usual("a")
	hosts := r.add(a, "eu", 5)
	r.pass(2 * minute)
	for range 4 {
		stop(hosts, true)
		r.restart(0)
		r.pass(40 * second)
		stop(hosts, false)
		r.pass(20 * second)
		require.Empty(t, r.outlook(a).Waits)
	}
}
