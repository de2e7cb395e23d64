package watermark

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/rpc"
)

// Node 1 is lost at 0 s and stays away. Some series have only ever come through it, and have not turned up elsewhere.
// After four minutes the watermark must still be where the loss left it.
func TestSmallAndSlowSendersOfALostNodeAreAwaited(t *testing.T) {
	for name, story := range map[string][]string{
		"alone in their tenant":            {"write 1 1 5", "lose 1"},
		"beside senders behind a balancer": {"write 1 1 5", "roam 1 6 100", "lose 1", "wait 10", "roam 2 6 100"},
		"beside them, and a clean stop":    {"write 1 1 5", "roam 1 6 100", "goodbye 1", "wait 10", "roam 2 6 100"},
		"sent every two minutes":           {"write 1 1 5", "wait 120", "write 1 1 5", "wait 70", "lose 1"},
		"sent every quarter of an hour":    {"write 1 1 5", "wait 890", "lose 1"},
		"lately pointed at that node":      {"roam 1 1 5", "lose 1"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t)
			s.playAll(story...)
			s.playAll("wait 1")
			held := s.state.MarkFor(s.terms)
			for waited := range 240 {
				s.playAll("wait 1")
				require.LessOrEqual(t, relative(s.state.MarkFor(s.terms)), relative(held), "the wait ended after %d s", waited)
			}
		})
	}
}

// Node 1 loses power, and requests hang there. The other nodes go down 25 s later, before those requests have timed out.
// When all are back, the senders need a retry horizon to deliver what hung.
func TestALongOutageKeepsTheLossBeforeIt(t *testing.T) {
	for _, minutes := range []int{50, 70} {
		t.Run(fmt.Sprint(minutes, " minutes"), func(t *testing.T) {
			s := newScenario(t)
			s.playAll("roam 1 1 100", "lose 1", "wait 25", fmt.Sprint("gap ", 60*minutes), "start 1", "start 2", "start 3", "wait 5")
			require.Equal(t, -15.0, relative(s.state.MarkFor(s.terms)))
		})
	}
}

// Nodes 1 and 2 are down, and come back on the far side of a split, where they are ready and refuse the senders
// that a load balancer brings. Node 3 sees that they no longer refuse its connections, and reports the split.
func TestASplitHoldsThoughItsNodesWereLostEarlier(t *testing.T) {
	for name, story := range map[string][]string{
		"the split is the loss": {"lose 1", "lose 2"},
		"after a crash":         {"lose 1", "lose 2", "wait 30"},
		"after a clean stop":    {"goodbye 1", "goodbye 2", "wait 30"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t)
			s.playAll(story...)
			began := relative(s.now)
			s.playAll("split 3", "wait 240")
			require.Less(t, relative(s.state.MarkFor(s.terms)), began)
		})
	}
}

// The split goes on for 13 minutes, and every heartbeat says so.
func TestASplitHoldsForAsLongAsItLasts(t *testing.T) {
	s := newScenario(t)
	s.playAll("split 3", "lose 1", "lose 2", "wait 780")
	require.Equal(t, -15.0, relative(s.state.MarkFor(s.terms)))
}

// In each case, senders that know only intake 1 have nowhere to send, and the partition can count their series.
func TestASeriesThatKnowsOnlyALostNodeStaysIncomplete(t *testing.T) {
	for name, c := range map[string]struct{ before, after []string }{
		"they send every five minutes": {[]string{"write 1 1 100", "wait 70"}, []string{"wait 240"}},
		// The others were behind a load balancer, and have turned up.
		"they have under a tenth of the series": {[]string{"write 1 1 9", "roam 1 10 100", "wait 1"}, []string{"wait 10", "roam 2 10 100", "wait 230"}},
		"the node stays away for 15 minutes":    {[]string{"write 1 1 100", "wait 1"}, []string{"wait 900"}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t)
			s.playAll(c.before...)
			lostAt := s.now
			s.playAll("lose 1")
			s.playAll(c.after...)
			// The last point of one of those series, and the next one that its sender has.
			last := s.series[1].at
			o := s.state.Outlook(s.terms)
			mark, _ := o.Series(Evidence{Times: []int64{last}, IsStale: func(int) bool { return false }})
			assert.LessOrEqual(t, mark, lostAt, "%.0f s after the loss, a series of such a sender counts as complete until %.0f s after it",
				relative(s.now)-relative(lostAt), relative(mark)-relative(lostAt))
		})
	}
}

// A leader reports a removal only for an intake that the partition still lists.
func TestAnIntakeIsListedWhileItsRollIsOpen(t *testing.T) {
	s := newScenario(t)
	s.playAll("write 1 1 5", "lose 1", "wait 3700")
	_, listed := s.state.Intake(1)
	require.True(t, listed || relative(s.state.MarkFor(s.terms)) > 0, "removing the node can no longer end the wait")
}

// A host that knows only node 1 is retired while that node restarts.
func TestANodesReturnEndsItsRoll(t *testing.T) {
	for _, stop := range []string{"lose 1", "goodbye 1"} {
		s := newScenario(t)
		s.playAll("write 1 1 5", stop, "wait 30", "start 1", "wait 5", "write 1 1 4", "wait 90")
		require.Equal(t, 110.0, relative(s.state.MarkFor(s.terms)), stop)
	}
}

