package query_test

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/query/querytest"
	"github.com/harborlight/tidemark/internal/tenant"
)

var aheadSeeds = flag.Uint64("ahead-seeds", 3, "how many histories TestASmallPanelSeesEveryAcknowledgedPoint tries")

const roundTrip = time.Millisecond

// simulateHops is simulate with calls that take time. Every node knows that sum(up) is small. Nodes n and n+3 are a zone.
func simulateHops(t *testing.T, test func(w world)) {
	bubble.Test(t, func(t *testing.T) {
		w := world{Cluster: querytest.New(t, querytest.Config{Nodes: 6, Partitions: partitions, ReadTime: roundTrip, ProbeTime: roundTrip}), T: t}
		w.tenant = w.AddTenant("t", func(s *tenant.Settings) { s.Partitions = partitions })
		w.writeAll("up", epoch, 1)
		for _, n := range w.Nodes {
			_, err := n.Instant(w.Context(), "t", "sum(up)", time.UnixMilli(epoch), query.Options{})
			require.NoError(w, err)
		}
		time.Sleep(100 * time.Millisecond)
		test(w)
		for _, n := range w.Nodes {
			n.Set(querytest.Healthy)
		}
		time.Sleep(time.Second)
	})
}

func TestASmallPanelTakesOneRoundTripUnlessAReplicaIsBehind(t *testing.T) {
	simulateHops(t, func(w world) {
		require.Equal(w, roundTrip, w.ask("sum(up)").Stats.Total)
		w.Nodes[0].Set(querytest.Unaware)
		w.writeAll("up", epoch+1, 2)
		readTwice := 0
		for range 1000 {
			a := w.ask("sum(up)")
			require.EqualValues(w, 2*hosts, sumOf(a))
			require.Equal(w, 2*roundTrip, a.Stats.Total)
			if a.Stats.Calls[0].Start == 0 {
				readTwice++
			}
			time.Sleep(roundTrip)
		}
		require.InDelta(w, 350, readTwice, 20)
	})
}

func TestADarkZoneCostsOneShortHedgeAndIsThenAvoided(t *testing.T) {
	for _, dark := range [][]int{{1}, {2}, {3}, {4}, {5}, {1, 4}, {2, 5}} {
		for fault, hedge := range map[querytest.Fault]time.Duration{querytest.Paused: 15 * time.Millisecond, querytest.SlowToRead: 35 * time.Millisecond} {
			simulateHops(t, func(w world) {
				for _, n := range dark {
					w.Nodes[n].Set(fault)
				}
				slow := 0
				for range 50 {
					a := w.ask("sum(up)")
					require.EqualValues(w, hosts, sumOf(a))
					require.True(w, a.Complete)
					if a.Stats.Total > roundTrip {
						slow++
					}
					if fault == querytest.Paused || len(dark) == 1 {
						require.LessOrEqual(w, a.Stats.Total, hedge, "%v %v", dark, fault)
					}
					time.Sleep(map[bool]time.Duration{true: 500 * time.Millisecond, false: 20 * time.Millisecond}[fault == querytest.Paused])
				}
				require.LessOrEqual(w, slow, len(dark), "%v %v", dark, fault)
			})
		}
	}
}

func TestASmallPanelWithoutAMajorityIsMarkedWithinASecond(t *testing.T) {
	simulateHops(t, func(w world) {
		w.Nodes[2].Set(querytest.Paused)
		w.Nodes[3].Set(querytest.Paused)
		a := w.ask("sum(up)")
		require.Equal(w, []model.Partition{1, 2, 7, 8}, a.Missing)
		require.Less(w, a.Stats.Total, time.Second)
	})
}

func TestASmallPanelHearsOfALoweredRetention(t *testing.T) {
	simulateHops(t, func(w world) {
		now := time.Now()
		w.Advance(now.UnixMilli())
		old := now.Add(-72 * time.Hour)
		w.writeAll("up", old.UnixMilli(), 1)
		ask := func() float64 {
			a, err := w.Nodes[0].Instant(w.Context(), "t", "sum(up)", old, query.Options{})
			require.NoError(w, err)
			return sumOf(a)
		}
		require.EqualValues(w, hosts, ask())
		w.AddTenant("t", func(s *tenant.Settings) { s.Partitions, s.RetentionDays = partitions, 1 })
		for _, n := range w.Nodes[1:] {
			n.SyncCatalog()
		}
		require.Zero(w, ask())
	})
}

