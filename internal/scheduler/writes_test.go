package scheduler_test

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/scheduler"
)

const (
	megabyte = 1 << 20
	tick     = 100 * time.Millisecond
	// A write is stuck if it is still under way after so many ticks.
	stuckTicks = 10
)

// A mill stands for the cluster behind a node. It works off what has entered in order, so many bytes a turn.
type mill struct {
	node
	speed int
	// noise is the pressure while the mill keeps up, and peak while it does not, in percent.
	noise, peak int64
	idling      time.Duration // for which a request lies before it is worked on
	stalled     string        // a tenant whose requests never end
	turn        int
	jobs        []job
	entered     chan job

	done    map[string]int // bytes
	waited  map[string]int // the most turns from a request's arrival to its entry
	longest int            // likewise from its entry to its end

	throttled map[string]bool
}

type job struct {
	scheduler.Permit
	tenant           string
	bytes, left      int
	arrived, entered int
}

// A load is the requests that a tenant sends in each turn.
type load struct {
	tenant          string
	requests, bytes int
	backfill        bool
}

func grind(t *testing.T, speed int, test func(m *mill)) {
	withCores(t, 1, func(n node) { test(&mill{node: n, speed: speed, peak: 100, entered: make(chan job, 1<<16)}) })
}

func (m *mill) run(ticks int, loads ...load) {
	m.done = map[string]int{}
	m.waited = map[string]int{}
	m.throttled = map[string]bool{}
	m.longest = 0
	for range ticks {
		for _, l := range loads {
			for range l.requests {
				go func(j job) {
					var err error
					j.Permit, err = m.AdmitWrite(m.ctx, scheduler.Writer{Tenant: l.tenant, Backfill: l.backfill}, l.bytes)
					if err == nil {
						m.entered <- j
					}
				}(job{tenant: l.tenant, bytes: l.bytes, left: l.bytes, arrived: m.turn})
			}
		}
		time.Sleep(tick)
		synctest.Wait() // The queue's own timer is due at the same instant.
		for len(m.entered) > 0 {
			j := <-m.entered
			j.entered, m.waited[j.tenant] = m.turn, max(m.waited[j.tenant], m.turn-j.arrived)
			if j.HeldBack() && j.WaitedLong() {
				m.throttled[j.tenant] = true
			}
			if j.tenant != m.stalled {
				m.jobs = append(m.jobs, j)
			}
		}
		m.work()
		m.turn++
	}
}

func (m *mill) work() {
	spare := m.speed
	// A write waits for a processor about four times on its way through what has entered before it.
	ready := 0
	for _, j := range m.jobs {
		if m.turn-j.entered >= int(m.idling/tick) {
			ready += j.left
		}
	}
	queueing := min(time.Second, tick*time.Duration(ready)/time.Duration(max(1, m.speed))/4)
	for len(m.jobs) > 0 && spare > 0 && m.turn-m.jobs[0].entered >= int(m.idling/tick) {
		j := &m.jobs[0]
		j.left, spare = j.left-spare, spare-j.left
		if j.left <= 0 {
			m.done[j.tenant], m.longest = m.done[j.tenant]+j.bytes, max(m.longest, m.turn-j.entered)
			j.Release()
			m.jobs = m.jobs[1:]
		}
	}
	m.pressure.Store(m.noise)
	if spare <= 0 {
		m.pressure.Store(m.peak)
	}
	m.delay.Store(int64(max(queueing, overloadedDelay*time.Duration(m.noise/100))))
}

func (m *mill) total() (bytes int) {
	for _, done := range m.done {
		bytes += done
	}
	return bytes
}

func tenants(n, requests, bytes int) (loads []load) {
	for i := range n {
		loads = append(loads, load{tenant: fmt.Sprint("surge-", i), requests: requests, bytes: bytes})
	}
	return loads
}

