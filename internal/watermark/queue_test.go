package watermark

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAQueueIsAwaitedWhileItsSenderCouldBeFailing(t *testing.T) {
	for name, c := range map[string]struct {
		later   Upload
		awaited bool
	}{
		"the same sender":           {QueueOf(10, 20), true},
		"one that shows no host":    {QueueOf(10, 0), true},
		"another host":              {QueueOf(10, 21), false},
		"no host, at another place": {QueueOf(11, 0), false},
	} {
		r, a := newRig(t), usual("a")
		fail := func(u Upload) {
			r.beats[0].Holds = []Hold{{Terms: a, Kind: Failed, Unread: true, Upload: u, From: r.now, To: r.now, Seen: r.now, Until: r.now + a.Horizon}}
			r.pass(second)
			r.beats[0].Holds = nil
			r.pass(minute)
		}
		r.pass(5 * minute)
		first := r.now
		fail(QueueOf(10, 20))
		for range 4 {
			fail(c.later)
		}
		require.Equal(t, c.awaited, r.state.MarkFor(a) < first, name)
		r.pass(minute)
		require.Zero(t, r.delay(a), name)
	}
}
