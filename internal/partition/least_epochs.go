package partition

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/partition/partitionpb"
)

// A node can lose the right to write a tenant's points without hearing of it: it was paused, or cut off from the catalog, while
// the tenant yielded to another cluster or a standby repeated a deletion. No wait is long enough for such a node. So each write is
// stamped with the tenant.Tenant.Epoch that let it in, and the log refuses those below the tenant's least epoch.
// These epochs have nothing to do with the replica's own, in epochs.go.

// A LeastEpoch is one tenant's.
type LeastEpoch struct {
	Tenant     string `json:"tenant"`
	Generation uint64 `json:"generation,omitempty"`
	Epoch      uint64 `json:"epoch"`
}

// RaiseEpochs returns nil once the log takes no write of an earlier epoch from some tenants. It needs cluster version 12 unless all are 0.
func (r *Replica) RaiseEpochs(ctx context.Context, all ...LeastEpoch) error {
	var e partitionpb.LeastEpochsEntry
	for _, least := range all {
		if least.Epoch > r.LeastEpoch(least.Tenant) {
			e.Tenants = append(e.Tenants, &partitionpb.LeastEpoch{Tenant: least.Tenant, Generation: least.Generation, Epoch: least.Epoch})
		}
	}
	if len(e.Tenants) == 0 {
		return nil
	}
	entry, err := encodeEntry(kindLeastEpochs, &e)
	if err == nil {
		_, err = r.proposeAndWait(ctx, entry)
	}
	return err
}

// LeastEpoch returns the one that the replica has applied for a tenant, or 0.
func (r *Replica) LeastEpoch(id string) uint64 {
	r.leastEpochs.mu.RLock()
	defer r.leastEpochs.mu.RUnlock()
	return r.leastEpochs.byTenant[id]
}

func (r *Replica) applyLeastEpochs(body []byte) error {
	var e partitionpb.LeastEpochsEntry
	if err := codec.UnmarshalStrict(body, &e); err != nil {
		return err
	}
	isOfDeleted := func(least *partitionpb.LeastEpoch) bool { return least.Generation < r.deletedTenants[least.Tenant] }
	r.leastEpochs.raise(slices.DeleteFunc(e.Tenants, isOfDeleted)...)
	return nil
}

// leastEpochs are changed only by Apply, which may therefore read them without the lock.
type leastEpochs struct {
	mu       sync.RWMutex
	byTenant map[string]uint64
}

func (l *leastEpochs) raise(all ...*partitionpb.LeastEpoch) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, least := range all {
		if l.byTenant == nil {
			l.byTenant = map[string]uint64{}
		}
		l.byTenant[least.Tenant] = max(l.byTenant[least.Tenant], least.Epoch)
	}
}

func (l *leastEpochs) forget(id string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.byTenant, id)
}

func (l *leastEpochs) snapshot() (all []*partitionpb.LeastEpoch) {
	for _, id := range slices.Sorted(maps.Keys(l.byTenant)) {
		all = append(all, &partitionpb.LeastEpoch{Tenant: id, Epoch: l.byTenant[id]})
	}
	return all
}
