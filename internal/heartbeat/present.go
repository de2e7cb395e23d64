package heartbeat

import (
	"context"
	"errors"
	"time"

	"github.com/harborlight/tidemark/internal/clock/timeline"
	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/internal/watermark"
)

var (
	errAheadOfSenders = errors.New("the nodes' clocks have leapt ahead of their senders', so the newest points are dated earlier; check both")
	errAheadOfLogs    = errors.New("this node's clock is over a minute ahead of the tenant's partitions, unless those have only just been started; check it")
)

// An Unconfirmed says that a leap of the date is on trial. A query that looks back further than Behind finds the
// senders' newest points whether the date is right or wrong.
type Unconfirmed struct{ Behind time.Duration }

func (Unconfirmed) Error() string {
	return "the date has leapt, as in a stop of the cluster, and some of the tenant's senders have yet to confirm it; if it is wrong, their newest points are dated earlier"
}

// ConcernsWindow reports whether a selector that looks so far back could miss the newest points.
func (u Unconfirmed) ConcernsWindow(window time.Duration) bool { return window <= u.Behind }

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
	reached := now
	for _, s := range w.readSlots(ctx, []*tenant.Tenant{t}) {
		switch {
		case s.Date == watermark.DateIsAhead:
			return errAheadOfSenders
		case s.Tick != 0 && s.Tick < now-watermark.MaxClockLead:
			return errAheadOfLogs
		case s.Date == watermark.DateOnTrial:
			reached = min(reached, max(s.Tenant, 0))
		}
		confirmed = confirmed && s.Date == watermark.DateStands && s.Tick != 0
	}
	if reached < now {
		return Unconfirmed{time.Duration(now-reached) * time.Millisecond}
	}
	if confirmed {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.confirmed[t.ID] = leap
	}
	return nil
}
