package limits

import (
	"context"
	"math/rand/v2"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/clock/bubble"
)

// grab takes permits of 10 bytes for as long as the semaphore gives them.
func grab(g *Semaphore, tenant string, backfill bool) (passes []Permit) {
	for {
		permit, ok := g.TryAcquire(tenant, backfill, 10)
		if !ok {
			return passes
		}
		passes = append(passes, permit)
	}
}

func TestGreedyTenantsLeaveRoom(t *testing.T) {
	g := NewSemaphore(1600)
	require.Len(t, grab(g, "first", false), 80)
	require.Len(t, grab(g, "second", false), 40)
	_, ok := g.TryAcquire("modest", false, 100)
	require.True(t, ok)
}

func TestManyGreedyTenantsStillLeaveRoom(t *testing.T) {
	g := NewSemaphore(1600)
	for i := range 100 {
		if permit, ok := g.TryAcquire(string(rune('A'+i)), false, 50); ok {
			_ = permit.Resize(100)
		}
	}
	_, ok := g.TryAcquire("modest", false, 10)
	require.True(t, ok)
}

func TestBackfillLeavesHalfToLiveData(t *testing.T) {
	g := NewSemaphore(1600)
	require.Len(t, grab(g, "a", true), 80)
	require.Empty(t, grab(g, "b", true))
	require.Len(t, grab(g, "a", false), 40)
}

func TestWaitersTakeTurnsByTenant(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		g := NewSemaphore(40)
		var holders []Permit
		for _, tenant := range []string{"x", "y", "z"} {
			permit, _ := g.TryAcquire(tenant, false, 10)
			holders = append(holders, permit)
		}
		entered := make(chan string, 10)
		for _, tenant := range []string{"flood", "flood", "flood", "quiet"} {
			go func() {
				permit, refusal := g.Acquire(t.Context(), tenant, false, 10)
				if refusal == nil {
					entered <- tenant
					time.Sleep(time.Millisecond)
					permit.Release()
				}
			}()
			synctest.Wait()
		}
		require.Empty(t, entered)
		holders[0].Release()
		require.Equal(t, []string{"flood", "quiet", "flood", "flood"}, []string{<-entered, <-entered, <-entered, <-entered})
		time.Sleep(time.Second)
	})
}

func TestWaitingIsBounded(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		g := NewSemaphore(100)
		grab(g, "flood", false)
		refusals := make(chan *Refusal, leastWaiters/4+1)
		for range cap(refusals) {
			go func() {
				_, refusal := g.Acquire(t.Context(), "flood", false, 10)
				refusals <- refusal
			}()
		}
		synctest.Wait()
		require.Len(t, refusals, 1)
		require.Equal(t, Overload, (<-refusals).Reason)
		time.Sleep(maxWait + time.Millisecond)
		require.Len(t, refusals, leastWaiters/4)
		_, waiting := g.Load()
		require.Zero(t, waiting)
	})
}

func TestManyWaitingTenantsAreAllServed(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		g := NewMemoryLimiter(128<<20, clock.System()).SeriesCreation
		var batches sync.WaitGroup
		for i := range 3000 {
			batches.Go(func() {
				permit, refusal := g.Acquire(t.Context(), strconv.Itoa(max(i-1500, 0)/3), false, 50)
				if assert.Nil(t, refusal) {
					time.Sleep(10 * time.Millisecond)
					permit.Release()
				}
			})
		}
		batches.Wait()
	})
}

func TestGrowthIsBounded(t *testing.T) {
	g := NewSemaphore(1600)
	passes := grab(g, "bombs", false)
	require.Nil(t, passes[0].Resize(200))
	require.NotNil(t, passes[1].Resize(200))
	_, ok := g.TryAcquire("modest", false, 100)
	require.True(t, ok)
}

func TestHugeRequestsEnterOnlyAsManyAsFit(t *testing.T) {
	g := NewSemaphore(1600)
	first, ok := g.TryAcquire("a", false, 3000)
	require.True(t, ok)
	_, ok = g.TryAcquire("b", false, 3000)
	require.False(t, ok)
	modest, ok := g.TryAcquire("c", false, 100)
	require.True(t, ok)
	require.NotNil(t, modest.Resize(3000))
	first.Release()
	require.Nil(t, modest.Resize(3000))
}

