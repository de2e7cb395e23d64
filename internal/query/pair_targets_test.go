package query_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/query/querytest"
	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/internal/watermark"
)

// A changingTarget always has one series of the metric role, whose label changes. Times are in seconds after the epoch.
type changingTarget struct {
	instance, cluster string
	// steady names its other metrics.
	steady []string
	roleAt func(at float64) string
}

// scrapedBy returns what one Prometheus server sends, whose clock is ahead by skew and whose scrapes may fail.
func (c changingTarget) scrapedBy(half string, times []float64, skew float64, fails func(at float64) bool) (sent []model.Series) {
	type name struct{ metric, role string }
	var had []name
	for _, at := range times {
		add := func(n name, v float64) {
			l := model.FromStrings("__name__", n.metric, "role", n.role, "job", "db", "instance", c.instance, "cluster", c.cluster, model.HalfLabel, half)
			sent = append(sent, model.Series{Labels: l, Points: []model.Point{{T: afterEpoch(at + skew), V: v}}})
		}
		add(name{metric: "scrape_duration_seconds"}, 1)
		var has []name
		for _, metric := range c.steady {
			has = append(has, name{metric: metric})
		}
		if has = append(has, name{"role", c.roleAt(at)}); fails(at) {
			has = nil
			if slices.Contains(c.steady, "up") {
				add(name{metric: "up"}, 0)
			}
		}
		for _, n := range has {
			add(n, 1)
		}
		for _, n := range had {
			if !slices.Contains(has, n) && n.metric != "up" {
				add(n, staleMarker(at))
			}
		}
		had = has
	}
	return sent
}

func neverFails(float64) bool { return false }

// changingAt gives a target one of three roles in turn, and changes it at some times, which are in order.
func changingAt(times ...float64) func(float64) string {
	return func(at float64) string {
		changes, _ := slices.BinarySearch(times, at)
		return fmt.Sprint(changes % 3)
	}
}

// requireOneRoleEach checks a graph, on the nodes and in Prometheus's engine.
func (p pairedNode) requireOneRoleEach(targets int, from, to, step float64) {
	p.t.Helper()
	for _, expr := range []string{
		"count by (cluster, instance) (role) > 1", "count by (cluster, instance) (+sort(role)) > 1",
		fmt.Sprintf("(count(role) or vector(0)) < %d", targets),
	} {
		assert.Empty(p.t, slices.Sorted(maps.Keys(p.graph(expr, from, to, step))), expr)
	}
}

// Some roles last for less than an interval, so that only one half sees them.
func TestAHealthyPairShowsOneSeriesWhileALabelChanges(t *testing.T) {
	const targets = 30
	r := rand.New(rand.NewPCG(201, 1))
	for _, steady := range [][]string{{"up", "load"}, {"load"}, nil} {
		for _, interval := range []float64{1, 15, 60, 120} {
			t.Run(fmt.Sprint(steady, interval), func(t *testing.T) {
				p := newPairedNode(t)
				for i := range targets {
					changes := []float64{(10 + 20*r.Float64()) * interval}
					for range 6 * len(steady) {
						changes = append(changes, changes[len(changes)-1]+4*r.Float64()*interval)
					}
					target := changingTarget{instance: fmt.Sprint(i), steady: steady, roleAt: changingAt(changes...)}
					offset, skew := r.Float64()*interval*float64(min(i, 1)), float64(i%2)*(r.Float64()-0.5)*interval
					p.Write("t", target.scrapedBy(p.preferred, scrapeTimes(interval, 0, 80*interval), 0, neverFails)...)
					p.Write("t", target.scrapedBy(p.other, scrapeTimes(interval, offset, 80*interval), skew, neverFails)...)
				}
				p.requireOneRoleEach(targets, 5*interval, 79*interval, interval/20)
			})
		}
	}
}

// One half stops or loses the target, or else comes back, within two intervals of the change.
func TestAPairShowsOneSeriesWhileALabelChangesAsAHalfFails(t *testing.T) {
	const targets, interval = 1000, 15
	r := rand.New(rand.NewPCG(201, 2))
	p := newPairedNode(t)
	for i := range targets {
		// Two clusters have targets of the same name.
		target := changingTarget{instance: fmt.Sprint(i / 2), cluster: fmt.Sprint(i % 2), steady: []string{"load", "up"}[:1+i/2%2], roleAt: changingAt(300)}
		failing, isCutOff, lasts := r.IntN(2), r.IntN(2) == 0, []float64{interval, 10 * interval}[r.IntN(2)]
		from := 270 + 60*r.Float64() - float64(r.IntN(2))*lasts
		for n, half := range []string{p.preferred, p.other} {
			fails := func(at float64) bool { return n == failing && at > from && at < from+lasts }
			times := scrapeTimes(interval, r.Float64()*interval, 600)
			if stopped := slices.IndexFunc(times, fails); stopped >= 0 && !isCutOff {
				// A server that restarts does not know which series it had.
				p.Write("t", target.scrapedBy(half, times[:stopped], 0, fails)...)
				times = slices.DeleteFunc(times[stopped:], fails)
			}
			p.Write("t", target.scrapedBy(half, times, 0, fails)...)
		}
	}
	p.requireOneRoleEach(targets, 100, 580, 0.5)
}

