// Package backup copies a running cluster to a Store, and replays such a copy into another.
//
// A backup is physical: each partition's snapshot, as it lies on a replica's
// disk. A restore is logical: it reads the snapshots and sends their points as
// any sender would, so the new cluster may have any shape, and be in use.
// An incremental backup leaves out the blocks that earlier backups have (incremental.go).
// A cluster's bucket can be restored like a backup (frombucket.go).
// A backup of one tenant holds that tenant's series in place of the snapshots.
//
// Invariants:
//   - A backup holds everything that was acknowledged before it began.
//   - Every archive is of the cluster whose catalog is in the manifest.
//   - Whatever a backup or a restore leaves out, it names.
//   - No request waits for ever.
//   - No archive has a file that failed its checksum on the node that sent it, and none breaks off.
//   - The manifest is written last, so a backup without one is not a backup.
//   - No archive is read before its checksum has been compared with the manifest's.
//   - A restore can be run again, because points are stored once.
//   - A restore undoes no edit that is later than its backup, unless it is asked to (edits.go).
//   - A restore deletes no point, so it never shortens the retention of a tenant that is there already.
//
// docs/formats/backup.md describes the files.
package backup

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/harborlight/tidemark/internal/bucket"
	"github.com/harborlight/tidemark/internal/client"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/release"
	"github.com/harborlight/tidemark/internal/tenant"
)

const (
	// prereleaseFormat is that of commit b60e70b, whose backups only its own program reads.
	prereleaseFormat = 1

	formatVersion = 2
	manifestName  = "manifest.json"
	catalogPath   = "/admin/backup/catalog"
	// copyConcurrency is how many partitions are copied at a time.
	copyConcurrency = 4
)

// Manifest describes a backup.
type Manifest struct {
	Format int       `json:"format"`
	Began  time.Time `json:"began"`
	// Ended is zero in older backups, and in a bucket's catalog.
	Ended time.Time `json:"ended,omitzero"`
	// Attempt counts the runs in this place that came as far as their manifest. It is 0 in older backups.
	Attempt int `json:"attempt,omitempty"`
	// Tenant is set in a backup of one tenant.
	Tenant   string           `json:"tenant,omitempty"`
	Catalog  catalog.Snapshot `json:"catalog"`
	Archives []Archive        `json:"archives"`
	// RetainedFrom has, by tenant, the time before which its points had expired as the backup began.
	RetainedFrom map[string]int64 `json:"retained_from,omitempty"`
	// Silences has those of each tenant's pager that had not expired.
	Silences map[string][]Silence `json:"silences,omitempty"`
	// Secrets, if set, has what Catalog lacks for that reason.
	Secrets *Encrypted `json:"secrets,omitempty"`
	// LaterTenants took the name of a deleted tenant while the backup ran. What the archives have under that name may be the deleted one's.
	LaterTenants []string `json:"later_tenants,omitempty"`
}

// Archive describes the file of one partition.
type Archive struct {
	// Tag is a part of the file's name, and is empty in older backups.
	Tag    string `json:"tag,omitempty"`
	Bytes  int64  `json:"bytes"`
	SHA256 string `json:"sha256"`
	// Blocks names the blocks that are in it.
	Blocks []string `json:"blocks,omitempty"`
	// Earlier lists the archives of other backups that have the rest of the partition's blocks.
	Earlier []EarlierArchive `json:"earlier,omitempty"`
	// Lost names the blocks that it lacks because the cluster had lost them, and those that record a loss.
	Lost []string `json:"lost,omitempty"`
	// Dashboards has, in a backup of one tenant, the JSON of its dashboards in this partition, by id.
	Dashboards map[string]json.RawMessage `json:"dashboards,omitempty"`
	// RecoveredAt is, in a backup of one tenant, the time of the partition's latest recovery.
	RecoveredAt int64 `json:"recovered_at,omitempty"`
	// Source is, in a backup of one tenant, what the partition shows of its senders.
	Source tenant.SourceState `json:"source,omitzero"`
}

// baseName is the name of a partition's file, without its extension.
func baseName(p model.Partition, tag string) string {
	if tag == "" {
		return fmt.Sprintf("partition-%04d", p)
	}
	return fmt.Sprintf("partition-%04d.%s", p, tag)
}

func archiveName(p model.Partition, tag string) string { return baseName(p, tag) + ".tar" }

