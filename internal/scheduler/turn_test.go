package scheduler_test

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/scheduler"
)

// step is the work between two pauses.
const step = 250 * time.Microsecond

// overloadedDelay leaves every class only its guarantee, but for live writes at their usual rate.
const overloadedDelay = 100 * time.Millisecond

// machine is one whose other users a test plays.
type machine struct {
	cores    atomic.Int64
	had      atomic.Int64 // unless it is 0, in place of the cores
	pressure atomic.Int64 // in percent
	stolen   atomic.Int64 // how long others take the processor in each large turn
	yields   atomic.Int64
	queued   atomic.Int64 // how long other goroutines run when one stands back
	delay    atomic.Int64 // unless it is 0, in place of the one that follows from the pressure
}

func (m *machine) Cores() int        { return int(m.cores.Load()) }
func (m *machine) Pressure() float64 { return float64(m.pressure.Load()) / 100 }
func (m *machine) Had() float64      { return float64(cmp.Or(m.had.Load(), m.cores.Load())) }
func (m *machine) Yield()            { m.yields.Add(1) }
func (m *machine) StandBack()        { time.Sleep(time.Duration(m.queued.Load())) }

// Delay is negligible on a machine that is half busy, and that of an overload at a pressure of 100%.
func (m *machine) Delay() time.Duration {
	return cmp.Or(time.Duration(m.delay.Load()), time.Duration(math.Pow(m.Pressure(), 6)*float64(overloadedDelay)))
}

func (m *machine) Stopwatch() func() time.Duration {
	began := time.Now()
	return func() time.Duration {
		ran := time.Since(began)
		time.Sleep(time.Duration(m.stolen.Load()))
		return ran
	}
}

type node struct {
	*machine
	*scheduler.Scheduler
	ctx context.Context
}

func withCores(t *testing.T, count int, test func(n node)) {
	bubble.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		m := &machine{}
		m.cores.Store(int64(count))
		s := scheduler.New(clock.System(), m, func() int64 { return 16 << 30 })
		test(node{m, s, ctx})
		cancel()
		m.delay.Store(0)
		time.Sleep(time.Minute)

		// However the jobs ended, all cores are free again.
		job := s.NewJob("after", false)
		job.Expect(100)
		for range s.Cores() {
			_, err := job.Begin(t.Context())
			require.NoError(t, err)
		}
	})
}

// work does a job of so many steps, and says how long it took.
func (n node) work(tenant string, background bool, steps int, done *meter) time.Duration {
	return n.do(n.NewJob(tenant, background), steps, done)
}

func (n node) do(job *scheduler.Job, steps int, done *meter) time.Duration {
	began := time.Now()
	turn, err := job.Begin(n.ctx)
	defer turn.End()
	for ; err == nil && steps > 0; steps-- {
		time.Sleep(step)
		done.Add(1)
		if steps > 1 {
			err = turn.Pause()
		}
	}
	return time.Since(began)
}

type meter struct{ atomic.Int64 }

// flood keeps some endless jobs going.
func (n node) flood(tenant string, background bool, jobs int) *meter {
	done := &meter{}
	for range jobs {
		go n.work(tenant, background, 1<<30, done)
	}
	return done
}

// busy says how many cores each meter's jobs keep busy over the next second.
func busy(meters ...*meter) (cores []float64) {
	for _, m := range meters {
		m.Store(0)
	}
	time.Sleep(time.Second)
	for _, m := range meters {
		cores = append(cores, float64(m.Load())*step.Seconds())
	}
	return cores
}

func TestTenantsShareCoresEquallyHoweverMuchTheyAsk(t *testing.T) {
	withCores(t, 2, func(n node) {
		greedy := n.flood("greedy", false, 100)
		time.Sleep(time.Second)
		modest := n.flood("modest", false, 4)
		time.Sleep(2 * time.Second)
		require.InDeltaSlice(t, []float64{1, 1}, busy(greedy, modest), 0.02)
	})
}

func TestBackgroundWorkYieldsButIsNotStarved(t *testing.T) {
	withCores(t, 2, func(n node) {
		dashboards := n.flood("t", false, 10)
		time.Sleep(time.Second)
		rules := n.flood("t", true, 10)
		time.Sleep(time.Second)
		require.InDeltaSlice(t, []float64{1.6, 0.4}, busy(dashboards, rules), 0.02)
	})
}

