package backup

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"path"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/harborlight/tidemark/internal/blockstore"
	"github.com/harborlight/tidemark/internal/bucket"
	"github.com/harborlight/tidemark/internal/client"
	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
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

// WithoutSecrets returns the catalog as it goes into backups and buckets.
func WithoutSecrets(c *catalog.Catalog) catalog.Snapshot {
	snapshot := c.Snapshot()
	clear(snapshot.Tokens)
	clear(snapshot.Deleted)
	return snapshot
}

// A CatalogSaver keeps a copy of the catalog in the cluster's bucket.
type CatalogSaver struct {
	Catalog *catalog.Catalog
	Bucket  bucket.Bucket
	// Leading reports whether this node leads the catalog's group. No other saves it.
	Leading func() bool
	Logger  *slog.Logger
}

// Run works until ctx ends.
func (s CatalogSaver) Run(ctx context.Context) error {
	// saved is 0 until this node has saved the catalog since it began to lead.
	var saved uint64
	var failing bool
	for clock.Sleep(ctx, saveInterval) {
		version := s.Catalog.Version()
		if !s.Leading() {
			saved = 0
			continue
		}
		if version == saved {
			continue
		}
		err := s.save(ctx, saved == 0)
		if err == nil {
			saved = version
		} else if !failing && ctx.Err() == nil {
			s.Logger.Warn("cannot save the catalog in the bucket, and will try again", "error", err)
		}
		failing = err != nil
	}
	return nil
}

func (s CatalogSaver) save(ctx context.Context, first bool) error {
	ctx, cancel := context.WithTimeout(ctx, saveTimeout)
	defer cancel()
	if err := s.Catalog.Sync(ctx); err != nil {
		return err
	}
	name := path.Join(catalogsFolder, blockstore.ClusterFolder(s.Catalog.Cluster().ID))
	data, err := json.Marshal(Manifest{Format: formatVersion, Began: time.Now(), Catalog: WithoutSecrets(s.Catalog)})
	// A recovery stops every node, so only a leader's first save can follow one.
	if err == nil && first {
		err = s.keepWhatWasLost(ctx, name, data)
	}
	if err != nil {
		return err
	}
	return bucket.WriteRecord(ctx, s.Bucket, name, data)
}

// keepWhatWasLost copies the saved catalog to a name of its own, if the cluster has since been recovered and
// has other settings, rules or pagers. The saved ones may be the newer, and have no other copy.
func (s CatalogSaver) keepWhatWasLost(ctx context.Context, name string, replacement []byte) error {
	data, err := bucket.ReadRecord(ctx, s.Bucket, name)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, bucket.ErrDamaged) {
		return nil
	}
	if err != nil {
		return err
	}
	saved, err := decodeManifest(data)
	if err != nil {
		return err
	}
	now, err := decodeManifest(replacement)
	if err != nil || !now.Catalog.MayHaveLost(saved.Catalog) || reflect.DeepEqual(restoredParts(now.Catalog), restoredParts(saved.Catalog)) {
		return err
	}
	kept := fmt.Sprintf("%s-before-recovery-%d", name, saved.Catalog.Version)
	if err := bucket.WriteRecord(ctx, s.Bucket, kept, data); err != nil {
		return err
	}
	s.Logger.Warn("the bucket has settings or rules from before the recovery that the cluster lacks; "+
		"bring them back with tidemark restore --from-bucket and --cluster-id, or delete the object", "object", kept, "cluster_id", path.Base(kept))
	return nil
}

func restoredParts(s catalog.Snapshot) []any {
	return []any{s.Template, s.Tenants, s.RuleGroups, s.Pagers}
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
		data, err := bucket.ReadRecord(ctx, from, path.Join(catalogsFolder, name))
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

// RestoreBucket is Restore for what a cluster has left in its bucket, which it only reads.
func RestoreBucket(ctx context.Context, from bucket.Bucket, cluster string, to client.Cluster, only []string, progress Progress) (Restored, error) {
	m, err := findCatalog(ctx, from, cluster)
	if err != nil {
		return Restored{}, err
	}
	source := m.Catalog.InitialCluster.Cluster
	m.Silences = map[string][]Silence{}
	r := &restore{Manifest: m, to: to}
	r.replay = func(ctx context.Context, p model.Partition, users []*tenant.Tenant) error {
		err := r.replayDocuments(ctx, from, documentsName(source.ID, p), users)
		if err == nil {
			err = r.replayLists(ctx, from, blockstore.PartitionFolder(source.ID, p), p, users)
		}
		if err != nil {
			return fmt.Errorf("partition %d: %w", p, err)
		}
		return nil
	}
	return r.run(ctx, source.Partitions, only, progress)
}

// replayLists replays a partition's latest list. One that was reset or recovered also has a list from before that.
func (r *restore) replayLists(ctx context.Context, from bucket.Bucket, folder string, p model.Partition, users []*tenant.Tenant) error {
	lists, err := readLists(ctx, from, folder)
	if err != nil {
		return err
	}
	for i, list := range lists {
		owners := slices.DeleteFunc(slices.Clone(users), func(t *tenant.Tenant) bool { return !owns(t, list, i == 0) })
		replica, err := downloadReplica(ctx, from, folder, p, list.State)
		if err != nil {
			return err
		}
		if err := r.replayReplica(ctx, replica, owners); err != nil {
			return err
		}
	}
	return nil
}

// readLists returns the last list of each of a partition's lives, the newest first.
func readLists(ctx context.Context, from bucket.Bucket, folder string) (lists []shard.SavedList, _ error) {
	objects, err := from.List(ctx, folder)
	if err != nil {
		return nil, err
	}
	for _, name := range block.LatestLists(objects) {
		state, err := bucket.ReadRecord(ctx, from, path.Join(folder, name))
		if err != nil {
			return nil, err
		}
		list, err := shard.DecodeSavedList(state)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", name, err)
		}
		lists = append(lists, list)
	}
	slices.SortFunc(lists, func(a, b shard.SavedList) int { return cmp.Compare(b.Clock, a.Clock) })
	return lists, nil
}

// owns reports whether a list's points under a tenant's name are that tenant's, and not those of another of the name.
// A list from before cluster version 2 does not say, so if there has been another, only the newest is believed.
func owns(t *tenant.Tenant, list shard.SavedList, newest bool) bool {
	if generation, recorded := list.Generations[t.ID]; recorded {
		return generation == t.Generation
	}
	return t.Generation == 0 || newest
}

func downloadReplica(ctx context.Context, from bucket.Bucket, folder string, p model.Partition, state []byte) (*tempReplica, error) {
	list, err := shard.SnapshotBlocks(state)
	if err != nil {
		return nil, err
	}
	return newTempReplica(p, func(dir vfs.FS, r *tempReplica) (func(), error) {
		for _, m := range list.Blocks {
			if err := download(ctx, from, folder, m, dir); err != nil {
				return nil, fmt.Errorf("block %s: %w", m.Name, err)
			}
		}
		sh, err := r.store.Open(p, dir, state)
		if err != nil {
			return nil, err
		}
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
