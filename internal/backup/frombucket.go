package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/harborlight/tidemark/internal/blockstore"
	"github.com/harborlight/tidemark/internal/bucket"
	"github.com/harborlight/tidemark/internal/client"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/maintenance/deletion"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/shard"
	"github.com/harborlight/tidemark/internal/shard/block"
	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/internal/vfs"
)

// A cluster's bucket has its blocks, each partition's list of them and its documents, and its catalog. That is
// enough to restore all but the points that had not been sealed, when every disk is lost.

const (
	catalogsFolder = "catalogs"
	// saveInterval bounds how often a catalog, or a partition's documents, are saved while they keep changing.
	saveInterval = 10 * time.Second
	saveTimeout  = 5 * time.Minute
)

// withoutSecrets returns the catalog as it goes into backups and buckets.
func withoutSecrets(c *catalog.Catalog) catalog.Snapshot {
	snapshot := c.Snapshot()
	snapshot.RecentDeletions = nil // Their selectors may say what somebody wanted gone.
	snapshot.SaveMarks, snapshot.Bucket = nil, ""
	clear(snapshot.Deleted)
	snapshot.Link = nil // It has another cluster's token.
	for id, record := range snapshot.Tenants {
		// A copy lacks points, and so does whatever is restored from it.
		r := record.Region
		if record.Region = (tenant.Region{LostAt: max(r.LostAt, r.PeerGapAt, r.PromotedAt, r.Handover.At)}); r.Standby {
			record.Region.LostAt = max(record.Region.LostAt, r.Began, c.Copied(id).AsOf)
		}
		// It lacks them up to the present, like a tenant with an open gap.
		if r.Standby || r.PromotedAt != 0 {
			record.Region.PromotedAt = record.Region.LostAt
		}
		snapshot.Tenants[id] = record
	}
	return snapshot
}

// EachCatalog calls visit for the bucket's catalog of the cluster with the given ID or, with none, for each that it has.
func EachCatalog(ctx context.Context, from bucket.Bucket, cluster string, visit func(name string, m Manifest)) error {
	names, err := from.List(ctx, catalogsFolder)
	if err != nil {
		return err
	}
	for _, name := range names {
		if strings.HasSuffix(name, ".tmp") || (cluster != "" && name != cluster) {
			continue
		}
		data, err := catalogRecord(name).read(ctx, from)
		if err != nil {
			return err
		}
		m, err := decodeManifest(data)
		if err != nil {
			return fmt.Errorf("the catalog of cluster %s: %w", name, err)
		}
		visit(name, m)
	}
	return nil
}

// SavedCatalog returns the bucket's copy of a cluster's catalog, which is empty if that is missing or damaged.
func SavedCatalog(ctx context.Context, from bucket.Bucket, cluster uint64) (catalog.Snapshot, error) {
	data, err := catalogRecord(blockstore.ClusterFolder(cluster)).read(ctx, from)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, bucket.ErrDamaged) {
		return catalog.Snapshot{}, nil
	} else if err != nil {
		return catalog.Snapshot{}, err
	}
	m, err := decodeManifest(data)
	return m.Catalog, err
}

// findCatalog returns that of the cluster with the given ID or, with none, of the only cluster that has tenants.
func findCatalog(ctx context.Context, from bucket.Bucket, cluster string) (Manifest, error) {
	var found Manifest
	var choices []string
	err := EachCatalog(ctx, from, cluster, func(name string, m Manifest) {
		if len(m.Catalog.Tenants) > 0 {
			found = m
			choices = append(choices, fmt.Sprintf("%s (tenants: %d, last changed %s)", name, len(m.Catalog.Tenants), m.Began.Format(time.RFC3339)))
		}
	})
	if err != nil {
		return found, err
	}
	switch len(choices) {
	case 0:
		return found, errors.New("the bucket has no such cluster with tenants; give the URL that its nodes had as --bucket")
	case 1:
		return found, nil
	}
	return found, fmt.Errorf("the bucket has the catalogs of several clusters, or one from before a recovery; choose one with --cluster-id: %s", strings.Join(choices, ", "))
}

