package query_test

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/query/fanout"
	"github.com/harborlight/tidemark/internal/query/querytest"
	"github.com/harborlight/tidemark/internal/tenant"
)

// These tests run on a simulated clock, so the times that they assert are exact.

const (
	hosts      = 120
	partitions = 12
)

var everything = query.Search{MinT: math.MinInt64, MaxT: math.MaxInt64}

// world is six nodes with one tenant, each of whose hosts has written a 1.
type world struct {
	*querytest.Cluster
	*testing.T
	tenant *tenant.Tenant
}

func simulate(t *testing.T, test func(w world)) {
	simulateWith(t, 0, func(*tenant.Settings) {}, test)
}

func simulateWith(t *testing.T, memory int64, adjust func(*tenant.Settings), test func(w world)) {
	bubble.Test(t, func(t *testing.T) {
		w := world{Cluster: querytest.New(t, querytest.Config{Nodes: 6, Partitions: partitions, Memory: memory}), T: t}
		w.tenant = w.AddTenant("t", func(s *tenant.Settings) {
			s.Partitions = partitions
			adjust(s)
		})
		for p := range model.Partition(partitions) {
			w.SetWatermark(p, 1000+int64(p))
		}
		w.writeAll("up", epoch, 1)
		test(w)
	})
}

func (w world) writeAll(metric string, at int64, v float64) {
	var batch []model.Series
	for i := range hosts {
		batch = append(batch, model.Series{Labels: model.FromStrings("__name__", metric, "host", fmt.Sprint(i)), Points: []model.Point{{T: at, V: v}}})
	}
	w.Write("t", batch...)
}

func (w world) ask(expr string) *query.Answer {
	a, err := w.Nodes[0].Instant(w.Context(), "t", expr, time.UnixMilli(epoch+1000), query.Options{})
	require.NoError(w, err)
	return a
}

// requireSum checks a complete answer by each path.
func (w world) requireSum(want float64) {
	for _, expr := range []string{"sum(up)", "sum(up) or vector(0)", "sum(up @ end())", "+sort(sum(up))", "sum(sort(up))"} {
		a := w.ask(expr)
		require.True(w, a.Complete, expr)
		require.Empty(w, a.Missing)
		require.Equal(w, want, sumOf(a), expr)
		require.EqualValues(w, 1000, a.Watermark)
	}
}

func sumOf(a *query.Answer) (sum float64) {
	for _, s := range a.Value.(promql.Vector) {
		sum += s.F
	}
	return sum
}

func made(a *query.Answer, why fanout.Why) bool {
	return slices.ContainsFunc(a.Stats.Calls, func(c query.CallStats) bool { return c.Why == why })
}

func TestOneFaultyNodeCostsNothingButTime(t *testing.T) {
	for name, c := range map[string]struct {
		fault  querytest.Fault
		within time.Duration
	}{
		"killed":         {querytest.Killed, 0},
		"paused":         {querytest.Paused, 0},
		"pauses on read": {querytest.PausesOnRead, 20 * time.Millisecond},
		"slow to read":   {querytest.SlowToRead, 80 * time.Millisecond},
		"fails to read":  {querytest.FailsToRead, 0},
		"unaware":        {querytest.Unaware, 0},
		"behind":         {querytest.Behind, 0},
	} {
		for victim := 1; victim < 6; victim++ {
			t.Run(fmt.Sprint(name, " ", victim), func(t *testing.T) {
				simulate(t, func(w world) {
					w.Nodes[victim].Set(c.fault)
					w.writeAll("up", epoch+1, 2)
					a := w.ask("sum(up)")
					require.LessOrEqual(w, a.Stats.Total, c.within)
					require.EqualValues(w, 2*hosts, sumOf(a))
					w.requireSum(2 * hosts)
					synctest.Wait()
					require.Zero(w, w.Nodes[victim].Reading.Load(), "a call that lost was not cancelled")
				})
			})
		}
	}
}

func TestTheAskedNodeDoesNotTrustItsOwnReplicas(t *testing.T) {
	simulate(t, func(w world) {
		w.Nodes[0].Set(querytest.Unaware)
		w.writeAll("up", epoch+1, 2)
		w.requireSum(2 * hosts)
	})
}

func TestAFailoverWaitsForTheReplicaToCatchUp(t *testing.T) {
	simulate(t, func(w world) {
		holders := w.Holders(1)
		holders[0].Set(querytest.FailsToRead)
		holders[1].Set(querytest.Behind)
		holders[2].Set(querytest.Behind)
		w.writeAll("up", epoch+1, 2)
		time.AfterFunc(3*time.Second, func() { holders[2].Set(querytest.Healthy) })
		a := w.ask("sum(up)")
		require.True(w, a.Complete)
		require.EqualValues(w, 2*hosts, sumOf(a))
		require.True(w, made(a, fanout.Failover))
	})
}

