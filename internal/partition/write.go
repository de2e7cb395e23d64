package partition

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/partition/batch"
	"github.com/harborlight/tidemark/internal/shard"
)

// A BatchError says that one parcel of a write was not stored in full.
type BatchError struct {
	// Batch is its position in the write.
	Batch int
	// Stale says that it assumed an old width, and that none of it was stored.
	Stale bool
	// Unknown lists its series that came without labels and are not known. The others were stored.
	Unknown []int
}

// ProposeWrite proposes one entry that holds the given parcels, which came through
// the intake via. If done gets no error, each parcel without a BatchError is durable.
// The caller must have decoded each parcel: one that is malformed halts every replica.
func (r *Replica) ProposeWrite(via uint32, batches [][]byte, done func([]BatchError, error)) {
	capacity := 4
	for _, p := range batches {
		capacity += binary.MaxVarintLen32 + len(p)
	}
	entry := binary.LittleEndian.AppendUint32(newEntry(kindWrite, capacity), via)
	for _, p := range batches {
		entry = codec.AppendBytes(entry, p)
	}
	r.propose(entry, func(result any, err error) { done(resultOf[[]BatchError](result, err)) })
}

// resultOf takes what Apply returned for a proposal. Without that, nothing is known of it.
func resultOf[T any](result any, err error) (T, error) {
	value, applied := result.(T)
	if err != nil || applied {
		return value, err
	}
	return value, multiraft.ErrUnknownOutcome
}

// firstSeriesIDs fills ids with the first series of each parcel. The others mostly lie beside it.
func firstSeriesIDs(ids []model.SeriesID, batches [][]byte) []model.SeriesID {
	for _, data := range batches[:min(len(batches), cap(ids))] {
		if id, ok := batch.First(data); ok {
			ids = append(ids, id)
		}
	}
	return ids
}

// Warm makes it quicker to ask the shard which series of these parcels it knows.
func (r *Replica) Warm(batches [][]byte) {
	r.shard.PrefetchUnknown(firstSeriesIDs(make([]model.SeriesID, 0, shard.PrefetchBatch), batches))
}

func (r *Replica) applyWrite(in *codec.Reader) (failed []BatchError, err error) {
	p := r.set.batchPool.Get().(*batch.Batch)
	defer r.set.batchPool.Put(p)
	from := shard.Origin{Via: in.Uint32(), At: r.watermark.Clock()}
	batches := make([][]byte, 0, shard.PrefetchBatch)
	for in.Len() > 0 {
		batches = append(batches, in.Bytes())
	}
	for i, data := range batches {
		if i%shard.PrefetchBatch == 0 {
			r.shard.PrefetchAppend(firstSeriesIDs(make([]model.SeriesID, 0, shard.PrefetchBatch), batches[i:]))
		}
		if err := p.Decode(data); err != nil {
			return nil, fmt.Errorf("parcel %d: %w", i, err)
		}
		if r.Stale(p.Tenant, p.ShardSize, p.MaxT) {
			failed = append(failed, BatchError{Batch: i, Stale: true})
		} else if unknown := r.shard.Append(p.Tenant, from, p.Series); len(unknown) > 0 && !p.Empty() {
			failed = append(failed, BatchError{Batch: i, Unknown: slices.Clone(unknown)})
		}
	}
	return failed, nil
}
