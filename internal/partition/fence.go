package partition

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/partition/partitionpb"
	"github.com/harborlight/tidemark/internal/tenant"
)

// Fence is this partition's step in raising a tenant's shard size, which is the number of partitions that its
// series are hashed over.
//
// Nodes learn of a new shard size at different times. If the size simply changed, a point could be stored under the
// old size, and its retry under the new size in another partition. So each size applies to a range of timestamps,
// and a fence makes this partition reject the old size from the start of the new range (see Stale).
//
// If the partition already has a fence for a size above oldShardSize, Fence returns that. Otherwise it sets the
// proposed one, which starts just after the tenant's newest point here if that is later than its From.
func (r *Replica) Fence(ctx context.Context, id string, oldShardSize int, proposed tenant.Span) (tenant.Span, error) {
	if existing, ok := r.fences.largerThan(id, oldShardSize); ok {
		return existing, nil
	}
	if proposed.ShardSize <= oldShardSize {
		return tenant.Span{}, fmt.Errorf("tenant %s is not being resharded beyond %d partitions", id, oldShardSize)
	}
	entry, err := FenceEntry(id, oldShardSize, proposed)
	if err != nil {
		return tenant.Span{}, err
	}
	return resultOf[tenant.Span](r.proposeAndWait(ctx, entry))
}

// FenceEntry returns the entry that Fence proposes. It does nothing in a partition that has the fence.
func FenceEntry(id string, oldShardSize int, proposed tenant.Span) ([]byte, error) {
	return encodeEntry(kindFence, &partitionpb.FenceEntry{
		Tenant: id, OldShardSize: uint32(oldShardSize), ShardSize: uint32(proposed.ShardSize), NotBefore: proposed.From, Spread: proposed.Spread,
	})
}

// Stale reports whether a read or write with timestamps up to maxT must be rejected, because its sender assumed a
// shard size that a fence has ended by then. The sender must learn the new size and try again.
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

// FencedShardSize returns the largest shard size for which a tenant has a fence here, or 0.
func (r *Replica) FencedShardSize(id string) (largest int) {
	r.fences.mu.RLock()
	defer r.fences.mu.RUnlock()
	for _, f := range r.fences.byTenant[id] {
		largest = max(largest, f.ShardSize)
	}
	return largest
}

func (r *Replica) applyFence(body []byte) (tenant.Span, error) {
	var e partitionpb.FenceEntry
	if err := codec.UnmarshalStrict(body, &e); err != nil {
		return tenant.Span{}, err
	}
	fence, exists := r.fences.largerThan(e.Tenant, int(e.OldShardSize))
	if !exists {
		fence = tenant.Span{ShardSize: int(e.ShardSize), From: max(e.NotBefore, r.shard.Newest(e.Tenant)+1), Spread: e.Spread}
		r.fences.add(e.Tenant, fence)
	}
	return fence, nil
}

// fences holds every fence that has been set in one partition. A fence is never changed or removed.
type fences struct {
	mu       sync.RWMutex
	byTenant map[string][]tenant.Span // oldest first
}

// largerThan returns the tenant's first fence for a shard size above oldShardSize.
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

func (fs *fences) snapshot() (all []*partitionpb.Fence) {
	fs.mu.RLock()
	defer fs.mu.RUnlock()
	for _, id := range slices.Sorted(maps.Keys(fs.byTenant)) {
		for _, f := range fs.byTenant[id] {
			all = append(all, &partitionpb.Fence{Tenant: id, ShardSize: uint32(f.ShardSize), From: f.From, Spread: f.Spread})
		}
	}
	return all
}

func (fs *fences) restore(all []*partitionpb.Fence) {
	for _, f := range all {
		fs.add(f.Tenant, tenant.Span{ShardSize: int(f.ShardSize), From: f.From, Spread: f.Spread})
	}
}
