package query_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query"
)

// asMember tells the roles of one member from those of the target's others. The target's other series go with the first.
func asMember(member int, sent []model.Series) []model.Series {
	sent = slices.DeleteFunc(sent, func(s model.Series) bool { return member > 0 && s.Labels.Get("role") == nil })
	for i, s := range sent {
		if s.Labels.Get("role") != nil {
			pairs := []string{"member", fmt.Sprint(member)}
			for name, value := range s.Labels.All() {
				pairs = append(pairs, string(name), string(value))
			}
			sent[i].Labels = model.FromStrings(pairs...)
		}
	}
	return sent
}

// One metric of a target has a series for each of many members, whose roles change at about the time of a takeover, if
// there is one. Either half alone shows one role of each member at a time.
func TestEachMemberOfALargeMetricHasOneRoleAtATime(t *testing.T) {
	const members, interval = 300, 15.0
	for name, c := range map[string]struct {
		instance string
		steady   []string
		diesAt   float64
	}{
		"without up":          {"i", nil, 400},
		"without an instance": {"", nil, 400},
		"at a takeover":       {"i", []string{"up"}, 150},
	} {
		onEachKindOfCluster(t, name, 160, func(p pairedNode) {
			r := rand.New(rand.NewPCG(730, uint64(*pairSeeds)))
			offset := r.Float64() * interval
			var sent []model.Series
			for member := range members {
				changes := []float64{(9 + 2*r.Float64()) * interval}
				for range member % 3 {
					changes = append(changes, changes[len(changes)-1]+(1+r.Float64()*float64(member%2))*interval)
				}
				target := changingTarget{instance: c.instance, steady: c.steady, roleAt: func(at float64) string {
					n, _ := slices.BinarySearch(changes, at)
					return fmt.Sprint(n)
				}}
				sent = append(sent, asMember(member, target.scrapedBy(p.preferred, scrapeTimes(interval, 0, c.diesAt), 0, neverFails))...)
				sent = append(sent, asMember(member, target.scrapedBy(p.other, scrapeTimes(interval, offset, 400), 0, neverFails))...)
			}
			p.Write("t", sent...)
			require.Empty(p.t, len(p.graph("count by (member) (role) > 1", 100, 300, 1)), "steps with two roles")
			require.Empty(p.t, len(p.graph(fmt.Sprintf("count(role) < %d", members), 100, 300, 1)), "steps with none")
		})
	}
}

// The bound is on points, so a long range reaches it with few series.
func TestAnAnswerSaysThatAMetricHasTooManySeriesToFollow(t *testing.T) {
	const days = 10
	p := newPairedNode(t)
	for _, from := range []float64{0, days * 86400} {
		for member := range 150 {
			target := changingTarget{roleAt: changingAt(from + 20)}
			p.Write("t", asMember(member, target.scrapedBy(p.preferred, scrapeTimes(15, from, from+60), 0, neverFails))...)
			p.Write("t", asMember(member, target.scrapedBy(p.other, scrapeTimes(15, from+7, from+60), 0, neverFails))...)
		}
	}
	for _, from := range []float64{0, days * 86400, 0} {
		until := time.UnixMilli(afterEpoch(days*86400 + 60))
		a, err := p.Nodes[0].Range(t.Context(), "t", "count(role)", time.UnixMilli(afterEpoch(from)), until, 2*time.Minute, query.Options{})
		require.NoError(t, err)
		require.Equal(t, from == 0, a.MayOverlap)
	}
}

// The target stamps its points with the last multiple of some seconds, so one server shows both roles until the marker.
func TestASeriesWithEvenStampsStandsBesideItsSuccessorNoLongerThanOnOneServer(t *testing.T) {
	requireNoLongerOverlap(t, []string{"up"})
}

func TestWithoutUpAStampedSeriesStandsBesideItsSuccessorNoLongerThanOnOneServer(t *testing.T) {
	requireNoLongerOverlap(t, nil)
}

func requireNoLongerOverlap(t *testing.T, steady []string) {
	for _, every := range []int64{1000, 5000, 10_000, 15_000, 30_000} {
		for _, offsets := range [][2]float64{{2, 7}, {7, 2}, {0.5, 14}, {14, 0.5}} {
			for _, changesAt := range []float64{151, 155, 160} {
				overlapOf := func(halves ...int) int {
					p, target := newPairedNode(t), changingTarget{instance: "i", steady: steady, roleAt: changingAt(changesAt)}
					for _, n := range halves {
						sent := target.scrapedBy([]string{p.preferred, p.other}[n], scrapeTimes(15, offsets[n], 300), 0, neverFails)
						for _, s := range sent {
							if s.Labels.Get("role") != nil && s.Points[0].V == 1 {
								s.Points[0].T -= (s.Points[0].T - epoch) % every
							}
						}
						p.Write("t", sent...)
					}
					require.Empty(t, p.graph("absent(role)", 100, 280, 1))
					return len(p.graph("count(role) > 1", 100, 280, 1))
				}
				require.LessOrEqual(t, overlapOf(0, 1), max(overlapOf(0), overlapOf(1)), "seconds with both roles: %v %v %v", every, offsets, changesAt)
			}
		}
	}
}
