package forward

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/budget"
	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/scheduler"
)

func TestOnlyAFewBatchesAreReadBackAtOnceHoweverManyTenantsRetry(t *testing.T) {
	for memory, most := range map[int64]int{256 << 20: 4, 16 << 30: 64} {
		b := budget.New(clock.System(), memory, func() int64 { return memory })
		q := newReadBackQueue(AppendHandlerConfig{Memory: b, Scheduler: scheduler.New(clock.System(), scheduler.Idle(8), b.Writes.Size)})
		reading := 0
		for tenant := range 30_000 {
			if _, ok := q.TryAcquire(scheduler.Claim{Flow: scheduler.Flow{Tenant: strconv.Itoa(tenant)}}); ok {
				reading++
			}
		}
		require.Equal(t, most-1, reading)
	}
}
