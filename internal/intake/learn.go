package intake

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/harborlight/tidemark/internal/intake/decode"
	"github.com/harborlight/tidemark/internal/intake/limits"
	"github.com/harborlight/tidemark/internal/tenant"
)

const (
	// learnTimeout is short, because a request with points is stored without its new labels rather than late.
	learnTimeout = time.Second
	// A node makes one change at a time for a tenant, and then pauses, so that no sender can keep the catalog busy.
	learnPause, pauseAfterFailure = 20 * time.Millisecond, 5 * time.Second
)

// A learner takes what requests have shown of their senders to the catalog, so that all nodes label them alike.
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
func (l *learner) learn(ctx context.Context, t *tenant.Tenant, labels tenant.LearnedLabels, now int64) error {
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
	if own.err = l.apply(applying, t, labels, now); own.err != nil {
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

// learnAndDecodeAgain gives a request the labels that it has shown to be needed. If those cannot be noted, its points
// keep the labels that they have. Only a request that has nothing but such labels is refused.
func (in *Intake) learnAndDecodeAgain(ctx context.Context, body *decode.Body, j *job, r *request) error {
	if in.learner.apply == nil || in.version().WritesV9() {
		return nil
	}
	// A call follows that blocks, so the request is no part of a convoy.
	r.Task.StepAside()
	r.Task = nil
	switch err := in.learner.learn(ctx, r.tenant, j.builder.ToLearn, in.now().UnixMilli()); {
	case err == nil:
	case !r.OnlyLabels:
		return nil
	case errors.Is(err, tenant.ErrLearnedFull):
		return fmt.Errorf("the host's tags are not stored: %w; have the Agent send them with its series, by expected_tags_duration", err)
	default:
		return limits.Refuse(limits.Unavailable, pauseAfterFailure, "the host's tags cannot be stored just now: %v", err)
	}
	current, ok := in.writer.catalog.Tenant(r.Tenant)
	if !ok || current.Generation != r.tenant.Generation {
		return nil
	}
	taught := *r.tenant
	taught.Learned = current.Learned
	r.tenant, r.queued = &taught, in.clock.Mono()
	return in.decode(ctx, body, j, r)
}
