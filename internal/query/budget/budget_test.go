package budget_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/query/budget"
)

// flood keeps some jobs busy with whole turns, and counts the turns they get.
func flood(ctx context.Context, cores *budget.Cores, tenant string, background bool, jobs int) *atomic.Int64 {
	var turns atomic.Int64
	for range jobs {
		go func() {
			job := cores.Open(tenant, background)
			defer job.Close()
			for job.Do(ctx, turn) == nil {
				turns.Add(1)
			}
		}()
	}
	return &turns
}

func turn() error {
	time.Sleep(budget.Turn)
	return nil
}

func withCores(t *testing.T, count int, test func(ctx context.Context, cores *budget.Cores)) {
	bubble.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		cores, ideal := budget.NewCores(clock.System(), count), clock.System()
		cores.SetThreadTime(ideal.Mono)
		test(ctx, cores)
		cancel()
		time.Sleep(time.Minute)

		// However the jobs ended, all cores are free again.
		job := cores.Open("after", false)
		for range cores.Count() {
			_, err := job.Begin(t.Context())
			require.NoError(t, err)
		}
	})
}

func TestTenantsShareCoresEquallyHoweverMuchTheyAsk(t *testing.T) {
	withCores(t, 2, func(ctx context.Context, cores *budget.Cores) {
		greedy := flood(ctx, cores, "greedy", false, 100)
		time.Sleep(time.Second)
		modest := flood(ctx, cores, "modest", false, 4)
		time.Sleep(5 * time.Second)
		greedy.Store(0)
		modest.Store(0)
		time.Sleep(time.Second)
		require.InDelta(t, 500, greedy.Load(), 20, "both flood, so they share half of the cores")
		require.InDelta(t, 500, modest.Load(), 20)
	})
}

func TestBackgroundWorkYieldsButIsNotStarved(t *testing.T) {
	withCores(t, 2, func(ctx context.Context, cores *budget.Cores) {
		dashboards := flood(ctx, cores, "t", false, 10)
		time.Sleep(time.Second)
		dashboards.Store(0)
		rules := flood(ctx, cores, "t", true, 10)
		time.Sleep(time.Second)
		require.InDelta(t, 1600, dashboards.Load(), 20)
		require.InDelta(t, 400, rules.Load(), 20)
	})
}

func TestAFloodOnASharedNodeIsPacedByWhatTheMachineCanSpare(t *testing.T) {
	withCores(t, 16, func(ctx context.Context, cores *budget.Cores) {
		coresKeptBusy := func(turns *atomic.Int64, after, during time.Duration) float64 {
			time.Sleep(after)
			turns.Store(0)
			time.Sleep(during)
			return float64(turns.Load()) * float64(budget.Turn) / float64(during)
		}
		var starved atomic.Bool
		ideal := clock.System()
		cores.SetThreadTime(func() time.Duration {
			if starved.Load() {
				return 0
			}
			return ideal.Mono()
		})
		turns := flood(ctx, cores, "t", false, 64)
		require.InDelta(t, 16, coresKeptBusy(turns, time.Second, time.Second), 0.2, "it has the node to itself")

		cores.Open("neighbour", false).Close()
		require.InDelta(t, 8, coresKeptBusy(turns, time.Second, time.Second), 0.2)
		starved.Store(true)
		require.InDelta(t, 0.25, coresKeptBusy(turns, time.Second, 5*time.Second), 0.02)

		small := cores.Open("t", false)
		require.NoError(t, small.Do(ctx, turn))
		_, waited := small.Close()
		require.Zero(t, waited, "its own small queries are not held back")
		neighbour := flood(ctx, cores, "neighbour", false, 3)
		require.InDelta(t, 3, coresKeptBusy(neighbour, 0, time.Second), 0.1, "and neither are others' large ones")
	})
}

