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

// A Shortfall says that one parcel of a write was not stored in full.
type Shortfall struct {
	// Batch is its position in the write.
	Batch int
	// Stale says that it assumed an old width, and that none of it was stored.
	Stale bool
	// Unknown lists its series that came without labels and are not known. The others were stored.
	Unknown []int
}

// ProposeWrite proposes one entry that holds the given parcels, which came through
// the intake via. If done gets no error, each parcel without a Shortfall is durable.
// The caller must have decoded each parcel: one that is malformed halts every replica.
func (r *Replica) ProposeWrite(via uint32, parcels [][]byte, done func([]Shortfall, error)) {
	room := 4
	for _, p := range parcels {
		room += binary.MaxVarintLen32 + len(p)
	}
	entry := binary.LittleEndian.AppendUint32(newEntry(kindWrite, room), via)
	for _, p := range parcels {
		entry = codec.AppendBytes(entry, p)
	}
	r.propose(entry, func(result any, err error) { done(resultOf[[]Shortfall](result, err)) })
}

// resultOf takes what Apply returned for a proposal. Without that, nothing is known of it.
func resultOf[T any](result any, err error) (T, error) {
	value, applied := result.(T)
	if err != nil || applied {
		return value, err
	}
	return value, multiraft.ErrUnknownOutcome
}

// firsts fills ids with the first series of each parcel. The others mostly lie beside it.
func firsts(ids []model.SeriesID, parcels [][]byte) []model.SeriesID {
	for _, data := range parcels[:min(len(parcels), cap(ids))] {
		if id, ok := batch.First(data); ok {
			ids = append(ids, id)
		}
	}
	return ids
}

// Warm makes it quicker to ask the shard which series of these parcels it knows.
func (r *Replica) Warm(parcels [][]byte) {
	r.shard.WarmUnknown(firsts(make([]model.SeriesID, 0, shard.WarmAtOnce), parcels))
}

func (r *Replica) applyWrite(in *codec.Reader) (short []Shortfall, err error) {
	p := r.set.parcels.Get().(*batch.Batch)
	defer r.set.parcels.Put(p)
	from := shard.Origin{Via: in.Uint32(), At: r.watermark.Clock()}
	parcels := make([][]byte, 0, shard.WarmAtOnce)
	for in.Len() > 0 {
		parcels = append(parcels, in.Bytes())
	}
	for i, data := range parcels {
		if i%shard.WarmAtOnce == 0 {
			r.shard.WarmAppend(firsts(make([]model.SeriesID, 0, shard.WarmAtOnce), parcels[i:]))
		}
		if err := p.Decode(data); err != nil {
			return nil, fmt.Errorf("parcel %d: %w", i, err)
		}
		if r.Stale(p.Tenant, p.ShardSize, p.MaxT) {
			short = append(short, Shortfall{Batch: i, Stale: true})
		} else if unknown := r.shard.Append(p.Tenant, from, p.Series); len(unknown) > 0 && !p.Empty() {
			short = append(short, Shortfall{Batch: i, Unknown: slices.Clone(unknown)})
		}
	}
	return short, nil
}
