package heartbeat

import (
	"context"
	"errors"

	"github.com/harborlight/tidemark/internal/clock/timeline"
	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/internal/watermark"
)

var (
	errAheadOfSenders = errors.New("the nodes' clocks have leapt ahead of their senders', so the newest points are dated earlier; check both")
	errAheadOfLogs    = errors.New("this node's clock is over a minute ahead of the tenant's partitions, unless those have only just been started; check it")
)

// CheckSenders returns why a query at the node's time may miss a tenant's newest points: its senders, or even its
// partitions, have not followed a leap of the date. After each leap it asks the partitions, until all have confirmed it.
// line is the node's timeline.
func (w *Watermarks) CheckSenders(ctx context.Context, t *tenant.Tenant, line timeline.Timeline) error {
	now := w.cfg.Clock.Now().UnixMilli()
	leaps := line.Then(now).Leaps
	if len(leaps) == 0 {
		return nil
	}
	leap := leaps[len(leaps)-1].To
	w.mu.Lock()
	confirmed := w.confirmed[t.ID] == leap
	w.mu.Unlock()
	if confirmed {
		return nil
	}
	confirmed = true
	for _, s := range w.readSlots(ctx, []*tenant.Tenant{t}) {
		switch {
		case s.Date == watermark.DateIsAhead:
			return errAheadOfSenders
		case s.Tick != 0 && s.Tick < now-watermark.MaxClockLead:
			return errAheadOfLogs
		}
		confirmed = confirmed && s.Date == watermark.DateStands && s.Tick != 0
	}
	if confirmed {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.confirmed[t.ID] = leap
	}
	return nil
}
