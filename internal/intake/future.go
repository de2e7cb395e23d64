package intake

import (
	"net"
	"time"

	"github.com/harborlight/tidemark/internal/intake/ahead"
	"github.com/harborlight/tidemark/internal/intake/decode"
	"github.com/harborlight/tidemark/internal/intake/limits"
)

// deferFuture returns a refusal that asks for a retry, if a live request has points from the future, and it may be this
// node's clock that is wrong. Otherwise such points are invalid.
func (in *Intake) deferFuture(b *decode.Builder, r *request) error {
	oldest, newest, tooNew := b.Dates()
	if r.Backfill || oldest > newest {
		return nil
	}
	sender := ahead.Sender{Tenant: r.Tenant, Source: r.watch.Source(), Tag: r.SenderTag}
	if sender.Tag == 0 {
		sender.Host, _, _ = net.SplitHostPort(r.Sender)
	}
	now := in.now()
	points := ahead.Request{
		Oldest: time.UnixMilli(oldest).Sub(now), Newest: time.UnixMilli(newest).Sub(now), TooNew: tooNew,
	}
	if !in.future.MustWait(sender, points, in.clock.Mono()) {
		return nil
	}
	return limits.Refuse(limits.ClockAhead, 10*time.Second,
		"its points are too far in the future, by up to %s: this node's time is %s; "+
			"check the sender's clock and the node's",
		points.Newest.Round(time.Second), now.UTC().Format(time.RFC3339))
}
