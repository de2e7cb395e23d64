package intake

import (
	"context"
	"net"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/harborlight/tidemark/internal/intake/ahead"
	"github.com/harborlight/tidemark/internal/intake/decode"
	"github.com/harborlight/tidemark/internal/intake/limits"
	"github.com/harborlight/tidemark/internal/rpc"
)

const (
	// methodDate asks an intake for its ahead.Testimony, by a clock that shows 0 as it answers.
	methodDate rpc.Method = "intake.date"
	// An intake that has not answered within dateTimeout has no say. The answers are used for dateLasts.
	dateTimeout, dateLasts = 500 * time.Millisecond, 2 * time.Second
)

// deferFuture returns a refusal that asks for a retry, if a live request has points from the future, and it may be the
// cluster's date that is wrong. Otherwise such points are invalid.
func (in *Intake) deferFuture(b *decode.Builder, r *request) error {
	if r.Backfill {
		return nil
	}
	now, mono := in.now(), in.clock.Mono()
	if b.IsDated() {
		oldest, newest := time.UnixMilli(b.Oldest).Sub(now), time.UnixMilli(b.Newest).Sub(now)
		in.date.judge.Witness(oldest, newest, mono)
		in.date.judge.CountFor(r.queue(), oldest, newest, mono)
	}
	if b.Future() == 0 {
		return nil
	}
	others := in.date.askOthers()
	isShared := in.date.judge.CountAgainst(r.queue(), time.UnixMilli(b.Future()).Sub(now), others, in.clock.Mono())
	if !in.date.judge.MustWait(others, in.clock.Mono()) && !isShared {
		return nil
	}
	return limits.Refuse(limits.ClockAhead, 10*time.Second,
		"its points are too far in the future, by up to %s, and other senders do not confirm this node's time of %s; "+
			"check the sender's clock and the node's",
		time.UnixMilli(b.Future()).Sub(now).Round(time.Second), now.UTC().Format(time.RFC3339))
}

// queue tells senders apart by their address. Their series or tenants would not do, since a relay has many in one queue.
func (r *request) queue() ahead.Sender {
	address := r.Sender
	if host, _, err := net.SplitHostPort(address); err == nil {
		address = host
	}
	return ahead.Sender(xxh3.HashString(address))
}

// dateWitnesses shares what senders say of the date among the intakes, since a load balancer may give each only a part
// of a backlog.
type dateWitnesses struct {
	cfg   *Config
	judge ahead.Judge

	mu      sync.Mutex // held while the others are asked
	others  ahead.Testimony
	expires time.Duration
}

func newDateWitnesses(cfg *Config) *dateWitnesses {
	d := &dateWitnesses{cfg: cfg}
	rpc.HandleJSON(cfg.Network, methodDate, func(context.Context, rpc.NodeID, struct{}) (ahead.Testimony, error) {
		return d.judge.Testimony().Shift(-cfg.Clock.Mono()), nil
	})
	return d
}

// askOthers returns the joint testimony of the other intakes. Requests share the answer, so none of them can cancel it.
func (d *dateWitnesses) askOthers() ahead.Testimony {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.cfg.Clock.Mono() < d.expires {
		return d.others
	}
	ctx, cancel := context.WithTimeout(context.Background(), dateTimeout)
	defer cancel()
	intakes := d.cfg.Intakes()
	answers := make([]ahead.Testimony, len(intakes))
	var calls sync.WaitGroup
	for i, id := range intakes {
		if id != d.cfg.Network.Self() && d.cfg.Network.Reachable(id) {
			calls.Go(func() {
				if seen, err := rpc.CallJSON[ahead.Testimony](ctx, d.cfg.Network, id, rpc.Control, methodDate, struct{}{}); err == nil {
					answers[i] = seen.Shift(d.cfg.Clock.Mono())
				}
			})
		}
	}
	calls.Wait()
	d.others, d.expires = ahead.Testimony{}, d.cfg.Clock.Mono()+dateLasts
	for _, seen := range answers {
		d.others = d.others.Join(seen)
	}
	return d.others
}
