package ruler

import (
	"context"
	"slices"
	"time"

	"github.com/harborlight/tidemark/internal/heartbeat"
	"github.com/harborlight/tidemark/internal/rules"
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
	if until, areBack := s.tenant.AwaitedUntil(); areBack && !s.tenant.Awaiting.Promoted {
		return watermark.Span{From: s.tenant.Awaiting.MissingFrom, To: until}
	}
	return watermark.Span{}
}

// unrecordedSinceBackup returns the gaps in the records that the lane's rules may read. A restored group starts from the present,
// which is long after the senders were back if the points took long to load.
func (s *step) unrecordedSinceBackup() (holes []rules.Unrecorded) {
	gap := s.restoredGap()
	if gap.To == 0 {
		return nil
	}
	note := func(e *groupEntry) {
		if e == nil || !e.source.Resumes {
			return
		}
		flow := e.knownFlow(s.cfg.Processors)
		if recordedFrom := e.source.CreatedAt + flow.Interval.Milliseconds(); recordedFrom > gap.To && flow.Records() {
			covers := func(metric string) bool { return slices.Contains(flow.RecordedMetrics(), metric) }
			holes = append(holes, rules.Unrecorded{Span: watermark.Span{From: gap.From, To: recordedFrom}, Covers: covers, OfRestore: true})
		}
	}
	note(s.tenantGroups.entries[s.id])
	for _, f := range s.tenantGroups.graph().Dependencies(s.id) {
		note(s.tenantGroups.entries[f.ID])
	}
	return holes
}

// takeover is restoredGap for a tenant that was promoted.
func (s *step) takeover() rules.Takeover {
	// lookAgain is how soon a page that is held for a series which has not come over is judged again.
	const lookAgain = 10 * time.Second
	t, a := s.tenant, s.tenant.Awaiting
	until, areBack := t.AwaitedUntil()
	if !areBack || !a.Promoted {
		return rules.Takeover{}
	}
	o := rules.Takeover{Span: watermark.Span{From: max(a.MissingFrom, 1), To: until}, PromotedAt: a.Since, AwaitedUntil: until}
	// Until the old cluster has yielded, it may be where their senders still write.
	if t.HasGap() && a.Released == 0 {
		o.AwaitedUntil = max(until, min(a.Since+t.Settings.Patience().Milliseconds(), s.Now()+lookAgain.Milliseconds()))
	}
	if filledAt := t.Region.Handover.To; t.Region.PromotedAt == 0 && filledAt > until {
		o.FilledAt = min(filledAt, max(until, a.Since+t.Settings.Patience().Milliseconds()))
	}
	o.CannotAsk = s.cfg.ClusterVersion != nil && s.cfg.ClusterVersion().WritesV11()
	return o
}
