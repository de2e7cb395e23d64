package partition

import (
	"context"

	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/tenant"
)

// An orderKey names the changes that could undo one another: those of one tenant, with one kind of entry.
type orderKey struct {
	tenant string
	kind   byte
}

func (r *Replica) order(tenant string, kind byte) *rpc.Order {
	key := orderKey{tenant, kind}
	found, ok := r.orders.Load(key)
	if !ok {
		found, _ = r.orders.LoadOrStore(key, rpc.NewOrder(r.term))
	}
	return found.(*rpc.Order)
}

func (r *Replica) term() uint64 { return r.Status().Term }

// Deletions returns the Order whose changes are the partition's deletions. Whatever stores points or exemplars for a
// caller must follow it, or a late copy could bring deleted ones back.
func (r *Replica) Deletions() *rpc.Order { return r.deletions }

// An admission is the Change or the Follow of an rpc.Order.
type admission func(ctx context.Context, propose func()) error

// proposeInOrder is proposeAndWait for an entry that a call has brought, which may be late.
func (r *Replica) proposeInOrder(ctx context.Context, admit admission, entry []byte) (any, error) {
	done, err := r.beginInOrder(ctx, admit, entry)
	if err != nil {
		return nil, err
	}
	return done.await(ctx)
}

func (r *Replica) beginInOrder(ctx context.Context, admit admission, entry []byte) (proposal, error) {
	if err := r.leads(); err != nil {
		return nil, err
	}
	if err := r.check(entry); err != nil {
		return nil, err
	}
	done := newProposal()
	return done, admit(ctx, func() { r.proposeFor(tenant.CallerOf(ctx), entry, done.end) })
}

// proposeFor proposes an entry unless it would follow the deletion of its caller's tenant in the log. A leader has
// applied the deletions of those before it, and notes its own before it proposes them.
func (r *Replica) proposeFor(caller *tenant.Caller, entry []byte, done func(result any, err error)) {
	r.knownDeletions.mu.RLock()
	defer r.knownDeletions.mu.RUnlock()
	if err := r.leads(); err != nil {
		done(nil, err)
	} else if caller != nil && r.knownDeletions.versions[caller.Tenant] > caller.Generation {
		done(nil, tenant.ErrDeleted)
	} else if caller != nil && caller.Epoch != nil && *caller.Epoch < r.LeastEpoch(caller.Tenant) {
		done(nil, tenant.ErrSuperseded)
	} else {
		r.proposeChecked(entry, done)
	}
}

// leads returns an error unless the replica leads, and so has applied all that earlier leaders committed.
func (r *Replica) leads() error {
	if status := r.Status(); !status.Leading {
		return &multiraft.NotLeader{Leader: status.Leader}
	}
	return nil
}

// ProposeRelease proposes a watermark entry that releases a tenant, unless the call that brought it has been given up.
// done is as for multiraft.Host.Propose.
func (r *Replica) ProposeRelease(ctx context.Context, tenant string, entry []byte, done func(result any, err error)) {
	if err := r.order(tenant, kindWatermark).Change(ctx, func() { r.ProposeWatermark(entry, done) }); err != nil {
		done(nil, err)
	}
}

// A proposal gets the outcome of one entry.
type proposal chan outcome

type outcome struct {
	result any
	err    error
}

func newProposal() proposal { return make(proposal, 1) }

func (p proposal) end(result any, err error) { p <- outcome{result, err} }

func (p proposal) await(ctx context.Context) (any, error) {
	select {
	case o := <-p:
		return o.result, o.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