// A rule has no later points than its own time, and has the new series from only one half.
func TestARuleSeesAChangeOfLabelWhenALaterGraphDoes(t *testing.T) {
	for _, changesAt := range []float64{1790, 1799} {
		p, target := newPairedNode(t), changingTarget{instance: "i", steady: []string{"up"}, roleAt: changingAt(changesAt)}
		steps := map[string]uint64{}
		for at := 1770.0; at <= 1850; at++ {
			p.Write("t", target.scrapedBy(p.preferred, scrapeTimes(15, 1200, at), 0, neverFails)...)
			p.Write("t", target.scrapedBy(p.other, scrapeTimes(15, 1207, at), 0, neverFails)...)
			step := p.graph("role", at, at, 1)
			require.Len(t, step, 1, "at %v", at)
			maps.Copy(steps, step)
		}
		require.Equal(t, p.graph("role", 1770, 1850, 1), steps)
	}
}

// The preferred half goes on sending up, but its queue for the other series is stuck, or it drops them.
func TestAChangeThatOnlyTheOtherHalfReportsIsShownWithinTwoIntervals(t *testing.T) {
	for offset := 0.0; offset < 15; offset++ {
		p, target := newPairedNode(t), changingTarget{instance: "i", steady: []string{"up"}, roleAt: changingAt(299)}
		p.Write("t", slices.DeleteFunc(target.scrapedBy(p.preferred, scrapeTimes(15, 0, 1200), 0, neverFails), func(s model.Series) bool {
			return s.Labels.Get("role") != nil && s.Points[0].T > afterEpoch(200)
		})...)
		p.Write("t", target.scrapedBy(p.other, scrapeTimes(15, offset, 1200), 0, neverFails)...)
		p.requireOneRoleEach(1, 100, 1190, 1)
		require.Empty(t, p.graph(`absent(role{role="1"})`, 330+offset, 1190, 1))
	}
}

// Each of the six nodes holds half of the partitions, so some lack a target's up.
func TestANodeWithoutATargetsUpFindsOtherWitnesses(t *testing.T) {
	steady := []string{"up"}
	for i := range 20 {
		steady = append(steady, fmt.Sprint("load", i))
	}
	requireOneRoleEachOnSixNodes(t, 40, steady)
}

func requireOneRoleEachOnSixNodes(t *testing.T, targets int, steady []string) {
	simulate(t, func(w world) {
		p := pairedNode{Cluster: w.Cluster, t: w.T}
		for i := range targets {
			target := changingTarget{instance: fmt.Sprint(i), steady: steady, roleAt: changingAt(100 + float64(i%40))}
			p.Write("t", target.scrapedBy("a", scrapeTimes(15, 0, 200), 0, neverFails)...)
			p.Write("t", target.scrapedBy("b", scrapeTimes(15, 7, 200), 0, neverFails)...)
		}
		p.requireOneRoleEach(targets, 50, 200, 1)
		for _, fault := range []querytest.Fault{querytest.Killed, querytest.Paused} {
			w.Nodes[1].Set(fault)
			p.requireOneRoleEach(targets, 50, 200, 1)
		}
	})
}

func TestARuleOnOneHalfWaitsForThatHalf(t *testing.T) {
	simulate(t, func(w world) {
		const held, limit = epoch + 600_000, epoch + 700_000
		w.Write("t", scraped("n", "h", "stuck", 400, 630), scraped("n", "h", "whole", 404, 704))
		outlook := watermark.Outlook{Tenant: held, Unseen: limit, Limit: limit, Troubles: []watermark.Trouble{{Span: watermark.Span{From: held + 30_000, To: limit}}}}
		for selector, lagging := range map[string]int{`n`: 0, `n{__replica__="whole"}`: 0, `n{__replica__="stuck"}`: 1, `n{__replica__!="whole"}`: 1} {
			a, err := w.Nodes[0].Instant(w.Context(), "t", selector, time.UnixMilli(limit), query.Options{Background: true, Outlook: &outlook})
			require.NoError(w, err)
			require.Len(w, a.Value, 1, selector)
			require.Len(w, a.Lagging, lagging, selector)
		}
	})
}