// BucketOptions say what to restore from a bucket.
type BucketOptions struct {
	// Cluster is the name of a catalog. It is needed if the bucket has several with tenants.
	Cluster string
	// TrustReusedNames gives a tenant that has a deleted one's name what the bucket last saved under the name, if that does not say whose it is.
	TrustReusedNames bool
}

var errUnknownOwner = errors.New("they were saved at cluster version 1, and may be those of a deleted tenant of that name; " +
	"give --trust-reused-names if the tenant may have them")

type bucketRestore struct {
	restore
	BucketOptions
	from bucket.Bucket
	// deletions reads the bucket's former deletions, once a list needs them.
	deletions func() ([]deletion.Object, error)
	// loaded has the lists that have been sent, and strangers the tenants in them that the catalog lacks. mu guards both.
	loaded    map[loadedList]bool
	strangers map[string]bool
}

// RestoreBucket is Restore for what a cluster has left in its bucket, which it only reads.
func RestoreBucket(ctx context.Context, from bucket.Bucket, o BucketOptions, to client.Cluster, how RestoreOptions, progress Progress) (Restored, error) {
	from = watchedBucket{from}
	m, err := findCatalog(ctx, from, o.Cluster)
	if err != nil {
		return Restored{}, err
	}
	m.Silences = map[string][]Silence{}
	r := &bucketRestore{restore: restore{Manifest: m, to: to, how: how}, BucketOptions: o, from: from}
	r.loaded, r.strangers = map[loadedList]bool{}, map[string]bool{}
	cluster := m.Catalog.InitialCluster.Cluster
	r.deletions = sync.OnceValues(func() ([]deletion.Object, error) { return deletion.Former(ctx, from, cluster.ID) })
	r.replay, r.aroundPoints, r.unsealedUntil = r.replayPartition, r.accountForLists, time.Now().UnixMilli()
	return r.run(ctx, cluster.Partitions, progress)
}

// replayPartition replays a partition's documents and its lists. It reads those for every tenant, since the catalog may be one that
// has forgotten a resharding.
func (r *bucketRestore) replayPartition(ctx context.Context, p model.Partition, users []*tenant.Tenant) error {
	cluster := r.Catalog.InitialCluster.Cluster.ID
	// Every partition saves its documents, even if it has none.
	docs, err := readDocuments(ctx, r.from, documentsRecord(cluster, p))
	if err == nil {
		err = r.replayDocuments(ctx, docs, users)
	}
	if len(users) > 0 || isOutage(err) {
		if err := r.goOn(err, "any dashboards and silences in partition %d", p); err != nil {
			return err
		}
	}
	folder := blockstore.PartitionFolder(cluster, p)
	lists, err := r.readLists(ctx, folder, docs)
	if err != nil {
		return err
	}
	for i, list := range lists {
		if err := r.replayList(ctx, p, list, lists, i == 0); err != nil {
			return err
		}
	}
	return nil
}

func (r *bucketRestore) replayList(ctx context.Context, p model.Partition, list shard.SavedList, all []shard.SavedList, isNewest bool) error {
	owners := r.dueOf(r.owners(list, isNewest, p))
	if len(owners) == 0 {
		return nil
	}
	replica, err := r.downloadReplica(ctx, blockstore.PartitionFolder(r.Catalog.InitialCluster.Cluster.ID, p), p, list, all)
	if err != nil {
		return r.goOn(err, "the points in partition %d", p)
	}
	err = r.replayReplica(ctx, replica, owners, time.UnixMilli(list.Clock))
	owners = r.dueOf(owners)
	r.note(func() {
		for _, t := range owners {
			r.loaded[loadedList{p, list.Name, t.ID}] = true
		}
	})
	return err
}

