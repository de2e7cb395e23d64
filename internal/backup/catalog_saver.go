package backup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"path"
	"reflect"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/harborlight/tidemark/internal/blockstore"
	"github.com/harborlight/tidemark/internal/bucket"
	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/release"
	"github.com/harborlight/tidemark/internal/tenant"
)

// A CatalogSaver keeps a copy of the catalog in the cluster's bucket.
type CatalogSaver struct {
	Catalog *catalog.Catalog
	Bucket  bucket.Bucket
	// Status reports on this node's replica of the catalog's group. Only the leader saves the catalog.
	Status func() multiraft.Status
	// MayWrite fails while the node may belong to a copy of the cluster. The original would take such a save for its own lost future.
	MayWrite func() error
	// Secrecy returns the node's.
	Secrecy func() Secrecy
	// Ago and Now are those of heartbeat.NodeTime.
	Ago    func(time.Duration) int64
	Now    func() time.Time
	Logger *slog.Logger
}

// A savedCatalog describes the copy in the bucket.
type savedCatalog struct {
	// version is that up to which nothing is left to save.
	version      uint64
	marks        []uint64
	lacksSecrets bool
}

// Run works until ctx ends.
func (s CatalogSaver) Run(ctx context.Context) error {
	// saved is empty until this node has saved the catalog since it began to lead.
	var saved savedCatalog
	var mark uint64
	var failing bool
	for clock.Sleep(ctx, saveInterval) {
		status := s.Status()
		if !status.Leading {
			saved = savedCatalog{}
			continue
		}
		if s.Catalog.Version() == saved.version {
			continue
		}
		mark = catalog.NextSaveMark(mark)
		next, err := s.save(ctx, status.Life(), mark, saved)
		if err == nil {
			saved = next
		} else if !failing && ctx.Err() == nil {
			s.Logger.Warn("cannot save the catalog in the bucket, and will try again", "error", err)
		}
		failing = err != nil
	}
	return nil
}

func (s CatalogSaver) save(ctx context.Context, life, mark uint64, last savedCatalog) (saved savedCatalog, _ error) {
	if err := s.MayWrite(); err != nil {
		return saved, err
	}
	ctx, cancel := context.WithTimeout(ctx, saveTimeout)
	defer cancel()
	record := catalogRecord(blockstore.ClusterFolder(s.Catalog.Cluster().ID))
	next, err := record.prepare(ctx, s.Bucket)
	if err != nil {
		return saved, err
	}
	// A recovery or a start from old disks stops every node, so only a leader's first save can follow one.
	if last.version == 0 {
		last.marks, err = s.keepWhatWasLost(ctx, record)
	} else {
		err = s.Catalog.Sync(ctx)
	}
	if err != nil {
		return saved, err
	}
	began, described := time.Now(), Describe(s.Catalog, s.Ago)
	snapshot := described.Snapshot
	note := catalog.MarkSave{Mark: mark, Replaces: last.marks, Counted: true}
	if err := s.Catalog.Apply(ctx, catalog.Change{MarkSave: &note}); err != nil {
		return saved, err
	}
	// The mark is a change too, but no reason for another save.
	saved = savedCatalog{version: snapshot.Version + 1, marks: []uint64{mark}}
	snapshot.SaveMarks, snapshot.Baselines = saved.marks, nil
	m := Manifest{Format: formatVersion, Began: began, Catalog: snapshot, RetainedFrom: described.RetainedFrom}
	if err := s.Secrecy().apply(&m); err != nil {
		return saved, err
	}
	if saved.lacksSecrets = m.Secrets.areLeftOut(); saved.lacksSecrets && !last.lacksSecrets {
		s.Logger.Warn("a restore from the bucket would lack pagers", "why", errPlain)
	}
	data, err := json.Marshal(m)
	if err != nil {
		return saved, err
	}
	return saved, next.write(ctx, data, life, snapshot.Version)
}

var errMayBeCopy = errors.New("this node may belong to a copy of the cluster")

// Compare opens a recovery if the bucket has a later catalog than the cluster. It is for the leader.
func (s CatalogSaver) Compare(ctx context.Context) error {
	_, err := s.keepWhatWasLost(ctx, catalogRecord(blockstore.ClusterFolder(s.Catalog.Cluster().ID)))
	if errors.Is(err, errMayBeCopy) {
		return nil // The first save keeps that catalog, before it replaces it.
	}
	return err
}

// keepWhatWasLost brings this node's catalog up to date, and returns the marks of the saved one. It copies that to a name of its
// own if the cluster has since gone back, and has other settings, rules, pagers or tokens. The saved ones may be the newer, and have no other copy.
func (s CatalogSaver) keepWhatWasLost(ctx context.Context, record changingRecord) (marks []uint64, _ error) {
	data, err := record.read(ctx, s.Bucket)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, bucket.ErrDamaged) {
		return nil, s.Catalog.Sync(ctx)
	}
	if err != nil {
		return nil, err
	}
	saved, err := decodeManifest(data)
	if err != nil {
		return nil, err
	}
	saved.decryptSecrets(s.Secrecy().Key)
	if err := s.Catalog.Sync(ctx); err != nil {
		return nil, err
	}
	// Only after the same round trip do the two compare as equal.
	replacement, err := json.Marshal(Manifest{Format: formatVersion, Catalog: s.Catalog.Snapshot()})
	if err != nil {
		return nil, err
	}
	now, err := decodeManifest(replacement)
	if err == nil && saved.Secrets.areLeftOut() {
		err = now.encryptSecrets(nil)
	}
	if err != nil || !now.Catalog.MayHaveLost(saved.Catalog) || reflect.DeepEqual(restoredParts(now.Catalog), restoredParts(saved.Catalog)) {
		return saved.Catalog.SaveMarks, err
	}
	// A catalog that was saved before the latest recovery is no news.
	if s.Catalog.RecoveredAt() < saved.Began.UnixMilli() {
		found := catalog.OpenRecovery{Loss: tenant.Loss{At: s.Now().UnixMilli()}}
		if err := s.Catalog.Apply(ctx, catalog.Change{OpenRecovery: &found}); err != nil {
			return nil, err
		}
	}
	if s.MayWrite() != nil {
		return saved.Catalog.SaveMarks, errMayBeCopy
	}
	kept, err := record.keep(ctx, s.Bucket, data, saved.Catalog.Version)
	if err != nil {
		return nil, err
	}
	s.Logger.Warn("the bucket has settings, rules or tokens from before the recovery that the cluster lacks; "+
		"bring them back with tidemark restore --from-bucket and --cluster-id, or delete the object", "object", kept, "cluster_id", path.Base(kept))
	return saved.Catalog.SaveMarks, nil
}

// keep copies a saved catalog to a name of its own, and returns that. The version alone would not do as
// a name, since a cluster that starts from old disks goes through the same versions again.
func (r changingRecord) keep(ctx context.Context, b bucket.Bucket, data []byte, version uint64) (name string, _ error) {
	name = fmt.Sprintf("%s-before-recovery-%d-%016x", r.name, version, xxh3.Hash(data))
	return name, bucket.WriteRecord(ctx, b, name, data)
}

func restoredParts(s catalog.Snapshot) []any {
	var tokens []string
	if s.Versions.Current >= release.V11 { // Earlier versions saved none.
		tokens = slices.Sorted(maps.Keys(s.Tokens))
	}
	tenants := maps.Clone(s.Tenants)
	for id, record := range tenants {
		record.Region = tenant.Region{} // A saved catalog has none.
		tenants[id] = record
	}
	return []any{s.Template, tenants, s.RuleGroups, s.Pagers, tokens, s.RevokedPeople}
}
