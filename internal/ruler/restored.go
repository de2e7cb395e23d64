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
	c := watermark.Cause{Reason: w.Reason, Since: w.Since, Lasted: now - w.Since, Ceiling: w.Trouble.From - 1, Detail: w.String()}
	if w.Reason == watermark.ReasonSourceBack {
		c.Detail = "the first sender has written since the tenant was restored, and the others get a retry horizon"
	}
	return min(mark, c.Ceiling), append([]heartbeat.Cause{{Cause: c, Partition: t.Layout.First()}}, causes...)
}

// isStandby reports whether a tenant's rule state is a copy of another cluster's, which evaluates the rules.
func (s *Scheduler) isStandby(id string) bool {
	t, ok := s.cfg.Catalog.Tenant(id)
	return ok && t.Region.Standby
}

// restoredGap is for rules.Holes. It is zero if the senders were given up, since their absence is then to page.
func (s *step) restoredGap() watermark.Span {
	if until, areBack := s.tenant.AwaitedUntil(); areBack {
		return watermark.Span{From: s.tenant.Awaiting.MissingFrom, To: until}
	}
	return watermark.Span{}
}