func TestAnOverloadWaitsOutsideAndFallsOnThoseWhoBroughtIt(t *testing.T) {
	grind(t, 20*megabyte, func(m *mill) {
		// This tenant's share of the mill is far above an equal one.
		regular := load{tenant: "regular", requests: 4, bytes: megabyte}
		m.run(400, regular)
		m.run(1000, slices.Concat(tenants(10, 1, 4*megabyte), tenants(20, 4, megabyte/2)[10:], []load{regular, {"history", 1, megabyte, true}})...)
		require.Greater(t, m.total(), 1000*m.speed*9/10)
		require.Less(t, m.longest, stuckTicks)
		require.Zero(t, m.waited["regular"])
		require.InEpsilon(t, m.done["surge-0"], m.done["surge-19"], 0.25, "whatever the size of their requests")
		require.Less(t, m.done["history"], m.done["surge-0"]/10)
	})
}

func TestWritesThatWaitForTheirLeadersTurnsAreNotSlow(t *testing.T) {
	grind(t, 100*megabyte, func(m *mill) {
		m.idling = 5 * tick
		fleet := tenants(10, 1, megabyte)
		m.run(100, fleet...)
		m.run(100, fleet...)
		require.GreaterOrEqual(t, m.total(), 100*10*megabyte)
	})
}

func TestUsualTrafficGivesWayIfItAloneIsTooMuch(t *testing.T) {
	grind(t, 20*megabyte, func(m *mill) {
		fleet := tenants(15, 1, megabyte)
		m.run(400, fleet...)
		m.speed /= 4
		m.run(200, fleet...)
		m.run(200, fleet...)
		require.Greater(t, m.total(), 200*m.speed*9/10)
		require.Less(t, m.longest, 3*stuckTicks)
	})
}

// Each tenant is too small to surge, and together they bring twice what the node can take (A42, T295).
func TestANodeThatIsTooSmallAdmitsOnlyWhatItFinishesInTime(t *testing.T) {
	grind(t, megabyte, func(m *mill) {
		fleet, stored := tenants(2000, 1, 100<<10), 0
		for turn := range 600 {
			if turn%20 == 0 {
				m.delay.Store(int64(time.Millisecond))
			}
			m.run(1, fleet[turn%100*20:][:20]...)
			if stored += m.total(); turn > 200 {
				require.Less(t, m.longest, 25, "after %d ticks", turn)
			}
		}
		require.Greater(t, stored, 600*m.speed*9/10)
	})
}

func TestAllBackfillTogetherLeavesHalfToLiveData(t *testing.T) {
	grind(t, 0, func(m *mill) {
		history := tenants(20, 200, megabyte)
		for i := range history {
			history[i].backfill = true
		}
		m.run(1, history...)
		held, _ := m.Writes().Load()
		require.EqualValues(t, 128*megabyte, held)
		m.pressure.Store(0)
		m.delay.Store(0)
		require.Len(t, grab(m.Writes(), claim("live", megabyte)), 64)
	})
}

// After a restart no tenant has a usual rate, and agents return all at once.
func TestSmallRequestsThatTheNodeCanTakeAreNoSurge(t *testing.T) {
	grind(t, 100*megabyte, func(m *mill) {
		m.noise = 100
		fleet := load{tenant: "fleet", requests: 1000, bytes: 40 << 10}
		m.run(100, fleet, load{tenant: "relay", requests: 2, bytes: megabyte})
		require.Greater(t, m.done["fleet"], 95*fleet.requests*fleet.bytes)
		require.Less(t, m.waited["fleet"], stuckTicks)
	})
}

func TestAFloodOfSmallRequestsIsPaced(t *testing.T) {
	grind(t, 100*megabyte, func(m *mill) {
		neighbours := tenants(10, 1, megabyte/2)
		m.noise = 50
		m.run(400, neighbours...)
		flood := append(neighbours, load{tenant: "flood", requests: 400, bytes: 32 << 10})
		m.run(30, flood...)
		// Held back, it is far less than a third of everything, and must not be let go for that.
		m.run(100, flood...)
		require.Less(t, m.done["flood"], 100*megabyte*3/2)
		require.Zero(t, m.waited["surge-0"])
	})
}

