package watermark

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestASeldomSourceIsAwaitedForAHorizonOnlyAfterMoreThanJitter(t *testing.T) {
	for excess, isAwaited := range map[int64]bool{6 * second: false, 12 * second: true} {
		r, a := newRig(t), usual("a")
		r.state.version = versionJitteredPauses
		hosts := r.add(a, "eu", 5)
		burstAfter := func(pause int64) {
			stop(hosts, true)
			r.pass(pause)
			stop(hosts, false)
			for _, h := range hosts {
				h.written = r.now // It has kept nothing back.
			}
			r.pass(5 * second)
		}
		for range 12 {
			burstAfter(25 * second)
		}
		require.Zero(t, r.delay(a))
		burstAfter(25*second + excess)
		r.pass(20 * second)
		require.Equal(t, isAwaited, r.delay(a) > 0, "%d ms late", excess)
	}
}
