package intake

import (
	"context"
	"errors"
	"sync"
	"time"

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

// A learner takes what Datadog's requests show of their tags to the catalog.
type learner struct {
	// busy has a *lesson by tenant, until its pause is over.
	busy sync.Map
	// full has the tenants that have just had no room for a host's stamps.
	full sync.Map
}

// isFull spares the catalog a change for each flush of each host that will not fit.
func (l *learner) isFull(t *tenant.Tenant) bool {
	_, isFull := l.full.Load(t.ID)
	return isFull
}

// A lesson is one change of the catalog.
type lesson struct {
	done chan struct{}
	err  error
}

// learn fails at once during the pause after a failure, so that an outage of the catalog does not delay each request.
func (l *learner) learn(ctx context.Context, t *tenant.Tenant, change func(context.Context) error) error {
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
	err := change(applying)
	if errors.Is(err, tenant.ErrLearnedFull) {
		l.full.Store(t.ID, true)
		time.AfterFunc(pauseAfterFailure, func() { l.full.Delete(t.ID) })
	} else if err != nil && !errors.Is(err, tenant.ErrTooManyTagKeys) { // A full table says nothing of other requests' changes.
		own.err = err
		close(own.done)
		time.AfterFunc(pauseAfterFailure, func() { l.busy.Delete(t.ID) })
		return own.err
	}
	time.AfterFunc(learnPause, func() {
		l.busy.Delete(t.ID)
		close(own.done)
	})
	return err
}

// refreshHostTags gives a request the stamps that other nodes have taken, or that this one's copy of the catalog has lost in
// a crash. If the catalog is down, the points are stored by the tags that the node has, once checkStamps agrees.
func (in *Intake) refreshHostTags(ctx context.Context, r *request) {
	if !r.Datadog || !r.tenant.Settings.DatadogHostTags {
		return
	}
	if !in.writer.catalog.HasLease() {
		r.Task.StepAside()
		r.Task = nil
		ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
		defer cancel()
		r.unconfirmed = !in.writer.catalog.ConfirmPatiently(ctx)
	}
	if current, ok := in.writer.catalog.Tenant(r.Tenant); ok && current.Generation == r.tenant.Generation {
		r.tenant = new(*r.tenant)
		r.tenant.Learned, r.tenant.TagKeys = current.Learned, current.TagKeys
	}
}