// readLists returns a partition's head, and the last saved list of each ID that the head has not taken over. The newest
// is first.
func (r *bucketRestore) readLists(ctx context.Context, folder string, docs documents) ([]shard.SavedList, error) {
	var lists []shard.SavedList
	read := func(name string) error {
		state, err := bucket.ReadRecord(ctx, r.from, path.Join(folder, name))
		if err != nil {
			return err
		}
		list, err := shard.DecodeSavedList(state)
		if list.Name = name; err == nil {
			lists = append(lists, list)
		}
		return err
	}
	const what = "the points in the blocks that %s/%s lists"
	err := read(blockstore.HeadName)
	isAbsent := errors.Is(err, fs.ErrNotExist) || (bucket.MayHideAbsence(err) && r.refusesMissing(ctx, folder))
	if !isAbsent || docs.HasHead {
		if err := r.goOn(err, what, folder, blockstore.HeadName); err != nil {
			return nil, err
		}
	}
	head := &block.List{}
	if len(lists) > 0 {
		head = lists[0].Blocks
	}
	objects, err := r.objectsIn(ctx, folder)
	if err != nil {
		return nil, err
	}
	names := slices.DeleteFunc(block.LatestLists(slices.Concat(objects, head.Line.SetAside)), head.HasReplaced)
	if isAbsent && len(names) == 0 && (docs.HasBlocks || slices.ContainsFunc(objects, block.IsOfAList)) {
		r.leaveOut("the points in %s: the bucket shows no list of their blocks, which may never have been uploaded", folder)
	}
	for _, name := range names {
		err := read(name)
		// An operator may delete a list that was set aside.
		if errors.Is(err, fs.ErrNotExist) && !slices.Contains(objects, name) {
			continue
		}
		if err := r.goOn(err, what, folder, name); err != nil {
			return nil, err
		}
	}
	slices.SortStableFunc(lists, func(a, b shard.SavedList) int { return cmp.Compare(b.Clock, a.Clock) })
	return shard.WithoutFollowed(lists), nil
}

// owners returns the tenants whose names in a list stand for them, and not for a deleted tenant.
// A list from before cluster version 2 does not say. Even the newest may be from before the deletion, if the partition has since been reset.
func (r *bucketRestore) owners(list shard.SavedList, newest bool, p model.Partition) (owners []*tenant.Tenant) {
	for _, id := range list.Tenants {
		generation, recorded := list.Generations[id]
		t := r.byID[id]
		if known, exists := r.Catalog.Tenants[id]; !exists || generation > known.Generation {
			r.noteStranger(id, generation)
		}
		switch {
		case t == nil, recorded && generation != t.Generation:
		case recorded, t.Generation == 0, r.TrustReusedNames && newest:
			owners = append(owners, t)
		case newest:
			r.leaveOut("the points of tenant %s in partition %d: %v", t.ID, p, errUnknownOwner)
		}
	}
	return owners
}

// downloadReplica opens one of a partition's lists, with those of its blocks that the bucket still has.
func (r *bucketRestore) downloadReplica(ctx context.Context, folder string, p model.Partition, list shard.SavedList, all []shard.SavedList) (*tempReplica, error) {
	deletions, err := lackedBy(list, list.Name == blockstore.HeadName, p, r.deletions)
	if err != nil {
		return nil, err
	}
	return newTempReplica(p, func(dir vfs.FS, replica *tempReplica) (func(), error) {
		replica.deletions = deletions
		for _, m := range list.Blocks.Blocks {
			err := download(ctx, r.from, folder, m, dir)
			if errors.Is(err, fs.ErrNotExist) || errors.Is(err, bucket.ErrDamaged) {
				_ = dir.Remove(m.Name) // There is no file of a block that is missing.
			} else if err != nil {
				return nil, fmt.Errorf("block %s: %w", m.Name, err)
			}
		}
		sh, err := replica.store.Open(p, dir, list.State)
		if err != nil {
			return nil, err
		}
		// A list that was forked from another names blocks which that one went on to merge, and whose points it has.
		replica.lost = slices.DeleteFunc(sh.SkipRemoteBlocks(), func(b shard.LostBlock) bool {
			return slices.ContainsFunc(all, func(other shard.SavedList) bool { return other.Blocks.HasReplaced(b.Name) })
		})
		return sh.Close, nil
	})
}

func download(ctx context.Context, from bucket.Bucket, folder string, m *block.Meta, dir vfs.FS) error {
	body, err := from.Get(ctx, path.Join(folder, m.Name), 0, m.Size)
	if err != nil {
		return err
	}
	defer body.Close()
	hash := xxh3.New()
	if err := unpack(io.TeeReader(body, hash), dir, m.Name); err != nil {
		return err
	}
	if hash.Sum128() != m.Hash {
		return bucket.ErrDamaged
	}
	return nil
}
