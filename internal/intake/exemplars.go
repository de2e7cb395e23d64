package intake

import (
	"context"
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
	stored, err := in.exemplars.Store(rpc.WhenAsked(storing, review), r.tenant, b.Exemplars)
	if err != nil {
		return 0, limits.Refuse(limits.Unavailable, time.Second, "the request's exemplars could not be stored in partition %d; send it again: %v", r.tenant.Layout.First(), err)
	}
	return stored, nil
}
