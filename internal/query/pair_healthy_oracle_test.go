package query_test

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/query/querytest"
	"github.com/harborlight/tidemark/internal/tenant"
)

// The oracle of healthy pairs: while neither server misses a scrape that the other makes, every function of a target's series
// is what Prometheus gives on the preferred server. Times are in seconds after the epoch.

// A healthyTarget has a counter for its present role. Both servers scrape it until the hundredth interval.
type healthyTarget struct {
	instance string
	interval float64
	roleAt   func(float64) string
	// Both servers fail the scrapes of the intervals from downFrom until downUntil.
	downFrom, downUntil int
	// hasPods gives its series a pod that its up lacks, as those of kube-state-metrics have.
	hasPods bool
}

func (c healthyTarget) scrapedFrom(offset float64) (all promql.Matrix) {
	places, had := map[string]int{}, ""
	add := func(role string, at, v float64) {
		if _, ok := places[role]; !ok {
			l := labels.NewBuilder(labels.FromStrings("__name__", "up", "job", "j", "instance", c.instance))
			if role != "up" {
				l.Set("__name__", "n").Set("kind", role)
			}
			if role != "up" && c.hasPods {
				l.Set("pod", c.instance+role)
			}
			places[role], all = len(all), append(all, promql.Series{Metric: l.Labels()})
		}
		all[places[role]].Floats = append(all[places[role]].Floats, promql.FPoint{T: afterEpoch(at), F: v})
	}
	for i := range 100 {
		at := math.Round(1000*(offset+float64(i)*c.interval)) / 1000
		role, up := c.roleAt(at), 1.0
		if c.downFrom <= i && i < c.downUntil {
			role, up = "", 0
		} else {
			add(role, at, math.Round(1e6+10*at+40*math.Sin(at/5)))
		}
		if add("up", at, up); had != "" && had != role {
			add(had, at, staleMarker(at))
		}
		had = role
	}
	return all
}

// requireThePreferredServersAnswers allows the other's for a target that has been down, since that may be the first to reach it again.
func (p pairedNode) requireThePreferredServersAnswers(r *rand.Rand, interval float64, draw func(*healthyTarget)) {
	var stored [2]promql.Matrix
	servers := 1
	for i := range 12 * *pairSeeds {
		c := healthyTarget{instance: fmt.Sprint(i), interval: interval, roleAt: changingAt(), hasPods: i%2 == 0}
		if draw(&c); c.downUntil > 0 {
			servers = 2
		}
		for half, name := range []string{p.preferred, p.other} {
			for _, s := range c.scrapedFrom(r.Float64() * interval) {
				sent := model.Series{Labels: model.AppendLabel(model.FromPrometheus(s.Metric), model.HalfLabel, name)}
				for _, point := range s.Floats {
					sent.Points = append(sent.Points, model.Point{T: point.T, V: point.F})
				}
				if p.Write("t", sent); s.Metric.Get("__name__") == "n" {
					stored[half] = append(stored[half], s)
				}
			}
		}
	}
	for _, call := range everyRangeFunction("n[%vs]") {
		for _, width := range []float64{4, 12} {
			expr, step := fmt.Sprintf(call, width*interval), time.Duration(interval*230)*time.Millisecond
			q := question{expr, time.UnixMilli(afterEpoch(30 * interval)), time.UnixMilli(afterEpoch(80 * interval)), step}
			var alone []valuesByTarget
			for _, own := range stored[:servers] {
				want := q.askPrometheus(p.t.Context(), defaultEngine(), querytest.Queryable(func([]*labels.Matcher) promql.Matrix { return own }))
				require.NoError(p.t, want.Err)
				alone = append(alone, byTarget(want.Value.(promql.Matrix)))
			}
			a, err := p.Nodes[r.IntN(len(p.Nodes))].Range(p.t.Context(), "t", q.expr, q.start, q.end, q.step, query.Options{})
			require.NoError(p.t, err)
			wrong, first := differingSteps(byTarget(a.Value.(promql.Matrix)), alone)
			assert.Zero(p.t, wrong, "the steps of %s that are not that server's: %s", expr, first)
		}
	}
}