func TestAFloodHasAllOfAnIdleMachineAndLittleOfABusyOne(t *testing.T) {
	withCores(t, 8, func(n node) {
		flood := n.flood("t", false, 64)
		n.pressure.Store(100)
		time.Sleep(time.Second)
		require.InDelta(t, 8, busy(flood)[0], 0.1, "alone, it is not paced")
	})
	withCores(t, 8, func(n node) {
		n.NewJob("neighbour", false)
		flood := n.flood("t", false, 64)
		time.Sleep(100 * time.Millisecond)
		require.InDelta(t, 8, busy(flood)[0], 0.1)
		n.pressure.Store(100)
		time.Sleep(time.Second)
		require.InDelta(t, 0.3, busy(flood)[0], 0.2)
		time.Sleep(30 * time.Second)
		require.InDelta(t, 0.3, busy(flood)[0], 0.2, "what saturates the node does not become usual")

		require.Equal(t, step, n.work("t", false, 1, &meter{}), "its own small queries are not held back")
		require.Equal(t, 400*step, n.work("neighbour", false, 400, &meter{}), "nor are others' large ones")

		n.pressure.Store(0)
		time.Sleep(50 * time.Millisecond)
		require.InDelta(t, 8, busy(flood)[0], 0.1)
	})
}

func TestOnALargeNodeALargeQueryEverySecondIsNoFlood(t *testing.T) {
	withCores(t, 32, func(n node) {
		n.pressure.Store(100)
		n.NewJob("neighbour", false)
		for range 10 {
			require.Equal(t, 1000*step, n.work("t", false, 1000, &meter{}))
			time.Sleep(time.Second - 1000*step)
		}
	})
}

func TestATenantIsNotPacedForTheQueriesThatItUsuallyAsks(t *testing.T) {
	withCores(t, 8, func(n node) {
		for second := range 50 {
			n.NewJob("neighbour", false)
			if second == 20 {
				n.pressure.Store(100)
			}
			require.Equal(t, 3000*step, n.work("t", false, 3000, &meter{}))
			time.Sleep(time.Second - 3000*step)
		}
	})
}

func TestTimeOffTheProcessorIsNotAJobsOwn(t *testing.T) {
	withCores(t, 1, func(n node) {
		n.stolen.Store(int64(time.Second))
		job := n.NewJob("t", true)
		job.Expect(100)
		turn, err := job.Begin(n.ctx)
		require.NoError(t, err)
		time.Sleep(step)
		turn.End()
		served, _ := job.Times()
		require.Equal(t, step, served)
	})
}

func TestOnlyLongJobsOfferTheirProcessorToOtherThreads(t *testing.T) {
	withCores(t, 1, func(n node) {
		n.work("t", false, 100, &meter{})
		require.Zero(t, n.yields.Load())
		n.work("t", false, 1000, &meter{})
		require.Greater(t, n.yields.Load(), int64(500))
	})
}

func TestManyModestTenantsTogetherAreAFlood(t *testing.T) {
	withCores(t, 8, func(n node) {
		n.pressure.Store(100)
		done := &meter{}
		for i := range 200 {
			go n.work(fmt.Sprint(i), false, 1<<30, done)
		}
		time.Sleep(time.Second)
		require.Less(t, busy(done)[0], 1.0)
	})
}

// A node that has just started knows nothing of what is usual, and while it is saturated it learns nothing of a tenant that it delays.
func TestOrdinaryDashboardsRecoverFromABurstOnANodeThatOtherWorkSaturates(t *testing.T) {
	withCores(t, 8, func(n node) {
		n.pressure.Store(100)
		n.NewJob("neighbour", false)
		panel := func() time.Duration {
			job := n.NewJob("t", false)
			job.SetShareOfSeries(0.1)
			return n.do(job, 110, &meter{})
		}
		for range 50 {
			go panel()
		}
		for range 300 {
			go panel()
			time.Sleep(100 * time.Millisecond)
		}
		require.Equal(t, 110*step, panel())
	})
}

