package ruler

import (
	"context"

	"github.com/harborlight/tidemark/internal/heartbeat"
	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/internal/watermark"
)

// awaitingRestored holds the watermarks of restored tenants until their senders are back. See tenant.Awaiting.
type awaitingRestored struct {
	Watermarks
	now func() int64
}

func (m awaitingRestored) Outlooks(ctx context.Context, tenants []*tenant.Tenant) []watermark.Outlook {
	outlooks := m.Watermarks.Outlooks(ctx, tenants)
	for i, t := range tenants {
		outlooks[i] = outlooks[i].AwaitingRestored(t)
	}
	return outlooks
}

func (m awaitingRestored) Explain(ctx context.Context, t *tenant.Tenant) (int64, []heartbeat.Cause) {
	mark, causes := m.Watermarks.Explain(ctx, t)
	now := m.now()
	w, lasts := watermark.RestoredWait(t, now)
	if !lasts {
		return mark, causes
	}
	c := watermark.Cause{Reason: w.Reason, Since: w.Since, Lasted: now - w.Since, Ceiling: w.Since - 1, Detail: w.String()}
	if w.Reason == watermark.ReasonSourceBack {
		c.Detail = "the first sender has written since the tenant was restored, and the others get a retry horizon"
	}
	return min(mark, c.Ceiling), append([]heartbeat.Cause{{Cause: c, Partition: t.Layout.First()}}, causes...)
}

// sendersBackBy returns the time by which a restored tenant's senders have all had a try, or 0. It is 0 too if they were
// given up, since their absence is then to page.
func (s *step) sendersBackBy() int64 {
	if until, areBack := s.tenant.AwaitedUntil(); areBack {
		return until
	}
	return 0
}