func TestAPartitionThatNoReplicaCanServeIsNamedInTheEnd(t *testing.T) {
	simulate(t, func(w world) {
		for _, n := range w.Holders(1) {
			n.Set(querytest.Behind)
		}
		w.writeAll("up", epoch+1, 2)
		a := w.ask("count(up)")
		require.Equal(w, query.Coverage{Missing: []model.Partition{1, 7}, Unreadable: []model.Partition{1, 7}, Watermark: 1000}, a.Coverage)
		require.EqualValues(w, hosts, sumOf(a))
		require.InDelta(w, 11, a.Stats.Total.Seconds(), 1)
	})
}

func TestADamagedReplicaCostsOnlyItsPartitionAndNoTime(t *testing.T) {
	for nodes, missing := range map[int][]model.Partition{1: {1}, 3: nil} {
		bubble.Test(t, func(t *testing.T) {
			w := world{Cluster: querytest.New(t, querytest.Config{Nodes: nodes, Partitions: 4}), T: t}
			w.tenant = w.AddTenant("t", func(s *tenant.Settings) { s.Partitions = 4 })
			w.writeAll("up", epoch, 1)
			w.Nodes[0].Damage(1)
			a := w.ask("sum(up)")
			require.Equal(t, query.Coverage{Complete: missing == nil, Missing: missing, Unreadable: missing, Lost: missing != nil}, a.Coverage)
			require.Equal(t, missing == nil, sumOf(a) == hosts)
			require.Greater(t, sumOf(a), float64(hosts/2))
			require.Zero(t, a.Stats.Total)
		})
	}
}

func TestAHedgeIsMadeOnlyWhenANodeStalls(t *testing.T) {
	simulate(t, func(w world) {
		require.False(w, made(w.ask("sum(up)"), fanout.Stalled))
		// Node 2 is left as the only replica of partition 1 that is up to date.
		w.Nodes[1].Set(querytest.Unaware)
		w.Nodes[3].Set(querytest.Behind)
		w.writeAll("up", epoch+1, 2)
		w.Nodes[1].Set(querytest.Killed) // Or the probe may find a majority without node 2, and never ask it.
		w.Nodes[2].Set(querytest.PausesOnRead)
		time.AfterFunc(10*time.Millisecond, func() { w.Nodes[3].Set(querytest.Healthy) })
		a := w.ask("sum(up)")
		require.True(w, a.Complete)
		require.EqualValues(w, 2*hosts, sumOf(a))
		require.True(w, made(a, fanout.Stalled))
	})
}

func TestANewPanelOfOneHostIsAskedOfFewNodes(t *testing.T) {
	simulate(t, func(w world) {
		require.Less(w, len(w.ask(`up{host="1"}`).Stats.Calls), len(w.ask(`up{host!="1"}`).Stats.Calls))
	})
}

func TestAPanelThatHasOnlyEverTimedOutCountsAsLarge(t *testing.T) {
	simulate(t, func(w world) {
		for _, n := range w.Nodes {
			n.Set(querytest.SlowToRead)
		}
		ask := func() {
			_, err := w.Nodes[0].Instant(w.Context(), "t", "sum(up)", time.UnixMilli(epoch), query.Options{Timeout: 2 * time.Second})
			assert.Error(w, err)
		}
		ask()
		for range 8 {
			go ask()
		}
		time.Sleep(time.Second)
		require.EqualValues(w, 2, w.Nodes[1].Reading.Load())
		time.Sleep(time.Minute)
	})
}

func TestAMajorityLostInTheMiddleOfAReadIsMarkedWithinASecond(t *testing.T) {
	for name, third := range map[string]querytest.Fault{"and the third": querytest.PausesOnRead, "the third is behind": querytest.Behind} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(w world) {
				w.Nodes[4].Set(third)
				w.writeAll("up", epoch+1, 1)
				for _, n := range w.Nodes[2:4] {
					n.Set(querytest.PausesOnRead)
				}
				a := w.ask("sum(up)")
				require.False(w, a.Complete)
				require.Less(w, a.Stats.Total, time.Second)
			})
		})
	}
}

