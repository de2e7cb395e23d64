package query_test

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/query/querytest"
	"github.com/harborlight/tidemark/internal/tenant"
)

// newStandingDashboard returns one whose replicas keep every scan. Its coordinators keep only large answers.
func newStandingDashboard(t *testing.T, nodes int) *dashboard {
	d := &dashboard{Cluster: querytest.New(t, querytest.Config{Nodes: nodes, Partitions: 8}), t: t, now: epoch}
	d.AddTenant("t", func(s *tenant.Settings) { s.RetentionDays = 36_000 })
	for _, n := range d.Nodes {
		n.KeepEveryScan()
	}
	return d
}

// view requires the same bits of a panel as of a full read, and reports whether it took fewer points.
func (d *dashboard) view(n *querytest.Node, expr string, length, ago time.Duration) (saved bool) {
	end := time.UnixMilli(d.now).Add(-ago).Truncate(refreshStep)
	want, wantErr := n.Range(d.t.Context(), "t", expr, end.Add(-length), end, refreshStep, query.Options{NoCache: true})
	got, err := n.Range(d.t.Context(), "t", expr, end.Add(-length), end, refreshStep, query.Options{})
	if wantErr != nil {
		require.Error(d.t, err, expr)
		return false
	}
	require.NoError(d.t, err, expr)
	require.Equal(d.t, want.Complete, got.Complete, expr)
	require.Equal(d.t, want.Value.String(), got.Value.String(), "%s at %d", expr, d.now-epoch)
	require.ElementsMatch(d.t, slices.Collect(maps.Keys(want.Warnings)), slices.Collect(maps.Keys(got.Warnings)), expr)
	return got.Stats.Points < want.Stats.Points
}

func TestStandingScansGiveTheBitsOfAFullRead(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) { viewRandomly(t, dice{rand.New(rand.NewPCG(seed, 7))}) })
		})
	}
}

// viewRandomly has viewers of several ranges ask any node, while the past changes and replicas lag, die or are opened again.
func viewRandomly(t *testing.T, dice dice) {
	d := newStandingDashboard(t, 4)
	if dice.IntN(2) == 0 {
		d.Nodes[0].CacheEverything()
	}
	fleet := dice.fleet()
	panels := []string{"histogram_quantile(0.9, sum by (Zone) (rate(native[3m])))", "sum(increase(native[2m]))", `sum(rate({__name__=~"requests_total|rare"}[1m]))`}
	for len(panels) < 12 {
		inner := dice.of(dice.leaf(), dice.leaf(), "time() - "+dice.leaf(), "max_over_time(rate(requests_total[2m])[3m:30s] offset -20s)")
		panels = append(panels, fmt.Sprintf("%s %s (%s)", dice.of("sum", "avg", "min", "max", "count", "stddev"), dice.of("", "by (Zone)", "without (code)"), inner))
	}
	d.pass(15*minute, fleet)
	savings := 0
	for round := range 30 {
		faulty := d.Nodes[2+dice.IntN(2)]
		faulty.Set([]querytest.Fault{querytest.Behind, querytest.Behind, querytest.Killed}[dice.IntN(3)])
		d.pass(dice.Int64N(2*minute), fleet)
		changeThePast(d, dice, fleet, round)
		for _, expr := range panels {
			length := []time.Duration{20 * time.Minute, 20 * time.Minute, 20 * time.Minute, 6 * time.Minute, 30 * time.Minute}[dice.IntN(5)]
			ago := []time.Duration{0, 0, 0, 0, 30 * time.Second, 10 * time.Minute, -2 * time.Minute}[dice.IntN(7)]
			if d.view(d.Nodes[dice.IntN(2)], expr, length, ago) {
				savings++
			}
		}
		faulty.Set(querytest.Healthy)
	}
	require.Greater(t, savings, 50)
}

