package query_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/knownbug"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/tenant"
)

// briefRole has role 1 in only one scrape of the other half, which comes some offset after the preferred half's tenth.
// The preferred half then misses some scrapes, which it either reports as failed or not at all.
func briefRole(t *testing.T, interval, offset, missed float64, reports bool) pairedNode {
	p, seenAt := newPairedNode(t), 10*interval+offset
	target := changingTarget{instance: "i", steady: []string{"up"}, roleAt: changingAt(seenAt-0.1, seenAt+0.1)}
	fails := func(at float64) bool { return at > 10.5*interval && at < (10.5+missed)*interval }
	times := slices.DeleteFunc(scrapeTimes(interval, 0, 20*interval), func(at float64) bool { return fails(at) && !reports })
	p.Write("t", target.scrapedBy(p.preferred, times, 0, fails)...)
	p.Write("t", target.scrapedBy(p.other, scrapeTimes(interval, offset, 20*interval), 0, neverFails)...)
	return p
}

func TestASeriesThatWaitedForAFailedHalfIsShownForAnInterval(t *testing.T) {
	const expr, stepsPerInterval = `role{role="1"}`, 5
	for _, interval := range []float64{15, 60, 120} {
		for _, offset := range []float64{1, interval / 2, interval - 1} {
			for _, missed := range []float64{0, 1, 100} {
				for _, reports := range []bool{false, true} {
					t.Run(fmt.Sprint(interval, offset, missed, reports), func(t *testing.T) {
						p, step := briefRole(t, interval, offset, missed, reports), interval/stepsPerInterval
						want, ofRules := stepsPerInterval*int(min(missed, 1)), 0
						require.Len(t, p.graph(expr, 9*interval, 19*interval, step), want)
						for at := 9 * interval; at <= 19*interval; at += step {
							ofRules += len(p.graph(expr, at, at, 1))
						}
						require.Equal(t, want, ofRules)
					})
				}
			}
		}
	}
}

func TestALabelThatChangesTwiceAtATakeoverShowsOneSeries(t *testing.T) {
	briefRole(t, 15, 5, 100, false).requireOneRoleEach(1, 100, 280, 1)
}

// Each role lasts for one to three intervals, so a healthy server shows every one, and one at a time. The preferred half
// dies after a scrape whose role lasts long enough for the other to see it end.
func TestAPairShowsEveryRoleAndOneAtATimeThoughItsPreferredHalfDies(t *testing.T) {
	const targets = 40
	for _, interval := range []float64{15, 60} {
		for _, steady := range [][]string{{"up"}, nil} {
			onEachKindOfCluster(t, fmt.Sprint(interval, steady), 11*interval, func(p pairedNode) {
				r, roles := rand.New(rand.NewPCG(730, uint64(*pairSeeds))), 0
				for i := range targets {
					changes := []float64{(9 + 2*r.Float64()) * interval}
					for range 3 {
						changes = append(changes, changes[len(changes)-1]+(1+2*r.Float64()*float64(i%2))*interval)
					}
					target := changingTarget{instance: fmt.Sprint(i), steady: steady, roleAt: func(at float64) string {
						n, _ := slices.BinarySearch(changes, at)
						return fmt.Sprint(n)
					}}
					roles += len(changes) + 1
					p.Write("t", target.scrapedBy(p.preferred, scrapeTimes(interval, 0, 10*interval), 0, neverFails)...)
					p.Write("t", target.scrapedBy(p.other, scrapeTimes(interval, r.Float64()*interval, 30*interval), 0, neverFails)...)
				}
				p.requireOneRoleEach(targets, 5*interval, 29*interval, interval/15)
				shown := p.at(fmt.Sprintf("count(count_over_time(role[%vs:%vs]))", 25*interval, interval), 30*interval)
				require.Equal(p.t, []float64{float64(roles)}, shown, "a rule that is evaluated once an interval sees every role")
			})
		}
	}
}

// onEachKindOfCluster plays a history on one node, on six, and across a resharding at some time.
func onEachKindOfCluster(t *testing.T, name string, reshardedAt float64, play func(pairedNode)) {
	t.Run(name+"/one node", func(t *testing.T) { play(newPairedNode(t)) })
	t.Run(name+"/six nodes", func(t *testing.T) {
		p := newPairedNode(t)
		simulate(t, func(w world) {
			p.Cluster, p.t = w.Cluster, w.T
			play(p)
		})
	})
	t.Run(name+"/resharded", func(t *testing.T) {
		p := newPairedNode(t)
		p.Reshard("t", tenant.Span{From: afterEpoch(reshardedAt), ShardSize: 16})
		play(p)
	})
}