func TestAHalfThatIsLeftOutIsNoWitness(t *testing.T) {
	p, target := newPairedNode(t), changingTarget{instance: "i", steady: []string{"up"}, roleAt: changingAt(302)}
	p.Write("t", target.scrapedBy(p.preferred, scrapeTimes(15, 0, 600), 0, neverFails)...)
	p.Write("t", target.scrapedBy(p.other, scrapeTimes(15, 5, 600), 0, neverFails)...)
	graph := func(matcher string) map[string]uint64 {
		return p.graph("sum by (role) (role{"+matcher+"})", 290, 330, 1)
	}
	require.Equal(t, graph(`__replica__="`+p.other+`"`), graph(`__replica__!="`+p.preferred+`"`))
}

// BenchmarkChangingTargets reads an hour of 1,000 targets, whose labels stay or change once. Of six nodes, each holds half of the partitions.
func BenchmarkChangingTargets(b *testing.B) {
	end := time.UnixMilli(afterEpoch(3600))
	for _, k := range []struct{ nodes, halves, changes int }{{1, 1, 0}, {1, 1, 1}, {1, 2, 0}, {1, 2, 1}, {6, 2, 1}} {
		b.Run(fmt.Sprintf("%dnodes%dhalves%dchanges", k.nodes, k.halves, k.changes), func(b *testing.B) {
			c := querytest.New(b, querytest.Config{Nodes: k.nodes, Partitions: 8})
			c.AddTenant("t", func(*tenant.Settings) {})
			for i := range 1000 {
				target := changingTarget{instance: fmt.Sprint(i), steady: []string{"up"}, roleAt: changingAt([]float64{3.6 * float64(i)}[:k.changes]...)}
				for half := range k.halves {
					c.Write("t", target.scrapedBy(fmt.Sprint(half), scrapeTimes(15, float64(7*half-900), 3600), 0, neverFails)...)
				}
			}
			for _, expr := range []string{"sum(role)", "sum(rate(role[5m]))", "sum(avg_over_time(role[5m]))"} {
				for _, q := range []question{{expr, end.Add(-time.Hour), end, 15 * time.Second}, {expr, end, end, 0}} {
					b.Run(fmt.Sprint(expr, "/step", q.step), func(b *testing.B) {
						for b.Loop() {
							_, err := q.askOnce(b.Context(), c.Nodes[0], "t")
							require.NoError(b, err)
						}
					})
				}
			}
		})
	}
}

// Three halves fail, stop and change their intervals at random, so the witnesses are of every kind.
func TestAChangingTargetsGraphIsItsSteps(t *testing.T) {
	r := rand.New(rand.NewPCG(201, 3))
	p := newPairedNode(t)
	for i := range 20 {
		target := changingTarget{instance: fmt.Sprint(i), steady: []string{"load", "up"}[:1+i%2]}
		target.roleAt = func(float64) string { return fmt.Sprint(r.IntN(6) / 5) }
		for _, half := range []string{"a", "b", "c"} {
			var times []float64
			for at := 0.0; at < 2400; at = times[len(times)-1] + 1 + 200*r.Float64() {
				times = append(times, scrapeTimes([]float64{15, 15, 60}[r.IntN(3)], at, at+600*r.Float64())...)
			}
			p.Write("t", target.scrapedBy(half, times, 0, func(float64) bool { return r.IntN(8) == 0 })...)
		}
	}
	for _, expr := range []string{"timestamp(role)", "count_over_time(role[1m])", "ts_of_last_over_time(role[5m])", "rate(role[2m])"} {
		steps := map[string]uint64{}
		for at := 0.0; at <= 2400; at += 20 {
			maps.Copy(steps, p.graph(expr, at, at, 1))
		}
		require.Equal(t, p.graph(expr, 0, 2400, 20), steps, expr)
	}
}

func TestAPairShowsOneSeriesWhileALabelChangesNearAResharding(t *testing.T) {
	const targets = 100
	for _, steady := range [][]string{{"up"}, {"load"}} {
		p := newPairedNode(t)
		p.Reshard("t", tenant.Span{From: afterEpoch(200), ShardSize: 16})
		for i := range targets {
			target := changingTarget{instance: fmt.Sprintf("[::%d]:80", i), steady: steady, roleAt: changingAt(150+float64(i), 160+7*float64(i))}
			p.Write("t", target.scrapedBy("a", scrapeTimes(15, 0, 1000), 0, neverFails)...)
			p.Write("t", target.scrapedBy("b", scrapeTimes(15, 7, 1000), 0, neverFails)...)
		}
		p.requireOneRoleEach(targets, 100, 990, 1)
	}
}

// Each of the six nodes holds half of the partitions, so some have a target's old or new series and no other.
func TestANodeWithOnlyOneOfATargetsSeriesShowsAChangeOfLabelOnce(t *testing.T) {
	for _, steady := range [][]string{{"up"}, {"load"}, nil} {
		requireOneRoleEachOnSixNodes(t, 200, steady)
	}
}