func (m Manifest) fileName(p model.Partition) string {
	if m.Tenant != "" {
		return extractName(p, m.Archives[p].Tag)
	}
	return archiveName(p, m.Archives[p].Tag)
}

// newTag returns the tag for one attempt to store a file. A store may complete an upload
// long after it was given up, and that must not take the place of a later attempt's file.
func newTag() string {
	return fmt.Sprintf("%016x", rand.Uint64())
}

// manifestFile is a Manifest with its checksum, as it is stored.
type manifestFile struct {
	CRC32    uint32          `json:"crc32"`
	Manifest json.RawMessage `json:"manifest"`
}

// Progress is called, from several goroutines, each time that one of so many partitions is done.
type Progress func(of int)

// Options say how a backup is made. Tenant and Since exclude each other.
type Options struct {
	// SecretsKey is the text of one that takes the place of the cluster's, as for a backup that is handed to its tenant.
	SecretsKey string
	// PlainSecrets has secrets stored unencrypted if there is no key.
	PlainSecrets bool
	// Tenant leaves out all other tenants.
	Tenant string
	// Since is the name of a backup beside the new one, and leaves out the blocks that it has.
	Since string
}

// Take backs a cluster up into a store that holds no backup yet.
func Take(ctx context.Context, from client.Cluster, to Store, o Options, progress Progress) (m Manifest, err error) {
	if taken, err := to.has(ctx, manifestName); err != nil {
		return m, err
	} else if taken {
		return m, errors.New("there is a backup there already; give each backup a place of its own")
	}
	m = Manifest{Format: formatVersion, Began: time.Now(), Tenant: o.Tenant}
	switch {
	case o.Tenant != "" && o.Since != "":
		err = errors.New("a backup of one tenant cannot be incremental")
	case o.Tenant != "":
		err = m.takeTenant(ctx, from, to, o, progress)
	default:
		err = m.takeAll(ctx, from, to, o, progress)
	}
	m.Catalog.Baselines = nil // They say nothing to a restore from this backup, and name every tenant.
	if err == nil {
		err = m.takeSilences(ctx, from)
	}
	if err == nil {
		err = m.protectSecrets(ctx, from, o)
	}
	if err != nil {
		return m, err
	}
	m.Ended = time.Now()
	return m, m.save(ctx, to)
}

func (m *Manifest) takeAll(ctx context.Context, from client.Cluster, to Store, o Options, progress Progress) error {
	earlier, err := loadEarlier(ctx, to, o.Since)
	if err != nil {
		return err
	}
	if err := m.takeCatalog(ctx, from); err != nil {
		return err
	}
	if err := m.checkSecrecy(ctx, from, o); err != nil {
		return err
	}
	err = m.copyPartitions(ctx, from, progress, func(ctx context.Context, s source, p model.Partition) (Archive, error) {
		return copyArchive(ctx, s, p, newTag(), earlier[p], to)
	})
	if err != nil {
		return err
	}
	// The catalog that is kept comes last, so that it knows every tenant that the archives do, and its shard size.
	last, err := m.catalogNow(ctx, from)
	if err != nil {
		return err
	}
	for _, id := range slices.Sorted(maps.Keys(last.Tenants)) {
		if last.Tenants[id].Generation != m.Catalog.Tenants[id].Generation {
			m.LaterTenants = append(m.LaterTenants, id)
		}
		// The archives may have what was deleted while they were copied.
		record := last.Tenants[id]
		record.Deletions = m.Catalog.Tenants[id].Deletions
		last.Tenants[id] = record
	}
	m.Catalog = last
	return nil
}

func (m *Manifest) takeCatalog(ctx context.Context, from client.Cluster) error {
	var d Description
	err := get(ctx, from, catalogPath, &d)
	m.Catalog, m.RetainedFrom = d.Snapshot, d.RetainedFrom
	return err
}

// catalogNow reads the catalog again, once the partitions have been copied.
func (m *Manifest) catalogNow(ctx context.Context, from client.Cluster) (now catalog.Snapshot, err error) {
	err = get(ctx, from, catalogPath, &now)
	if err == nil && clusterOf(now) != clusterOf(m.Catalog) {
		err = fmt.Errorf("%s has answered for two clusters, %s and %s", from.URL, clusterOf(m.Catalog), clusterOf(now))
	}
	return now, err
}