func TestOneTenantsSurgeIsSlowedOnlyForOthersSake(t *testing.T) {
	grind(t, 100*megabyte, func(m *mill) {
		flood, neighbour := load{tenant: "flood", requests: 20, bytes: megabyte}, load{tenant: "neighbour", requests: 1, bytes: 1000}
		m.noise = 50
		m.run(300, neighbour)
		m.run(100, neighbour, flood)
		require.Less(t, m.done["flood"], 100*2*megabyte)
		require.Zero(t, m.waited["neighbour"])

		m.run(200, flood)
		m.run(100, flood)
		require.GreaterOrEqual(t, m.done["flood"], 100*20*megabyte)
	})
}

func TestNoTenantIsPacedForBeingLarge(t *testing.T) {
	large, small := load{tenant: "large", requests: 20, bytes: megabyte}, load{tenant: "small", requests: 1, bytes: 1000}
	twin := load{tenant: "twin", requests: 15, bytes: megabyte}
	for _, c := range []struct{ before, beside []load }{{nil, []load{small, large}}, {[]load{small}, []load{small, large, twin}}} {
		grind(t, 100*megabyte, func(m *mill) {
			m.noise = 50
			m.run(300, c.before...)
			m.run(100, c.beside...)
			m.run(300, c.beside...)
			require.Equal(t, 300*20*megabyte, m.done["large"])
		})
	}
}

func TestRequestsThatAreStalledDoNotFillTheWindow(t *testing.T) {
	grind(t, 100*megabyte, func(m *mill) {
		m.stalled = "unlucky"
		m.run(20, load{tenant: "unlucky", requests: 2, bytes: megabyte})
		m.run(40, load{tenant: "other", requests: 1, bytes: megabyte})
		require.Greater(t, m.done["other"], 20*megabyte)
	})
}

// The large tenant's backlog is two seconds of work. With an equal share it would take forty.
func TestAfterAStartALargeTenantIsNotLeftUntilLast(t *testing.T) {
	grind(t, 20*megabyte, func(m *mill) {
		m.noise = 100
		others := tenants(20, 1, megabyte)
		m.run(1, append(others, load{tenant: "large", requests: 400, bytes: megabyte})...)
		stored := m.done["large"]
		m.run(100, others...)
		require.Equal(t, 400*megabyte, stored+m.done["large"])
	})
}

// The node is busy with its logs, and its writes are slow because other nodes are.
func TestANodeThatReturnsToABusyClusterRefusesNothing(t *testing.T) {
	grind(t, 100*megabyte, func(m *mill) {
		m.noise = 100
		m.idling = 4 * tick
		fleet := tenants(10, 8, 64<<10)
		m.run(600, fleet...)
		require.Greater(t, m.total(), 590*80*64<<10)
	})
}

func TestAnOverloadedTenantsWritesStillWaitSomeSeconds(t *testing.T) {
	grind(t, 10*megabyte, func(m *mill) {
		flood := load{tenant: "flood", requests: 30, bytes: megabyte}
		m.run(200, flood)
		m.run(100, flood)
		require.InDelta(t, 40, m.waited["flood"], 2)
		require.True(t, m.Writes().Overloaded(scheduler.Flow{Tenant: "flood"}))
	})
}

// Its senders all wait for their answers, so none joins the queue in the seconds before they are let in.
func TestASurgeDoesNotBecomeUsualByWaiting(t *testing.T) {
	grind(t, 10*megabyte, func(m *mill) {
		regular := load{tenant: "regular", requests: 1, bytes: megabyte}
		m.noise = 100
		m.run(400, regular)
		for range 30 {
			m.run(1, append(tenants(4, 100, megabyte), regular)...)
			m.run(44, regular)
		}
		m.run(45, regular)
		m.run(1, append(tenants(4, 100, megabyte), regular)...)
		held, _ := m.Writes().Load()
		require.Less(t, held, int64(8*megabyte), "the window for usual traffic would take twice that")
	})
}

