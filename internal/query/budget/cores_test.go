package budget_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/query/budget"
)

// step is the work between two pauses.
const step = 250 * time.Microsecond

// machine is one whose other users a test plays.
type machine struct {
	cores   atomic.Int64
	taken   atomic.Int64 // how long others keep a processor that they are offered
	stolen  atomic.Int64 // how long they take one in each turn, unasked
	crowded atomic.Bool
}

func (m *machine) Cores() int    { return int(m.cores.Load()) }
func (m *machine) Crowded() bool { return m.crowded.Load() }

func (m *machine) Watch() func() time.Duration {
	return func() time.Duration {
		stolen := time.Duration(m.stolen.Load())
		time.Sleep(stolen)
		return stolen
	}
}

func (m *machine) GiveWay() time.Duration {
	taken := time.Duration(m.taken.Load())
	time.Sleep(taken)
	return taken
}

type node struct {
	*machine
	*budget.Cores
	ctx context.Context
}

func withCores(t *testing.T, count int, test func(n node)) {
	bubble.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		m := &machine{}
		m.cores.Store(int64(count))
		cores := budget.NewCores(clock.System(), m)
		test(node{m, cores, ctx})
		cancel()
		time.Sleep(time.Minute)

		// However the jobs ended, all cores are free again.
		job := cores.Open("after", false)
		job.Expect(100)
		for range cores.Count() {
			_, err := job.Begin(t.Context())
			require.NoError(t, err)
		}
	})
}

// work does a job of so many steps, and says how long it took.
func (n node) work(tenant string, background bool, steps int, done *meter) time.Duration {
	job, began := n.Open(tenant, background), time.Now()
	defer job.Close()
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
		require.InDeltaSlice(t, []float64{1.6, 0.4}, busy(dashboards, n.flood("t", true, 10)), 0.02)
	})
}

func TestAFloodHasAllOfAnIdleMachineAndLittleOfABusyOne(t *testing.T) {
	for name, makeBusy := range map[string]func(*machine, bool){
		"by other threads":    func(m *machine, on bool) { m.taken.Store(map[bool]int64{true: int64(step)}[on]) },
		"by the host":         func(m *machine, on bool) { m.stolen.Store(map[bool]int64{true: int64(16 * step)}[on]) },
		"by other goroutines": func(m *machine, on bool) { m.crowded.Store(on) },
	} {
		withCores(t, 8, func(n node) {
			flood := n.flood("t", false, 64)
			require.InDelta(t, 8, busy(flood)[0], 0.1, name)
			makeBusy(n.machine, true)
			slowdown := 1 + time.Duration(n.stolen.Load())/time.Millisecond
			require.Greater(t, busy(flood)[0], 4/float64(slowdown), "alone, it takes no rests")
			n.Open("neighbour", false).Close()
			require.InDelta(t, 0.3, busy(flood)[0], 0.2, name)

			require.Equal(t, step, n.work("t", false, 1, &meter{}), "its own small queries are not held back")
			require.Less(t, n.work("neighbour", false, 400, &meter{}), slowdown*2*400*step, "and others' large ones take no rests")

			makeBusy(n.machine, false)
			time.Sleep(50 * time.Millisecond)
			require.InDelta(t, 8, busy(flood)[0], 0.1, name)
		})
	}
}

func TestAHugeJobRestsFromItsStartAndCountsNoLongerThanItRuns(t *testing.T) {
	withCores(t, 1, func(n node) {
		n.crowded.Store(true)
		n.Open("neighbour", false).Close()
		huge := n.Open("t", false)
		huge.Expect(10_000)
		require.Greater(t, n.work("t", false, 100, &meter{}), 3*100*step)
		huge.Close()
		time.Sleep(time.Second)
		require.Equal(t, 100*step, n.work("t", false, 100, &meter{}))
	})
}

func TestOnALargeNodeALargeQueryEverySecondIsNoFlood(t *testing.T) {
	withCores(t, 32, func(n node) {
		n.crowded.Store(true)
		n.Open("neighbour", false).Close()
		for range 10 {
			require.Equal(t, 1000*step, n.work("t", false, 1000, &meter{}))
			time.Sleep(time.Second - 1000*step)
		}
	})
}

func TestTimeOffTheProcessorIsNotAJobsOwn(t *testing.T) {
	withCores(t, 1, func(n node) {
		n.stolen.Store(int64(time.Second))
		job := n.Open("t", true)
		job.Expect(100)
		turn, err := job.Begin(n.ctx)
		require.NoError(t, err)
		time.Sleep(step)
		turn.End()
		served, _ := job.Close()
		require.Equal(t, step, served)
	})
}

func TestManyModestTenantsTogetherAreAFlood(t *testing.T) {
	withCores(t, 8, func(n node) {
		n.crowded.Store(true)
		done := &meter{}
		for i := range 200 {
			go n.work(fmt.Sprint(i), false, 1<<30, done)
		}
		time.Sleep(time.Second)
		require.Less(t, busy(done)[0], 1.0)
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

func TestCoresFollowTheMachine(t *testing.T) {
	withCores(t, 8, func(n node) {
		flood := n.flood("t", false, 64)
		time.Sleep(time.Second)
		n.cores.Store(3)
		n.work("other", false, 1, &meter{})
		require.InDelta(t, 3, busy(flood)[0], 0.1)
	})
}

func TestThisProcessCanBeAsked(t *testing.T) {
	var p budget.Process
	require.NotPanics(t, func() { p.Watch()(); p.GiveWay(); p.Crowded() })
	require.Positive(t, p.Cores())
}
