package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/harborlight/tidemark/internal/blockstore"
	"github.com/harborlight/tidemark/internal/bucket"
	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/shard"
	"github.com/harborlight/tidemark/internal/shard/shardpb"
	"github.com/harborlight/tidemark/internal/tenant"
)

// noteBucket keeps --bucket in the data folder, where "tidemark recover" finds it.
func (p *process) noteBucket() {
	if was, err := p.dir.Bucket(); err == nil && was == p.cfg.Bucket {
		return
	}
	if err := p.dir.SaveBucket(p.cfg.Bucket); err != nil {
		p.cfg.Logger.Warn("cannot note --bucket in the data folder, so a recovery from this node may bring deleted data back; check the disk", "error", err)
	}
}

// checkBucketFit fails unless the node's bucket, if it has one, is seen to do what cluster version 9 needs for sealing.
func (n *node) checkBucketFit(ctx context.Context) error {
	if n.bucket == nil {
		return nil
	}
	return n.blocks.CheckFit(ctx)
}

// leadership is the node as a shard.Leadership.
type leadership struct {
	*node
	// claim is nil without a bucket.
	claim *blockstore.Claim
}

func (l leadership) Confirm(ctx context.Context, p model.Partition) (shard.Standing, error) {
	r, open := l.replicas.Get(p)
	if !open {
		return shard.Standing{}, shard.ErrNotOpen
	}
	// The term is read first, or it could be that of entries which come after the index.
	term := r.Status().Term
	generations, err := l.appliedGenerations(ctx, p)
	status := r.Status()
	return shard.Standing{
		Generations: generations, RecoveredAt: r.RecoveredAt(), Term: term, Index: status.Applied, Terms: status.Terms,
		Epochs: r.Epochs(), Spans: l.spansOf,
	}, err
}

func (l leadership) spansOf(id string) (spans []*shardpb.Span) {
	t, ok := l.catalog.Tenant(id)
	if !ok {
		return nil
	}
	for _, span := range t.Layout.Spans {
		spans = append(spans, &shardpb.Span{From: span.From, ShardSize: uint32(span.ShardSize), Spread: span.Spread})
	}
	return spans
}

func (l leadership) NoteLoss(ctx context.Context, p model.Partition) error {
	r, open := l.replicas.Get(p)
	if !open {
		return shard.ErrNotOpen
	}
	return r.NoteLoss(ctx, l.time.Now())
}

func (l leadership) noteGivenUp(ctx context.Context, p model.Partition, b shard.LostBlock) error {
	now := l.time.Now()
	// A To of 0 would stand for any time.
	return l.catalog.NoteGivenUp(ctx, tenant.Loss{At: now.UnixMilli(), From: b.MinT, To: max(b.MaxT, 1)}, b.Tenants)
}

func (l leadership) MayWriteHead(ctx context.Context, write blockstore.HeadWrite) error {
	if recorded := l.catalog.Bucket(); recorded != "" && !bucket.SameAddress(recorded, l.cfg.Bucket) {
		return fmt.Errorf("the cluster's bucket is %s, and this node's is %s; correct its --bucket, or if the cluster "+
			"has moved, say so with PUT /admin/bucket", recorded, l.cfg.Bucket)
	}
	if identity := l.catalog.BucketIdentity(); identity != "" {
		if err := l.blocks.CheckIdentity(ctx, identity); errors.Is(err, blockstore.ErrOtherBucket) {
			return fmt.Errorf("%w; put the original back, or if the cluster is to go on with this one, say so with PUT /admin/bucket", err)
		} else if err != nil {
			return err
		}
	}
	return l.claim.MayWriteHead(write)
}

// unlessCopy keeps a node that may be a copy from dropping expired points. That takes no cut, so the original would
// take such a head for its own, whatever retention or date the copy had.
func (l leadership) unlessCopy(confirmRetention func(context.Context) bool) func(context.Context) bool {
	return func(ctx context.Context) bool {
		mayBeCopy := l.claim != nil && !l.claim.IsOriginal()
		return !mayBeCopy && confirmRetention(ctx)
	}
}

// recordBucket gives the catalog the address and the identity of a bucket while it lacks them, once this node's works and
// another node uses it too.
func (l leadership) recordBucket(ctx context.Context, blocks *blockstore.Store) error {
	for clock.Poll(ctx, time.Second) {
		recorded := l.catalog.Bucket()
		lacksIdentity := l.catalog.BucketIdentity() == "" && !l.clusterVersion().WritesV11()
		if recorded != "" && !(lacksIdentity && bucket.SameAddress(recorded, l.cfg.Bucket)) {
			continue
		}
		if l.claim.MayWriteHead(blockstore.Continuing) != nil || blocks.ConfirmShared(ctx, 0) != nil {
			continue
		}
		change := catalog.SetBucket{URL: cmp.Or(recorded, l.cfg.Bucket), IfUnset: true}
		if lacksIdentity {
			change.Identity, _ = blocks.Identity(ctx)
		}
		if recorded == "" || change.Identity != "" {
			// The next turn tries again.
			_ = l.catalog.Apply(ctx, catalog.Change{SetBucket: &change})
		}
	}
	return nil
}
