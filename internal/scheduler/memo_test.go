package scheduler_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/scheduler"
)

// On one core a tenant decodes one request at a time, so the second waits only if both count for the same flow.
func TestAMemoNeverGivesATenantASecondFlow(t *testing.T) {
	withCores(t, 1, func(n node) {
		byName, byMemo := scheduler.Writer{Tenant: "shop"}, scheduler.Writer{Tenant: "shop", Memo: new(scheduler.Memo)}
		requireOneFlow := func(s *scheduler.Scheduler, when string) {
			first, err := s.BeginDecoding(n.ctx, byMemo, time.Second)
			require.NoError(t, err, when)
			defer first.End()
			_, err = s.BeginDecoding(n.ctx, byName, time.Second)
			require.ErrorIs(t, err, scheduler.ErrAtLimit, when)
		}
		requireOneFlow(n.Scheduler, "at first")
		requireOneFlow(n.Scheduler, "with the memo filled")
		time.Sleep(2 * time.Hour)
		requireOneFlow(n.Scheduler, "once the flow has been forgotten")
		requireOneFlow(scheduler.New(clock.System(), n.machine, func() int64 { return 16 << 30 }), "in another scheduler")
	})
}
