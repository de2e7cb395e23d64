package budget_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/query/budget"
)

// ask is a large query that takes as long as it costs. It says how long it waited.
func ask(ctx context.Context, a *budget.Admission, tenant string, cost time.Duration) (time.Duration, error) {
	began := time.Now()
	leave, err := a.EnterLarge(ctx, tenant, cost, nothing)
	waited := time.Since(began)
	if err == nil {
		time.Sleep(cost)
		leave()
	}
	return waited, err
}

func TestABurstOfLargeQueriesIsServedInFullAndHoldsUpNoOthers(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		a, began := budget.NewAdmission(clock.System(), budget.Spare(8)), time.Now()
		var burst sync.WaitGroup
		for range 40 {
			burst.Go(func() {
				_, err := ask(t.Context(), a, "t", time.Second)
				assert.NoError(t, err)
			})
		}
		time.Sleep(5 * time.Second)
		for tenant, cost := range map[string]time.Duration{"t": 100 * time.Millisecond, "other": time.Second} {
			waited, err := ask(t.Context(), a, tenant, cost)
			require.NoError(t, err)
			require.Zero(t, waited)
		}
		burst.Wait()
		require.Equal(t, 20*time.Second, time.Since(began), "two at a time")
	})
}

func TestClientsThatWaitForTheirAnswersAreServedInTurn(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		a := budget.NewAdmission(clock.System(), budget.Spare(8))
		var clients sync.WaitGroup
		for range 200 {
			clients.Go(func() {
				for range 5 {
					waited, err := ask(t.Context(), a, "t", 100*time.Millisecond)
					assert.NoError(t, err)
					assert.Less(t, waited, 10*time.Second)
				}
			})
		}
		clients.Wait()
	})
}

func TestAShortQueueRefusesOnlyTheHopeless(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		a := budget.NewAdmission(clock.System(), budget.Spare(8))
		var refused atomic.Int64
		var queries sync.WaitGroup
		for range 120 {
			queries.Go(func() {
				if waited, err := ask(t.Context(), a, "t", 10*time.Second); err != nil {
					assert.Equal(t, 21*time.Second, waited)
					refused.Add(1)
				}
			})
			time.Sleep(time.Second)
		}
		queries.Wait()
		require.Positive(t, refused.Load())
	})
}

// There is room for 600 queries in 30 s. The milder the overload, the later the queue is overrun, and the less of the time.
func TestAnOverloadIsAnsweredPromptlyAndRefusedSlowly(t *testing.T) {
	for _, c := range []struct {
		times, prompt   int
		soonest, latest float64 // of the refusals
	}{{10, 557, 1.95, 2.05}, {5, 430, 2.5, 3.3}, {2, 270, 6.3, 13}} {
		bubble.Test(t, func(t *testing.T) {
			a := budget.NewAdmission(clock.System(), budget.Spare(8))
			var prompt atomic.Int64
			var queries sync.WaitGroup
			for range 600 * c.times {
				queries.Go(func() {
					if waited, err := ask(t.Context(), a, "t", 100*time.Millisecond); err != nil {
						assert.ErrorIs(t, err, budget.ErrFull)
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

// There is room for 240 queries in a minute. The queue never gets long, since its clients give up after 10 s.
func TestClientsThatGiveUpDoNotWasteTheQueuesTime(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		a := budget.NewAdmission(clock.System(), budget.Spare(8))
		var answered atomic.Int64
		var queries sync.WaitGroup
		for range 1200 {
			queries.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
				defer cancel()
				if leave, err := a.EnterLarge(ctx, "t", time.Second, nothing); err == nil {
					defer leave()
					if clock.Sleep(ctx, 500*time.Millisecond) {
						answered.Add(1)
					}
				}
			})
			time.Sleep(50 * time.Millisecond)
		}
		queries.Wait()
		require.Greater(t, int(answered.Load()), 220)
	})
}

func TestAdmissionIsFairAndNarrowOnlyWhileProcessorsAreShort(t *testing.T) {
	for crowded, want := range map[bool]time.Duration{false: 5 * time.Millisecond, true: 40 * time.Millisecond} {
		bubble.Test(t, func(t *testing.T) {
			m := &machine{}
			m.crowded.Store(crowded)
			a := budget.NewAdmission(clock.System(), m)
			var stuck sync.WaitGroup
			for range 20 {
				stuck.Go(func() {
					pass, err := a.Enter(t.Context(), "stuck")
					assert.NoError(t, err)
					time.Sleep(time.Minute)
					pass()
				})
			}
			synctest.Wait()
			began := time.Now()
			pass, err := a.Enter(t.Context(), "other")
			require.NoError(t, err)
			require.Equal(t, want, time.Since(began))
			pass()
			stuck.Wait()
		})
	}
}

func TestPlacesAreNotLostToQueriesThatGiveUp(t *testing.T) {
	a := budget.NewAdmission(clock.System(), budget.Spare(8))
	keep, err := a.EnterLarge(t.Context(), "t", time.Second, nothing)
	require.NoError(t, err)
	defer keep()
	var queries sync.WaitGroup
	for i := range 2000 {
		queries.Go(func() {
			ctx, cancel := context.WithTimeout(t.Context(), time.Duration(i%50)*time.Microsecond)
			defer cancel()
			if leave, err := a.EnterLarge(ctx, "t", time.Second, nothing); err == nil {
				time.Sleep(10 * time.Microsecond)
				leave()
			}
		})
	}
	queries.Wait()
	over, cancel := context.WithCancel(t.Context())
	cancel()
	require.NoError(t, errorOf(a.EnterLarge(over, "t", time.Second, nothing)))
	require.ErrorIs(t, errorOf(a.EnterLarge(over, "t", time.Second, nothing)), context.Canceled)
}

func TestATenantThatFillsTheParserHoldsUpOnlyItself(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		a := budget.NewAdmission(clock.System(), budget.Spare(8))
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		for _, tenant := range []string{"greedy", "greedy", "other"} {
			_, err := a.EnterParser(ctx, tenant)
			require.NoError(t, err)
		}
		_, err := a.EnterParser(ctx, "greedy")
		require.ErrorIs(t, err, context.DeadlineExceeded)
	})
}
