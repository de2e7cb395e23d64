package intake

import (
	"context"
	"errors"
	"time"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/heartbeat"
	"github.com/harborlight/tidemark/internal/intake/decode"
	"github.com/harborlight/tidemark/internal/intake/limits"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/scheduler"
	"github.com/harborlight/tidemark/internal/watermark"
)

// This file has all of the intake's calls to the heartbeat sender, in the order in which a request makes them. The
// heartbeat sender holds the tenant's watermark for a live request, and keeps the time by which points are judged.

// A watch is a request's registration with the heartbeat sender. It is the zero value for backfill.
type watch = heartbeat.Request

// begin registers a live request of a known tenant.
func (in *Intake) begin(r *request) {
	if !r.Backfill {
		r.watch = in.heartbeats.Begin(r.tenant, r.Sender)
		r.watch.Headers(r.SenderTag, r.Length)
		r.watch.From(r.Addressing)
	}
}

// beginUnidentified registers a live request whose tenant has yet to be created.
func (in *Intake) beginUnidentified(r *request) {
	if !r.Backfill {
		r.watch = in.heartbeats.BeginUnidentified(r.Tenant, r.Sender)
		r.watch.Headers(r.SenderTag, r.Length)
		r.watch.From(r.Addressing)
	}
}

// source returns what the request's series are to remember of where it came from.
func (r *request) source() uint32 {
	source := r.watch.Source()
	if source != 0 && r.MayDrop {
		source |= model.SourceMayDrop
	}
	return source
}

// noteTenant follows beginUnidentified once r.tenant is set.
func (r *request) noteTenant() { r.watch.Identify(r.tenant) }

// reportWithoutTenant ends a request whose tenant could not be created.
func (r *request) reportWithoutTenant(refusal *limits.Refusal) {
	r.watch.Refused(refusal.Reason, refusal.Detail)
}

// noteLength follows a change of r.Length.
func (r *request) noteLength() { r.watch.Headers(r.SenderTag, r.Length) }

// noteBody says how a whole body began.
func (r *request) noteBody(body *decode.Body) {
	r.watch.Received(heartbeat.PrefixOf(body.Bytes(), r.Length), false)
}

// noteInterruptedBody says which bytes and points an interrupted request began with.
func (in *Intake) noteInterruptedBody(a *bodyBuffer, r *request) {
	start := heartbeat.PrefixOf(a.body.Bytes(), r.Length)
	r.watch.Received(start, !decode.NamesTarget(start, r.Encoding, a.reserve))
	var prefix decode.Builder
	if prefix.DecodePrefix(r.Decoder, &a.body, r.Encoding, in.rulesFor(r, a.reserve)) {
		// The points that did not arrive may be older than those that did.
		r.watch.Covers(prefix.Series, prefix.Oldest-r.tenant.Settings.Lateness().Milliseconds(), prefix.Newest)
	}
}

// noteAdmission says whether the scheduler has made the request wait for its tenant's surge.
func (r *request) noteAdmission(permit scheduler.Permit) {
	if permit.HeldBack() {
		r.watch.HeldBack(permit.WaitedLong())
	}
}

// now is the intake's time.
func (in *Intake) now() time.Time { return in.heartbeats.Now() }

// ago is the latest time that is surely so old.
func (in *Intake) ago(age time.Duration) int64 { return in.heartbeats.Ago(age) }

// checkTime returns why a request must be sent again, if the intake's time has rejected or dated any of its points and is
// in doubt. Senders keep neither what is rejected nor what is acknowledged.
func (in *Intake) checkTime(b *decode.Builder, r *request) error {
	if b.Undated() {
		r.watch.Undated()
		if err := in.heartbeats.CheckDating(); err != nil {
			return err
		}
	}
	if tooOld, tooNew := b.OutOfBounds(); tooOld || tooNew {
		if len(b.Series) > 0 {
			r.watch.Vouches(b.Newest)
		}
		if b.Future() != 0 {
			in.heartbeats.NoteSenderAhead()
		}
		return in.heartbeats.CheckRejection(tooNew)
	}
	return nil
}

// notePoints says which series and times the request is about to store.
func (r *request) notePoints(b *decode.Builder) { r.watch.Covers(b.Series, b.Oldest, b.Newest) }

// awaitHeartbeats must precede each attempt to store the request's points.
func (r *request) awaitHeartbeats(ctx context.Context) error { return r.watch.Await(ctx) }

// noteLeftOut names the series that a limit has kept out of the request.
func (r *request) noteLeftOut(series watermark.Patterns) { r.watch.LeavesOut(series) }

// beginAgain registers a request whose tenant has been resharded. The old registration ends only afterwards, so that
// the request holds the watermark throughout.
func (in *Intake) beginAgain(r *request, b *decode.Builder) {
	old := r.watch
	in.begin(r)
	r.notePoints(b)
	old.Superseded()
}

// report says how a request ended, and returns the error for the client. A request that will be sent again is
// reported as refused, which holds the watermark for its retry.
func (r *request) report(ctx context.Context, err error) error {
	if r.Pace.NewestFirst {
		r.watch.NewestFirst()
	}
	refusal, refused := errors.AsType[*limits.Refusal](err)
	switch {
	case ctx.Err() != nil || errors.Is(err, decode.ErrInterrupted):
		refusal = limits.Refuse(limits.Unavailable, time.Second, "the sender went away before it had an answer")
		r.watch.Abandoned(refusal.Reason, refusal.Detail)
	case err == nil:
		r.watch.Accepted()
		r.followAnswer(ctx)
		return nil
	case !refused || refusal.Final:
		r.watch.Rejected()
		r.followAnswer(ctx)
		return err
	case refusal.Reason == limits.Uncompared:
		r.watch.Failed(refusal.Reason, refusal.Detail)
	default:
		r.watch.Refused(refusal.Reason, refusal.Detail)
	}
	// The watermark waits for a retry only as long as the tenant's retry horizon, so the sender must be back well
	// within it.
	capped := *refusal
	capped.RetryAfter = min(capped.RetryAfter, r.tenant.Settings.RetryHorizon()/3)
	return &capped
}

// followAnswer is for a request that will not be sent again, provided that its sender gets the answer.
func (r *request) followAnswer(ctx context.Context) {
	if r.IfAnswerIsLost != nil && !r.Backfill {
		r.IfAnswerIsLost(ctx, r.watch.AnswerLost)
	}
}

// reportLate keeps back a refusal that has been reported. It reports it again after the delay, because the time in
// which the sender may retry starts only when it has the answer.
func (r *request) reportLate(ctx context.Context, err error, delay time.Duration) error {
	r.watch.Again()
	clock.Sleep(ctx, delay)
	return r.report(ctx, err)
}
