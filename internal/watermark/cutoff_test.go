package watermark

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/release"
	"github.com/harborlight/tidemark/internal/rpc"
)

// The zone's last node was cut off with its hosts, and has ended meanwhile. That shows only once the link is back.
func TestAZoneThatIsReachedAgainWithoutItsNodeGetsAWholeHorizon(t *testing.T) {
	r, a := newRig(t), usual("a")
	r.beats[0].Zone = "alone"
	hosts := r.add(a, "lb", 20)
	r.pass(3 * minute)
	cut := r.now
	stop(hosts[:3], true)
	r.lose(0)
	r.pass(80 * second)

	r.next.Gone = []rpc.NodeID{r.beats[0].Intake}
	r.pass(a.Horizon - second)
	require.Less(t, r.state.MarkFor(a), cut, "the hosts may still be backing off")
	r.pass(5 * second)
	require.Zero(t, r.delay(a))
}

func TestAZoneThatIsDeclaredDeadTakesOnlyTheSourcesThatFellSilentWithIt(t *testing.T) {
	for name, c := range map[string]struct {
		way     Way
		awaited []string
	}{
		"the way is open":           {WayOpen, []string{"earlier", "later"}},
		"the load balancer is down": {WayClosed, []string{"alive", "earlier", "later", "with"}},
	} {
		t.Run(name, func(t *testing.T) {
			r, a := newRig(t), usual("a")
			earlier, with, later := r.add(a, "earlier", 5), r.add(a, "with", 5), r.add(a, "later", 5)
			r.add(a, "alive", 5)
			r.pass(3 * minute)
			stop(earlier, true)
			r.pass(20 * second)
			stop(with, true)
			r.lose(0)
			r.lose(1)
			r.way = c.way
			r.pass(20 * second)
			stop(later, true)
			r.pass(5 * minute)

			r.apply(DeclareDead([]rpc.NodeID{r.beats[0].Intake, r.beats[1].Intake}))
			r.pass(second)
			var awaited []string
			for _, w := range r.outlook(a).Waits {
				if w.Source != "" {
					awaited = append(awaited, w.Source)
				}
			}
			require.ElementsMatch(t, c.awaited, awaited)
		})
	}
}

func TestNodesThatHaveAllExitedAreNoCut(t *testing.T) {
	for name, c := range map[string]struct {
		version release.Version
		lost    []int
		// The first so many of them are found to have exited, so long after they fell silent.
		exited int
		after  int64
		isCut  bool
	}{
		"a zone":                    {versionExitedZones, []int{0, 1}, 2, 0, false},
		"a zone, which shows later": {versionExitedZones, []int{0, 1}, 2, 2 * minute, false},
		"nodes of two zones":        {versionExitedZones, []int{0, 2}, 2, 0, false},
		"one may be running":        {versionExitedZones, []int{0, 1}, 1, 0, true},
		"all may be running":        {versionExitedZones, []int{0, 1}, 0, 0, true},
		"before the finalizing":     {release.V11, []int{0, 1}, 2, 0, true},
	} {
		t.Run(name, func(t *testing.T) {
			r, a := newRig(t), usual("a")
			hosts := r.add(a, "lb", 20)
			r.pass(second)
			r.state.version = c.version
			r.pass(3 * minute)
			died := r.now
			stop(hosts[:3], true)
			for _, i := range c.lost {
				r.lose(i)
			}
			r.pass(c.after)
			for _, i := range c.lost[:c.exited] {
				r.next.Gone = append(r.next.Gone, r.beats[i].Intake)
			}
			r.pass(a.Horizon - second)
			require.Less(t, r.state.MarkFor(a), died, "the hosts may still be backing off")
			r.pass(minute)
			require.Equal(t, c.isCut, r.delay(a) > 0)
		})
	}
}
