package forward

import (
	"encoding/binary"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition"
	"github.com/harborlight/tidemark/internal/partition/batch"
)

// hasOrigins is the first byte of an Item's Batch that begins with origins. No batch has that version.
const hasOrigins = 128

// An Origin tells a delta from an equal one of another stream. It reaches the leader, and does not enter the log.
type Origin struct {
	// Series is a position in the batch.
	Series int
	T      int64
	// Hash is the same in a retry.
	Hash uint32
}

// AppendOrigins appends some origins, if there are any. Their batch must come next.
func AppendOrigins(dst []byte, origins []Origin) []byte {
	if len(origins) == 0 {
		return dst
	}
	dst = codec.AppendCount(append(dst, hasOrigins), len(origins))
	var last int64
	for _, o := range origins {
		dst = binary.AppendVarint(codec.AppendCount(dst, o.Series), o.T-last)
		dst = binary.LittleEndian.AppendUint32(dst, o.Hash)
		last = o.T
	}
	return dst
}

// cutOrigins undoes AppendOrigins. Malformed origins are left in place, where they are an unknown version of a batch.
func cutOrigins(data []byte) (origins []Origin, rest []byte) {
	if len(data) == 0 || data[0] != hasOrigins {
		return nil, data
	}
	const leastBytes = 6
	r := codec.NewReader(data[1:])
	origins = make([]Origin, r.Count(leastBytes))
	var t int64
	for i := range origins {
		series := int(r.Uvarint())
		t += r.Varint()
		origins[i] = Origin{Series: series, T: t, Hash: r.Uint32()}
	}
	if r.Err() != nil {
		return nil, data
	}
	return origins, r.Rest()
}

// leastRemembered is how many of its newest deltas' origins a node remembers. It holds twice as many at most.
const leastRemembered = 200_000

// An originMemory has the origins of the deltas that this node has lately counted as a leader. Streams that meet in one
// millisecond are sent at about the same time, so the newest are those that matter. A delta whose origin has been
// forgotten is judged by its value alone.
type originMemory struct {
	mu           sync.Mutex
	newer, older map[uint64]uint32
}

// takeOrigins must be called before the batch is proposed.
func (t *admittedBatch) takeOrigins(origins []Origin, replica *partition.Replica) {
	if len(origins) > 0 {
		t.origins, t.lastDeletion = origins, replica.LastDeletion(t.holder.Tenant)
	}
}

// check is addConflicts, unless a deletion has been applied meanwhile. There is then no telling on which side of it the
// batch lies, so only its values count.
func (m *originMemory) check(conflicts []int, replica *partition.Replica, p *batch.Batch, t *admittedBatch) []int {
	if len(t.origins) == 0 || replica.LastDeletion(p.Tenant) != t.lastDeletion {
		return conflicts
	}
	return m.addConflicts(conflicts, p, t.origins, t.lastDeletion)
}

// addConflicts is given the rising positions of the series in a stored batch that have another value at some time. It
// adds those that have the same value from another origin. A deletion may have freed any time for another delta, so
// origins from before the tenant's last one do not count.
func (m *originMemory) addConflicts(conflicts []int, p *batch.Batch, origins []Origin, lastDeletion uint64) []int {
	byValue := len(conflicts)
	var key []byte
	for _, o := range origins {
		// A delta that does not count must not be remembered, or the retry of the one that does would be refused.
		if _, refused := slices.BinarySearch(conflicts[:byValue], o.Series); refused || o.Series < 0 || o.Series >= len(p.Series) {
			continue
		}
		key = binary.AppendVarint(model.AppendID(key[:0], p.Series[o.Series].ID), o.T)
		key = binary.AppendUvarint(key, lastDeletion)
		if m.first(xxh3.HashSeed(key, p.Stamp.Generation), o.Hash) != o.Hash {
			conflicts = append(conflicts, o.Series)
		}
	}
	slices.Sort(conflicts)
	return slices.Compact(conflicts)
}

// first returns the first origin that it was given for a key.
func (m *originMemory) first(key uint64, origin uint32) uint32 {
	m.mu.Lock()
	defer m.mu.Unlock()
	if known, ok := m.newer[key]; ok {
		return known
	}
	if known, ok := m.older[key]; ok {
		return known
	}
	if m.newer == nil || len(m.newer) == leastRemembered {
		m.newer, m.older = map[uint64]uint32{}, m.newer
	}
	m.newer[key] = origin
	return origin
}
