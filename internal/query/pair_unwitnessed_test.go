package query_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query"
)

// ruleValue evaluates an expression of one series as a rule does.
func (p pairedNode) ruleValue(expr string, at float64) float64 {
	a, err := p.Nodes[0].Instant(p.t.Context(), "t", expr, time.UnixMilli(afterEpoch(at)), query.Options{Background: true})
	require.NoError(p.t, err)
	require.True(p.t, a.Complete)
	require.Len(p.t, a.Value, 1, "at %v", at)
	return a.Value.(promql.Vector)[0].F
}

// W601: a rule went on without witnesses where a metric had too many series. The crowd is one metric with the target, and shares its
// job and its lack of an instance. It is of the same scrapes, as a rule's records are, or of others.
func TestARuleSeesOneRoleAmongAnyNumberOfSiblings(t *testing.T) {
	for name, crowdsOffset := range map[string]float64{"of the same scrapes": 0, "of other scrapes": 3} {
		t.Run(name, func(t *testing.T) {
			p := newPairedNode(t)
			for half, offset := range map[string]float64{p.preferred: 7, p.other: 0} {
				p.Write("t", changingTarget{cluster: "c", roleAt: changingAt(145)}.scrapedBy(half, scrapeTimes(15, offset, 200), 0, neverFails)...)
				var points []model.Point
				for _, at := range scrapeTimes(15, offset+crowdsOffset, 200) {
					points = append(points, model.Point{T: afterEpoch(at), V: 1})
				}
				crowd := make([]model.Series, 20_000)
				for i := range crowd {
					crowd[i] = model.Series{Labels: model.FromStrings("__name__", "role", "job", "db", "member", fmt.Sprint(i), model.HalfLabel, half), Points: points}
				}
				p.Write("t", crowd...)
			}
			for _, at := range []float64{149, 151, 156, 158, 166} {
				require.EqualValues(t, 1, p.ruleValue(`count(role{cluster="c"})`, at), "at %v", at)
			}
		})
	}
}

// W601: the witnesses are sought further back than the rule reads.
func TestARuleSeesOneRoleThoughAnEarlierBlockIsLost(t *testing.T) {
	const damagedUntil = 100
	p, changesAt := newPairedNode(t), 895.0
	var sent []model.Series
	for half, offset := range map[string]float64{p.preferred: 7, p.other: 0} {
		target := changingTarget{instance: "i", steady: []string{"up"}, roleAt: changingAt(changesAt)}
		sent = append(sent, target.scrapedBy(half, scrapeTimes(15, offset, changesAt+60), 0, neverFails)...)
	}
	isLate := func(s model.Series) bool { return s.Points[0].T > afterEpoch(damagedUntil) }
	p.Write("t", slices.DeleteFunc(slices.Clone(sent), isLate)...)
	for partition := range model.Partition(16) {
		p.Nodes[0].Damage(partition)
	}
	p.Write("t", slices.DeleteFunc(sent, func(s model.Series) bool { return !isLate(s) })...)
	for at := changesAt; at < changesAt+30; at++ {
		require.EqualValues(t, 1, p.ruleValue("count(role)", at), "at %v", at)
	}
}

// A target without up measures at uneven times, and stamps its points with the last of them. One half may fail a scrape.
func TestUnevenStampsWithoutUpShowARoleAndTwoNoLongerThanOneServerDoes(t *testing.T) {
	for seed := range uint64(300 * *pairSeeds) {
		r := rand.New(rand.NewPCG(601, seed))
		measured := []int64{afterEpoch(-1)}
		for measured[len(measured)-1] < afterEpoch(300) {
			measured = append(measured, measured[len(measured)-1]+1000+r.Int64N(13_000))
		}
		stampOf := func(t int64) int64 {
			i, _ := slices.BinarySearch(measured, t+1)
			return measured[i-1]
		}
		changesAt, offsets := afterEpoch(150+15*r.Float64()), [2]float64{15 * r.Float64(), 15 * r.Float64()}
		target := changingTarget{instance: "i", roleAt: func(at float64) string { return fmt.Sprint(stampOf(afterEpoch(at)) > changesAt) }}
		failing, failsAt := r.IntN(4), []float64{60, 200}[r.IntN(2)]+15*r.Float64()
		overlapOf := func(halves ...int) int {
			p := newPairedNode(t)
			for _, n := range halves {
				fails := func(at float64) bool { return n == failing && failsAt <= at && at < failsAt+15 }
				sent := target.scrapedBy([]string{p.preferred, p.other}[n], scrapeTimes(15, offsets[n], 300), 0, fails)
				for _, s := range sent {
					if s.Labels.Get("role") != nil && s.Points[0].V == 1 {
						s.Points[0].T = stampOf(s.Points[0].T)
					}
				}
				p.Write("t", sent...)
			}
			if len(halves) == 2 {
				require.Empty(t, p.graph("absent(role)", 40, 280, 0.5), "seed %d", seed)
			}
			return len(p.graph("count(role) > 1", 40, 280, 0.5))
		}
		require.LessOrEqual(t, overlapOf(0, 1), max(overlapOf(0), overlapOf(1)), "steps with both roles, seed %d", seed)
	}
}

// A series begins in the other half's last scrape before an outage. The preferred half never has it.
func TestALostUpChangesNoStepWhenItsHalfReturns(t *testing.T) {
	graphOf := func(losesUp, returns bool) map[string]uint64 {
		p, lastScrape := newPairedNode(t), 157.0
		target := changingTarget{instance: "i", steady: []string{"up"}, roleAt: changingAt()}
		p.Write("t", target.scrapedBy(p.preferred, scrapeTimes(15, 0, 500), 0, neverFails)...)
		times := slices.DeleteFunc(scrapeTimes(15, 7, 500), func(at float64) bool { return at > lastScrape && (at < 400 || !returns) })
		target.roleAt = changingAt(150)
		p.Write("t", slices.DeleteFunc(target.scrapedBy(p.other, times, 0, neverFails), func(s model.Series) bool {
			return losesUp && string(s.Labels.Get("__name__")) == "up" && s.Points[0].T == afterEpoch(lastScrape)
		})...)
		return p.graph("role", 100, 390, 5)
	}
	want := graphOf(false, false)
	require.Equal(t, want, graphOf(false, true))
	require.Equal(t, want, graphOf(true, false))
	require.Equal(t, want, graphOf(true, true))
}