// A node whose handshakes wait starts an epoch every 4 s, so three nodes make 450 losses in ten minutes. Every hold and
// every reading of a watermark compares each loss with the later ones that may extend it, so those must be few.
func TestAWatermarkCostsNoMoreThanInProportionToTheLosses(t *testing.T) {
	const losses, now = 450, 1_000_000_000
	var later extenders
	for i := range int64(losses) {
		at := now - 80*second*i/losses
		later = later.with(&loss{
			address: uint32(1 + i%3), kind: restarted, clock: at, at: at, freezeFrom: at, last: at, returned: at,
			rollCall: rollCall{rolls: map[string]*roll{"fleet": {sticky: true, closed: true, horizonFrom: at, cleanStopEnd: never}}},
		}, Terms{Tenant: "fleet", Lateness: 15 * second, Horizon: 90 * second}, now)
	}
	require.Len(t, later, 3, "one for each node")
}

func TestLeavingOutLikeLossesChangesNoResult(t *testing.T) {
	for seed := range uint64(10) {
		random, s := rand.New(rand.NewPCG(seed, 1)), newScenario(t)
		for range 60 {
			id := 1 + random.IntN(3)
			verb := []string{"start %d", "lose %d", "goodbye %d", "write %d 1 9", "roam %d 5 20", "unreachable %d", "reachable %d", "gap %d00"}[random.IntN(8)]
			if s.intakes[rpc.NodeID(id)] == nil {
				verb = "start %d"
			}
			s.playAll(fmt.Sprintf(verb, id), fmt.Sprint("wait ", 1+random.IntN(20)))

			var want, got []*loss
			clock := s.state.Clock()
			inARow := run{began: never, silentSince: never}
			for _, l := range slices.Backward(s.state.losses) {
				asOf := clock
				for _, later := range want {
					if clock < (extender{later, likeness{sticky: later.hasStickyRoll(s.terms.Tenant)}}).extendsUntil(l, s.terms) {
						asOf = min(asOf, later.clock)
					}
				}
				if byItself := l.holds(s.terms, asOf); byItself || inARow.keeps(l, s.terms) {
					inARow = inARow.with(l, s.terms, byItself)
					want = append(want, l)
				}
			}
			for l := range s.state.lossesHolding(s.terms) {
				got = append(got, l)
			}
			require.Equal(t, want, got, "seed %d", seed)
		}
	}
}

// The scenario checks after every tick that the watermark has not gone back, as it would if a run revived a loss that had ended.
func TestLossesInARowNeverMoveTheWatermarkBack(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random, s := rand.New(rand.NewPCG(seed, 2)), newScenario(t)
			s.playAll("horizon 30")
			for range 25 {
				id := 1 + random.IntN(3)
				verb := []string{"start %d", "lose %d", "goodbye %d", "write %d 1 3", "roam %d 3 6", "roam %d 1 6", "refuse %d"}[random.IntN(7)]
				if s.intakes[rpc.NodeID(id)] == nil {
					verb = "start %d"
				}
				s.playAll(fmt.Sprintf(verb, id), fmt.Sprint("wait ", 1+random.IntN(20)))
			}
		})
	}
}

// The same for a tenant whose horizon is so long that it has runs of its own.
func TestLossesFarApartNeverMoveTheWatermarkBack(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random, s := rand.New(rand.NewPCG(seed, 4)), newScenarioAt(t, versionLongHorizons)
			s.playAll("horizon 240")
			for range 16 {
				id := 1 + random.IntN(3)
				verbs := []string{"start %d", "lose %d", "goodbye %d", "write %d 1 3", "roam %d 3 6", "roam %d 1 6", "refuse %d"}
				if s.intakes[rpc.NodeID(id)] == nil {
					verbs = []string{"start %d", "gone %d"}
				}
				s.playAll(fmt.Sprintf(verbs[random.IntN(len(verbs))], id), fmt.Sprint("wait ", []int{5, 30, 100, 200}[random.IntN(4)]))
			}
		})
	}
}

// The same with outages of the load balancer, which a loss may take over.
func TestLossesAmongOutagesNeverMoveTheWatermarkBack(t *testing.T) {
	for seed := range uint64(30) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random, s := rand.New(rand.NewPCG(seed, 7)), newScenarioAt(t, versionRememberedLosses)
			s.playAll("horizon 30", "roam 1 1 6")
			for range 25 {
				id := 1 + random.IntN(3)
				verbs := []string{"start %d", "lose %d", "unreachable %d", "reachable %d", "write %d 1 3", "roam %d 3 6", "refuse %d"}
				if s.intakes[rpc.NodeID(id)] == nil {
					verbs = []string{"start %d", "gone %d"}
				}
				s.playAll(fmt.Sprintf(verbs[random.IntN(len(verbs))], id), fmt.Sprint("wait ", 1+random.IntN(30)))
			}
		})
	}
}

// The same with few nodes, which often fail twice in a row, and whose processes are found to have ended at any time.
func TestNodesThatAreGoneNeverMoveTheWatermarkBack(t *testing.T) {
	for seed := range uint64(60) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random, s := rand.New(rand.NewPCG(seed, 3)), newScenario(t)
			s.playAll("horizon 30")
			for range 30 {
				id := 1 + random.IntN(2)
				verbs := []string{"start %d", "lose %d", "goodbye %d", "write %d 1 3", "roam %d 3 6", "roam %d 1 6", "refuse %d"}
				if s.intakes[rpc.NodeID(id)] == nil {
					verbs = []string{"start %d", "gone %d"}
				}
				verb := verbs[random.IntN(len(verbs))]
				s.playAll(fmt.Sprintf(verb, id))
				if verb == "start %d" && random.IntN(2) == 0 {
					s.playAll(fmt.Sprint("unready ", id), "wait 1", fmt.Sprint("ready ", id))
				}
				s.playAll(fmt.Sprint("wait ", 1+random.IntN(15)))
			}
		})
	}
}