func (m *Manifest) takeTenant(ctx context.Context, from client.Cluster, to Store, o Options, progress Progress) error {
	// The catalog comes first, since it says which partitions to read.
	if err := m.takeCatalog(ctx, from); err != nil {
		return err
	}
	t, err := m.keepOnlyTenant()
	if err != nil {
		return err
	}
	if err := m.checkSecrecy(ctx, from, o); err != nil {
		return err
	}
	err = m.copyPartitions(ctx, from, progress, func(ctx context.Context, s source, p model.Partition) (Archive, error) {
		if !mayHold(p, t) {
			return Archive{}, nil
		}
		a, err := copyExtract(ctx, s, p, newTag(), t, to)
		return a, err
	})
	if err != nil {
		return err
	}
	last, err := m.catalogNow(ctx, from)
	if record, exists := last.Tenants[t.ID]; err == nil && (!exists || record.Generation != t.Generation) {
		err = fmt.Errorf("tenant %s was deleted while it was being copied", t.ID)
	}
	return err
}

func put(ctx context.Context, to Store, name string, body io.Reader) (Archive, error) {
	sum := sha256.New()
	var size byteCounter
	err := to.put(ctx, name, io.TeeReader(body, io.MultiWriter(sum, &size)))
	return Archive{Bytes: int64(size), SHA256: hex.EncodeToString(sum.Sum(nil))}, err
}

type byteCounter int64

func (c *byteCounter) Write(p []byte) (int, error) {
	*c += byteCounter(len(p))
	return len(p), nil
}

func attemptName(attempt int) string { return fmt.Sprintf("manifest.%d.json", attempt) }

// save first gives the manifest a name that no earlier run has finished writing. If the store carries out a
// killed run's last request late, a restore thus finds that a later run has taken its place.
func (m Manifest) save(ctx context.Context, to Store) error {
	for taken := true; taken; {
		m.Attempt++
		var err error
		if taken, err = to.has(ctx, attemptName(m.Attempt)); err != nil {
			return err
		}
	}
	data, err := json.Marshal(m)
	if err == nil {
		data, err = json.Marshal(manifestFile{crc32.ChecksumIEEE(data), data})
	}
	for _, name := range []string{attemptName(m.Attempt), manifestName} {
		if err == nil {
			err = retry(ctx, func() error { return to.put(ctx, name, bytes.NewReader(data)) })
		}
	}
	return err
}

var errLaterRunUnknown = errors.New("the store will not say whether there is a later manifest; it needs the right to list the bucket for that")

// loadManifest returns that of the last run. With errLaterRunUnknown, it returns the last that it could read.
func loadManifest(ctx context.Context, from Store) (Manifest, error) {
	m, err := readManifest(ctx, from, manifestName)
	for attempt := m.Attempt + 1; err == nil; attempt++ {
		later, err := readManifest(ctx, from, attemptName(attempt))
		switch {
		case errors.Is(err, fs.ErrNotExist):
			return m, nil
		case errors.Is(err, bucket.ErrRefused):
			// Without the right to list, S3 gives the same refusal for an object that is missing as for one that may not be read.
			return m, fmt.Errorf("%w: %s was refused", errLaterRunUnknown, attemptName(attempt))
		case err != nil:
			return m, err
		}
		m = later
	}
	return m, err
}

func readManifest(ctx context.Context, from Store, name string) (m Manifest, err error) {
	r, err := from.open(ctx, name)
	if err != nil {
		return m, fmt.Errorf("there is no finished backup there: %w", err)
	}
	defer r.Close()
	var s manifestFile
	if err := json.NewDecoder(r).Decode(&s); err != nil || crc32.ChecksumIEEE(s.Manifest) != s.CRC32 {
		return m, fmt.Errorf("%s is damaged", name)
	}
	return decodeManifest(s.Manifest)
}

// decodeManifest refuses that of a later release. Those of earlier releases can always be restored.
func decodeManifest(data []byte) (m Manifest, err error) {
	err = json.Unmarshal(data, &m)
	if m.Format == prereleaseFormat {
		return m, errors.New("the backup was made by Tidemark b60e70b; run that program's `tidemark restore` " +
			"with the same arguments, which loads it into this cluster. See docs/upgrading.md")
	}
	if err != nil || m.Format != formatVersion {
		return m, fmt.Errorf("the backup has format %d, and this build reads %d", m.Format, formatVersion)
	}
	if version, newest := m.Catalog.Versions.Target, release.Supported().Newest; version > newest {
		return m, fmt.Errorf("the backup is of a cluster at version %d, and this release supports none after %d; use a later release",
			version, newest)
	}
	return m, nil
}
