package intake

import (
	"context"
	"errors"
	"time"

	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/intake/decode"
	"github.com/harborlight/tidemark/internal/intake/forward"
	"github.com/harborlight/tidemark/internal/intake/limits"
	"github.com/harborlight/tidemark/internal/scheduler"
	"github.com/harborlight/tidemark/internal/tenant"
)

// findTenant sets r.tenant, and creates the tenant if it is new. Creating it waits for the catalog, so the request is
// registered with the heartbeat sender first; otherwise the watermark could pass its points meanwhile.
func (in *Intake) findTenant(ctx context.Context, r *request) (err error) {
	var known bool
	r.tenant, known = in.writer.catalog.Tenant(r.Tenant)
	if known {
		// Many maps are keyed by the name. With one copy of it, a lookup need not fetch the key's bytes to compare them.
		r.tenant.Prefetch()
		r.Tenant = r.tenant.ID
		in.begin(r)
		r.seen(ctx)
		return nil
	}
	in.beginUnidentified(r)
	r.seen(ctx)
	ctx, cancel := context.WithTimeout(ctx, forward.Timeout)
	defer cancel()
	r.tenant, err = in.writer.catalog.EnsureTenant(ctx, r.Tenant)
	if err == nil {
		r.noteTenant()
		return nil
	}
	if errors.Is(err, catalog.ErrTooManyTenants) {
		refusal := limits.Refuse(limits.Memory, 10*time.Second, "tenant %s is new, and %v", r.Tenant, err)
		// To the heartbeats it is a limit. Or else a flood of names would pass for most tenants, and hold everybody's alerts.
		r.watch.Refused("max_tenants", refusal.Detail)
		return refusal
	}
	refusal := limits.Refuse(limits.Unavailable, time.Second,
		"tenant %s is new, and cannot be created just now: %v", r.Tenant, err)
	r.reportWithoutTenant(refusal)
	return refusal
}

// exempt takes the tenant's limits off a restore's request.
func (r *request) exempt() {
	if r.Verbatim {
		r.tenant = r.tenant.WithoutWriteLimits()
	} else if r.RuleOutput {
		r.tenant = r.tenant.ForRuleOutput()
	}
}

func (r *request) seen(ctx context.Context) {
	if r.Seen != nil {
		r.Seen(ctx)
	}
}

// refuseUnread returns the refusal of a request whose body is not worth reading, or nil.
func (in *Intake) refuseUnread(r *request) *limits.Refusal {
	if r.tenant.Region.Standby {
		return limits.Refuse(limits.Unavailable, time.Second, "%v", tenant.StandbyError(r.Tenant))
	}
	if refusal := in.limiter.Exhausted(r.tenant, r.Backfill); refusal != nil {
		return refusal
	}
	if in.scheduler.Writes().Overloaded(scheduler.Flow{Tenant: r.Tenant, Background: r.Backfill}) {
		return in.overloaded(r)
	}
	if !r.Backfill {
		return nil
	}
	if err := in.memory.MayBackfill(); err != nil {
		return limits.Refuse(limits.Memory, 10*time.Second, "%v", err)
	}
	return nil
}

func (in *Intake) overloaded(r *request) *limits.Refusal {
	held, waiting := in.scheduler.Writes().Load()
	return limits.Refuse(limits.Overload, 5*time.Second, "this node is taking all the writes that it can from tenant %s: it has %d KiB under way and %d requests waiting",
		r.Tenant, held>>10, waiting)
}

// admit reads a request's body into a, and waits for the request's turn. If it returns a job, even with an error, the
// caller must release it.
func (in *Intake) admit(ctx context.Context, a *bodyBuffer, r *request) (*job, error) {
	if err := in.readBody(ctx, a, r); err != nil {
		return nil, err
	}
	expected := a.body.Expected(r.Encoding)
	estimate := min(requestOverhead+3*expected, int(in.memory.Writes.MostNow()))
	r.queued = in.clock.Mono()
	var age time.Duration
	if r.Age != nil {
		age = r.Age(ctx)
	}
	r.reached, r.deadline = min(r.reached, r.queued-age), r.queued+timeLeft(age)
	ctx, cancel := in.boundQueueing(ctx, r)
	defer cancel()
	permit, err := in.scheduler.AdmitWrite(ctx, r.tenant.Writer(r.Backfill), estimate)
	if err != nil {
		return nil, in.overloaded(r)
	}
	// Its sender has had time to give up, and will send it again.
	if permit.WaitedLong() && r.CancelIfGone != nil {
		if r.CancelIfGone(ctx); ctx.Err() != nil {
			permit.Release()
			return nil, in.overloaded(r)
		}
	}
	r.noteAdmission(permit)
	j := in.jobs.get(expected)
	j.prefetch()
	j.permit = permit
	j.open(in.memory.Writes, r)
	// Other requests may have used up the tenant's rate while this one waited.
	if refusal := in.limiter.Exhausted(r.tenant, r.Backfill); refusal != nil {
		return j, refusal
	}
	return j, j.grow(estimate)
}

// readBody comes before the request is scheduled, and uses a pool of its own. Reading takes as long as the client
// likes, and must not use up what other requests need for decoding.
func (in *Intake) readBody(ctx context.Context, a *bodyBuffer, r *request) error {
	// The buffer was picked by the length that the sender announced, and is held for as long as the sender likes.
	if a.grow(max(a.body.Size(), initialBodyBytes)) != nil {
		a.body = decode.Body{}
	}
	if err := a.grow(initialBodyBytes); err != nil {
		return err
	}
	if err := a.body.Receive(r.Body, a.reserve); err != nil {
		if errors.Is(err, decode.ErrInterrupted) && !r.Backfill {
			in.noteInterruptedBody(a, r)
		}
		return err
	}
	r.noteBody(&a.body)
	if r.BodyRead != nil {
		r.BodyRead(ctx)
	}
	return nil
}

// timeLeft is what a request whose body has just been read has left of answerWithin. If that has run out, as after a pause
// of the node, a prompt answer is no longer to be had. A sender that still waits is a patient one, and its time starts afresh.
func timeLeft(age time.Duration) time.Duration {
	if age < answerWithin {
		return answerWithin - age
	}
	return answerWithin
}

// boundQueueing ends a wait for the scheduler at the request's deadline, if the scheduler would not give up sooner.
func (in *Intake) boundQueueing(ctx context.Context, r *request) (context.Context, context.CancelFunc) {
	if r.deadline-r.queued >= scheduler.MaxWriteWait {
		return ctx, func() {}
	}
	return context.WithTimeout(ctx, r.deadline-in.clock.Mono())
}

func (in *Intake) release(j *job) {
	j.builder.Close()
	in.returnWorkspace(j)
	j.close()
	j.permit.Release()
	if !j.stillInUse {
		in.jobs.put(j, j.largest)
	}
}