// differingSteps counts the steps at which a target has the answer of none of some servers.
func differingSteps(got valuesByTarget, servers []valuesByTarget) (wrong int, first string) {
	for _, instance := range slices.Sorted(maps.Keys(servers[0])) {
		times := slices.AppendSeq(slices.Collect(maps.Keys(servers[0][instance])), maps.Keys(got[instance]))
		slices.Sort(times)
		for _, t := range slices.Compact(times) {
			if slices.ContainsFunc(servers, func(s valuesByTarget) bool {
				return areAlike(got[instance][t], s[instance][t], func(string) bool { return true })
			}) {
				continue
			}
			if wrong++; wrong == 1 {
				first = fmt.Sprintf("target %s at %d ms has %v for %v and %v", instance, t-epoch, got[instance][t], servers[0][instance][t], servers[len(servers)-1][instance][t])
			}
		}
	}
	return wrong, first
}

func TestAHealthyPairAnswersAsItsPreferredServer(t *testing.T) {
	histories := map[string]func(*rand.Rand, *healthyTarget){
		// E130, E134, E135
		"a label changes": func(r *rand.Rand, c *healthyTarget) { c.roleAt = changingAt((40 + 20*r.Float64()) * c.interval) },
		// E132
		"series come and go": func(r *rand.Rand, c *healthyTarget) {
			changes := []float64{35 * c.interval}
			for range 12 {
				changes = append(changes, changes[len(changes)-1]+(1+2*r.Float64())*c.interval)
			}
			c.roleAt = changingAt(changes...)
		},
		// E131
		"the target is down": func(r *rand.Rand, c *healthyTarget) {
			c.downFrom = 45 + r.IntN(5)
			c.downUntil = c.downFrom + 2 + r.IntN(5)
		},
	}
	for name, history := range histories {
		for _, interval := range []float64{15, 60} {
			t.Run(fmt.Sprint(name, "/", interval), func(t *testing.T) {
				r, p := rand.New(rand.NewPCG(130, uint64(interval))), newPairedNode(t)
				draw := func(c *healthyTarget) { history(r, c) }
				p.requireThePreferredServersAnswers(r, interval, draw)
				bubble.Test(t, func(t *testing.T) {
					p.Cluster, p.t = querytest.New(t, querytest.Config{Nodes: 12, Partitions: 32}), t
					p.AddTenant("t", func(s *tenant.Settings) { s.Partitions = 16 })
					p.Reshard("t", tenant.Span{From: afterEpoch(55 * interval), ShardSize: 32})
					p.requireThePreferredServersAnswers(r, interval, draw)
				})
			})
		}
	}
}

// E137
func TestASeriesEndsOnceBothServersHaveEndedItThoughItsTargetIsDown(t *testing.T) {
	p := newPairedNode(t)
	for half, offset := range map[string]float64{p.other: 0, p.preferred: 5} {
		target := changingTarget{instance: "a", steady: []string{"up"}, roleAt: changingAt(898)}
		p.Write("t", target.scrapedBy(half, scrapeTimes(15, offset, 1300), 0, func(at float64) bool { return at > 902 })...)
	}
	require.Empty(t, p.graph("role", 930, 1300, 5))
}

// E138
func TestASlowPairsGraphIsItsSteps(t *testing.T) {
	p := newPairedNode(t)
	for half, failed := range map[string][]float64{p.preferred: {6000, 6300}, p.other: {6710}} {
		target := changingTarget{instance: "a", steady: []string{"up"}, roleAt: changingAt()}
		p.Write("t", target.scrapedBy(half, scrapeTimes(300, math.Mod(failed[0], 300), 12000), 0, func(at float64) bool { return slices.Contains(failed, at) })...)
	}
	const expr = "count_over_time(role[10m])"
	steps := map[string]uint64{}
	for at := 4500.0; at <= 9000; at += 15 {
		maps.Copy(steps, p.graph(expr, at, at, 1))
	}
	require.Equal(t, p.graph(expr, 4500, 9000, 15), steps)
}

// G140
func TestARangeGoesOnWithAHalfThatHasTakenOverAtASlowerPace(t *testing.T) {
	p := newPairedNode(t)
	valueAt := func(at float64) float64 { return math.Floor(at / 3000) }
	p.send("n", "a", p.preferred, valueAt, scrapeTimes(15, 0, 1800)...)
	p.send("n", "a", p.other, valueAt, scrapeTimes(30, 1502, 3600)...)
	for _, function := range []string{"max_over_time", "last_over_time", "changes", "increase"} {
		require.Len(t, p.graph(function+"(n[1h]) >= 1", 3600, 3600, 1), 1, function)
	}
}
