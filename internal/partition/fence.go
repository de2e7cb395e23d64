package partition

import (
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/tenant"
)

// Fence returns the fence by which a tenant grows beyond the width narrow. If there
// is none yet, the leader sets one for width, at a time no earlier than notBefore that
// is after every point the tenant has stored here. From then on whatever assumes
// a smaller width and touches that time or a later one is Stale.
func (r *Replica) Fence(ctx context.Context, id string, oldShardSize, shardSize int, notBefore int64) (tenant.Span, error) {
	if existing, ok := r.fences.largerThan(id, oldShardSize); ok {
		return existing, nil
	}
	if shardSize <= oldShardSize {
		return tenant.Span{}, fmt.Errorf("tenant %s is not being widened beyond %d partitions", id, oldShardSize)
	}
	entry := codec.AppendString(newEntry(kindFence, len(id)+4*binary.MaxVarintLen64), id)
	entry = binary.AppendVarint(codec.AppendCount(codec.AppendCount(entry, oldShardSize), shardSize), notBefore)
	return resultOf[tenant.Span](r.proposeAndWait(ctx, entry))
}

// Stale reports whether a read or write that reaches up to maxT must be turned
// back, because the tenant may by then be wider than its sender assumed.
func (r *Replica) Stale(id string, assumedShardSize int, maxT int64) bool {
	r.fences.mu.RLock()
	defer r.fences.mu.RUnlock()
	for _, f := range r.fences.byTenant[id] {
		if assumedShardSize < f.ShardSize && maxT >= f.From {
			return true
		}
	}
	return false
}

// A fenceEntry holds the arguments of Fence.
type fenceEntry struct {
	tenant        string
	narrow, width int
	notBefore     int64
}

func readFenceEntry(in *codec.Reader) fenceEntry {
	return fenceEntry{tenant: in.Text(), narrow: int(in.Uvarint()), width: int(in.Uvarint()), notBefore: in.Varint()}
}

func (r *Replica) applyFence(in *codec.Reader) tenant.Span {
	e := readFenceEntry(in)
	fence, ok := r.fences.largerThan(e.tenant, e.narrow)
	if !ok && in.Finish() == nil {
		fence = tenant.Span{ShardSize: e.width, From: max(e.notBefore, r.shard.Newest(e.tenant)+1)}
		r.fences.add(e.tenant, fence)
	}
	return fence
}

type fences struct {
	mu       sync.RWMutex
	byTenant map[string][]tenant.Span // oldest first
}

func (fs *fences) largerThan(id string, oldShardSize int) (tenant.Span, bool) {
	fs.mu.RLock()
	defer fs.mu.RUnlock()
	for _, f := range fs.byTenant[id] {
		if f.ShardSize > oldShardSize {
			return f, true
		}
	}
	return tenant.Span{}, false
}

func (fs *fences) add(id string, f tenant.Span) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	if fs.byTenant == nil {
		fs.byTenant = map[string][]tenant.Span{}
	}
	fs.byTenant[id] = append(fs.byTenant[id], f)
}

func (fs *fences) append(dst []byte) []byte {
	fs.mu.RLock()
	defer fs.mu.RUnlock()
	dst = codec.AppendCount(dst, len(fs.byTenant))
	for _, id := range slices.Sorted(maps.Keys(fs.byTenant)) {
		dst = codec.AppendCount(codec.AppendString(dst, id), len(fs.byTenant[id]))
		for _, f := range fs.byTenant[id] {
			dst = binary.AppendVarint(codec.AppendCount(dst, f.ShardSize), f.From)
		}
	}
	return dst
}

func (fs *fences) read(in *codec.Reader) {
	for range in.Count(2) {
		id := in.Text()
		for range in.Count(2) {
			fs.add(id, tenant.Span{ShardSize: int(in.Uvarint()), From: in.Varint()})
		}
	}
}
