package scheduler_test

import (
	"context"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/scheduler"
)

// withRoom runs a test on a Queue with so much room, or without a bound if that is 0.
func withRoom(t *testing.T, room int64, test func(t *testing.T, q *scheduler.Queue)) {
	bubble.Test(t, func(t *testing.T) {
		var cfg scheduler.QueueConfig
		if room > 0 {
			cfg.Room = func() int64 { return room }
		}
		test(t, scheduler.New(clock.System(), scheduler.Idle(8), nil).NewQueue(cfg))
	})
}

func claim(tenant string, size int64) scheduler.Claim {
	return scheduler.Claim{Flow: scheduler.Flow{Tenant: tenant}, Size: size, MaxWait: scheduler.MaxWriteWait}
}

// grab takes permits for as long as the queue gives them.
func grab(q *scheduler.Queue, c scheduler.Claim) (permits []scheduler.Permit) {
	for {
		permit, ok := q.TryAcquire(c)
		if !ok {
			return permits
		}
		permits = append(permits, permit)
	}
}

func TestGreedyTenantsLeaveRoom(t *testing.T) {
	withRoom(t, 1600, func(t *testing.T, q *scheduler.Queue) {
		require.Len(t, grab(q, claim("first", 10)), 80)
		require.Len(t, grab(q, claim("second", 10)), 40)
		_, ok := q.TryAcquire(claim("modest", 100))
		require.True(t, ok)
		for i := range 100 {
			grab(q, claim(strconv.Itoa(i), 50))
		}
		_, ok = q.TryAcquire(claim("small", 10))
		require.True(t, ok, "however many there are")
	})
}

func TestBackfillLeavesHalfToItsTenantsLiveData(t *testing.T) {
	withRoom(t, 1600, func(t *testing.T, q *scheduler.Queue) {
		backfill := claim("a", 10)
		backfill.Background = true
		require.Len(t, grab(q, backfill), 80)
		require.Len(t, grab(q, claim("a", 10)), 40)
	})
}

func TestAHugeClaimEntersBesideOthers(t *testing.T) {
	withRoom(t, 1600, func(t *testing.T, q *scheduler.Queue) {
		for _, c := range []scheduler.Claim{claim("a", 100), claim("b", 3000), claim("c", 100)} {
			_, ok := q.TryAcquire(c)
			require.True(t, ok, c.Tenant)
		}
	})
}

func TestWaitersTakeTurnsByTenant(t *testing.T) {
	withRoom(t, 40, func(t *testing.T, q *scheduler.Queue) {
		var holders []scheduler.Permit
		for _, tenant := range []string{"x", "y", "z"} {
			permit, _ := q.TryAcquire(claim(tenant, 10))
			holders = append(holders, permit)
		}
		entered := make(chan string, 10)
		for _, tenant := range []string{"flood", "flood", "flood", "quiet"} {
			go func() {
				if permit, err := q.Acquire(t.Context(), claim(tenant, 10)); err == nil {
					entered <- tenant
					time.Sleep(time.Millisecond)
					permit.Release()
				}
			}()
			synctest.Wait()
		}
		require.Empty(t, entered)
		holders[0].Release()
		require.ElementsMatch(t, []string{"flood", "quiet"}, []string{<-entered, <-entered})
		time.Sleep(time.Second)
		require.Len(t, entered, 2)
	})
}

func TestWaitingIsBounded(t *testing.T) {
	withRoom(t, 100, func(t *testing.T, q *scheduler.Queue) {
		const mayWait = 2048
		grab(q, claim("flood", 10))
		refusals := make(chan error, mayWait+1)
		for range cap(refusals) {
			go func() {
				_, err := q.Acquire(t.Context(), claim("flood", 10))
				refusals <- err
			}()
		}
		synctest.Wait()
		require.Len(t, refusals, 1)
		require.ErrorIs(t, <-refusals, scheduler.ErrFull)
		require.True(t, q.Overloaded(scheduler.Flow{Tenant: "flood"}))
		time.Sleep(scheduler.MaxWriteWait + time.Millisecond)
		require.Len(t, refusals, mayWait)
		_, waiting := q.Load()
		require.Zero(t, waiting)
	})
}

