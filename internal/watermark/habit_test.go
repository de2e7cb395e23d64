package watermark

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/knownbug"
)

// requireCutNoticedAfterTwoPauses has a site pause twice for 40 s, without any late point afterwards, and then cuts it off.
func requireCutNoticedAfterTwoPauses(t *testing.T, wayInPauses Way) {
	r, a := newCurrentRig(t)
	site := r.add(a, "eu", 5)
	r.pass(3 * minute)
	for range 2 {
		stop(site, true)
		r.way = wayInPauses
		r.pass(40 * second)
		r.way = WayOpen
		for _, h := range site {
			h.stopped, h.written = false, r.now
		}
		r.pass(100 * second)
	}
	cut := r.now
	stop(site, true)
	r.pass(2 * minute)
	require.Less(t, r.state.MarkFor(a), cut, "the cut is missed")
}

func TestKnownOutagesTeachASourceNoHabit(t *testing.T) {
	requireCutNoticedAfterTwoPauses(t, WayShut)
	requireCutNoticedAfterTwoPauses(t, WayClosed)
}

func TestTwoRestartsTeachASourceNoHabit(t *testing.T) {
	if knownbug.Open(t, "A26", "the cut is missed") {
		return
	}
	requireCutNoticedAfterTwoPauses(t, WayOpen)
}