func TestAQueueThatHasFailedRefusesAtOnce(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		g := NewSemaphore(100)
		grab(g, "flood", false)
		for range 2 {
			go g.Acquire(t.Context(), "flood", false, 10)
			require.Nil(t, g.RefuseIfBacklogged("flood", false))
			time.Sleep(maxWait * 2 / 3)
		}
		require.Equal(t, Overload, g.RefuseIfBacklogged("flood", false).Reason)
		require.Nil(t, g.RefuseIfBacklogged("quiet", false))
		time.Sleep(maxWait)
		require.Nil(t, g.RefuseIfBacklogged("flood", false))
	})
}

// What a request needs beyond a quarter of the semaphore is counted apart, against as much again.
func TestAllRoomComesBack(t *testing.T) {
	allRoomComesBack(t, 250, 1000)
	allRoomComesBack(t, 300, 1000+4*50)
	allRoomComesBack(t, 1250, 2000)
}

func allRoomComesBack(t *testing.T, largest, mostHeld int) {
	bubble.Test(t, func(t *testing.T) {
		g := NewSemaphore(1000)
		var senders sync.WaitGroup
		for i := range 60 {
			senders.Go(func() {
				rng := rand.New(rand.NewPCG(1, uint64(i)))
				for range 100 {
					ctx, cancel := context.WithTimeout(t.Context(), time.Duration(rng.IntN(50))*time.Millisecond)
					if permit, refusal := g.Acquire(ctx, string(rune('a'+rng.IntN(9))), i%5 == 0, rng.IntN(largest)); refusal == nil {
						_ = permit.Resize(rng.IntN(largest))
						if held, _ := g.Load(); held > mostHeld {
							t.Errorf("%d bytes held", held)
						}
						time.Sleep(time.Duration(rng.IntN(10)) * time.Millisecond)
						permit.Release()
					}
					cancel()
				}
			})
		}
		senders.Wait()
		synctest.Wait()
		held, waiting := g.Load()
		require.Equal(t, []int{0, 0}, []int{held, waiting})
	})
}

func TestMemoryPressureFallsOnWhoeverCausesIt(t *testing.T) {
	const limit = 1 << 30
	g := NewMemoryLimiter(limit, clock.System())
	g.Observe(limit / 4)
	require.Nil(t, g.MayCreate("burst", 500_000))
	require.NotNil(t, g.MayCreate("burst", 100_000), "before the first have been measured")

	g.Observe(limit / 10 * 8)
	require.ErrorContains(t, g.MayCreate("burst", 1), "tenant burst is creating the most series")
	require.Nil(t, g.MayCreate("neighbour", 20_000))
	require.Nil(t, g.MayBackfill())

	g.Observe(limit / 100 * 95)
	require.Equal(t, Memory, g.MayCreate("neighbour", 1).Reason)
	require.Equal(t, Memory, g.MayBackfill().Reason)
	require.Equal(t, Memory, g.MayHold(g.Largest()).Reason)
	require.Nil(t, g.MayHold(1<<20))
	_, ok := g.Proposals.TryAcquire("neighbour", false, 1000)
	require.True(t, ok, "existing series still have a way in")

	for range 10 {
		g.Observe(limit / 2)
	}
	require.Nil(t, g.MayCreate("burst", 1))
}

// The log's loop gives passes back. When it queued for the lock behind a rush of requests, its node lost every group.
func TestReleaseNeverWaitsForTheLock(t *testing.T) {
	g := NewSemaphore(1000)
	for range 3 {
		passes := grab(g, "a", false)
		require.Len(t, passes, 50)
		g.mu.Lock()
		for i := range passes {
			passes[i].Release()
		}
		g.mu.Unlock()

		permit, refusal := g.Acquire(t.Context(), "a", false, 250)
		require.Nil(t, refusal, "the room must come back with nobody's help")
		permit.Release()
		require.Eventually(t, func() bool { held, _ := g.Load(); return held == 0 }, time.Minute, time.Millisecond)
	}
}
