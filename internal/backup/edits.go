package backup

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"slices"

	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/release"
	"github.com/harborlight/tidemark/internal/tenant"
)

// A restore treats each item of a tenant, such as a setting or a rule group, much as it treats a point. It adds what the
// cluster lacks, and replaces what is older than the backup's. What somebody has edited later stays, since that edit has
// no other copy. This file decides which is which, and names every difference.

// A target is what a restore knows of the cluster that it goes into.
type target struct {
	catalog.Snapshot
	// recoveredAt is the time of the latest recovery of any partition.
	recoveredAt int64
	deletedAt   map[string]uint64
}

// readTarget must not run beside anything else of the restore.
func (r *restore) readTarget(ctx context.Context) error {
	var partitions []struct {
		RecoveredAt float64 `json:"recovered_at"`
	}
	if err := get(ctx, r.to, "/admin/partitions", &partitions); err != nil {
		return err
	}
	r.here = target{}
	for _, p := range partitions {
		r.here.recoveredAt = max(r.here.recoveredAt, int64(p.RecoveredAt*1000))
	}
	var d Description
	err := get(ctx, r.to, catalogPath, &d)
	r.here.Snapshot, r.here.deletedAt = d.Snapshot, d.DeletedAt
	return err
}

// A lineage is how a tenant of the cluster, or its template, stands to that of a backup.
type lineage struct {
	// isSame says that it is the very tenant that was backed up.
	isSame bool
	// follows says that it has had all that the backup's catalog has, so that every difference is a later edit.
	follows bool
	// baseline, unless it is nil, has its items at a point that the backup has passed. What differs from that is an edit.
	baseline catalog.Sums
	// baselineAt is when the backup of that baseline began, or 0.
	baselineAt int64
	// loading is the baseline's.
	loading []catalog.Loading
}

func (here target) lineageOf(id string, backup Manifest) lineage {
	source := backup.Catalog.InitialCluster.Cluster.ID
	record, exists := here.Tenants[id]
	if !exists && id != tenant.Template {
		return lineage{}
	}
	l := lineage{isSame: here.InitialCluster.Cluster.ID == source && record.Generation == backup.Catalog.Tenants[id].Generation}
	base, known := here.Baselines[id]
	if l.isSame {
		base, known = here.BaselineAt(id, backup.Catalog.Version)
	} else if here.InitialCluster.Cluster.ID != source {
		base, known = here.BaselineFrom(id, source)
	}
	switch taken := backup.Catalog.Version; {
	case l.isSame && taken > here.Version: // The cluster has been started from old disks.
	case l.isSame && !known:
		l.follows = true
	case l.isSame && (taken >= base.Since || base.Cluster != source):
		l.follows = true
	case known && base.Cluster == source:
		l.follows = taken <= base.Version && (base.Began == 0 || backup.Began.UnixMilli() <= base.Began)
		l.baseline, l.baselineAt, l.loading = catalog.Sums{}, base.Began, base.Loading
		maps.Copy(l.baseline, base.Sums)
	}
	return l
}

// isRelated reports whether the tenant comes from the backup's cluster at all.
func (l lineage) isRelated() bool { return l.isSame || l.baseline != nil }

// An edition is an item as the cluster or the backup has it. It is zero if that has none.
type edition struct {
	sum uint64
	// savedAt is 0 for a setting.
	savedAt int64
}

// isEdited reports whether somebody has changed or deleted an item after the backup's edition, which differs.
func (l lineage) isEdited(item catalog.Item, here, backup edition, backupBegan int64) bool {
	based, hasBase := l.baseline[item]
	isDated := here.savedAt != 0
	wasRestored := func(older catalog.Loading) bool {
		return isDated && older.Sums[item] == here.sum && older.Began <= backupBegan
	}
	switch {
	case !l.follows && slices.ContainsFunc(l.loading, wasRestored):
		return false
	case l.isSame && isDated && here.savedAt < backup.savedAt:
		return false
	case hasBase && here.sum == based && l.baselineAt != 0 && backup.savedAt > l.baselineAt:
		return false // A bucket's dashboards may be newer than its catalog.
	case l.follows:
		return true
	case hasBase || (l.baseline != nil && !isDated):
		return here.sum != based
	case l.isSame && backup.savedAt != 0:
		return isDated
	}
	return here.savedAt > backupBegan
}