func changeThePast(d *dashboard, dice dice, fleet []model.Series, round int) {
	point := []model.Point{{T: d.now - dice.Int64N(minute<<dice.IntN(6)), V: 1e6}}
	host := fmt.Sprint("h", dice.IntN(6))
	switch dice.IntN(12) {
	case 0, 1:
		if s := fleet[dice.IntN(len(fleet))]; len(s.Histograms) == 0 {
			d.Write("t", model.Series{Labels: s.Labels, Points: point})
		}
	case 2:
		d.Delete(deletionOf(host, point[0].T, point[0].T+minute))
	case 3:
		d.Write("t", model.Series{Labels: model.FromStrings(model.MetricName, "rare", "host", "rare"), Points: append(point, model.Point{T: point[0].T + 1000, V: 2e6})})
	case 4:
		d.Snapshot()
		p := model.Partition(dice.IntN(8))
		slices.MinFunc(d.Holders(p), func(a, b *querytest.Node) int { return cmp.Compare(a.ID(), b.ID()) }).Reopen(p)
	case 5:
		if round > 20 {
			d.Write("t", model.Series{Labels: model.FromStrings(model.MetricName, "cpu.load", "host", host, "Zone", "z0", model.HalfLabel, "b"), Points: point})
		}
	}
}

func TestASecondCoordinatorReadsOnlyTheNewestSteps(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		d, fleet := newStandingDashboard(t, 3), steadyFleet()
		for range 40 {
			d.pass(30_000, fleet)
		}
		points := func(n *querytest.Node, o query.Options) int64 {
			d.pass(20_000, fleet)
			a, err := d.ask(n, "sum(count_over_time(up[1m]))", o)
			require.NoError(t, err)
			return a.Stats.Points
		}
		for i := range 12 {
			points(d.Nodes[i%3], query.Options{})
		}
		full := points(d.Nodes[1], query.Options{NoCache: true})
		require.Less(t, points(d.Nodes[2], query.Options{}), full/4)

		d.AddTenant("t", func(s *tenant.Settings) { s.RetentionDays = 35_000 })
		d.Nodes[2].SyncCatalog()
		require.GreaterOrEqual(t, points(d.Nodes[2], query.Options{}), full, "nothing is used from before a change of the settings")
	})
}

func warmStandingDashboard(t *testing.T, expr string, fleet []model.Series) (d *dashboard, next func() (saved bool)) {
	d = newStandingDashboard(t, 1)
	next = func() bool {
		d.pass(30_000, fleet)
		return d.view(d.Nodes[0], expr, 20*time.Minute, 0)
	}
	for range 40 {
		d.pass(30_000, fleet)
	}
	next()
	next()
	return d, next
}

// Its name is in a notice for as long as the panel has steps of it, and no longer.
func TestAMetricThatOnlyKeptStepsHaveIsStillNoted(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		ended := model.Series{Labels: model.FromStrings(model.MetricName, "ended"), Points: []model.Point{{T: epoch + 3*minute}, {T: epoch + 3*minute + 5000}}}
		_, next := warmStandingDashboard(t, `sum(rate(ended[1m]))`, []model.Series{ended})
		for range 10 {
			next()
		}
	})
}

// Which half is read may depend on the points of another partition.
func TestNoStepOfAPairStandsInATenantOfSeveralPartitions(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		fleet := steadyFleet()
		for i := range fleet {
			fleet[i].Labels = model.AppendLabel(fleet[i].Labels, model.HalfLabel, "a")
		}
		_, next := warmStandingDashboard(t, "sum(count_over_time(up[1m]))", fleet)
		require.False(t, next())
		_, next = warmStandingDashboard(t, "sum(count_over_time(up[1m]))", steadyFleet())
		require.True(t, next())
	})
}

