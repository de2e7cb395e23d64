package scheduler_test

import (
	"fmt"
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
	for _, pressure := range []int64{0, 100} {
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
				require.InDelta(t, 2*0.06, busy(done)[0], 0.02, "%d tenants at a pressure of %d%%", held, pressure)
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