// fillsInALoss reports whether the cluster has lost points since the backup. The restore is then taken to be for those,
// and brings back no item that has been deleted. Otherwise a mistaken deletion is the likely reason for it.
func (r *restore) fillsInALoss() bool {
	return max(r.here.recoveredAt, r.here.RecoveredAt, r.here.BlockGivenUpAt) > r.Began.UnixMilli()
}

// takes reports whether the backup's edition of an item is to be put into the cluster. It names a difference either way.
func (r *restore) takes(id string, item catalog.Item, here, backup edition) bool {
	l := r.lineages[id]
	isEdited := !r.how.Replace && l.isEdited(item, here, backup, r.Began.UnixMilli())
	switch {
	case here.sum == backup.sum:
	case here.sum == 0 && isEdited && (backup.savedAt == 0 || r.fillsInALoss()):
		r.tell(&r.done.Kept, "the removal of %s of tenant %s", item, id)
		return false
	case here.sum == 0 && isEdited:
		r.tell(&r.done.Replaced, "%s of tenant %s, which had been deleted", item, id)
	case here.sum == 0:
	case isEdited && l.isRelated():
		r.tell(&r.done.Kept, "the later edit of %s of tenant %s", item, id)
		return false
	case isEdited:
		r.leaveOut("%s of tenant %s, since the cluster has another that was saved after the backup; give --replace if you want the backup's", item, id)
		return false
	default:
		r.tell(&r.done.Replaced, "%s of tenant %s", item, id)
	}
	return true
}

// mayHaveLostDocuments reports whether a dashboard or a silence may be missing without anybody having deleted it. Those
// are kept in partitions, so the catalog's lineage does not speak for them.
func (r *restore) mayHaveLostDocuments() bool { return r.here.recoveredAt > r.Began.UnixMilli() }

// staysDeleted reports whether a whole tenant is passed over, and then names it.
func (r *restore) staysDeleted(t *tenant.Tenant) bool {
	if r.how.Replace || r.namesTenants() || !r.fillsInALoss() {
		return false
	}
	living, isInUse := r.here.Tenants[t.ID]
	wasDeleted := r.wasDeleted(t)
	// Cluster version 9 keeps no record of a restore, and a deletion takes that record away.
	mayBeBack := wasDeleted && isInUse && r.Catalog.Versions.Current < release.V10
	mayHaveBeenHere := !wasDeleted && !r.lineages[tenant.Template].isSame && !r.lineages[t.ID].isRelated() &&
		max(living.Generation, r.here.deletedAt[t.ID]) > 0
	switch {
	case mayBeBack || mayHaveBeenHere:
		r.leaveOut("all of tenant %s, since this cluster has deleted a tenant of that name, and cannot tell whether the backup's "+
			"is still wanted; give --tenant %[1]s if it is", t.ID)
	case wasDeleted:
		r.tell(&r.done.Kept, "the removal of tenant %s", t.ID)
	}
	return wasDeleted || mayHaveBeenHere
}

// wasDeleted reports whether the cluster has had one of the backup's tenants, and has deleted it. The name may be in use again.
func (r *restore) wasDeleted(t *tenant.Tenant) bool {
	cluster := r.lineages[tenant.Template]
	if cluster.follows && !r.lineages[t.ID].isRelated() {
		return true
	}
	if _, wasBroughtBack := r.here.BaselineFrom(t.ID, r.Catalog.InitialCluster.Cluster.ID); wasBroughtBack {
		return false
	}
	// A catalog that missed the deletion before the tenant's may only have made that one again.
	base, _ := r.here.BaselineAt(tenant.Template, r.Catalog.Version)
	knewItsGeneration := cluster.follows || t.Generation <= base.Version
	return cluster.isSame && knewItsGeneration && max(r.here.Tenants[t.ID].Generation, r.here.deletedAt[t.ID]) > t.Generation
}

