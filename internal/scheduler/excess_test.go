package scheduler_test

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/scheduler"
)

func TestAFloodNeverFillsTheNodeInAQuietMoment(t *testing.T) {
	grind(t, 20*megabyte, func(m *mill) {
		regular := load{tenant: "regular", requests: 4, bytes: megabyte}
		m.run(450, regular)
		flood := append(tenants(50, 1, 4*megabyte), regular)
		stored := 0
		for turn := range 600 {
			if turn%20 == 0 {
				m.delay.Store(int64(time.Millisecond))
			}
			m.run(1, flood...)
			stored += m.total()
			require.LessOrEqual(t, m.longest, 3, "after %d ticks", turn)
			require.Zero(t, m.waited["regular"])
		}
		require.Greater(t, stored, 600*m.speed*9/10)
	})
}

// The mill is as fast as ever, but each write waits 300 ms for other nodes.
func TestTheWindowOfTheExcessWidensUntilTheProcessorsAreBusy(t *testing.T) {
	grind(t, 20*megabyte, func(m *mill) {
		regular := load{tenant: "regular", requests: 1, bytes: megabyte}
		m.idling = 3 * tick
		m.run(450, regular)
		flood := append(tenants(30, 1, megabyte), regular)
		m.run(100, flood...)
		m.run(200, flood...)
		require.Greater(t, m.total(), 200*m.speed*7/10, "the first window would pass a quarter")
	})
}

// Something else keeps the delay so long that the excess has only its guarantee, which is a fifth of this tenant's rate.
func TestATenantWithABacklogKeepsItsUsualRateBesideAFlood(t *testing.T) {
	grind(t, 100*megabyte, func(m *mill) {
		large := load{tenant: "large", requests: 20, bytes: megabyte / 4}
		m.idling = 3 * tick
		m.run(1000, large)
		m.noise = 100
		large.requests *= 3
		loads := append(tenants(10, 1, 4*megabyte), large)
		m.run(100, loads...)
		m.run(200, loads...)
		require.Greater(t, m.done["large"], 200*5*megabyte*7/10, "the window of live writes has room for four fifths")
		require.Positive(t, m.done["surge-0"])
	})
}

// Thirty tenants are silent for a minute, and then offer six times their rate for as long as the test lasts (E536).
func TestABacklogAfterAnOutageGetsWhatIsSpareAndNoLessThanItsUsualRate(t *testing.T) {
	grind(t, 20*megabyte, func(m *mill) {
		m.run(600, tenants(30, 1, megabyte/2)...)
		m.run(600)
		backlog, prompt := tenants(30, 3, megabyte), load{tenant: "prompt", requests: 1, bytes: 10 << 10}
		m.run(100, backlog...)
		for range 10 {
			m.run(100, append(backlog, prompt)...)
			require.Less(t, time.Duration(m.delay.Load()), 50*time.Millisecond)
			require.Greater(t, m.total(), 100*m.speed*9/10)
		}
	})
	grind(t, 100*megabyte, func(m *mill) {
		large := load{tenant: "large", requests: 20, bytes: megabyte / 4}
		m.idling = 3 * tick
		m.run(1000, large)
		m.run(600)
		m.noise, large.requests = 100, 60
		for range 20 {
			m.run(100, large)
			require.Greater(t, m.done["large"], 100*5*megabyte*7/10, "the excess has room for a fifth, whatever else keeps the node busy")
		}
	})
}

// It comes a minute after the start, and has made a few series through other nodes. A backlog's writes would wait for 4 s.
func TestAFloodSoonAfterAStartIsNoBacklog(t *testing.T) {
	grind(t, 10*megabyte, func(m *mill) {
		m.SetShareOfSeries(func(string) float64 { return 0.001 })
		regular, flood := load{tenant: "regular", requests: 1, bytes: megabyte}, load{tenant: "flood", requests: 30, bytes: megabyte}
		m.run(600, regular)
		m.run(100, regular, flood)
		m.run(100, regular, flood)
		require.Less(t, m.waited["flood"], 25)
	})
}

// The node stands still for three seconds in the middle of a flood.
func TestOnlyAFloodIsRefusedForItsQueueAndWithinTwoSeconds(t *testing.T) {
	withCores(t, 1, func(n node) {
		var mu sync.Mutex
		var refused []outcome
		var standstill sync.RWMutex
		var writes sync.WaitGroup
		gate := make(chan struct{})
		close(gate)
		write := func(tenant string, bytes int) {
			began, err := time.Now(), scheduler.ErrFull
			var permit scheduler.Permit
			if !n.Writes().Overloaded(scheduler.Flow{Tenant: tenant}) {
				permit, err = n.AdmitWrite(n.ctx, scheduler.Writer{Tenant: tenant}, bytes)
			}
			if err != nil {
				mu.Lock()
				defer mu.Unlock()
				refused = append(refused, outcome{tenant: tenant, waited: time.Since(began)})
				return
			}
			time.Sleep(tick / 2 * time.Duration(1+9*bytes/megabyte))
			standstill.RLock()
			open := gate
			standstill.RUnlock()
			<-open
			permit.Release()
		}
		for turn := range 900 {
			standstill.Lock()
			switch turn {
			case 600:
				n.delay.Store(int64(30 * time.Millisecond))
			case 800:
				n.delay.Store(int64(time.Second))
				gate = make(chan struct{})
			case 830:
				n.delay.Store(int64(30 * time.Millisecond))
				close(gate)
			}
			standstill.Unlock()
			for i := range 20 {
				writes.Go(func() { write(fmt.Sprint("fleet-", i), 200<<10) })
				if turn >= 600 {
					writes.Go(func() { write(fmt.Sprint("flood-", i), megabyte) })
				}
			}
			time.Sleep(tick)
		}
		writes.Wait()
		require.Greater(t, len(refused), 1000)
		require.False(t, slices.ContainsFunc(refused, func(o outcome) bool { return strings.HasPrefix(o.tenant, "fleet") }))
		require.False(t, slices.ContainsFunc(refused[100:], func(o outcome) bool { return o.waited > 2*time.Second }))
	})
}

// Each query waits for a processor five times, and needs next to none.
func TestSmallDashboardsDoNotQueueHoweverLongTheDelay(t *testing.T) {
	for _, delay := range []time.Duration{40 * time.Millisecond, 100 * time.Millisecond, 400 * time.Millisecond} {
		withCores(t, 1, func(n node) {
			n.delay.Store(int64(delay))
			waits := make([]time.Duration, 600)
			var queries sync.WaitGroup
			for i := range waits {
				queries.Go(func() {
					began := time.Now()
					leave, err := n.AdmitQuery(n.ctx, fmt.Sprint(i%7))
					if waits[i] = time.Since(began); err == nil {
						time.Sleep(5 * delay)
						leave()
					}
				})
				time.Sleep(time.Second / 30)
			}
			queries.Wait()
			require.Less(t, slices.Max(waits), 50*time.Millisecond, "at a delay of %v", delay)
		})
	}
}
