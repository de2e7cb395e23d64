package query_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/query/querytest"
	"github.com/harborlight/tidemark/internal/shard"
	"github.com/harborlight/tidemark/internal/tenant"
)

const (
	minute      = 60_000
	refreshStep = 20 * time.Second
)

// dashboard is a cluster whose clocks a test moves, and whose panels show the last twenty minutes.
type dashboard struct {
	*querytest.Cluster
	t   *testing.T
	now int64
}

func newDashboard(t *testing.T, nodes int) *dashboard {
	d := &dashboard{Cluster: querytest.New(t, querytest.Config{Nodes: nodes, Partitions: 8}), t: t, now: epoch}
	d.AddTenant("t", func(s *tenant.Settings) { s.RetentionDays = 36_000 })
	for _, n := range d.Nodes {
		n.CacheEverything()
	}
	return d
}

// pass moves the clocks on, and writes the points that fall due meanwhile.
func (d *dashboard) pass(millis int64, fleet []model.Series) {
	d.Advance(d.now + millis)
	for _, s := range fleet {
		due := slices.DeleteFunc(slices.Clone(s.Points), func(p model.Point) bool { return p.T < d.now || p.T >= d.now+millis })
		histograms := slices.DeleteFunc(slices.Clone(s.Histograms), func(h model.Histogram) bool { return h.T < d.now || h.T >= d.now+millis })
		d.Write("t", model.Series{Labels: s.Labels, Points: due, Histograms: histograms})
	}
	d.now += millis
}

func (d *dashboard) ask(n *querytest.Node, expr string, o query.Options) (*query.Answer, error) {
	end := time.UnixMilli(d.now).Truncate(refreshStep)
	return n.Range(d.t.Context(), "t", expr, end.Add(-20*time.Minute), end, refreshStep, o)
}

// refresh requires the same bits with the cache as without, and returns how many steps were reused.
func (d *dashboard) refresh(n *querytest.Node, expr string) int {
	want, wantErr := d.ask(n, expr, query.Options{NoCache: true})
	got, err := d.ask(n, expr, query.Options{})
	if wantErr != nil {
		require.Error(d.t, err, expr)
		return 0
	}
	require.NoError(d.t, err, expr)
	require.Zero(d.t, want.Stats.ReusedSteps)
	require.Equal(d.t, want.Complete, got.Complete, expr)
	require.Equal(d.t, want.Value.String(), got.Value.String(), "%s at %d", expr, d.now-epoch)
	require.ElementsMatch(d.t, slices.Collect(maps.Keys(want.Warnings)), slices.Collect(maps.Keys(got.Warnings)), expr)
	return got.Stats.ReusedSteps
}

func deletionOf(host string, minT, maxT int64) shard.Deletion {
	return shard.Deletion{Tenant: "t", Selectors: [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchEqual, "host", host)}}, MinT: minT, MaxT: maxT}
}

func TestRefreshedPanelsAreTheSameWithTheCacheAsWithout(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) { refreshRandomly(t, dice{rand.New(rand.NewPCG(seed, 1))}) })
		})
	}
}

// refreshRandomly changes the past now and then, and has a different replica lag in each round.
func refreshRandomly(t *testing.T, dice dice) {
	d := newDashboard(t, 4)
	fleet := dice.fleet()
	var panels []string
	for len(panels) < 25 {
		expr := dice.vector(dice.IntN(3))
		if a, err := d.ask(d.Nodes[0], expr, query.Options{}); err == nil && (a.Stats.Path == query.Fused || a.Stats.Path == query.Gathered) {
			panels = append(panels, expr)
		}
	}
	d.pass(15*minute, fleet)
	reuses := 0
	for range 40 {
		lagging := d.Nodes[dice.IntN(len(d.Nodes))]
		lagging.Set(querytest.Behind)
		d.pass(dice.Int64N(minute), fleet)
		at := d.now - dice.Int64N(minute<<dice.IntN(6))
		switch dice.IntN(8) {
		case 0, 1:
			d.Write("t", model.Series{Labels: fleet[dice.IntN(len(fleet))].Labels, Points: []model.Point{{T: at, V: 1e6}}})
		case 2:
			d.Delete(deletionOf(fmt.Sprint("h", dice.IntN(6)), at, at+minute))
		}
		for _, expr := range panels {
			reuses += min(1, d.refresh(d.Nodes[dice.IntN(2)], expr))
		}
		lagging.Set(querytest.Healthy)
	}
	require.Greater(t, reuses, 200)
}

func steadyFleet() (fleet []model.Series) {
	for host := range 16 {
		s := model.Series{Labels: model.FromStrings(model.MetricName, "up", "host", fmt.Sprint(host))}
		for t := int64(epoch); t < epoch+3*hour; t += 10_000 {
			s.Points = append(s.Points, model.Point{T: t, V: 1})
		}
		fleet = append(fleet, s)
	}
	return fleet
}

