package intake

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/harborlight/tidemark/internal/intake/decode"
	"github.com/harborlight/tidemark/internal/intake/forward"
	"github.com/harborlight/tidemark/internal/intake/limits"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/tenant"
)

// ExemplarStore takes the exemplars that requests carry.
type ExemplarStore interface {
	// Store stores those that the tenant keeps and counts them, or fails by the end of ctx. It keeps nothing of its argument.
	Store(ctx context.Context, t *tenant.Tenant, all []model.Exemplar) (int, error)
}

// storeWithExemplars calls storePoints, and stores the request's exemplars unless that fails.
//
// The exemplars go second, so that a request which is refused at once stores none. But they wait only while that leaves
// them as much time as points get. From then on they go beside the points, since there may not be time for two commits in a row.
func (in *Intake) storeWithExemplars(ctx context.Context, b *decode.Builder, r *request, storePoints func() error) (stored int, _ error) {
	if len(b.Exemplars) == 0 {
		return 0, storePoints()
	}
	return in.storeBoth(ctx, b, r, storePoints)
}

// storeBoth is a function of its own, since what its closures share is allocated as soon as it is called.
func (in *Intake) storeBoth(ctx context.Context, b *decode.Builder, r *request, storePoints func() error) (stored int, _ error) {
	// Calls follow that block, so the request is no part of a convoy.
	r.Task.StepAside()
	r.Task = nil
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// Storing the points changes the request if its tenant is resharded.
	copied := *r
	var refusal error
	finished := make(chan struct{})
	store := func() {
		defer close(finished)
		bug := in.guard.Contain("write", copied.Tenant, func() error {
			stored, refusal = in.storeExemplars(ctx, b, &copied)
			return nil
		})
		if bug != nil {
			refusal = limits.Refuse(limits.Unavailable, time.Second, "%v", bug)
		}
	}
	beside := time.AfterFunc(r.deadline-in.clock.Mono()-forward.Timeout, store)
	err := storePoints()
	if err != nil {
		cancel()
	}
	switch {
	case !beside.Stop():
		<-finished
	case err == nil:
		store()
	}
	return stored, cmp.Or(err, refusal)
}

// checkSettingsOfExemplars is for a request without points, which would otherwise reach no leader that checks by which settings
// it was read. It sends one an empty batch.
func (in *Intake) checkSettingsOfExemplars(ctx context.Context, b *decode.Builder, r *request) error {
	if len(b.Exemplars) == 0 || r.Backfill {
		return nil
	}
	r.Task.StepAside()
	ctx, cancel := context.WithTimeout(ctx, min(forward.Timeout, r.deadline-in.clock.Mono()))
	defer cancel()
	empty := new(write)
	empty.add(model.Series{}, r.tenant.Layout.First())
	if err := in.writer.writeIDs(ctx, r.tenant, forward.Live, empty); !errors.Is(err, errStale) {
		return err
	}
	return nil // The stamp is checked before the layout.
}

// storeExemplars returns a refusal if they cannot be stored in time, since no sender repeats what has been acknowledged.
func (in *Intake) storeExemplars(ctx context.Context, b *decode.Builder, r *request) (stored int, _ error) {
	if len(b.Exemplars) == 0 {
		return 0, nil
	}
	storing, cancel := context.WithTimeout(ctx, min(forward.Timeout, r.deadline-in.clock.Mono()))
	// A sender that has hung up may have deleted the series since, so no call may be sent or confirmed for it.
	// The lock keeps a late question from looking at the connection once that has gone on to its next request.
	var asked sync.Mutex
	defer func() {
		asked.Lock()
		defer asked.Unlock()
		cancel()
	}()
	review := func() {
		asked.Lock()
		defer asked.Unlock()
		if r.CancelIfGone != nil && storing.Err() == nil {
			r.CancelIfGone(ctx)
		}
	}
	calling := rpc.WithBeginning(rpc.WhenAsked(storing, review), time.Now().Add(r.reached-in.clock.Mono()))
	stored, err := in.exemplars.Store(calling, r.tenant, b.Exemplars)
	if err != nil {
		return 0, limits.Refuse(limits.Unavailable, time.Second, "the request's exemplars could not be stored in partition %d; send it again: %v", r.tenant.Layout.First(), err)
	}
	return stored, nil
}
