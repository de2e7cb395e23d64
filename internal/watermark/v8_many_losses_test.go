package watermark

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/rpc"
)

func newHurriedScenario(t *testing.T) *scenario {
	s := newScenarioAt(t, versionRememberedLosses)
	s.hurried = true
	return s
}

// Each try of one sender meets another failure, and there are more of those than a partition keeps.
func TestAKnownSenderIsAwaitedThroughAnyNumberOfFailures(t *testing.T) {
	for name, first := range map[string][]string{
		"restarts":                     {"wait 1"},
		"the first node stays gone":    {"write 1 21 25", "start 4", "lose 1", "gone 1", "wait 1"},
		"after a load balancer's loss": {"unreachable 1", "wait 5", "reachable 1"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newHurriedScenario(t)
			s.playAll("horizon 10", "roam 1 1 20")
			s.playAll(first...)
			for i := range maxLosses {
				s.playAll(fmt.Sprint("start ", 2+i%2), "wait 2", "roam 2 2 20")
				require.Less(t, markOfASilentRoamer(s), 15.0, "given up after %d restarts", i+1)
			}
			s.playAll("wait 30")
			require.Greater(t, markOfASilentRoamer(s), 2000.0, "a dead host is awaited for over a horizon after the run")
		})
	}
}

// One replica hands on its old losses when it has had a few hundred, and its twin does not.
func TestHandingOnLossesGivesUpNobodySooner(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random, s := rand.New(rand.NewPCG(seed, 5)), newHurriedScenario(t)
			s.playAll(fmt.Sprint("horizon ", []int{10, 30, 100}[seed%3]), "roam 1 1 6")
			for len(s.state.losses) < keptLosses+100 {
				id := 1 + random.IntN(3)
				verbs := []string{"start %d", "start %d", "start %d", "lose %d", "goodbye %d", "write %d 2 3", "roam %d 2 6", "refuse %d"}
				if s.intakes[rpc.NodeID(id)] == nil {
					verbs = []string{"start %d", "gone %d"}
				}
				s.playAll(fmt.Sprintf(verbs[random.IntN(len(verbs))], id), "wait 1")
			}
			state, err := Restore(s.state.Snapshot())
			require.NoError(t, err)
			twin := &scenario{t: t, state: state, terms: s.terms, version: s.version, now: s.now, intakes: s.intakes, series: s.series, hurried: true}
			s.state.handOnOldLosses()
			require.Less(t, len(s.state.losses), keptLosses+10)

			s.playAll("start 1", "start 2", "start 3")
			for range 200 {
				got, want := s.state.Outlook(s.terms), twin.state.Outlook(s.terms)
				require.Equal(t, want.Tenant, got.Tenant)
				require.Equal(t, want.Unseen, got.Unseen)
				require.LessOrEqual(t, markOfASilentRoamer(s), markOfASilentRoamer(twin))
				s.playAll("wait 1")
				twin.playAll("wait 1")
			}
		})
	}
}

// The first try meets a short failure, and later ones a long one. Meanwhile another node keeps crashing, until old losses are handed on.
func TestHandingOnLossesGivesUpNobodyThatALongFailureKeepsWaiting(t *testing.T) {
	shortOutage := []string{"unreachable 1", "wait 5", "reachable 1", "wait 60"}
	for name, story := range map[string][]string{
		"an outage, and a long one":             slices.Concat(shortOutage, []string{"unreachable 1"}),
		"several outages, and a long one":       slices.Concat(shortOutage, shortOutage, shortOutage, []string{"unreachable 1"}),
		"a restart, and a node that is cut off": {"start 3", "wait 60", "lose 1"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newHurriedScenario(t)
			s.playAll("roam 1 1 20")
			s.playAll(story...)
			for range 470 {
				s.playAll("roam 3 2 20", "start 2", "unready 2", "wait 1", "ready 2", "wait 1")
			}
			require.Less(t, len(s.state.losses), manyLosses)
			s.playAll("wait 400")
			require.Less(t, markOfASilentRoamer(s), 15.0)
		})
	}
}

// The tenant's horizon is 6 hours, and somebody feigns outages for so long that the first is handed on.
func TestHandingOnShortOutagesGivesUpNobodyWithinAHorizon(t *testing.T) {
	s := newHurriedScenario(t)
	s.playAll("horizon 21600", "roam 1 1 20")
	for range manyLosses + 10 {
		s.playAll("unreachable 1", "wait 1", "reachable 1", "gap 5", "wait 1", "gap 5", "wait 1", "gap 2", "wait 1")
	}
	require.Less(t, len(s.state.losses), manyLosses)
	require.Less(t, markOfASilentRoamer(s), 15.0, "given up after %.0f s", relative(s.now))
}
