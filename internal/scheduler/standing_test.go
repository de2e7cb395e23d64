package scheduler_test

import (
	"strconv"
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
}

// offer has 30,000 tenants take turns to write, as an intake would have it. The queue can serve 200 writes a second.
func offer(t *testing.T, s *scheduler.Scheduler, perSecond int, length time.Duration) (outcomes []outcome) {
	var mu sync.Mutex
	var writes sync.WaitGroup
	began := time.Now()
	for i := 0; time.Since(began) < length; i++ {
		writes.Go(func() {
			tenant, o := strconv.Itoa(i%30_000), outcome{at: time.Since(began)}
			if !s.Writes().Overloaded(scheduler.Flow{Tenant: tenant}) {
				if permit, err := s.AdmitWrite(t.Context(), tenant, false, writeBytes); err == nil {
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
