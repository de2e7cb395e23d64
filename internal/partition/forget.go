package partition

import (
	"context"
	"slices"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/partitionpb"
)

// ForgetSeries ends the activity of some series, and waits until that is applied. It needs cluster version 10.
func (r *Replica) ForgetSeries(ctx context.Context, tenant string, ids []model.SeriesID) error {
	const seriesPerEntry = 16 << 10
	for some := range slices.Chunk(ids, seriesPerEntry) {
		e := partitionpb.ForgetEntry{Tenant: tenant}
		for _, id := range some {
			e.Series = model.AppendID(e.Series, id)
		}
		entry, err := encodeEntry(kindForget, &e)
		if err != nil {
			return err
		}
		if _, err := r.proposeAndWait(ctx, entry); err != nil {
			return err
		}
	}
	return nil
}

// ForgetHistory forgets the history that was last written before a time on the partition's clock, and waits until that is
// applied. A partition has history only from cluster version 11.
func (r *Replica) ForgetHistory(ctx context.Context, before int64) error {
	entry, err := encodeEntry(kindForget, &partitionpb.ForgetEntry{Before: before, History: true})
	if err == nil {
		_, err = r.proposeAndWait(ctx, entry)
	}
	return err
}

func decodeForget(body []byte) (e *partitionpb.ForgetEntry, ids []model.SeriesID, _ error) {
	e = new(partitionpb.ForgetEntry)
	if err := codec.UnmarshalStrict(body, e); err != nil {
		return nil, nil, err
	}
	in := codec.NewReader(e.Series)
	for in.Len() > 0 && in.Err() == nil {
		ids = append(ids, model.ReadID(in))
	}
	return e, ids, in.Finish()
}

func (r *Replica) applyForget(body []byte) error {
	e, ids, err := decodeForget(body)
	switch {
	case err != nil:
	case e.Tenant != "":
		r.shard.ForgetSeries(e.Tenant, ids)
	case e.History:
		r.shard.ForgetHistory(e.Before)
	default:
		r.shard.ForgetExcept(e.Before, r.watermark.Expected())
	}
	return err
}
