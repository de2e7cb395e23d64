package watermark

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestALostIntakeBeginsADoubtOnlyIfAChannelMayEndThere(t *testing.T) {
	for name, c := range map[string]struct {
		kind    Kind
		ago     int64
		awaited bool
	}{
		"one does":           {Channel, ChannelNews + longestInterval, true},
		"one did long ago":   {Channel, channelMemory + 2*minute, false},
		"it ends at a proxy": {ProxiedChannel, minute, false},
	} {
		r, a := newRig(t), usual("a")
		hosts := r.add(a, "eu", 10)
		r.pass(minute)
		r.beats[0].Holds = []Hold{{Terms: a, Kind: c.kind, From: r.now, To: r.now, Seen: r.now, Until: r.now + ChannelNews}}
		r.pass(second)
		r.beats[0].Holds = nil
		r.pass(c.ago)
		require.Zero(t, r.delay(a), name)

		var err error
		r.state, err = Restore(r.state.Snapshot())
		require.NoError(t, err)
		stop(hosts[:1], true)
		r.lose(0)
		r.pass(10 * minute)
		require.Equal(t, c.awaited, r.delay(a) > 0, name)
		require.Equal(t, c.awaited, len(r.outlook(a).Waits) > 0, name)
	}
}
