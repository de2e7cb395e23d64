package watermark

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/knownbug"
)

// end has some hosts' sender end their series with stale markers.
func (r *rig) end(hosts []*host) {
	for _, h := range hosts {
		h.stopped, h.written = true, 0
		r.state.NoteEndedSeries(h.Tenant, h.via, 1)
	}
}

func TestASiteThatHasJustShrunkIsAwaited(t *testing.T) {
	for _, name := range []string{"eu", "lb from 192.0.2.1"} {
		for after := int64(0); after < 3*minute; after += 10 * second {
			r, a := newCurrentRig(t)
			site := r.add(a, name, 40)
			r.add(a, "lb", 10)
			r.pass(3 * minute)
			r.end(site[5:])
			r.pass(after)
			r.requireAwaited(site[:5], func() { r.pass(3 * minute) })
		}
	}
}

func BenchmarkEndingASeriesAmongManySites(b *testing.B) {
	s, terms := New(), usual("a")
	s.version = versionCountedEnds
	team := s.teamOf(terms)
	s.sourceOf(team, "lb", "")
	for i := range 512 {
		s.sourceOf(team, fmt.Sprintf("lb from 10.0.%d.%d", i/256, i%256), "")
	}
	for b.Loop() {
		s.NoteEndedSeries("a", team.sources[100].via(), 1)
	}
}

func TestADeployHidesNoMove(t *testing.T) {
	for _, deployed := range []string{"eu", "us"} {
		r, a := newCurrentRig(t)
		sites := map[string][]*host{"eu": r.add(a, "eu", 20), "us": r.add(a, "us", 100)}
		r.pass(3 * minute)
		r.end(sites[deployed])
		sites[deployed] = r.add(a, deployed, 20)
		r.pass(20 * second)
		stop(sites["eu"], true)
		r.pass(6 * second)
		for _, h := range sites["eu"][1:] {
			h.Name, h.stopped = "renamed", false
		}
		r.pass(3 * minute)
		require.Zero(t, r.delay(a), deployed)
	}
}

func TestASourceThatMovesJustAfterStaleMarkersIsNotAwaited(t *testing.T) {
	if knownbug.Open(t, "T1442", "the old source is awaited") {
		return
	}
	r, a := newCurrentRig(t)
	site := r.add(a, "eu", 20)
	r.add(a, "us", 10)
	r.pass(3 * minute)
	r.end(site)
	site = r.add(a, "eu", 20)
	r.pass(20 * second)
	stop(site[:1], true)
	for _, h := range site[1:] {
		h.Name = "renamed"
	}
	r.pass(3 * minute)
	require.Zero(t, r.delay(a), "the old source is awaited")
}