func TestAChangeOfLabelIsShownOnceWhateverTheTarget(t *testing.T) {
	var large []string
	for i := range 300 {
		large = append(large, fmt.Sprint("load", i))
	}
	for name, c := range map[string]struct {
		interval        float64
		steady          []string
		lacksAnInstance bool
	}{
		"scraped every 150 s": {interval: 150, steady: []string{"up"}},
		"scraped every 290 s": {interval: 290, steady: []string{"up"}},
		"without an instance": {interval: 15, lacksAnInstance: true},
		"large, without up":   {interval: 15, steady: large},
	} {
		onEachKindOfCluster(t, name, 8*c.interval, func(p pairedNode) {
			const targets = 6
			for i := range targets {
				target := changingTarget{instance: fmt.Sprint(i), steady: c.steady, roleAt: changingAt((7 + float64(i)/targets) * c.interval)}
				if c.lacksAnInstance {
					target.instance, target.cluster = "", target.instance
				}
				p.Write("t", target.scrapedBy(p.preferred, scrapeTimes(c.interval, float64(i), 12*c.interval), 0, neverFails)...)
				p.Write("t", target.scrapedBy(p.other, scrapeTimes(c.interval, float64(i)+c.interval*0.4, 12*c.interval), 0, neverFails)...)
			}
			p.requireOneRoleEach(targets, 3*c.interval, 11*c.interval, c.interval/10)
		})
	}
}

// The target stamps its points up to two seconds before each scrape, so one server shows both roles for that long.
func TestAStampedSeriesStandsBesideItsSuccessorNoLongerThanOnOneServer(t *testing.T) {
	for _, changesAt := range []float64{152, 160} {
		p, target := newPairedNode(t), changingTarget{instance: "i", steady: []string{"up"}, roleAt: changingAt(changesAt)}
		for n, half := range []string{p.preferred, p.other} {
			sent := target.scrapedBy(half, scrapeTimes(15, float64(5*n), 300), 0, neverFails)
			for _, s := range sent {
				if s.Labels.Get("role") != nil && s.Points[0].V == 1 {
					s.Points[0].T -= 2000 - s.Points[0].T/1000%7*100
				}
			}
			p.Write("t", sent...)
		}
		require.LessOrEqual(t, len(p.graph("count(role) > 1", 100, 280, 1)), 2)
		require.Empty(t, p.graph("absent(role)", 100, 280, 1))
	}
}

// The series begins just after the preferred half's last scrape. Either half would show it for four intervals.
func TestASeriesThatBeginsAtATakeoverIsShownForAsLongAsByOneServer(t *testing.T) {
	if knownbug.Open(t, "T730", "the seconds for which it is shown") {
		return
	}
	p, target := newPairedNode(t), changingTarget{instance: "i", steady: []string{"up"}, roleAt: changingAt(152, 212)}
	p.Write("t", target.scrapedBy(p.preferred, scrapeTimes(15, 0, 150), 0, neverFails)...)
	p.Write("t", target.scrapedBy(p.other, scrapeTimes(15, 5, 300), 0, neverFails)...)
	require.Equal(t, 60, len(p.graph(`role{role="1"}`, 100, 280, 1)), "the seconds for which it is shown")
}

// The target's series override the label cluster, which up keeps.
func TestAPairShowsOneSeriesWhileAnHonoredLabelChanges(t *testing.T) {
	const targets = 15
	p := newPairedNode(t)
	for i := range targets {
		target := changingTarget{instance: fmt.Sprint(i), cluster: "honored", roleAt: changingAt(300 + float64(i))}
		exporter := changingTarget{instance: target.instance, cluster: "own", steady: []string{"up"}, roleAt: changingAt()}
		for n, half := range []string{p.preferred, p.other} {
			times := scrapeTimes(15, float64(7*n), 600)
			p.Write("t", target.scrapedBy(half, times, 0, neverFails)...)
			p.Write("t", slices.DeleteFunc(exporter.scrapedBy(half, times, 0, neverFails), func(s model.Series) bool { return s.Labels.Get("role") != nil })...)
		}
	}
	p.requireOneRoleEach(targets, 100, 580, 1)
}
