package partition

import (
	"context"
	"encoding/binary"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/partitionpb"
	"github.com/harborlight/tidemark/internal/shard"
)

// askTimeout bounds how long a deletion whose caller has been cut off keeps the others waiting.
const askTimeout = 2 * time.Second

// DeleteSeries proposes a deletion, and waits until it is applied. It may be called again with the same one.
func (r *Replica) DeleteSeries(ctx context.Context, d shard.Deletion) error {
	return r.DeleteSeriesIf(ctx, d, nil)
}

// DeleteSeriesIf is DeleteSeries for a deletion that takes no point which was written after check was called, and nothing
// if that fails. Some of the tenant's writes wait for check, so it must be brief. It may be nil.
func (r *Replica) DeleteSeriesIf(ctx context.Context, d shard.Deletion, check func(context.Context) error) error {
	return r.deleteSeries(ctx, d, check, 0)
}

// deleteSeries takes a term for DeleteInherited, and otherwise 0.
func (r *Replica) deleteSeries(ctx context.Context, d shard.Deletion, check func(context.Context) error, gapTerm uint64) error {
	if err := r.leads(); err != nil {
		return err
	}
	if err := r.announceDeletion(ctx, d); err != nil {
		return err
	}
	// Late writes and exemplars are shut out before the search for what is to be deleted.
	if err := r.deletions.Change(ctx, func() {}); err != nil {
		return err
	}
	select {
	case r.deleting <- struct{}{}:
		defer func() { <-r.deleting }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if r.recentDeletions.has(d.ID) {
		return nil
	}
	// Once an empty deletion is applied, so are the calls that were admitted before, and the search finds what they brought.
	nothing := (&shard.Deletion{Tenant: d.Tenant}).Encode()
	if _, err := r.proposeAndWait(ctx, append(newEntry(kindDeleteSeries, len(nothing)), nothing...)); err != nil {
		return err
	}
	if err := r.shard.Prepare(ctx, &d); err != nil {
		return err
	}
	admit := admission(r.deletions.Follow)
	if check != nil {
		admit = r.barWrites(&d)
		defer r.liftBar()
		if err := check(ctx); err != nil {
			return err
		}
	}
	body := d.Encode()
	entry := newEntry(kindDeleteSeries, len(body))
	if gapTerm != 0 {
		// No exemplar is copied, so all that the tenant has were written here.
		entry = binary.AppendUvarint(newEntry(kindInheritedDeletion, binary.MaxVarintLen64+len(body)), gapTerm)
	} else if err := r.deleteExemplars(ctx, admit, &d); err != nil {
		return err
	}
	asking, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	done, err := r.beginInOrder(asking, admit, append(entry, body...))
	if err != nil {
		return err
	}
	// The next deletion must see this one's tombstone, so the wait outlasts the caller. The log ends it in any case.
	result, err := done.await(context.WithoutCancel(ctx))
	if result == (writtenInGap{}) {
		return ErrWrittenInGap
	}
	return err
}

// RepeatedDeletionEntry returns a log entry for an encoded deletion that no leader has prepared, as in a recovery. It hides the same
// points, but their series count as active until they would have ended anyway.
func RepeatedDeletionEntry(deletion []byte) []byte {
	return append(newEntry(kindRepeatedDeletion, len(deletion)), deletion...)
}

// applyRepeatedDeletion matches the exemplars itself, which a leader otherwise does beforehand.
func (r *Replica) applyRepeatedDeletion(body []byte) error {
	d, err := shard.DecodeDeletion(body)
	if err != nil {
		return err
	}
	r.deleteFromShard(d)
	entry, err := r.exemplars.DeletionEntry(context.Background(), d.Tenant, d.ExemplarSelectors(), d.MinT, d.MaxT)
	if entry == nil {
		return err
	}
	return r.exemplars.Apply(entry)
}

func (r *Replica) deleteFromShard(d *shard.Deletion) {
	r.watermark.WhileDeleting(d.Tenant, r.shard, func() { r.shard.Delete(d) })
}

func (r *Replica) deleteExemplars(ctx context.Context, admit admission, d *shard.Deletion) error {
	entry, err := r.exemplars.DeletionEntry(ctx, d.Tenant, d.ExemplarSelectors(), d.MinT, d.MaxT)
	if entry == nil {
		return err
	}
	_, err = r.proposeInOrder(ctx, admit, append(newEntry(kindExemplars, len(entry)), entry...))
	return err
}

func (r *Replica) applyDeleteSeries(body []byte) error {
	d, err := shard.DecodeDeletion(body)
	if err == nil {
		r.deleteFromShard(d)
		if len(d.Selectors) > 0 {
			r.recentDeletions.add(d.ID)
			r.datedDeletions.note(*d, deletionGrace)
			r.deleters[d.Tenant] = true
		}
	}
	return err
}

// recentDeletions lets a leader know a repeated deletion by its ID, also where that has left no tombstone. Copies come
// within seconds of one another, and a partition takes one deletion at a time, so a fixed number will do.
type recentDeletions struct {
	mu  sync.Mutex
	ids []uint64
}

func (d *recentDeletions) add(id uint64) {
	const remembered = 1024
	d.mu.Lock()
	defer d.mu.Unlock()
	d.ids = append(d.ids[max(0, len(d.ids)+1-remembered):], id)
}

func (d *recentDeletions) has(id uint64) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.Contains(d.ids, id)
}

