package fanout_test

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query/fanout"
	"github.com/harborlight/tidemark/internal/rpc"
)

// A ring of so many nodes puts each partition on three neighbours.
type ring model.Partition

func (r ring) Candidates(dst []rpc.NodeID, p model.Partition) ([]rpc.NodeID, int) {
	for i := range model.Partition(3) {
		dst = append(dst, rpc.NodeID(1+(p+i)%model.Partition(r)))
	}
	return dst, 3
}

func upTo(n int) (partitions []model.Partition) {
	for p := range model.Partition(n) {
		partitions = append(partitions, p)
	}
	return partitions
}

func newFanout(silence func(rpc.NodeID) time.Duration) *fanout.Fanout {
	return fanout.New(fanout.Config{Self: 1, Clock: clock.System(), Silence: silence, LostToHedge: func(rpc.NodeID) {}})
}

func alive(rpc.NodeID) time.Duration { return 0 }

// A job's reply is the partitions that it covers.
type job = fanout.Job[[]model.Partition]

func wait(ctx context.Context, d time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
}

func TestEachPartitionIsCoveredOnceWhateverGoesWrong(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var mu sync.Mutex
		random := rand.New(rand.NewPCG(1, 2))
		roll := func(n int) int {
			mu.Lock()
			defer mu.Unlock()
			return random.IntN(n)
		}
		made, unserved := sync.Map{}, 0
		for range 500 {
			f := newFanout(func(rpc.NodeID) time.Duration {
				return time.Duration(roll(2)*roll(2)*roll(25)*roll(25)) * time.Millisecond
			})
			result := fanout.Run(t.Context(), f, job{
				Replicas: ring(6), Cost: time.Duration(roll(8)) * time.Millisecond,
				Do: func(ctx context.Context, c fanout.Call) (served, refused []model.Partition, err error) {
					made.Store(c.Why, true)
					wait(ctx, time.Duration(roll(8)*roll(8))*time.Millisecond)
					n := max(0, len(c.Partitions)-roll(3)*roll(3)*roll(3))
					return c.Partitions[:n], c.Partitions[n:], nil
				},
			}, upTo(24))
			require.NoError(t, result.Err)
			unserved += len(result.Unserved)
			require.ElementsMatch(t, upTo(24), slices.Concat(append(result.Replies, result.Unserved)...))
		}
		require.Positive(t, unserved)
		for _, why := range []fanout.Why{fanout.Failover, fanout.Stalled, fanout.Late} {
			_, ok := made.Load(why)
			require.True(t, ok, why)
		}
	})
}

func TestSmallJobsGoToFewNodesAndLargeOnesToAll(t *testing.T) {
	for cost, want := range map[time.Duration][]int{0: {30, 30}, time.Second: {10, 10, 10, 10, 10, 10}} {
		result := fanout.Run(t.Context(), newFanout(alive), job{
			Replicas: ring(6), Cost: cost,
			Do: func(_ context.Context, c fanout.Call) (_, _ []model.Partition, _ error) {
				return c.Partitions, nil, nil
			},
		}, upTo(60))
		var sizes []int
		for _, reply := range result.Replies {
			sizes = append(sizes, len(reply))
		}
		require.Equal(t, want, sizes)
	}
}

func TestAJobIsNotSpreadThinnerThanACallIsWorth(t *testing.T) {
	for cost, calls := range map[time.Duration]int{50 * time.Millisecond: 200, time.Second: 600} {
		result := fanout.Run(t.Context(), newFanout(alive), job{
			Replicas: ring(600), Cost: cost,
			Do: func(_ context.Context, c fanout.Call) (_, _ []model.Partition, _ error) {
				return c.Partitions, nil, nil
			},
		}, upTo(600))
		require.InEpsilon(t, calls, len(result.Replies), 0.05)
	}
}

func TestNoCallOfALargeJobHasTwiceTheWorkOfAnother(t *testing.T) {
	for partitions, calls := range map[int]int{8: 8, 12: 6} {
		result := fanout.Run(t.Context(), newFanout(alive), job{
			Replicas: ring(6), Cost: time.Second, Large: true,
			Do: func(_ context.Context, c fanout.Call) (_, _ []model.Partition, _ error) {
				return c.Partitions, nil, nil
			},
		}, upTo(partitions))
		require.Len(t, result.Replies, calls)
		require.ElementsMatch(t, upTo(partitions), slices.Concat(result.Replies...))
	}
}

func TestLateHedgesAddATenthOfTheWorkWhenOnlyLargeCallsAreSlow(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const large, smallPerLarge = 300, 9
		f := newFanout(alive)
		var calls atomic.Int64
		for i := range large * (1 + smallPerLarge) {
			cost := time.Duration(0)
			if i%(1+smallPerLarge) == 0 {
				cost = 500 * time.Millisecond
			}
			fanout.Run(t.Context(), f, job{
				Replicas: ring(6), Cost: cost,
				Do: func(ctx context.Context, c fanout.Call) (_, _ []model.Partition, _ error) {
					if cost > 0 {
						calls.Add(1)
						wait(ctx, 5*cost)
					}
					return c.Partitions, nil, nil
				},
			}, upTo(1))
		}
		require.InDelta(t, large+large/10, calls.Load(), 6)
	})
}

