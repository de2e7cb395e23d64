package scheduler_test

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/cluster/statuspoll"
	"github.com/harborlight/tidemark/internal/scheduler"
)

// A node of two cores, of which queries get one, has just started, and is busy. The largest of 20 tenants has 30% of its series,
// and so a tenth of a core, for which half a second of work takes 5 s. The others each ask for less than their own part.
func TestTheLargestTenantKeepsItsPartBesideOtherDashboards(t *testing.T) {
	withCores(t, 1, func(n node) {
		n.pressure.Store(100)
		ask := func(tenant string, share float64, steps int, done *meter) time.Duration {
			job := n.NewJob(tenant, false)
			job.SetShareOfSeries(share)
			job.Expect(steps / 4)
			return n.do(job, steps, done)
		}
		all := &meter{}
		for i := range 19 {
			go func() {
				time.Sleep(time.Duration(i) * time.Second / 19)
				for n.ctx.Err() == nil {
					time.Sleep(time.Second - ask(fmt.Sprint("small", i), 0.7/19, 40, all)) // 10 ms in each second
				}
			}()
		}
		time.Sleep(5 * time.Second)
		all.Store(0)
		took := ask("largest", 0.3, 2000, all)
		t.Logf("500 ms of work took %v, while all queries together had %.0f%% of their core", took.Round(time.Second/10), 100*float64(all.Load())*step.Seconds()/took.Seconds())
		assert.Less(t, took, 6*time.Second)
	})
}

// The node could take five times what both tenants send, and its pressure is 20%. The large tenant has had its rate for five
// minutes. Then its senders are away for 70 s, which is within the retry horizon, and return at their old rate, without any backlog.
func TestATenantThatReturnsAtItsOldRateCanWrite(t *testing.T) {
	grind(t, 25*megabyte, func(m *mill) {
		m.noise = 20
		small := load{tenant: "small", requests: 1, bytes: megabyte}
		large := load{tenant: "large", requests: 4, bytes: megabyte}
		m.run(3000, small, large)
		assert.Zero(t, m.waited["large"])
		m.run(700, small)
		var stored []int
		for range 10 {
			m.run(300, small, large)
			stored = append(stored, 100*m.done["large"]/(300*large.requests*large.bytes))
		}
		t.Logf("percent of its writes stored in each half minute: %v", stored)
		assert.Greater(t, stored[1], 95)
	})
}

// The same, when all begin after a start and the large tenant's senders come back 30 s after the others, as vmagent may.
// Its series, which the node has read from its disk, are all that tells it from a flood.
func TestATenantThatComesLateAfterAStartCanWrite(t *testing.T) {
	grind(t, 25*megabyte, func(m *mill) {
		m.noise = 20
		small := load{tenant: "small", requests: 1, bytes: megabyte}
		large := load{tenant: "large", requests: 4, bytes: megabyte}
		m.SetShareOfSeries(func(tenant string) float64 { return map[string]float64{"small": 0.2, "large": 0.8}[tenant] })
		m.run(300, small)
		var stored []int
		for range 10 {
			m.run(300, small, large)
			stored = append(stored, 100*m.done["large"]/(300*large.requests*large.bytes))
		}
		t.Logf("percent of its writes stored in each half minute: %v", stored)
		assert.Greater(t, stored[1], 95)
	})
}

// The same, at a node that takes the large tenant's writes and holds none of its series. A poll has told it of those on other nodes.
func TestATenantThatComesLateToANodeWithoutItsSeriesCanWrite(t *testing.T) {
	grind(t, 25*megabyte, func(m *mill) {
		m.noise = 20
		small := load{tenant: "small", requests: 1, bytes: megabyte}
		large := load{tenant: "large", requests: 4, bytes: megabyte}
		var told statuspoll.ToldShares
		m.SetShareOfSeries(told.Or(func(tenant string) float64 { return map[string]float64{"small": 1}[tenant] }))
		told.Note(statuspoll.Request{Shares: statuspoll.Shares{"small": 0.2, "large": 0.8}})
		m.run(300, small)
		m.run(300, small, large)
		m.run(300, small, large)
		assert.Greater(t, 100*m.done["large"]/(300*large.requests*large.bytes), 95, "the tenant was paced in its second half minute")
	})
}