func TestManyWaitingTenantsAreAllServed(t *testing.T) {
	withRoom(t, 16<<10, func(t *testing.T, q *scheduler.Queue) {
		var batches sync.WaitGroup
		for i := range 3000 {
			batches.Go(func() {
				permit, err := q.Acquire(t.Context(), claim(strconv.Itoa(max(i-1500, 0)/3), 50))
				if assert.NoError(t, err) {
					time.Sleep(10 * time.Millisecond)
					permit.Release()
				}
			})
		}
		batches.Wait()
	})
}

func TestAQueueThatHasFailedRefusesAtOnce(t *testing.T) {
	withRoom(t, 100, func(t *testing.T, q *scheduler.Queue) {
		flood := scheduler.Flow{Tenant: "flood"}
		grab(q, claim("flood", 10))
		for range 2 {
			go q.Acquire(t.Context(), claim("flood", 10))
			require.False(t, q.Overloaded(flood))
			time.Sleep(scheduler.MaxWriteWait * 2 / 3)
		}
		go q.Acquire(t.Context(), claim("flood", 10))
		time.Sleep(time.Second)
		require.True(t, q.Overloaded(flood))
		require.False(t, q.Overloaded(scheduler.Flow{Tenant: "quiet"}))
		time.Sleep(scheduler.MaxWriteWait)
		require.False(t, q.Overloaded(flood))
	})
}

func TestAllRoomComesBackHoweverClaimsEnd(t *testing.T) {
	withRoom(t, 1000, func(t *testing.T, q *scheduler.Queue) {
		var senders sync.WaitGroup
		for i := range 60 {
			senders.Go(func() {
				rng := rand.New(rand.NewPCG(1, uint64(i)))
				for range 100 {
					ctx, cancel := context.WithTimeout(t.Context(), time.Duration(rng.IntN(50))*time.Millisecond)
					c := claim(strconv.Itoa(rng.IntN(9)), rng.Int64N(1250))
					c.Background = i%5 == 0
					if permit, err := q.Acquire(ctx, c); err == nil {
						held, _ := q.Load()
						assert.LessOrEqual(t, held, int64(1000))
						time.Sleep(time.Duration(rng.IntN(10)) * time.Millisecond)
						permit.Release()
					}
					cancel()
				}
			})
		}
		senders.Wait()
		held, waiting := q.Load()
		require.Zero(t, held)
		require.Zero(t, waiting)
	})
}

// This runs on the real clock, on which a grant and a cancellation can race.
func TestPermitsAreNotLostToClaimsThatGiveUp(t *testing.T) {
	q := scheduler.New(clock.System(), scheduler.Idle(8), nil).NewQueue(scheduler.QueueConfig{})
	c := claim("t", 1)
	c.Limit = 3
	var running atomic.Int64
	var queries sync.WaitGroup
	for i := range 2000 {
		queries.Go(func() {
			ctx, cancel := context.WithTimeout(t.Context(), time.Duration(i%50)*time.Microsecond)
			defer cancel()
			if permit, err := q.Acquire(ctx, c); err == nil {
				assert.LessOrEqual(t, running.Add(1), c.Limit)
				time.Sleep(10 * time.Microsecond)
				running.Add(-1)
				permit.Release()
			}
		})
	}
	queries.Wait()
	require.Len(t, grab(q, c), 3)
}

// ask is a large query, of which two may run at once. It says how long it waited.
func ask(ctx context.Context, q *scheduler.Queue, flow scheduler.Flow, takes time.Duration) (time.Duration, error) {
	began := time.Now()
	permit, err := q.Acquire(ctx, scheduler.Claim{Flow: flow, Limit: 2, MaxWait: scheduler.MaxQueryWait, Interactive: true})
	waited := time.Since(began)
	if err != nil {
		return waited, err
	}
	defer permit.Release()
	clock.Sleep(ctx, takes)
	return waited, ctx.Err()
}