// Each tenant gets so little, and so seldom, that it looks quiet by the time that its next write is due.
func TestASurgeOfManyTenantsDoesNotPassForQuietOnes(t *testing.T) {
	grind(t, 4*megabyte, func(m *mill) {
		regular := load{tenant: "regular", requests: 1, bytes: megabyte}
		m.noise = 100
		m.run(450, regular)
		surge := tenants(100, 8, megabyte)
		for turn := range 1000 {
			m.run(1, surge[turn%len(surge)], regular)
			if turn > 200 {
				require.Less(t, m.longest, stuckTicks/2, "after %d ticks", turn)
			}
		}
	})
}

// A saturated node's pressure is seldom quite 100%.
func TestASurgeIsStillOneAfterHalfAnHour(t *testing.T) {
	grind(t, 10*megabyte, func(m *mill) {
		m.noise = 93
		m.peak = 93
		regular := load{tenant: "regular", requests: 1, bytes: megabyte}
		m.run(450, regular)
		surge := append(tenants(8, 1, 4*megabyte), regular)
		m.run(18000, surge...)
		m.speed /= 2
		m.run(400, surge...)
		m.run(100, surge...)
		require.Len(t, m.throttled, 8)
		require.Less(t, m.longest, stuckTicks)
	})
}

func TestOnlyASurgeThatWaitsLongIsThrottled(t *testing.T) {
	grind(t, 10*megabyte, func(m *mill) {
		regular := tenants(4, 2, megabyte)
		m.run(450, regular...)
		m.noise = 100
		m.speed = 0
		m.run(25, regular...)
		m.speed = 10 * megabyte
		m.run(200, regular...)
		require.Greater(t, m.waited["surge-0"], 10, "as in a failover")
		require.Empty(t, m.throttled)

		m.run(100, append(regular, load{tenant: "flood", requests: 10, bytes: megabyte})...)
		require.Equal(t, map[string]bool{"flood": true}, m.throttled)
	})
}

func TestASaturatedNodeSpreadsRetriesOut(t *testing.T) {
	withCores(t, 2, func(n node) {
		book := func(senders int) (last time.Duration) {
			for range senders {
				last = n.BookRetry()
			}
			return last
		}
		require.Zero(t, book(100_000), "an idle node can hear them all")
		n.pressure.Store(100)
		require.Equal(t, 10*time.Second, book(5000))
		time.Sleep(4 * time.Second)
		require.Equal(t, 7*time.Second, book(500))
		require.Equal(t, 30*time.Second, book(100_000))
		time.Sleep(30 * time.Second)
		require.Less(t, book(1), time.Second)
	})
}

func TestOnlyAFewWritesDecodeAtOnceAndNoTenantHasAllThePlaces(t *testing.T) {
	withCores(t, 2, func(n node) {
		var decoding atomic.Int64
		for range 400 {
			go func() {
				if d, err := n.BeginDecoding(n.ctx, scheduler.Writer{Tenant: "flood"}, scheduler.MaxWriteWait); err == nil {
					decoding.Add(1)
					time.Sleep(time.Second)
					d.End()
				}
			}()
		}
		synctest.Wait()
		require.EqualValues(t, 2, decoding.Load())
		began := time.Now()
		d, err := n.BeginDecoding(n.ctx, scheduler.Writer{Tenant: "honest"}, scheduler.MaxWriteWait)
		require.NoError(t, err)
		d.End()
		require.Zero(t, time.Since(began))
		time.Sleep(2 * scheduler.MaxWriteWait)
	})
}
