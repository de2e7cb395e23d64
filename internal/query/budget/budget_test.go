package budget_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock"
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
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		cores := budget.NewCores(clock.System(), count)
		test(ctx, cores)
		cancel()
		time.Sleep(time.Second)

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
		greedy.Store(0)
		modest := flood(ctx, cores, "modest", false, 3)
		time.Sleep(time.Second)
		require.InDelta(t, 1000, greedy.Load(), 20)
		require.InDelta(t, 1000, modest.Load(), 20)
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

func TestAFloodIsHeldToAShareAndALoneQueryIsNot(t *testing.T) {
	withCores(t, 16, func(ctx context.Context, cores *budget.Cores) {
		flooding, ebb := context.WithCancel(ctx)
		cores.Open("neighbour", false).Close()
		turns := flood(flooding, cores, "t", false, 64)
		time.Sleep(200 * time.Millisecond)
		require.InDelta(t, 16*200, turns.Load(), 20, "a dashboard that opens gets every core")
		time.Sleep(time.Second)
		turns.Store(0)
		time.Sleep(time.Second)
		require.InDelta(t, 2*1000, turns.Load(), 20)
		time.Sleep(28 * time.Second)
		turns.Store(0)
		time.Sleep(time.Second)
		require.InDelta(t, 16*1000, turns.Load(), 20, "it has no neighbours any more")
		ebb()

		cores.Open("neighbour", false).Close()
		job := cores.Open("t", false)
		defer job.Close()
		var workers sync.WaitGroup
		began := time.Now()
		for range 16 {
			workers.Go(func() {
				for range 5000 {
					require.NoError(t, job.Do(ctx, turn))
				}
			})
		}
		workers.Wait()
		require.InDelta(t, 5, time.Since(began).Seconds(), 0.01)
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

func TestSeatsAreNotLostToQueriesThatGiveUp(t *testing.T) {
	var seats budget.Seats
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