func TestOneQueryGetsEveryCoreUntilItHasRunLong(t *testing.T) {
	withCores(t, 16, func(ctx context.Context, cores *budget.Cores) {
		cores.Open("neighbour", false).Close()
		job, began := cores.Open("t", false), time.Now()
		defer job.Close()
		var turns atomic.Int64
		var workers sync.WaitGroup
		for range cores.Count() {
			workers.Go(func() {
				for turns.Add(1) <= 16*3000 {
					require.NoError(t, job.Do(ctx, turn))
				}
			})
		}
		time.Sleep(250 * time.Millisecond)
		require.InDelta(t, 16*250, turns.Load(), 32)
		workers.Wait()
		require.InDelta(t, 0.3+2*2.7, time.Since(began).Seconds(), 0.2)
	})
}

func TestLargeJobsUseFewerThreadsOnACrowdedMachine(t *testing.T) {
	withCores(t, 20, func(ctx context.Context, cores *budget.Cores) {
		cores.SetThreadTime(func() time.Duration { return 0 })
		turns := flood(ctx, cores, "t", false, 64)
		time.Sleep(time.Second)
		turns.Store(0)
		time.Sleep(time.Second)
		require.InDelta(t, 4*1000, turns.Load(), 20)
	})
}

func TestASmallJobWaitsForOneTurnOfLargeOnes(t *testing.T) {
	withCores(t, 2, func(ctx context.Context, cores *budget.Cores) {
		flood(ctx, cores, "t", false, 50)
		time.Sleep(time.Second + budget.Turn/2)
		for _, tenant := range []string{"t", "other"} {
			job := cores.Open(tenant, false)
			require.NoError(t, job.Do(ctx, turn))
			served, waited := job.Close()
			require.Equal(t, budget.Turn, served)
			require.LessOrEqual(t, waited, budget.Turn)
		}
	})
}

func TestATenantMayHoldAsMuchMemoryAsItLeaves(t *testing.T) {
	const mib = 1 << 20
	memory := budget.NewMemory(1000 * mib)
	fill := func(tenant string) (*budget.Lease, int) {
		lease, n := memory.Lease(tenant), 0
		for ; lease.Grow(mib) == nil; n++ {
		}
		return lease, n
	}
	first, n := fill("a")
	require.InDelta(t, 500, n, 2)
	second, n := fill("b")
	require.InDelta(t, 250, n, 2)
	require.ErrorIs(t, memory.Lease("a").Grow(2*mib), budget.ErrExceeded)
	require.NoError(t, memory.Lease("a").Grow(mib/2), "a small query is never refused")

	require.InDelta(t, 750*mib, memory.Used(), 2*mib)
	first.Release()
	second.Release()
	require.NoError(t, first.Grow(10*mib), "from a call that outlived its query")
	require.Zero(t, memory.Used())
}

func TestOverloadIsShedFromTheTenantsThatHaveMost(t *testing.T) {
	seats := budget.NewSeats(100)
	fill := func(tenant string) (n int) {
		for seats.Take(t.Context(), tenant, 0) == nil {
			n++
		}
		return n
	}
	require.Equal(t, []int{50, 25, 13}, []int{fill("a"), fill("b"), fill("c")})
	seats.Leave("a")
	require.ErrorIs(t, seats.Take(t.Context(), "a", 0), budget.ErrFull)
	require.NoError(t, seats.Take(t.Context(), "d", 0))
}

func TestSeatsAreNotLostToQueriesThatGiveUp(t *testing.T) {
	seats := budget.NewSeats(6)
	var running atomic.Int64
	var queries sync.WaitGroup
	for i := range 2000 {
		queries.Go(func() {
			ctx, cancel := context.WithTimeout(t.Context(), time.Duration(i%50)*time.Microsecond)
			defer cancel()
			if seats.Take(ctx, "t", 3) == nil {
				defer seats.Leave("t")
				defer running.Add(-1)
				if running.Add(1) > 3 {
					t.Error("more than three ran at once")
				}
				time.Sleep(10 * time.Microsecond)
			}
		})
	}
	queries.Wait()
	over, cancel := context.WithCancel(t.Context())
	cancel()
	for range 3 {
		require.NoError(t, seats.Take(over, "t", 3))
	}
	require.ErrorIs(t, seats.Take(over, "t", 3), context.Canceled)
}