func TestALargeTenantNeedsNoHistoryToGetItsShareOfASaturatedNode(t *testing.T) {
	for share, want := range map[float64]float64{0: 8.0 / 64, 0.3: 8.0/64 + 0.8} {
		withCores(t, 8, func(n node) {
			n.pressure.Store(100)
			n.NewJob("neighbour", false)
			done := &meter{}
			for range 4 {
				job := n.NewJob("t", false)
				job.SetShareOfSeries(share)
				go n.do(job, 1<<30, done)
			}
			time.Sleep(2 * time.Second)
			// The first burst is not delayed, so a little of it has become usual.
			require.InDelta(t, want+0.1, busy(done)[0], 0.15)
		})
	}
}

func TestAPauseOfTheProcessIsNotChargedToTheTenantWhoseTurnItWas(t *testing.T) {
	withCores(t, 4, func(n node) {
		n.pressure.Store(100)
		n.NewJob("neighbour", false)
		turn, err := n.NewJob("t", false).Begin(n.ctx)
		require.NoError(t, err)
		time.Sleep(9 * time.Second)
		n.NewJob("neighbour", false)
		turn.End()
		require.Equal(t, 2*step, n.work("t", false, 2, &meter{}))
	})
}

func TestQueriesStartFewAtATimeOnlyWhileProcessorsAreShort(t *testing.T) {
	for pressure, want := range map[int64]int64{0: 20, 100: 1} {
		withCores(t, 8, func(n node) {
			n.pressure.Store(pressure)
			var started atomic.Int64
			for range 20 {
				go func() {
					if _, err := n.AdmitQuery(n.ctx, "stuck"); err == nil {
						started.Add(1)
					}
				}()
			}
			synctest.Wait()
			require.Equal(t, want, started.Load())
			began := time.Now()
			leave, err := n.AdmitQuery(n.ctx, "other")
			require.NoError(t, err)
			require.Zero(t, time.Since(began))
			leave()
		})
	}
}

func TestANodeThatCannotStartAllQueriesRefusesThemEarly(t *testing.T) {
	withCores(t, 1, func(n node) {
		n.pressure.Store(100)
		var slowest atomic.Int64
		for i := range 2000 {
			go func() {
				began := time.Now()
				if _, err := n.AdmitQuery(n.ctx, fmt.Sprint(i)); err != nil && i > 1000 {
					slowest.Store(max(slowest.Load(), int64(time.Since(began))))
				}
			}()
			time.Sleep(10 * time.Millisecond)
		}
		require.Equal(t, time.Second, time.Duration(slowest.Load()))
	})
}

func TestABacklogOfGroupsStartsFewAtATimeAndHoldsUpNobodyElse(t *testing.T) {
	for pressure, want := range map[int64]int64{0: 500, 100: 4} {
		withCores(t, 8, func(n node) {
			n.pressure.Store(pressure)
			var started atomic.Int64
			for range 500 {
				go func() {
					if _, err := n.AdmitRules(n.ctx, "stuck", scheduler.CurrentWindow); err == nil {
						started.Add(1)
					}
				}()
			}
			synctest.Wait()
			require.Equal(t, want, started.Load())

			began := time.Now()
			_, err := n.AdmitQuery(n.ctx, "stuck")
			require.NoError(t, err)
			_, err = n.AdmitRules(n.ctx, "other", scheduler.CurrentWindow)
			require.NoError(t, err)
			require.Zero(t, time.Since(began))

			time.Sleep(3 * time.Second)
			require.GreaterOrEqual(t, started.Load(), min(500, 3*want), "groups that are stuck make room in an overload too")

			// The node is still full, but no longer overloaded.
			n.pressure.Store(min(pressure, 60))
			time.Sleep(3 * time.Second)
			require.EqualValues(t, 500, started.Load())
		})
	}
}

func TestRulesThatCatchUpLeaveABusyMachineToOthers(t *testing.T) {
	withCores(t, 8, func(n node) {
		n.pressure.Store(100)
		done := &meter{}
		for i := range 200 {
			go func() {
				for n.ctx.Err() == nil {
					if leave, err := n.AdmitRules(n.ctx, fmt.Sprint(i), scheduler.OldWindow); err == nil {
						n.work(fmt.Sprint(i), true, 2, done)
						leave()
					}
				}
			}()
		}
		time.Sleep(time.Second)
		require.InDelta(t, 1, busy(done)[0], 0.01, "their guarantee")
		require.Equal(t, step, n.work("0", false, 1, &meter{}))
		n.pressure.Store(0)
		require.Greater(t, busy(done)[0], 7.0)
	})
}

