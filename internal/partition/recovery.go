package partition

import (
	"context"
	"errors"
	"time"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/partition/partitionpb"
	"github.com/harborlight/tidemark/internal/shard"
)

const sealPoll = 250 * time.Millisecond

// RecoveryEntry returns the entry by which a log records that it goes on from one replica, or from nothing, and so
// may lack what was acknowledged up to a time.
func RecoveryEntry(at int64) ([]byte, error) {
	return encodeEntry(kindRecovery, &partitionpb.RecoveryEntry{At: at})
}

// NewLifeEntry is RecoveryEntry from cluster version 9. The log also goes on from the partition's head in the bucket,
// unless that is nil. The deletions are the entries of those that the log has missed and that the head knows of.
func NewLifeEntry(at int64, head *shard.SavedList, deletions [][]byte) ([]byte, error) {
	// A partition that is reset has forgotten its life, so lives go by the time.
	e := &partitionpb.RecoveryEntry{At: at, Life: uint64(at), Deletions: deletions}
	if head != nil {
		e.Life, e.Head = max(e.Life, head.Life+1), head.State
		e.FollowsEmptyList = head.FollowsEmptyList
	}
	return encodeEntry(kindRecovery, e)
}

// NoteLoss logs a RecoveryEntry, for a leader which has found that the log has gone back.
func (r *Replica) NoteLoss(ctx context.Context, at time.Time) error {
	entry, err := RecoveryEntry(at.UnixMilli())
	if err == nil {
		_, err = r.proposeAndWait(ctx, entry)
	}
	return err
}

// RecoveredAt returns the time of the latest recovery, or 0 if there was none.
func (r *Replica) RecoveredAt() int64 { return r.recoveredAt.Load() }

// SaveHead is shard.Shard.SaveHead.
func (r *Replica) SaveHead(ctx context.Context) error { return r.shard.SaveHead(ctx, r.ProposeBlocks) }

func (r *Replica) beginLife(e *partitionpb.RecoveryEntry) (err error) {
	var head *shard.SavedList
	if e.Head != nil {
		head = new(shard.SavedList)
		if *head, err = shard.DecodeSavedList(e.Head); err != nil {
			return err
		}
		head.FollowsEmptyList = e.FollowsEmptyList
	}
	r.shard.Recover(e.Life, head, func() {
		for _, deletion := range e.Deletions {
			_, failure := r.Apply(0, deletion)
			err = errors.Join(err, failure)
		}
	})
	return err
}

func (r *Replica) applyRecovery(body []byte) error {
	var e partitionpb.RecoveryEntry
	if err := codec.UnmarshalStrict(body, &e); err != nil {
		return err
	}
	if e.Life != 0 {
		if err := r.beginLife(&e); err != nil {
			return err
		}
	}
	r.recoveredAt.Store(max(r.RecoveredAt(), e.At, r.watermark.Clock()))
	return nil
}

// Seal returns once all the points that the replica has applied are in blocks. It is for the leader.
func (r *Replica) Seal(ctx context.Context) error {
	for period := r.shard.LastPeriodWithPoints(); !r.shard.HasSealed(period); {
		r.ProposeCut(period)
		if !clock.Sleep(ctx, sealPoll) {
			return errors.New("its latest points have yet to be sealed into the bucket")
		}
	}
	return nil
}