func TestASmallPanelHearsOfNewTagsThatItsOwnNodeLearnsOfMeanwhile(t *testing.T) {
	simulateHops(t, func(w world) {
		const expr = `sum(up{env="prod"})`
		require.Zero(w, sumOf(w.ask(expr)))
		w.SetTagKeys("t", tenant.TagKeys{OfHosts: []string{"env"}})
		info := model.FromStrings(model.MetricName, model.HostInfoMetric, model.HostInfoLabel, "1", model.HostTagPrefix+"env", "prod")
		w.Write("t", model.Series{Labels: info, Points: []model.Point{{T: epoch, V: 1}}})
		for _, n := range w.Nodes[1:] {
			n.SyncCatalog()
		}
		time.AfterFunc(roundTrip/2, w.Nodes[0].SyncCatalog)
		require.EqualValues(w, 1, sumOf(w.ask(expr)))
	})
}

// One zone at a time is cut off, stalls, dies or lags, and so any replica may be the one that has not heard of a commit, as a
// deposed leader has not. Each host counts up, so a sum below that of the acknowledged values lacks a point.
func TestASmallPanelSeesEveryAcknowledgedPoint(t *testing.T) {
	faults := []querytest.Fault{
		querytest.Healthy, querytest.Unaware, querytest.Unaware, querytest.Behind, querytest.Killed, querytest.Paused, querytest.PausesOnRead, querytest.FailsToRead,
	}
	for seed := range *aheadSeeds {
		simulateHops(t, func(w world) {
			ctx, cancel := context.WithTimeout(w.Context(), 2*time.Second)
			defer cancel()
			var clients sync.WaitGroup
			var begun, acknowledged, inOneTrip atomic.Int64
			pause := func(r *rand.Rand, most time.Duration) bool {
				return clock.Sleep(ctx, time.Duration(r.Int64N(int64(most))))
			}
			clients.Go(func() {
				var counts [hosts]float64
				for r := rand.New(rand.NewPCG(seed, 0)); pause(r, 2*roundTrip); acknowledged.Add(1) {
					host := r.IntN(hosts)
					counts[host]++
					point := model.Point{T: epoch + begun.Add(1), V: 1 + counts[host]}
					w.Write("t", model.Series{Labels: model.FromStrings("__name__", "up", "host", fmt.Sprint(host)), Points: []model.Point{point}})
				}
			})
			for i, n := range w.Nodes {
				clients.Go(func() {
					for r := rand.New(rand.NewPCG(seed, uint64(2+i))); pause(r, 40*roundTrip); {
						least := hosts + acknowledged.Load()
						a, err := n.Instant(w.Context(), "t", "sum(up)", time.UnixMilli(epoch+100_000), query.Options{})
						if assert.NoError(w, err) && assert.True(w, a.Complete, "seed %d", seed) {
							assert.GreaterOrEqual(w, int64(sumOf(a)), least, "seed %d", seed)
							assert.LessOrEqual(w, int64(sumOf(a)), hosts+begun.Load(), "seed %d", seed)
							if !slices.ContainsFunc(a.Stats.Calls, func(c query.CallStats) bool { return c.Start > 0 }) {
								inOneTrip.Add(1)
							}
						}
					}
				})
			}
			for r := rand.New(rand.NewPCG(seed, 1)); ctx.Err() == nil; {
				zone := r.IntN(3)
				both := []*querytest.Node{w.Nodes[zone], w.Nodes[zone+3]}
				for _, n := range both {
					n.Set(faults[r.IntN(len(faults))])
				}
				pause(r, 20*roundTrip)
				for _, n := range both {
					n.Set(querytest.Healthy)
				}
			}
			clients.Wait()
			require.Positive(w, inOneTrip.Load())
		})
	}
}