func TestABurstIsServedInFullAndHoldsUpNoOtherFlow(t *testing.T) {
	withRoom(t, 0, func(t *testing.T, q *scheduler.Queue) {
		began := time.Now()
		var burst sync.WaitGroup
		for range 40 {
			burst.Go(func() {
				_, err := ask(t.Context(), q, scheduler.Flow{Tenant: "t"}, time.Second)
				assert.NoError(t, err)
			})
		}
		time.Sleep(5 * time.Second)
		for _, flow := range []scheduler.Flow{{Tenant: "t", Group: 1}, {Tenant: "other"}} {
			waited, err := ask(t.Context(), q, flow, time.Second)
			require.NoError(t, err)
			require.Zero(t, waited)
		}
		burst.Wait()
		require.Equal(t, 20*time.Second, time.Since(began), "two at a time")
	})
}

func TestClientsThatWaitForTheirAnswersAreServedInTurn(t *testing.T) {
	withRoom(t, 0, func(t *testing.T, q *scheduler.Queue) {
		var clients sync.WaitGroup
		for range 200 {
			clients.Go(func() {
				for range 5 {
					waited, err := ask(t.Context(), q, scheduler.Flow{}, 100*time.Millisecond)
					assert.NoError(t, err)
					assert.Less(t, waited, 10*time.Second)
				}
			})
		}
		clients.Wait()
	})
}

// There is room for 600 queries in 30 s. The milder the overload, the later the queue is backed up, and the less of the time.
func TestAnOverloadIsAnsweredPromptlyAndRefusedSlowly(t *testing.T) {
	for _, c := range []struct {
		times, prompt   int
		soonest, latest float64 // of the refusals
	}{{10, 557, 1.95, 2.05}, {5, 430, 2.5, 3.3}, {2, 270, 6.3, 13}} {
		withRoom(t, 0, func(t *testing.T, q *scheduler.Queue) {
			var prompt atomic.Int64
			var queries sync.WaitGroup
			for range 600 * c.times {
				queries.Go(func() {
					if waited, err := ask(t.Context(), q, scheduler.Flow{}, 100*time.Millisecond); err != nil {
						assert.ErrorIs(t, err, scheduler.ErrFull)
						assert.True(t, c.soonest <= waited.Seconds() && waited.Seconds() <= c.latest, "%v: refused after %v", c, waited)
					} else if waited < 50*time.Millisecond {
						prompt.Add(1)
					}
				})
				time.Sleep(50 * time.Millisecond / time.Duration(c.times))
			}
			queries.Wait()
			require.GreaterOrEqual(t, int(prompt.Load()), c.prompt, c)
		})
	}
}

func TestAShortQueueRefusesOnlyTheHopeless(t *testing.T) {
	withRoom(t, 0, func(t *testing.T, q *scheduler.Queue) {
		var refused atomic.Int64
		var queries sync.WaitGroup
		for range 120 {
			queries.Go(func() {
				if waited, err := ask(t.Context(), q, scheduler.Flow{}, 10*time.Second); err != nil {
					assert.ErrorIs(t, err, scheduler.ErrFull)
					assert.Equal(t, scheduler.MaxQueryWait, waited)
					refused.Add(1)
				}
			})
			time.Sleep(time.Second)
		}
		queries.Wait()
		require.Positive(t, refused.Load())
	})
}

// There is room for 240 queries in a minute, and clients give up after 10 s.
func TestClientsThatGiveUpDoNotWasteTheQueuesTime(t *testing.T) {
	withRoom(t, 0, func(t *testing.T, q *scheduler.Queue) {
		var answered atomic.Int64
		var queries sync.WaitGroup
		for range 1200 {
			queries.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
				defer cancel()
				if _, err := ask(ctx, q, scheduler.Flow{}, 500*time.Millisecond); err == nil {
					answered.Add(1)
				}
			})
			time.Sleep(50 * time.Millisecond)
		}
		queries.Wait()
		require.Greater(t, int(answered.Load()), 220)
	})
}

func TestAClaimWithoutADeadlineIsNeverRefused(t *testing.T) {
	withRoom(t, 0, func(t *testing.T, q *scheduler.Queue) {
		var rules sync.WaitGroup
		for range 2100 {
			rules.Go(func() {
				permit, err := q.Acquire(t.Context(), scheduler.Claim{Limit: 1})
				if assert.NoError(t, err) {
					time.Sleep(100 * time.Millisecond)
					permit.Release()
				}
			})
		}
		rules.Wait()
	})
}