// warmDashboard returns one whose first node is reusing the steps of sum(up).
func warmDashboard(t *testing.T) (d *dashboard, next func() (reused int)) {
	d = newDashboard(t, 3)
	fleet := steadyFleet()
	next = func() int {
		d.pass(30_000, fleet)
		return d.refresh(d.Nodes[0], "sum(up)")
	}
	for range 40 {
		d.pass(30_000, fleet)
	}
	next()
	next()
	require.Greater(t, next(), 50)
	return d, next
}

func TestATenantThatIsAlwaysLateStillReusesItsOlderSteps(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		d, next := warmDashboard(t)
		for round := range 5 {
			d.Write("t", model.Series{Labels: model.FromStrings(model.MetricName, "up", "host", "slow"), Points: []model.Point{{T: d.now - 7*minute, V: float64(round)}}})
			if reused := next(); round > 0 {
				require.InDelta(t, 35, reused, 2, "all but the last eight minutes")
			}
		}
	})
}

func TestAReplicaThatWasOpenedAgainVouchesForNothingBefore(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		d, next := warmDashboard(t)
		d.Write("t", model.Series{Labels: model.FromStrings(model.MetricName, "up", "host", "late"), Points: []model.Point{{T: d.now - 15*minute, V: 1}}})
		for _, n := range d.Nodes {
			for p := range model.Partition(8) {
				n.Reopen(p)
			}
		}
		require.Zero(t, next())
	})
}

func TestAnIncompleteAnswerNeitherUsesTheCacheNorEntersIt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		d, next := warmDashboard(t)
		d.Nodes[0].Set(querytest.Unaware)
		d.Write("t", model.Series{Labels: model.FromStrings(model.MetricName, "up", "host", "late"), Points: []model.Point{{T: d.now - 15*minute, V: 1}}})
		d.Nodes[1].Set(querytest.Killed)
		d.Nodes[2].Set(querytest.Killed)
		require.Zero(t, next())
		for _, n := range d.Nodes {
			n.Set(querytest.Healthy)
		}
		require.Zero(t, next())
	})
}

// A refresh that read only its newest steps would not reach back to the recovery, and so would not be marked.
func TestARefreshedPanelStaysMarkedForARecovery(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		d := newDashboard(t, 3)
		fleet := dice{rand.New(rand.NewPCG(1, 1))}.fleet()
		for p := range model.Partition(8) {
			d.Recover(p, d.now)
		}
		d.pass(25*minute, fleet)
		for range 3 {
			d.pass(refreshStep.Milliseconds(), fleet)
			a, err := d.ask(d.Nodes[0], `count({host!=""})`, query.Options{})
			require.NoError(t, err)
			require.False(t, a.Complete)
		}
	})
}

// The other half's point at 35 s stands in for a missed scrape only as long as the points after it stay as they are.
func TestAChangeToAPairReachesBeforeItsOwnTime(t *testing.T) {
	const changedAt = epoch + 19*minute
	at := func(half string, seconds ...int64) model.Series {
		s := model.Series{Labels: model.FromStrings(model.MetricName, "up", "host", "pair", model.HalfLabel, half)}
		for _, second := range seconds {
			s.Points = append(s.Points, model.Point{T: changedAt + (second-95)*1000, V: 1})
		}
		return s
	}
	for name, change := range map[string]func(*dashboard){
		"a deletion":                      func(d *dashboard) { d.Delete(deletionOf("pair", changedAt, changedAt)) },
		"a point that is of neither half": func(d *dashboard) { d.Write("t", at("", 60)) },
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				d := newDashboard(t, 1)
				d.pass(19*minute, nil)
				d.Write("t", at("", -60, 0), at("b", -25, 35, 95))
				const expr = "count_over_time(up[10m])"
				for range 3 {
					d.pass(5000, nil)
					d.refresh(d.Nodes[0], expr)
				}
				change(d)
				d.refresh(d.Nodes[0], expr)
			})
		})
	}
}

func TestARejectionAmongTheReusedStepsMarksTheAnswer(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		d, next := warmDashboard(t)
		lossy := d.AddTenant("t", func(s *tenant.Settings) { s.RetentionDays = 36_000 })
		lossy.Rejections = tenant.Rejections{{From: d.now - 16*minute, Until: d.now - 15*minute,
			Metrics: []string{"up"}}}
		d.Nodes[0].SyncCatalog()
		next()
		a, err := d.ask(d.Nodes[0], "sum(up)", query.Options{})
		require.NoError(t, err)
		require.Positive(t, a.Stats.ReusedSteps)
		require.NotNil(t, a.Rejection)
	})
}

// This cluster expires nothing, so the test looks only at whether steps are reused.
func TestNothingIsReusedFromBeforeTheRetentionWasLoweredAndRaisedAgain(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		d, next := warmDashboard(t)
		d.AddTenant("t", func(s *tenant.Settings) { s.RetentionDays = 1 })
		d.AddTenant("t", func(s *tenant.Settings) { s.RetentionDays = 36_000 })
		d.Nodes[0].SyncCatalog()
		require.Zero(t, next())
		next()
		require.Greater(t, next(), 50)
	})
}
