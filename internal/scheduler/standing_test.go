package scheduler_test

import (
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/scheduler"
)

// An outcome is what came of a write, which arrived so long after the first.
type outcome struct {
	at, waited time.Duration
	stored     bool
	tenant     string
}

// offer has 30,000 tenants take turns to write, as an intake would have it. The queue can serve 200 writes a second.
func offer(t *testing.T, s *scheduler.Scheduler, perSecond int, length time.Duration) []outcome {
	return offerOf(t, s, perSecond, length, func(i int) string { return strconv.Itoa(i % 30_000) })
}

func offerOf(t *testing.T, s *scheduler.Scheduler, perSecond int, length time.Duration, tenantOf func(int) string) (outcomes []outcome) {
	var mu sync.Mutex
	var writes sync.WaitGroup
	began := time.Now()
	for i := 0; time.Since(began) < length; i++ {
		writes.Go(func() {
			tenant := tenantOf(i)
			o := outcome{at: time.Since(began), tenant: tenant}
			if !s.Writes().Overloaded(scheduler.Flow{Tenant: tenant}) {
				if permit, err := s.AdmitWrite(t.Context(), scheduler.Writer{Tenant: tenant}, writeBytes); err == nil {
					o.stored = true
					time.AfterFunc(time.Second/2, permit.Release)
				}
			}
			o.waited = time.Since(began) - o.at
			mu.Lock()
			defer mu.Unlock()
			outcomes = append(outcomes, o)
		})
		time.Sleep(time.Second / time.Duration(perSecond))
	}
	writes.Wait()
	time.Sleep(time.Second)
	return outcomes
}

const writeBytes = 15_000

// withPlaces runs a test on a node that lets 100 writes be under way.
func withPlaces(t *testing.T, test func(t *testing.T, s *scheduler.Scheduler)) {
	bubble.Test(t, func(t *testing.T) {
		test(t, scheduler.New(clock.System(), scheduler.Idle(8), func() int64 { return 4 * 100 * writeBytes / 15 * 16 }))
	})
}

func TestAStandingQueueRefusesAtOnceAndStillServesAllThatItCan(t *testing.T) {
	for _, perSecond := range []int{300, 1000} {
		withPlaces(t, func(t *testing.T, s *scheduler.Scheduler) {
			stored := 0
			for _, o := range offer(t, s, perSecond, 40*time.Second) {
				if o.at >= 20*time.Second && o.stored {
					stored++
				} else if o.at >= 20*time.Second {
					require.Less(t, o.waited, 2*time.Second)
				}
			}
			require.InDelta(t, 20*200, stored, 200)
			for _, o := range offer(t, s, 150, 10*time.Second) {
				require.True(t, o.stored, "it ends with its cause")
			}
		})
	}
}

func TestABurstIsServedInFull(t *testing.T) {
	withPlaces(t, func(t *testing.T, s *scheduler.Scheduler) {
		for _, o := range offer(t, s, 7000, time.Second/10) {
			require.True(t, o.stored)
		}
	})
}

// The large tenants have sent as much for so long that it is their usual rate.
func TestAStandingQueueTurnsAwayTheLargeTenantsAndNotTheSmall(t *testing.T) {
	withPlaces(t, func(t *testing.T, s *scheduler.Scheduler) {
		tenantOf := func(i int) string {
			if i%5 == 0 {
				return strconv.Itoa(i % 30_000)
			}
			return "large-" + strconv.Itoa(i%31)
		}
		offerOf(t, s, 180, time.Minute, tenantOf)
		refused := map[bool]int{}
		for _, o := range offerOf(t, s, 300, time.Minute, tenantOf) {
			if !o.stored && o.waited == 0 {
				refused[strings.HasPrefix(o.tenant, "large")]++
			}
		}
		require.Greater(t, refused[true], 4000)
		require.Zero(t, refused[false])
	})
}
