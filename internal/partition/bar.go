package partition

import (
	"context"
	"errors"

	"github.com/harborlight/tidemark/internal/shard"
)

// A deletion takes whatever precedes it in the log. One that rests on a setting, as a retention rule's does, must take nothing
// that was written after that setting had changed, however long the deletion was held up. So the leader first bars the writes
// that it could take, then checks the setting, and then proposes it in the same term. Every write ahead of it in the log is
// then older than the check.

var errLeaderChanged = errors.New("the partition has had an election since the deletion was checked")

// A bar keeps a tenant's points up to some time from being proposed, until lifted is closed.
type bar struct {
	tenant string
	maxT   int64
	lifted chan struct{}
}

// Barred returns nil if a write whose oldest point is at minT may be proposed now, and otherwise a channel that is closed when
// it is worth asking again. It must be called in the order of Deletions, together with the proposal.
func (r *Replica) Barred(tenant string, minT int64) <-chan struct{} {
	if b := r.bar.Load(); b != nil && minT <= b.maxT && b.tenant == tenant {
		return b.lifted
	}
	return nil
}

// barWrites needs the token of r.deleting. It returns the admission for the deletion's entries.
func (r *Replica) barWrites(d *shard.Deletion) admission {
	term := r.term()
	// Once this has had its turn, so has each write that saw no bar.
	r.deletions.TryFollow(context.Background(), func() { r.bar.Store(&bar{d.Tenant, d.MaxT, make(chan struct{})}) })
	return func(ctx context.Context, propose func()) error {
		var stale error
		err := r.deletions.Follow(ctx, func() {
			if r.term() != term {
				stale = errLeaderChanged
				return
			}
			propose()
		})
		return errors.Join(err, stale)
	}
}

// liftBar comes once the deletion is applied, or has failed.
func (r *Replica) liftBar() { close(r.bar.Swap(nil).lifted) }

// followUnbarred is the Follow of Deletions for a write whose oldest point is at minT.
func (r *Replica) followUnbarred(ctx context.Context, tenant string, minT int64, propose func()) error {
	for {
		var lifted <-chan struct{}
		err := r.deletions.Follow(ctx, func() {
			if lifted = r.Barred(tenant, minT); lifted == nil {
				propose()
			}
		})
		if lifted == nil {
			return err
		}
		select {
		case <-lifted:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
