package scheduler_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (n node) earlyScan(tenant string, steps int, done *meter) time.Duration {
	job := n.NewJob(tenant, true)
	job.LimitToEarlyPasses()
	return n.do(job, steps, done)
}

func TestEarlyPassesTakeAFixedShareHoweverManyTenantsAreHeld(t *testing.T) {
	for pressure, share := range map[int64]float64{0: 0.06, 100: 0.03} {
		for _, held := range []int{3, 300} {
			withCores(t, 2, func(n node) {
				n.pressure.Store(pressure)
				done := &meter{}
				for i := range held {
					go func() {
						for n.ctx.Err() == nil {
							n.earlyScan(fmt.Sprint(i), 40, done)
						}
					}()
				}
				time.Sleep(2 * time.Minute)
				require.InDelta(t, 2*share, busy(done)[0], share/3, "%d tenants at a pressure of %d%%", held, pressure)
				require.Less(t, n.earlyScan("newcomer", 4, &meter{}), time.Second)
				require.Less(t, n.work("healthy", true, 4, &meter{}), 5*time.Millisecond, "a window waits for none of them")
			})
		}
	}
}

func TestTheEarlyPassesOfAShortHoldAreNotPaced(t *testing.T) {
	withCores(t, 2, func(n node) {
		const steps = int(4 * time.Second / step)
		require.Equal(t, 4*time.Second, n.earlyScan("held", steps, &meter{}))
	})
}

// A zone is dark for 150 s, and every tenant is held. The node has seven cores in name, and gets four.
func TestWorkForHeldTenantsGivesWayOnAFullNodeThatIsStarved(t *testing.T) {
	const fault, had = 150 * time.Second, 4
	withCores(t, 7, func(n node) {
		n.had.Store(had)
		n.pressure.Store(100)
		var passes, checks time.Duration
		var mu sync.Mutex
		for i := range 100 {
			go func() {
				for n.ctx.Err() == nil {
					n.earlyScan(fmt.Sprint(i), 8, &meter{})
					mu.Lock()
					passes += 8 * step
					mu.Unlock()
				}
			}()
		}
		for range fault / time.Millisecond {
			if time.Sleep(time.Millisecond); n.MayCheckPanel() {
				n.ChargePanelCheck(time.Millisecond)
				checks += time.Millisecond
			}
		}
		mu.Lock()
		defer mu.Unlock()
		require.InDelta(t, 0.035, passes.Seconds()/(had*fault.Seconds()), 0.005, "early passes, with their burst")
		require.InDelta(t, 0.013, checks.Seconds()/(had*fault.Seconds()), 0.002, "checks, with their burst")
	})
}

func TestABurstOfEarlyPassesDoesNotStopThemOnceTheNodeIsFull(t *testing.T) {
	withCores(t, 7, func(n node) {
		n.earlyScan("first", int(30*time.Second/step), &meter{})
		n.had.Store(2)
		n.pressure.Store(100)
		require.Less(t, n.earlyScan("second", 4, &meter{}), time.Second)
	})
}

func TestTheOwnWorkOfAPassComesOutOfTheAllowance(t *testing.T) {
	withCores(t, 1, func(n node) {
		for range 36 {
			n.ChargeEarlyPass("held", 100*time.Millisecond)
		}
		require.InDelta(t, (3.6-3)/0.06, n.earlyScan("held", 1, &meter{}).Seconds(), 0.1)
	})
}
