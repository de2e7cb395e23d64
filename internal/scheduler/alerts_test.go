package scheduler_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestManyTenantsAlertsArePacedTogetherAndAModestTenantGoesFirst(t *testing.T) {
	withCores(t, 2, func(n node) {
		n.pressure.Store(100)
		var posts atomic.Int64
		for i := range 20 {
			tenant := fmt.Sprint("flood", i)
			n.NewJob(tenant, false)
			go func() {
				for n.AdmitAlerts(n.ctx, tenant, 100_000) == nil && n.ctx.Err() == nil {
					posts.Add(1)
					time.Sleep(time.Millisecond)
				}
			}()
		}
		time.Sleep(10 * time.Second)
		require.InDelta(t, 75, posts.Load(), 50, "at 25 ms each, they have a small part of the two cores")
		for range 10 {
			began := time.Now()
			require.NoError(t, n.AdmitAlerts(n.ctx, "modest", 1000))
			require.Less(t, time.Since(began), 500*time.Millisecond)
			time.Sleep(time.Second)
		}
	})
}