// The tenant's share of the series grows only with its flood.
func TestAFloodOfNewSeriesEarnsNoPartByThem(t *testing.T) {
	grind(t, 100*megabyte, func(m *mill) {
		flood, neighbour := load{tenant: "flood", requests: 20, bytes: megabyte}, load{tenant: "neighbour", requests: 1, bytes: 1000}
		var percent atomic.Int64
		m.SetShareOfSeries(func(string) float64 { return float64(percent.Load()) / 100 })
		m.noise = 100
		m.run(300, neighbour)
		m.run(10, neighbour, flood)
		percent.Store(99)
		m.run(200, neighbour, flood)
		require.Less(t, m.done["flood"], 200*megabyte)
	})
}

// The process is paused for 9 s while it parses a query, on a busy node.
func TestAPauseIsNotChargedToTheTenantThatWasParsing(t *testing.T) {
	withCores(t, 1, func(n node) {
		n.pressure.Store(100)
		n.work("other", false, 1, &meter{})
		end, err := n.BeginParsing(n.ctx, "unlucky", false)
		require.NoError(t, err)
		time.Sleep(9 * time.Second)
		end()
		began := time.Now()
		end, err = n.BeginParsing(n.ctx, "unlucky", false)
		if assert.NoError(t, err, "after %v", time.Since(began)) {
			end()
		}
		assert.Less(t, time.Since(began), time.Second)
	})
}

// This is TestANodeThatReturnsToABusyClusterRefusesNothing, but the senders have a backlog of 30 s, and send three times their
// usual rate until it is gone. The cluster can store two and a half times that rate, and a write takes 400 ms.
func TestABacklogAfterAStartIsWorkedOff(t *testing.T) {
	grind(t, 25*megabyte/2, func(m *mill) {
		m.noise = 100
		m.idling = 4 * tick
		const usual = 10 * 8 * 64 << 10 // in each tick
		backlog := 300 * usual
		var stored []int
		for range 18 {
			done := 0
			for range 100 {
				requests := 8
				if backlog > 0 {
					requests = 24
				}
				m.run(1, tenants(10, requests, 64<<10)...)
				done += m.total()
				backlog += usual - m.total()
			}
			stored = append(stored, done/usual)
		}
		t.Logf("stored in each 10 s, in percent of the usual rate: %v", stored)
		assert.Less(t, backlog/usual, 100, "ticks of backlog")
	})
}

// A crowdedMachine is saturated, and its stopwatch counts only the work that a test says was done.
type crowdedMachine struct{ ran atomic.Int64 }

func (*crowdedMachine) Cores() int           { return 1 }
func (*crowdedMachine) Pressure() float64    { return 1 }
func (*crowdedMachine) Delay() time.Duration { return overloadedDelay }
func (*crowdedMachine) Had() float64         { return 1 }
func (*crowdedMachine) Yield()               {}
func (*crowdedMachine) StandBack()           {}

func (m *crowdedMachine) Stopwatch() func() time.Duration {
	began := m.ran.Load()
	return func() time.Duration { return time.Duration(m.ran.Load() - began) }
}

// The node has just started. The tenant has a fifth of its series, and so 7% of a core. It asks 20 queries a second of 0.9 ms
// each, which is 2%. In each of them the kernel runs other threads for 9 ms.
func TestTimeOffTheProcessorIsNotChargedToSmallQueries(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		m := &crowdedMachine{}
		s := scheduler.New(clock.System(), m, nil)
		var all sync.WaitGroup
		var slowest atomic.Int64
		for range 400 {
			s.NewJob("neighbour", false)
			all.Go(func() {
				began := time.Now()
				job := s.NewJob("largest", false)
				job.SetShareOfSeries(0.2)
				turn, _ := job.Begin(t.Context())
				m.ran.Add(int64(900 * time.Microsecond))
				time.Sleep(9900 * time.Microsecond)
				turn.End()
				slowest.Store(max(slowest.Load(), int64(time.Since(began))))
			})
			time.Sleep(50 * time.Millisecond)
		}
		all.Wait()
		assert.Less(t, time.Duration(slowest.Load()), time.Second)
	})
}