func TestOnlyAStragglerIsHedgedSoon(t *testing.T) {
	for slowNodes, want := range map[rpc.NodeID]bool{1: true, 2: true, 6: false} {
		bubble.Test(t, func(t *testing.T) {
			var hedged atomic.Bool
			fanout.Run(t.Context(), newFanout(alive), job{
				Replicas: ring(6), Cost: 30 * time.Millisecond,
				Do: func(ctx context.Context, c fanout.Call) (_, _ []model.Partition, _ error) {
					if c.Why == fanout.Late {
						hedged.Store(true)
					} else if c.Node <= slowNodes {
						wait(ctx, 200*time.Millisecond)
					}
					return c.Partitions, nil, nil
				},
			}, upTo(60))
			require.Equal(t, want, hedged.Load(), slowNodes)
		})
	}
}

// On a saturated machine every node is silent for a while, and hedges would only add to the work.
func TestOnlyANodeThatIsSilentByItselfIsHedgedSoon(t *testing.T) {
	for silentNodes, want := range map[rpc.NodeID]bool{1: true, 2: true, 6: false} {
		bubble.Test(t, func(t *testing.T) {
			began := time.Now()
			var hedged atomic.Bool
			fanout.Run(t.Context(), newFanout(func(rpc.NodeID) time.Duration { return time.Since(began) }), job{
				Replicas: ring(6), Cost: 30 * time.Millisecond,
				Do: func(ctx context.Context, c fanout.Call) (_, _ []model.Partition, _ error) {
					if c.Why == fanout.Stalled {
						hedged.Store(true)
					} else if c.Node <= silentNodes {
						wait(ctx, 30*time.Millisecond)
					}
					return c.Partitions, nil, nil
				},
			}, upTo(60))
			require.Equal(t, want, hedged.Load(), silentNodes)
		})
	}
}

// Two of six nodes have two partitions, and every node is busy enough to leave a probe unanswered now and then.
func TestAJobFarLargerThanItsEstimateIsDoneOnce(t *testing.T) {
	for _, stuck := range []rpc.NodeID{0, 3} {
		bubble.Test(t, func(t *testing.T) {
			began := time.Now()
			busy := func(rpc.NodeID) time.Duration {
				return max(0, time.Since(began)%(100*time.Millisecond)-70*time.Millisecond)
			}
			var read atomic.Int64
			result := fanout.Run(t.Context(), newFanout(busy), job{
				Replicas: ring(6), Cost: 50 * time.Millisecond,
				Do: func(ctx context.Context, c fanout.Call) (_, _ []model.Partition, _ error) {
					if c.Node == stuck {
						wait(ctx, time.Hour)
					} else {
						read.Add(int64(len(c.Partitions)))
						wait(ctx, time.Duration(len(c.Partitions))*time.Second)
					}
					return c.Partitions, nil, nil
				},
			}, upTo(8))
			require.ElementsMatch(t, upTo(8), slices.Concat(result.Replies...))
			require.EqualValues(t, 8, read.Load())
			require.Less(t, time.Since(began), 6*time.Second)
		})
	}
}

func TestHedgesAddATenthWhenEveryNodeIsSlow(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const jobs = 3000
		f := newFanout(alive)
		var calls atomic.Int64
		for range jobs {
			fanout.Run(t.Context(), f, job{
				Replicas: ring(6),
				Do: func(ctx context.Context, c fanout.Call) (_, _ []model.Partition, _ error) {
					calls.Add(1)
					wait(ctx, 100*time.Millisecond)
					return c.Partitions, nil, nil
				},
			}, upTo(1))
		}
		require.InDelta(t, jobs+jobs/10+100, calls.Load(), 5)
	})
}

// shuffled is a ring whose replicas answer in any order, and of which one may be unfit.
type shuffled struct {
	ring
	unfit rpc.NodeID
}

func (s shuffled) Candidates(dst []rpc.NodeID, p model.Partition) ([]rpc.NodeID, int) {
	nodes, _ := s.ring.Candidates(nil, p)
	nodes = slices.DeleteFunc(nodes, func(n rpc.NodeID) bool { return n == s.unfit })
	rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return append(dst, nodes...), len(nodes)
}

func TestARepeatedJobKeepsToItsNodesAndAnUnfitOneMovesOnlyItsOwnPartitions(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		readers := func(unfit rpc.NodeID) (of [24]rpc.NodeID) {
			fanout.Run(t.Context(), newFanout(alive), job{
				Replicas: shuffled{12, unfit}, Cost: 100 * time.Millisecond,
				Placement: func(p model.Partition) []rpc.NodeID {
					nodes, _ := shuffled{ring: 12}.Candidates(nil, p)
					return nodes
				},
				Do: func(_ context.Context, c fanout.Call) (_, _ []model.Partition, _ error) {
					for _, p := range c.Partitions {
						of[p] = c.Node
					}
					return c.Partitions, nil, nil
				},
			}, upTo(len(of)))
			return of
		}
		usual := readers(0)
		require.LessOrEqual(t, len(slices.Compact(slices.Sorted(slices.Values(usual[:])))), 5)
		for unfit := range rpc.NodeID(13) {
			got := readers(unfit)
			require.Equal(t, got, readers(unfit))
			for p, node := range got {
				require.Equal(t, usual[p] != unfit, node == usual[p])
			}
		}
	})
}