// DeleteTenant proposes to delete what the partition has of a tenant that a version of the catalog has deleted, and
// waits until that is applied. It may be called again with the same version at any time.
func (r *Replica) DeleteTenant(ctx context.Context, id string, catalogVersion uint64) error {
	// A write that is admitted from now on would follow the deletion in the log.
	r.knownDeletions.note(id, catalogVersion)
	// One that has just been checked is proposed under the Order's lock, so this lets it go first.
	r.deletions.TryFollow(context.Background(), func() {})
	entry, err := DeleteTenantEntry(id, catalogVersion)
	if err == nil {
		_, err = r.proposeAndWait(ctx, entry)
	}
	return err
}

// DeleteTenantEntry returns the log entry that Replica.DeleteTenant proposes.
func DeleteTenantEntry(id string, catalogVersion uint64) ([]byte, error) {
	return encodeEntry(kindDeleteTenant, &partitionpb.DeleteTenantEntry{Tenant: id, CatalogVersion: catalogVersion})
}

func (r *Replica) applyDeleteTenant(body []byte) error {
	var e partitionpb.DeleteTenantEntry
	if err := codec.UnmarshalStrict(body, &e); err != nil {
		return err
	}
	if e.CatalogVersion > r.deletedTenants[e.Tenant] {
		r.deletedTenants[e.Tenant] = e.CatalogVersion
		r.fencedAtDeletion[e.Tenant] = r.FencedShardSize(e.Tenant)
		r.knownDeletions.note(e.Tenant, e.CatalogVersion)
		r.datedDeletions.forget(e.Tenant)
		delete(r.deleters, e.Tenant)
		r.leastEpochs.forget(e.Tenant)
		r.gapWrites.forget(e.Tenant)
		r.shard.DeleteTenant(e.Tenant)
		r.watermark.DeleteTenant(e.Tenant)
		r.usage.DeleteTenant(e.Tenant)
		r.history.DeleteTenant(e.Tenant)
		r.rules.DeleteTenant(e.Tenant, e.CatalogVersion)
		r.metadata.DeleteTenant(e.Tenant)
		r.pagers.DeleteTenant(e.Tenant)
		r.dashboards.DeleteTenant(e.Tenant)
		r.exemplars.DeleteTenant(e.Tenant)
		r.appliedDeletions.note(e.Tenant, e.CatalogVersion)
	}
	return nil
}

// DeletedAt returns the version of the catalog that last deleted a tenant of this name, or 0 if the replica knows of none.
// The deletion may only have been proposed.
func (r *Replica) DeletedAt(id string) uint64 { return r.knownDeletions.of(id) }

// MayHoldPredecessor reports whether the replica has not applied the deletion that came before a generation of a name. A read
// that does not wait for the replica to catch up must ask this first, or it could show the deleted tenant's data to the later one.
// Any other read must not: a partition that the name was given later, or that was reset, never gets that deletion.
func (r *Replica) MayHoldPredecessor(id string, generation uint64) bool {
	return r.appliedDeletions.of(id) < generation
}

// DeletedAt is Replica.DeletedAt. It is false if the partition has no open replica here.
func (s *Set) DeletedAt(p model.Partition, id string) (version uint64, open bool) {
	r, open := s.Get(p)
	if !open {
		return 0, false
	}
	return r.DeletedAt(id), true
}

// knownDeletions has the catalog version of each name's latest deletion.
type knownDeletions struct {
	mu       sync.RWMutex
	versions map[string]uint64
}

func (d *knownDeletions) of(id string) uint64 {
	d.mu.RLock()
	defer d.mu.RUnlock()
	return d.versions[id]
}

func (d *knownDeletions) note(id string, version uint64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.versions == nil {
		d.versions = map[string]uint64{}
	}
	d.versions[id] = max(d.versions[id], version)
}

func (r *Replica) snapshotDeletedTenants() (all []*partitionpb.DeleteTenantEntry) {
	for _, id := range slices.Sorted(maps.Keys(r.deletedTenants)) {
		all = append(all, &partitionpb.DeleteTenantEntry{
			Tenant: id, CatalogVersion: r.deletedTenants[id], FencedShardSize: uint32(r.fencedAtDeletion[id]),
		})
	}
	return all
}