func TestWithoutAMajorityTheAnswerIsMarkedWithinASecond(t *testing.T) {
	for name, fault := range map[string]querytest.Fault{"killed": querytest.Killed, "paused": querytest.Paused} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(w world) {
				w.Nodes[2].Set(fault)
				w.Nodes[3].Set(fault)
				a := w.ask("sum(up)")
				want := query.Coverage{Missing: []model.Partition{1, 2, 7, 8}, Watermark: 1000}
				require.Equal(w, want, a.Coverage)
				require.EqualValues(w, hosts, sumOf(a), "the surviving replicas have it all")
				require.Less(w, a.Stats.Total, time.Second)

				values, err := w.Nodes[0].LabelValues(w.Context(), "t", "host", everything, query.Options{})
				require.NoError(w, err)
				require.Equal(w, want, values.Coverage)
				require.Len(w, values.Items, hosts)

				w.Nodes[4].Set(fault)
				a = w.ask("sum(up)")
				require.Equal(w, query.Coverage{Missing: []model.Partition{1, 2, 3, 7, 8, 9}}, a.Coverage)
				require.Less(w, sumOf(a), float64(hosts))
				require.Less(w, a.Stats.Total, time.Second)
				require.True(w, w.ask("vector(1)").Complete, "it selects nothing")

				for _, n := range w.Nodes {
					n.Set(querytest.Healthy)
				}
				w.requireSum(hosts)
			})
		})
	}
}

func TestAStallWhileAnotherNodeIsDeadCostsNothingButTime(t *testing.T) {
	for name, c := range map[string]struct {
		dead, stall querytest.Fault
		deadFor     time.Duration
	}{
		"just killed":             {querytest.Killed, querytest.Paused, 0},
		"long silent":             {querytest.Paused, querytest.Paused, time.Minute},
		"in the middle of a read": {querytest.Killed, querytest.PausesOnRead, 0},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(w world) {
				holders := w.Holders(1)
				holders[0].Set(c.dead)
				w.requireSum(hosts)
				time.Sleep(c.deadFor)
				holders[1].Set(querytest.Behind)
				w.writeAll("up", epoch+1, 2)
				holders[2].Set(c.stall)
				time.AfterFunc(3*time.Second, func() { holders[2].Set(querytest.Healthy) })
				a := w.ask("sum(up)")
				require.True(w, a.Complete)
				require.EqualValues(w, 2*hosts, sumOf(a))
			})
		})
	}
}

func TestAStallThatGoesOnIsWaitedForOnlyOnce(t *testing.T) {
	simulate(t, func(w world) {
		w.Nodes[2].Set(querytest.Killed)
		w.Nodes[3].Set(querytest.Paused)
		hurried, err := w.Nodes[0].Instant(w.Context(), "t", "sum(up)", time.UnixMilli(epoch), query.Options{Timeout: 2 * time.Second})
		require.NoError(w, err, "a marked answer is better than none")
		require.False(w, hurried.Complete)
		for _, within := range []time.Duration{4 * time.Second, time.Second} {
			a := w.ask("sum(up)")
			require.Equal(w, []model.Partition{1, 2, 7, 8}, a.Missing)
			require.Less(w, a.Stats.Total, within)
		}
	})
}

func TestANodeThatIsOutOfMemoryIsPassedOver(t *testing.T) {
	for full := 1; full < 6; full++ {
		simulateWith(t, 64<<20, func(*tenant.Settings) {}, func(w world) {
			w.Nodes[full].Taken.Store(querytest.NodeMemory)
			require.NoError(w, w.sized(w.Context(), "stddev by (host) (up)", 3000, query.Options{}))
		})
	}
}

func TestSlowWorkIsNeverMarked(t *testing.T) {
	simulate(t, func(w world) {
		for _, n := range w.Nodes {
			n.Set(querytest.SlowToRead)
			time.AfterFunc(30*time.Second, func() { n.Set(querytest.Healthy) })
		}
		w.requireSum(hosts)
	})
}

func TestQueriesShareOnlyProbesNotYetSent(t *testing.T) {
	simulate(t, func(w world) {
		for _, n := range w.Nodes[1:] {
			n.Set(querytest.Paused)
		}
		var queries sync.WaitGroup
		for range 50 {
			queries.Go(func() { w.ask("sum(up)") })
			synctest.Wait()
		}
		for _, n := range w.Nodes {
			n.Set(querytest.Healthy)
		}
		queries.Wait()
		synctest.Wait()
		require.EqualValues(w, 2, w.Nodes[1].Probes.Load(), "one for the first query, and one for all that came while it was out")
	})
}

