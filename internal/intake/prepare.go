package intake

import (
	"context"
	"time"

	"github.com/harborlight/tidemark/internal/intake/decode"
	"github.com/harborlight/tidemark/internal/intake/forward"
	"github.com/harborlight/tidemark/internal/intake/limits"
)

// prepare does what only some senders need before their bodies are read.
func (in *Intake) prepare(ctx context.Context, r *request) error {
	if r.tenant.Needs(r.Pace) != nil && !r.Backfill {
		if err := in.allowForPace(ctx, r); err != nil {
			return err
		}
	}
	return r.readPrefix()
}

// allowForPace must precede a slow sender's first point. The settings go through the catalog, because the partitions need
// them for the very failures that no intake sees.
func (in *Intake) allowForPace(ctx context.Context, r *request) error {
	ctx, cancel := context.WithTimeout(ctx, forward.Timeout)
	defer cancel()
	t, err := in.allowFor(ctx, r.Tenant, r.Pace)
	if err != nil {
		return limits.Refuse(limits.Unavailable, time.Second,
			"this sender needs a longer lateness and retry horizon, which cannot be set just now: %v", err)
	}
	r.tenant = t
	r.exempt()
	r.noteTenant()
	return nil
}

// readPrefix learns the length and the encoding of a body that has them before itself, and not in its headers.
func (r *request) readPrefix() (err error) {
	if r.ReadPrefix == nil {
		return nil
	}
	if r.Length, r.Encoding, err = r.ReadPrefix(); err != nil {
		return err
	}
	r.noteLength()
	return decode.CheckLength(r.Length)
}
