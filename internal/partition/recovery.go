package partition

import (
	"context"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/partition/partitionpb"
)

// RecoveryEntry returns the entry by which a log records that it goes on from one replica, or from nothing, and so
// may lack what was acknowledged up to a time.
func RecoveryEntry(at int64) ([]byte, error) {
	return encodeEntry(kindRecovery, &partitionpb.RecoveryEntry{At: at})
}

// RecoveredAt returns the time of the latest recovery, or 0 if there was none.
func (r *Replica) RecoveredAt() int64 { return r.recoveredAt.Load() }

// SaveList is shard.Shard.SaveList. Points that are sealed after a recovery may have holes, so they reach the bucket together with its time.
func (r *Replica) SaveList(ctx context.Context, generations map[string]uint64) error {
	return r.shard.SaveRecoveredList(ctx, generations, r.RecoveredAt())
}

func (r *Replica) applyRecovery(body []byte) error {
	var e partitionpb.RecoveryEntry
	if err := codec.UnmarshalStrict(body, &e); err != nil {
		return err
	}
	r.recoveredAt.Store(max(r.RecoveredAt(), e.At, r.watermark.Clock()))
	return nil
}
