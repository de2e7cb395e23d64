package partition

import (
	"cmp"
	"encoding/binary"
	"fmt"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/partition/batch"
	"github.com/harborlight/tidemark/internal/shard"
)

// A BatchResult says what was unusual about one batch of a write.
type BatchResult struct {
	// Batch is the batch's position in the write.
	Batch int
	// Stale says that the batch assumed an old shard size, and that none of it was stored.
	Stale bool
	// Deleted says that the batch is for a tenant that has been deleted, and that none of it was stored.
	Deleted bool
	// Superseded says that the batch is from before its tenant's least epoch, and that none of it was stored.
	Superseded bool
	// AfterCut says that the period in which the batch was compared has ended, and that none of it was stored.
	AfterCut bool
	// Unknown lists the positions of the series that came without labels and that the shard does not know. The
	// other series were stored.
	Unknown []int
	// Overlapping lists the positions of the series that must be read back to know whether all their points count.
	// It is the one result in which replicas may differ, and it changes nothing that they store.
	Overlapping []int
}

// Failed reports whether the batch was not stored in full, so that the intake must send it again.
func (b BatchResult) Failed() bool {
	return b.Stale || b.Deleted || b.Superseded || b.AfterCut || len(b.Unknown) > 0
}

// ProposeWrite proposes one entry that holds the given batches. via identifies the intake that they came through.
// If done gets no error, each batch that has not Failed is durable.
//
// The caller must have decoded each batch successfully, because a malformed one halts every replica.
func (r *Replica) ProposeWrite(via uint32, batches [][]byte, done func([]BatchResult, error)) {
	r.ProposeWriteIn(0, via, batches, done)
}

// ProposeWriteIn is ProposeWrite for batches that have been compared with all periods before the given one, and are
// stored only in that. Two values for one time thus share a block, and the second cannot outlive the first. 0 is any period.
func (r *Replica) ProposeWriteIn(period uint64, via uint32, batches [][]byte, done func([]BatchResult, error)) {
	capacity := 4 + binary.MaxVarintLen64
	for _, p := range batches {
		capacity += binary.MaxVarintLen32 + len(p)
	}
	var entry []byte
	if period == 0 {
		entry = newEntry(kindWrite, capacity)
	} else {
		entry = binary.AppendUvarint(newEntry(kindWriteInPeriod, capacity), period)
	}
	entry = binary.LittleEndian.AppendUint32(entry, via)
	for _, p := range batches {
		entry = codec.AppendBytes(entry, p)
	}
	r.propose(entry, func(result any, err error) { done(resultOf[[]BatchResult](result, err)) })
}

// resultOf converts the result of a proposal to the type that Apply returns for it. If there is neither a result
// nor an error, the entry may or may not have been applied.
func resultOf[T any](result any, err error) (T, error) {
	value, applied := result.(T)
	if err != nil || applied {
		return value, err
	}
	return value, multiraft.ErrUnknownOutcome
}

// Warm prefetches the memory that the shard will read when it is asked to identify the series of these batches. The
// first of each batch is enough, since the others are mostly next to it in memory.
func (r *Replica) Warm(batches [][]byte) {
	ids := make([]model.SeriesID, 0, shard.PrefetchBatch)
	for _, data := range batches[:min(len(batches), cap(ids))] {
		if id, ok := batch.First(data); ok {
			ids = append(ids, id)
		}
	}
	r.shard.PrefetchIdentify(ids)
}

func (r *Replica) applyWriteInPeriod(in *codec.Reader) (results []BatchResult, _ error) {
	if in.Uvarint() == r.shard.Period() {
		return r.applyWrite(in)
	}
	for in.Uint32(); in.Len() > 0 && in.Err() == nil; in.Bytes() {
		results = append(results, BatchResult{Batch: len(results), AfterCut: true})
	}
	return results, in.Err()
}

// applyWrite appends the batches of a write entry to the shard. Every point passes through here, so the entry is
// encoded by hand: its batches are decoded in place.
func (r *Replica) applyWrite(in *codec.Reader) (results []BatchResult, err error) {
	p := r.set.batchPool.Get().(*batch.Batch)
	defer r.set.batchPool.Put(p)
	intake := r.watermark.Address(in.Uint32())
	from := shard.Origin{At: r.watermark.Heard(), Lasting: r.watermark.Lasts(), Sites: r.watermark.HasSites()}
	for i := 0; in.Len() > 0; i++ {
		if err := p.Decode(in.Bytes()); err != nil {
			return nil, fmt.Errorf("batch %d: %w", i, err)
		}
		from.Sender, from.Via = p.Sender, cmp.Or(p.Stamp.Source, intake)
		if p.Predates(r.deletedTenants[p.Tenant]) {
			results = append(results, BatchResult{Batch: i, Deleted: true})
		} else if p.Stamp.Epoch < r.leastEpochs.byTenant[p.Tenant] {
			results = append(results, BatchResult{Batch: i, Superseded: true})
		} else if r.Stale(p.Tenant, p.ShardSize, p.MaxT) {
			results = append(results, BatchResult{Batch: i, Stale: true})
		} else {
			if from.Passed = 0; from.Via != 0 {
				from.Passed = r.watermark.Passed(p.Tenant, p.MinT)
				r.watermark.NoteOldest(p.Tenant, p.MinT, from.Passed != 0)
			}
			if p.Stamp.Gap != 0 && !p.Empty() {
				r.gapWrites.note(p.Tenant, p.Stamp.Gap, p.MinT)
			}
			r.endedSeries, from.Ended = 0, &r.endedSeries
			unknown, overlapping := r.shard.AppendBySerial(p.Tenant, from, p.Series, p.Serials)
			r.tellTap(p.Tenant, p.Series, p.Serials, unknown)
			r.watermark.NoteWrite(p.Tenant, from.Via, p.MaxT)
			r.watermark.NoteEndedSeries(p.Tenant, from.Via, r.endedSeries)
			if len(unknown)+len(overlapping) > 0 && !p.Empty() {
				kept := append([]int(nil), overlapping...)
				results = append(results, BatchResult{Batch: i, Unknown: unknown, Overlapping: kept})
			}
		}
	}
	return results, nil
}
