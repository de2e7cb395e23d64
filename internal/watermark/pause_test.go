package watermark

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// A source's requests lie at a paused node, as do some probes. Its first heartbeat afterwards reports them.
func TestASourceThatAPausedNodeSilencedIsAwaitedOnlyIfRequestsMayHaveFailed(t *testing.T) {
	for name, c := range map[string]struct{ missedNone, anotherLost, probesFail, awaited bool }{
		"it has missed none":      {missedNone: true},
		"it may have missed some": {awaited: true},
		"another node was lost":   {missedNone: true, anotherLost: true, awaited: true},
		"the probes then fail":    {missedNone: true, probesFail: true, awaited: true},
	} {
		t.Run(name, func(t *testing.T) {
			r, a := newRig(t), usual("a")
			hosts := r.add(a, "lb", 5)
			r.pass(3 * minute)
			paused := r.now
			stop(hosts, true)
			r.lose(0)
			r.way = WaySlow
			r.pass(4 * second)
			if c.anotherLost {
				r.lose(2)
			}
			r.pass(4 * second)

			if c.missedNone {
				r.beats[0].Resumes = r.beats[0].Epoch
			}
			r.restart(0)
			stop(hosts, false)
			if r.way = WayOpen; c.probesFail {
				r.way = WayRough
			}
			r.pass(second)
			r.way = WayOpen
			require.Less(t, r.state.MarkFor(a), paused)
			if c.awaited {
				r.pass(a.Horizon - 10*second)
				require.Less(t, r.state.MarkFor(a), paused)
			} else {
				r.pass(15 * second)
				require.Zero(t, r.delay(a))
			}
		})
	}
}

func TestASourceThatIsHeardElsewhereFirstIsNotAwaitedForANodesPause(t *testing.T) {
	for _, missedNone := range []bool{true, false} {
		r, a := newCurrentRig(t)
		hosts := r.add(a, "lb", 5)
		r.pass(3 * minute)
		stop(hosts, true)
		r.pass(2 * second)
		r.lose(0)
		r.pass(4 * second)
		stop(hosts, false)
		r.pass(2 * second)
		r.restoreTwin()
		if missedNone {
			r.beats[0].Resumes = r.beats[0].Epoch
		}
		r.restart(0)
		r.pass(20 * second)
		r.restoreTwin()
		require.Equal(t, missedNone, r.delay(a) == 0)
	}
}

// Without probes the pause stays rough time. The hosts write straight to the nodes, and may have kept to the paused one.
func TestSendersThatChooseTheirNodesAreAwaitedFromTheLossOfOneThatOnlyPaused(t *testing.T) {
	for missedNone, longer := range map[bool]int64{true: 0, false: 3 * second} {
		r, a := newRig(t), usual("a")
		r.state.version, r.way = versionDatedPauses, WayUnprobed
		for _, h := range r.add(a, "any node", 10) {
			h.roams = true
		}
		r.pass(3 * minute)
		r.lose(0)
		r.pass(3 * second)
		lostAt := r.now - 2*second
		if missedNone {
			r.beats[0].Resumes = r.beats[0].Epoch
		}
		r.restart(0)
		for r.pass(second); r.delay(a) > 0; {
			r.pass(second)
		}
		require.Equal(t, a.Horizon+longer, r.now-lostAt, "it has missed none: %t", missedNone)
	}
}

// The request that ends a silence is reported a second later, by when the silence would no longer be brief.
func TestASilenceEndsWithItsRequestAndNotWithTheTickThatReportsIt(t *testing.T) {
	r, a := newRig(t), usual("a")
	r.state.version = versionExactSilences
	hosts := r.add(a, "lb", 5)
	r.pass(3 * minute)
	stop(hosts, true)
	r.pass(a.Lateness + leastGap)
	hear := func(d int64) { // No point comes late, which would show an outage.
		for range d / second {
			r.next.Reports = []Report{{hosts[0].Source, Heard{At: r.now, Target: SeveralHosts}}}
			r.pass(second)
		}
	}
	hear(15 * second)
	require.Positive(t, r.delay(a), "it is awaited for about as long again")
	hear(15 * second)
	require.Zero(t, r.delay(a))
}