func TestManyTenantsLargeRulesLeaveABusyMachineToOthers(t *testing.T) {
	withCores(t, 8, func(n node) {
		n.pressure.Store(100)
		done := &meter{}
		for i := range 200 {
			go n.work(fmt.Sprint(i), true, 1<<30, done)
		}
		time.Sleep(time.Second)
		require.InDelta(t, 2, busy(done)[0], 0.01, "their guarantee")
		require.Equal(t, 400*step, n.work("0", false, 400, &meter{}))
	})
}

func TestAReplicaThatCatchesUpHasAQuarterOfABusyMachineAndAllOfAnIdleOne(t *testing.T) {
	for cores, guarantee := range map[int]float64{1: 0.5, 8: 2} {
		withCores(t, cores, func(n node) {
			n.pressure.Store(100)
			done := &meter{}
			for range cores + 1 {
				go func() {
					for n.ctx.Err() == nil {
						n.RunCatchUp(n.ctx, func() {
							time.Sleep(step)
							done.Add(1)
						})
					}
				}()
			}
			require.InDelta(t, guarantee, busy(done)[0], 0.01)
			n.pressure.Store(0)
			require.InDelta(t, cores+1, busy(done)[0], 0.2)
		})
	}
}

func TestARuleDoesNotWaitForAnotherTenantsFloodOfRules(t *testing.T) {
	withCores(t, 8, func(n node) {
		n.pressure.Store(100)
		n.NewJob("t", true)
		n.flood("flood", true, 64)
		time.Sleep(5 * time.Second)
		require.Equal(t, 400*step, n.work("t", true, 400, &meter{}))
	})
}

func TestAQuietTenantGoesAheadOfAFlood(t *testing.T) {
	withCores(t, 1, func(n node) {
		n.flood("t", false, 50)
		time.Sleep(time.Second + step/2)
		for _, tenant := range []string{"t", "other"} {
			require.Equal(t, step, n.work(tenant, false, 1, &meter{}), "a small job does not wait at all")
		}
		require.InDelta(t, 400*step, n.work("other", false, 400, &meter{}), float64(8*step))
	})
}

func TestATenantThatFillsTheParserHoldsUpOnlyItself(t *testing.T) {
	withCores(t, 8, func(n node) {
		ctx, cancel := context.WithTimeout(n.ctx, time.Second)
		defer cancel()
		for _, tenant := range []string{"greedy", "greedy", "other"} {
			end, err := n.BeginParsing(ctx, tenant, false)
			require.NoError(t, err)
			defer end()
		}
		_, err := n.BeginParsing(ctx, "greedy", false)
		require.ErrorIs(t, err, context.DeadlineExceeded)
	})
}

func TestAFloodOfSmallQueriesIsPacedBeforeItIsParsed(t *testing.T) {
	withCores(t, 8, func(n node) {
		n.pressure.Store(100)
		n.NewJob("neighbour", false)
		admitted := &meter{}
		for range 64 {
			go func() {
				for n.ctx.Err() == nil {
					if end, err := n.BeginParsing(n.ctx, "flood", false); err == nil {
						end()
						admitted.Add(1)
						time.Sleep(time.Millisecond)
					}
				}
			}()
		}
		time.Sleep(time.Second)
		admitted.Store(0)
		time.Sleep(time.Second)
		require.InDelta(t, 400, admitted.Load(), 200, "of 64,000")

		began := time.Now()
		end, err := n.BeginParsing(n.ctx, "neighbour", false)
		require.NoError(t, err)
		end()
		require.Zero(t, time.Since(began))
	})
}

func TestCoresFollowTheMachine(t *testing.T) {
	withCores(t, 8, func(n node) {
		flood := n.flood("t", false, 64)
		time.Sleep(time.Second)
		n.cores.Store(3)
		require.InDelta(t, 3, busy(flood)[0], 0.1)
	})
}

func TestAJobSpreadsOverTheProcessorsThatAreFree(t *testing.T) {
	withCores(t, 7, func(n node) {
		for percent, want := range map[int64]int{0: 7, 40: 4, 100: 2} {
			n.pressure.Store(percent)
			require.Equal(t, want, n.Parallelism())
		}
	})
}
