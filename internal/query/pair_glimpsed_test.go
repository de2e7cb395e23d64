package query_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/knownbug"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/query/querytest"
	"github.com/harborlight/tidemark/internal/tenant"
)

// The role changes in two scrapes running, and both halves see each value.
func TestWithoutUpAStampedSeriesOfOneScrapeStandsBesideItsSuccessorNoLongerThanOnOneServer(t *testing.T) {
	if knownbug.Open(t, "W2100", "seconds with both roles") {
		return
	}
	for _, every := range []int64{1000, 5000, 10_000} {
		for _, offsets := range [][2]float64{{2, 7}, {7, 2}, {0.5, 14}, {14, 0.5}} {
			for _, changesAt := range []float64{150.1, 155, 160} {
				overlapOf := func(halves ...int) int {
					p, target := newPairedNode(t), changingTarget{instance: "i", roleAt: changingAt(changesAt, changesAt+15)}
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

// The selection of the siblings alone is over the rule's memory.
func TestARuleSeesOneRoleAmongSiblingsThatFarExceedItsMemory(t *testing.T) {
	p := newPairedNode(t)
	p.Cluster = querytest.New(t, querytest.Config{Nodes: 1, Partitions: 16, Memory: 4 << 20})
	p.AddTenant("t", func(s *tenant.Settings) { s.Partitions = 2 })
	for half, offset := range map[string]float64{p.preferred: 7, p.other: 0} {
		p.Write("t", changingTarget{cluster: "c", roleAt: changingAt(145)}.scrapedBy(half, scrapeTimes(15, offset, 200), 0, neverFails)...)
		var points []model.Point
		for _, at := range scrapeTimes(15, offset+3, 200) {
			points = append(points, model.Point{T: afterEpoch(at), V: 1})
		}
		crowd := make([]model.Series, 20_000)
		for i := range crowd {
			crowd[i] = model.Series{Labels: model.FromStrings("__name__", "role", "job", "db", "member", fmt.Sprint(i), model.HalfLabel, half), Points: points}
		}
		p.Write("t", crowd...)
	}
	for _, at := range []float64{151, 156} {
		require.EqualValues(t, 1, p.ruleValue(`count(role{cluster="c"})`, at), "roles at %v", at)
	}
}

// Only the other half has the series, as if its own rule recorded it. That half stops after the first point.
func TestASeriesOfAHalfsLastScrapeIsShownOrSaidToBeLeftOut(t *testing.T) {
	answerIfScrapedUntil := func(last float64) *query.Answer {
		p, target := newPairedNode(t), changingTarget{instance: "i", steady: []string{"up"}, roleAt: changingAt()}
		p.Write("t", target.scrapedBy(p.preferred, scrapeTimes(15, 0, 300), 0, neverFails)...)
		p.Write("t", target.scrapedBy(p.other, scrapeTimes(15, 7, 150), 0, neverFails)...)
		target.steady = append(target.steady, "extra")
		p.Write("t", target.scrapedBy(p.other, scrapeTimes(15, 157, last), 0, neverFails)...)
		a, err := p.Nodes[0].Instant(t.Context(), "t", "extra", time.UnixMilli(afterEpoch(240)), query.Options{})
		require.NoError(t, err)
		return a
	}
	require.Len(t, answerIfScrapedUntil(172).Value, 1)
	a := answerIfScrapedUntil(157)
	require.Len(t, a.Value.(promql.Vector), 1, "the series is left out in silence")
}

func TestALabelThatFlapsInAHalfsLastScrapeIsNotShown(t *testing.T) {
	p, target := newPairedNode(t), changingTarget{instance: "i", steady: []string{"up"}, roleAt: changingAt()}
	p.Write("t", target.scrapedBy(p.preferred, scrapeTimes(15, 0, 600), 0, neverFails)...)
	target.roleAt = changingAt(155)
	p.Write("t", target.scrapedBy(p.other, scrapeTimes(15, 7, 157), 0, neverFails)...)
	require.Empty(t, p.graph("count(role) != 1", 100, 600, 5))
}