// pairedFleet has two servers scrape some targets, of which one stamps its own points and one changes a label. Each server misses some scrapes,
// and is away for a while.
func (d dice) pairedFleet() (all []model.Series) {
	const interval = 15_000
	for _, half := range []string{"a", "b"} {
		offset, away := int64(half[0]-'a')*d.Int64N(interval), epoch+d.Int64N(40*minute)
		for host := range int64(4) {
			add := func(metric, version string, at int64, v float64) {
				l := model.FromStrings(model.MetricName, metric, "instance", fmt.Sprint(host), "job", "j", "version", version, model.HalfLabel, half)
				i := slices.IndexFunc(all, func(s model.Series) bool { return s.Labels.Compare(l) == 0 })
				if i < 0 {
					i, all = len(all), append(all, model.Series{Labels: l})
				}
				all[i].Points = append(all[i].Points, model.Point{T: at, V: v})
			}
			for n := range int64(hour / interval) {
				at, version := epoch+n*interval+offset+host*700, fmt.Sprint(host/3*n/70)
				if d.IntN(25) == 0 || (at >= away && at < away+4*minute) {
					continue
				}
				if add("up", "", at, 1); host == 0 {
					at = epoch + n*interval - n*n*7919%9000
				}
				add("requests_total", version, at, float64(at-epoch)/7)
			}
		}
	}
	return all
}

func TestStandingScansOfPairsGiveTheBitsOfAFullRead(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2) {
		bubble.Test(t, func(t *testing.T) {
			dice, d := dice{rand.New(rand.NewPCG(seed, 8))}, newStandingDashboard(t, 3)
			d.AddTenant("t", func(s *tenant.Settings) { s.RetentionDays, s.Partitions = 36_000, 1 })
			fleet, savings := dice.pairedFleet(), 0
			for d.now < epoch+50*minute {
				d.pass(dice.Int64N(90_000), fleet)
				at := d.now - dice.Int64N(minute<<dice.IntN(4))
				if dice.IntN(10) == 0 {
					d.Write("t", model.Series{Labels: fleet[dice.IntN(len(fleet))].Labels, Points: []model.Point{{T: at, V: float64(at-epoch) / 7}}})
				}
				for _, expr := range []string{"sum(rate(requests_total[2m]))", "count by (version) (requests_total)", "sum(count_over_time(requests_total[5m]))", "min(up)"} {
					if d.view(d.Nodes[0], expr, 20*time.Minute, 0) {
						savings++
					}
				}
			}
			require.Greater(t, savings, 100)
		})
	}
}

// BenchmarkRefresh has a load balancer give an hour's panel of 2,000 series to any of 24 nodes, every 30 s. Use -benchtime 60x.
func BenchmarkRefresh(b *testing.B) {
	const interval = 15_000
	for _, keepers := range []string{"coordinators", "replicas-too"} {
		b.Run(keepers, func(b *testing.B) {
			c, r := querytest.New(b, querytest.Config{Nodes: 24, Partitions: 8}), rand.New(rand.NewPCG(1, 1))
			c.AddTenant("t", func(s *tenant.Settings) { s.Partitions = 1 })
			for _, n := range c.Nodes {
				if n.SyncCatalog(); keepers == "coordinators" {
					n.KeepNoScan()
				}
			}
			now := time.Now().Add(-time.Minute).Truncate(interval * time.Millisecond).UnixMilli()
			scrape := func(from int64) {
				c.Advance(now)
				fleet := make([]model.Series, 2000)
				for i := range fleet {
					fleet[i].Labels = model.FromStrings(model.MetricName, "requests_total", "host", fmt.Sprint(i), "region", fmt.Sprint(i%6))
					for at := from; at < now; at += interval {
						fleet[i].Points = append(fleet[i].Points, model.Point{T: at + int64(i), V: float64(at/1000 + r.Int64N(9))})
					}
				}
				c.Write("t", fleet...)
			}
			scrape(now - hour)
			var points, busy int64
			for n := 0; b.Loop(); n++ {
				b.StopTimer()
				if n%10 == 0 {
					c.Snapshot()
				}
				now += 2 * interval
				scrape(now - 2*interval)
				b.StartTimer()
				a, err := c.Nodes[r.IntN(len(c.Nodes))].Range(b.Context(), "t", "sum by (region) (rate(requests_total[5m]))",
					time.UnixMilli(now-hour), time.UnixMilli(now), interval*time.Millisecond, query.Options{})
				require.NoError(b, err)
				points += a.Stats.Points
				for _, call := range a.Stats.Calls {
					busy += call.Work.Busy.Microseconds()
				}
			}
			b.ReportMetric(float64(points)/float64(b.N), "points/op")
			b.ReportMetric(float64(busy)/float64(b.N), "busy-µs/op")
		})
	}
}
