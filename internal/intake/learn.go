package intake

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/intake/decode"
	"github.com/harborlight/tidemark/internal/intake/limits"
	"github.com/harborlight/tidemark/internal/tenant"
)

const (
	// learnTimeout is short, because an Agent sends its announcement again.
	learnTimeout = time.Second
	// refreshTimeout outlasts an election of the catalog, and leaves a request most of its time.
	refreshTimeout = 3 * time.Second
	// A node makes one change at a time for a tenant, and then pauses, so that no sender can keep the catalog busy.
	learnPause, pauseAfterFailure = 20 * time.Millisecond, 5 * time.Second
)

// A learner takes the tags that hosts announce to the catalog, so that all nodes label their series alike.
type learner struct {
	apply func(context.Context, *tenant.Tenant, tenant.LearnedLabels, int64) error
	// busy has a *lesson by tenant, until its pause is over.
	busy sync.Map
}

// A lesson is one change of the catalog.
type lesson struct {
	done chan struct{}
	err  error
}

// learn fails at once during the pause after a failure, so that an outage of the catalog does not delay each request.
func (l *learner) learn(ctx context.Context, t *tenant.Tenant, labels tenant.LearnedLabels, now func() time.Time) error {
	ctx, cancel := context.WithTimeout(ctx, learnTimeout)
	defer cancel()
	own := &lesson{done: make(chan struct{})}
	for {
		found, isBusy := l.busy.LoadOrStore(t.ID, own)
		if !isBusy {
			break
		}
		select {
		case <-found.(*lesson).done:
			if err := found.(*lesson).err; err != nil {
				return err
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	// Its failure is shared, so the change must not inherit what is left of one request's time.
	applying, cancel := context.WithTimeout(context.WithoutCancel(ctx), learnTimeout)
	defer cancel()
	if own.err = l.apply(applying, t, labels, now().UnixMilli()); own.err != nil {
		close(own.done)
		time.AfterFunc(pauseAfterFailure, func() { l.busy.Delete(t.ID) })
		return own.err
	}
	time.AfterFunc(learnPause, func() {
		l.busy.Delete(t.ID)
		close(own.done)
	})
	return nil
}

// learn stores what a request has announced. Such a request has no points.
func (in *Intake) learn(ctx context.Context, labels tenant.LearnedLabels, r *request) error {
	if in.learner.apply == nil {
		return nil
	}
	// A call follows that blocks, so the request is no part of a convoy.
	r.Task.StepAside()
	r.Task = nil
	switch err := in.learner.learn(ctx, r.tenant, labels, in.now); {
	case err == nil:
		// The answer waits, so that a point that is measured after it has the tags.
		now := in.now()
		clock.Sleep(ctx, time.UnixMilli(tenant.TagsApplyFrom(now.UnixMilli())).Sub(now)+learnPause)
		return nil
	case errors.Is(err, tenant.ErrLearnedFull):
		return decode.Invalid(fmt.Errorf("the host's tags are not stored: %w; have the Agent send them with its series, by expected_tags_duration", err))
	default:
		return limits.Refuse(limits.Unavailable, pauseAfterFailure, "the host's tags cannot be stored just now: %v", err)
	}
}

// refreshHostTags gives a request the tags that other nodes have taken, or that this one's copy of the catalog has lost in
// a crash. If the catalog is down, the points are stored by the tags that the node has.
func (in *Intake) refreshHostTags(ctx context.Context, r *request) {
	if !r.Datadog || !r.tenant.Settings.DatadogHostTags {
		return
	}
	if !in.writer.catalog.HasLease() {
		r.Task.StepAside()
		r.Task = nil
		ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
		defer cancel()
		in.writer.catalog.ConfirmPatiently(ctx)
	}
	if current, ok := in.writer.catalog.Tenant(r.Tenant); ok && current.Generation == r.tenant.Generation {
		r.tenant = new(*r.tenant)
		r.tenant.Learned = current.Learned
	}
}
