package query_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/knownbug"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query/querytest"
	"github.com/harborlight/tidemark/internal/tenant"
)

// sendReload has a half scrape a target every 15 s, and change its label team at some time. The new target has an offset of its own.
func (p pairedNode) sendReload(r *rand.Rand, half, instance, formerTeam string, at float64) {
	before := scrapeTimes(15, 15*r.Float64(), at)
	for team, times := range map[string][]float64{formerTeam: before, "new": scrapeTimes(15, at+15*r.Float64(), 1500)} {
		for _, metric := range []string{"up", "scrape_duration_seconds", "memory"} {
			s := model.Series{Labels: model.FromStrings("__name__", metric, "job", "j", "instance", instance, "team", team, model.HalfLabel, half)}
			for _, t := range times {
				s.Points = append(s.Points, model.Point{T: afterEpoch(t), V: 1})
			}
			if team == formerTeam {
				s.Points = append(s.Points, model.Point{T: afterEpoch(times[len(times)-1] + 15), V: staleMarker(0)})
			}
			p.Write("t", s)
		}
	}
}

// E139. One server has both series, or neither, for up to an interval.
func TestAPairCountsATargetOnceWhileItsServersAreReloadedInTurn(t *testing.T) {
	check := func(p pairedNode) {
		r := rand.New(rand.NewPCG(139, 0))
		for i := range 12 * *pairSeeds {
			instance, formerTeam, reloads := fmt.Sprint(i), []string{"old", "old", ""}[i%3], []float64{800, 800 + 100*r.Float64()}
			p.sendReload(r, p.preferred, instance, formerTeam, reloads[i%2])
			p.sendReload(r, p.other, instance, formerTeam, reloads[1-i%2])
			for _, metric := range []string{"up", "scrape_duration_seconds", "memory"} {
				selector := fmt.Sprintf("%s{instance=%q}", metric, instance)
				// That of the first server to be reloaded comes before the two are known to be one target.
				require.LessOrEqual(p.t, len(p.graph("count("+selector+") > 1", 700, 1300, 1)), 30, "the seconds for which %s is doubled, of %v", selector, reloads)
				require.LessOrEqual(p.t, len(p.graph("absent("+selector+")", 700, 1300, 1)), 15, "the seconds without %s", selector)
				steps := map[string]uint64{}
				for at := 780.0; at <= 1100; at += 16 {
					maps.Copy(steps, p.graph("timestamp("+selector+")", at, at, 1))
					maps.Copy(steps, p.graph(selector, at, at, 1))
				}
				graph := p.graph(selector, 780, 1100, 16)
				maps.Copy(graph, p.graph("timestamp("+selector+")", 780, 1100, 16))
				require.Equal(p.t, graph, steps, "a graph of %s is its steps", selector)
			}
			counted := fmt.Sprintf("sum(count_over_time(memory{instance=%q}[1m]))", instance)
			require.Empty(p.t, p.graph(counted+" > 6", 700, 1300, 1), counted)
		}
	}
	p := newPairedNode(t)
	check(p)
	bubble.Test(t, func(t *testing.T) {
		p.Cluster, p.t = querytest.New(t, querytest.Config{Nodes: 12, Partitions: 32}), t
		p.AddTenant("t", func(s *tenant.Settings) { s.Partitions = 16 })
		check(p)
	})
}

// Two pairs in two clusters may scrape targets with one job and instance, and call their replicas alike.
func TestAPreferredHalfOverrulesNoOtherPairsTarget(t *testing.T) {
	p := newPairedNode(t)
	for cluster, halves := range map[string]map[string][]float64{
		"eu": {p.preferred: scrapeTimes(15, 0, 800), p.other: scrapeTimes(15, 5, 1300)},
		"us": {p.preferred: scrapeTimes(15, 802, 1300), p.other: scrapeTimes(15, 809, 1300)},
	} {
		for half, times := range halves {
			p.Write("t", changingTarget{instance: "i", cluster: cluster, steady: []string{"up"}, roleAt: changingAt()}.scrapedBy(half, times, 0, neverFails)...)
		}
	}
	require.Empty(t, p.graph(`time() - timestamp(role{cluster="eu"}) > 30 or absent(role{cluster="eu"})`, 700, 1300, 5))
}

// E520
func TestALongGraphOfASlowSeriesIsItsSteps(t *testing.T) {
	p, target := newPairedNode(t), changingTarget{instance: "i", steady: []string{"up"}, roleAt: changingAt()}
	const hours = 12 * 3600
	for half, offset := range map[string]float64{p.preferred: 10, p.other: 0} {
		p.Write("t", target.scrapedBy(half, scrapeTimes(15, offset, hours), 0, neverFails)...)
		for _, at := range scrapeTimes(600, offset, hours) {
			l := model.FromStrings("__name__", "slow", "job", "db", "instance", "i", model.HalfLabel, half)
			p.Write("t", model.Series{Labels: l, Points: []model.Point{{T: afterEpoch(at), V: 1}}})
		}
	}
	steps := map[string]uint64{}
	for at := 605.0; at <= hours; at += 300 {
		maps.Copy(steps, p.graph("slow", at, at, 1))
	}
	require.Equal(t, steps, p.graph("slow", 605, hours, 300))
}

func TestAPairCountsATargetOnceThoughItsServersAreReloadedMinutesApart(t *testing.T) {
	if knownbug.Open(t, "E139", "the seconds for which it is doubled") {
		return
	}
	p, r := newPairedNode(t), rand.New(rand.NewPCG(139, 0))
	p.sendReload(r, p.preferred, "i", "old", 700)
	p.sendReload(r, p.other, "i", "old", 1100)
	require.LessOrEqual(t, len(p.graph("count(memory) > 1", 600, 1300, 1)), 30, "the seconds for which it is doubled")
}

// The preferred half has lost one sample of y, and the other half has every scrape whole.
func TestTwoSeriesOfOneScrapeComeFromOneHalfThoughThatHasLostASample(t *testing.T) {
	if knownbug.Open(t, "E520", "they are of different scrapes") {
		return
	}
	p := newPairedNode(t)
	for half, offset := range map[string]float64{p.preferred: 0, p.other: 7} {
		times := scrapeTimes(15, offset, 900)
		p.sendScrapes("up", "i", half, 1, times)
		p.sendScrapes("x", "i", half, 1, times)
		p.sendScrapes("y", "i", half, 1, slices.DeleteFunc(times, func(at float64) bool { return at == 600 }))
	}
	require.Empty(t, p.graph("timestamp(x) != timestamp(y)", 500, 800, 5), "they are of different scrapes")
}