func (r *restore) tell(list *[]string, format string, args ...any) {
	r.note(func() { *list = append(*list, fmt.Sprintf(format, args...)) })
}

// addToBaseline notes items as the backup has them, whether or not the cluster has taken those.
func (r *restore) addToBaseline(id string, sums catalog.Sums) {
	r.note(func() {
		if r.baselines[id] == nil {
			r.baselines[id] = catalog.Sums{}
		}
		maps.Copy(r.baselines[id], sums)
	})
}

// saveBaseline must be the last step for a tenant. From then on, whatever differs from this backup counts as an edit.
func (r *restore) saveBaseline(ctx context.Context, id string) error {
	if r.lineages[id].follows {
		return nil
	}
	base := catalog.Baseline{
		Cluster: r.Catalog.InitialCluster.Cluster.ID, Version: r.Catalog.Version, Began: r.Began.UnixMilli(), Sums: r.Catalog.SumsOf(id),
	}
	if r.checkSecrets(id) != nil {
		base.Version-- // It has not had all of this backup, so a restore with the key must not take what it lacks for a removal.
	}
	r.note(func() { maps.Copy(base.Sums, r.baselines[id]) })
	return r.putBaseline(ctx, id, base)
}

// saveSettingsBaseline must follow the loading of a tenant's settings at once. From then on a setting that differs counts as
// an edit, also for the next run of this restore. All else is judged as before, since the tenant has yet to get that, unless
// it is as this backup has it. So this must also precede the rule groups and the pager, and saveLoading the dashboards.
func (r *restore) saveSettingsBaseline(ctx context.Context, id string) error {
	l := r.lineages[id]
	if l.isSame || l.follows {
		return nil
	}
	source := r.Catalog.InitialCluster.Cluster.ID
	base, known := r.here.BaselineFrom(id, source)
	if !known {
		base = catalog.Baseline{Cluster: source, Began: r.Began.UnixMilli()} // No backup is as old as its version.
	}
	base.Sums, base.Earlier = catalog.Sums{}, nil
	maps.Copy(base.Sums, l.baseline)
	maps.DeleteFunc(base.Sums, func(item catalog.Item, _ uint64) bool { return item.IsSetting() })
	toCome := catalog.Sums{}
	for item, sum := range r.Catalog.SumsOf(id) {
		if item.IsSetting() {
			base.Sums[item] = sum
		} else {
			toCome[item] = sum
		}
	}
	r.note(func() {
		maps.Copy(base.Sums, r.baselines[id])
		base = r.withLoading(base, toCome)
		r.interim[id] = base
	})
	return r.putBaseline(ctx, id, base)
}

// saveLoading adds some items that are about to be stored to a tenant's baseline, so that no later restore takes them for edits.
func (r *restore) saveLoading(ctx context.Context, id string, toCome catalog.Sums) error {
	var base catalog.Baseline
	var isInterim bool
	r.note(func() { base, isInterim = r.interim[id] })
	if !isInterim {
		return nil
	}
	return r.putBaseline(ctx, id, r.withLoading(base, toCome))
}

func (r *restore) withLoading(base catalog.Baseline, toCome catalog.Sums) catalog.Baseline {
	const mostStopped = 8
	if len(toCome) == 0 || r.here.Versions.Current.WritesV11() {
		return base
	}
	own := catalog.Loading{Began: r.Began.UnixMilli(), Sums: maps.Clone(toCome)}
	base.Loading = slices.DeleteFunc(slices.Clone(base.Loading), func(earlier catalog.Loading) bool {
		if earlier.Began == own.Began {
			maps.Copy(own.Sums, earlier.Sums)
		}
		return earlier.Began == own.Began
	})
	base.Loading = append(base.Loading[max(0, len(base.Loading)+1-mostStopped):], own)
	return base
}

func (r *restore) putBaseline(ctx context.Context, id string, base catalog.Baseline) error {
	body, err := json.Marshal(base)
	if err == nil {
		err = send(ctx, r.to, http.MethodPut, "/admin/backup/baselines/"+pathSegment(id), body)
	}
	return r.goOn(err, "the record of this restore for tenant %s", id)
}
