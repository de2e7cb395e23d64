package partition

import (
	"context"
	"encoding/binary"
	"maps"
	"slices"
	"sync"

	"github.com/harborlight/tidemark/internal/codec"
)

// Fence prepares the partition for a tenant's widening, and must be called on its leader.
// It returns a time, no earlier than notBefore, that is after every point the
// tenant has stored here. From then on whatever assumes a smaller width and
// touches that time or a later one is Stale. A second call for the same width
// returns the same time.
func (r *Replica) Fence(ctx context.Context, tenant string, width int, notBefore int64) (from int64, err error) {
	entry := codec.AppendString(newEntry(kindFence, len(tenant)+3*binary.MaxVarintLen64), tenant)
	entry = binary.AppendVarint(codec.AppendCount(entry, width), notBefore)
	return resultOf[int64](r.commit(ctx, entry))
}

// Stale reports whether a read or write that reaches up to maxT must be turned
// back, because the tenant may by then be wider than its sender assumed.
func (r *Replica) Stale(tenant string, assumedWidth int, maxT int64) bool {
	r.fences.mu.RLock()
	defer r.fences.mu.RUnlock()
	for _, f := range r.fences.byTenant[tenant] {
		if assumedWidth < f.width && maxT >= f.from {
			return true
		}
	}
	return false
}

func (r *Replica) applyFence(in *codec.Reader) (from int64) {
	tenant, width, notBefore := in.Text(), int(in.Uvarint()), in.Varint()
	if in.Finish() != nil {
		return 0
	}
	return r.fences.add(tenant, fence{width: width, from: max(notBefore, r.shard.Newest(tenant)+1)})
}

type fence struct {
	width int
	from  int64
}

type fences struct {
	mu       sync.RWMutex
	byTenant map[string][]fence
}

// add records f unless its width has a fence already, and returns the time of the one that stands.
func (fs *fences) add(tenant string, f fence) (from int64) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	for _, old := range fs.byTenant[tenant] {
		if old.width == f.width {
			return old.from
		}
	}
	if fs.byTenant == nil {
		fs.byTenant = map[string][]fence{}
	}
	fs.byTenant[tenant] = append(fs.byTenant[tenant], f)
	return f.from
}

func (fs *fences) append(dst []byte) []byte {
	fs.mu.RLock()
	defer fs.mu.RUnlock()
	dst = codec.AppendCount(dst, len(fs.byTenant))
	for _, tenant := range slices.Sorted(maps.Keys(fs.byTenant)) {
		dst = codec.AppendCount(codec.AppendString(dst, tenant), len(fs.byTenant[tenant]))
		for _, f := range fs.byTenant[tenant] {
			dst = binary.AppendVarint(codec.AppendCount(dst, f.width), f.from)
		}
	}
	return dst
}

func (fs *fences) read(in *codec.Reader) {
	for range in.Count(2) {
		tenant := in.Text()
		for range in.Count(2) {
			fs.add(tenant, fence{width: int(in.Uvarint()), from: in.Varint()})
		}
	}
}