func TestABatchAnswersTheQueriesThatItCan(t *testing.T) {
	simulate(t, func(w world) {
		native := model.AppendHistogram(nil, &histogram.FloatHistogram{})
		w.Write("t", model.Series{Labels: model.FromStrings("__name__", "native"), Histograms: []model.Histogram{{T: epoch, Data: native}}})
		w.ask("up")
		var group []*query.Prepared
		for _, expr := range []string{"sum(up)", "count(2 * native)", "2 * max(up) / min(up)", "+sort(sum(up) or up)", "absent(down)"} {
			p, err := query.Prepare(expr)
			require.NoError(w, err)
			group = append(group, p)
		}
		evaluate := func(at int64) (answers []*query.Answer, alone []bool) {
			view, err := w.Nodes[0].View(w.Context(), "t")
			require.NoError(w, err)
			o := query.Options{View: view, Background: true}
			var requests []query.Request
			for _, p := range group {
				requests = append(requests, query.Request{Expr: p, Start: time.UnixMilli(at), End: time.UnixMilli(at)})
			}
			answers = w.Nodes[0].EvaluateBatch(w.Context(), "t", requests, o)
			for i, p := range group {
				alone = append(alone, answers[i] == nil)
				if answers[i] == nil {
					answers[i], err = w.Nodes[0].Evaluate(w.Context(), "t", p, time.UnixMilli(at), o)
					require.NoError(w, err)
				}
			}
			return answers, alone
		}
		sums := func(answers []*query.Answer) (sums []float64) {
			for _, a := range answers {
				require.Equal(w, query.Coverage{Complete: true, Watermark: 1000}, a.Coverage)
				sums = append(sums, sumOf(a))
			}
			return sums
		}
		// The histogram spoils the first batch, and is left out of the next.
		for _, want := range [][]bool{{true, true, true, true, true}, {false, true, false, true, false}} {
			answers, alone := evaluate(epoch)
			require.Equal(w, []float64{hosts, 1, 2, 2 * hosts, 1}, sums(answers))
			require.Equal(w, want, alone)
		}
		answers, _ := evaluate(epoch - 1)
		require.Equal(w, []float64{0, 0, 0, 0, 1}, sums(answers))

		w.Nodes[1].Set(querytest.Killed)
		w.Nodes[2].Set(querytest.Killed)
		answers, alone := evaluate(epoch)
		require.NotContains(w, alone, false, "a batch gives no incomplete answer")
		require.False(w, answers[0].Complete)
	})
}

func TestAnUnknownTenantIsEmptyOnlyOnTheCatalogsWord(t *testing.T) {
	simulate(t, func(w world) {
		a, err := w.Nodes[0].Instant(w.Context(), "other", "absent(up)", time.UnixMilli(epoch), query.Options{})
		require.NoError(w, err)
		require.Equal(w, query.Coverage{Complete: true}, a.Coverage)
		require.EqualValues(w, 1, sumOf(a))

		w.LoseCatalog()
		w.ask("up")
		a, err = w.Nodes[0].Instant(w.Context(), "other", "up", time.UnixMilli(epoch), query.Options{})
		require.NoError(w, err)
		require.False(w, a.Complete)
		require.Less(w, a.Stats.Total, time.Second)
		require.True(w, w.ask("up").Complete)
	})
}

func TestAReshardingThatThisNodeHasNotHeardOf(t *testing.T) {
	simulateWith(t, 0, func(s *tenant.Settings) { s.Partitions = 2 }, func(w world) {
		span := tenant.Span{From: epoch + 500, ShardSize: partitions}
		w.Fence("t", span)
		require.False(w, w.ask("up").Complete, "another node may have learnt the new shard size, and written under it")

		w.Reshard("t", span)
		w.writeAll("up", epoch+600, 5)
		a := w.ask("sum(idelta(up[1m]))")
		require.True(w, a.Complete)
		require.EqualValues(w, 4*hosts, sumOf(a))
		require.Equal(w, query.Gathered, a.Stats.Path)
		require.EqualValues(w, 4*hosts, sumOf(w.ask("sum(idelta(up[1m] @ end()))")))
		require.EqualValues(w, 4*hosts, sumOf(w.ask("sum(sort(idelta(up[1m] @ end())))")))

		list, err := w.Nodes[0].Series(w.Context(), "t", everything, query.Options{})
		require.NoError(w, err)
		require.Len(w, list.Items, hosts)

		w.Fence("t", tenant.Span{From: epoch + 900, ShardSize: partitions + 1})
		w.LoseCatalog()
		require.False(w, w.ask("up").Complete)
	})
}

func TestAQueryStopsWhenItsClientGoes(t *testing.T) {
	simulate(t, func(w world) {
		for _, n := range w.Nodes {
			n.Set(querytest.SlowToRead)
		}
		for _, expr := range []string{"sum(up)", "quantile(0.5, up)"} {
			ctx, cancel := context.WithCancel(w.Context())
			time.AfterFunc(time.Second, cancel)
			_, err := w.Nodes[0].Instant(ctx, "t", expr, time.UnixMilli(epoch), query.Options{})
			require.Equal(w, context.Canceled, err)
			synctest.Wait()
			for _, n := range w.Nodes {
				require.Zero(w, n.Reading.Load())
			}
		}
	})
}
