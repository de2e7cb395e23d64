package deletion

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"path"
	"strconv"
	"time"

	"github.com/harborlight/tidemark/internal/blockstore"
	"github.com/harborlight/tidemark/internal/bucket"
	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/release"
)

// The bucket has a copy of each deletion for as long as the catalog keeps it. A recovery needs that if all the nodes that knew of
// the deletion are lost.

const (
	objectFormat = 1
	// putTimeout keeps a bucket that is down from holding up a deletion. The catalog's leader makes the copy later.
	putTimeout = 2 * time.Second
	// mirrorTimeout bounds one turn of MirrorRecent, whose next goes on where it ended.
	mirrorTimeout = time.Minute
)

func folderOf(cluster uint64) string {
	return path.Join(blockstore.ClusterFolder(cluster), "deletions")
}

func objectOf(cluster, id uint64) string { return fmt.Sprintf("%s/%016x", folderOf(cluster), id) }

func encodeObject(d catalog.RecentDeletion) []byte {
	body, _ := json.Marshal(d) // It has nothing that can fail.
	data := append([]byte{objectFormat}, body...)
	return binary.LittleEndian.AppendUint32(data, codec.Checksum(0, data))
}

func decodeObject(data []byte) (d catalog.RecentDeletion, err error) {
	end := len(data) - crc32.Size
	if end < 1 || codec.Checksum(0, data[:end]) != binary.LittleEndian.Uint32(data[end:]) {
		return d, errors.New("its checksum is wrong")
	}
	if data[0] != objectFormat {
		return d, &codec.VersionError{Got: int(data[0]), Want: objectFormat}
	}
	err = json.Unmarshal(data[1:end], &d)
	return d, err
}

func put(ctx context.Context, to bucket.Bucket, cluster uint64, d catalog.RecentDeletion) error {
	data := encodeObject(d)
	return to.Put(ctx, objectOf(cluster, d.ID), bytes.NewReader(data), int64(len(data)))
}

// list returns the IDs of the deletions in a bucket. It passes over files that are still being written.
func list(ctx context.Context, in bucket.Bucket, cluster uint64) (ids []uint64, err error) {
	names, err := in.List(ctx, folderOf(cluster))
	for _, name := range names {
		if id, err := strconv.ParseUint(name, 16, 64); err == nil {
			ids = append(ids, id)
		}
	}
	return ids, err
}

// Remembered returns the deletions that a cluster's bucket has, in no order.
func Remembered(ctx context.Context, in bucket.Bucket, cluster uint64) (all []catalog.RecentDeletion, _ error) {
	ids, err := list(ctx, in, cluster)
	if err != nil {
		return nil, err
	}
	for _, id := range ids {
		switch d, err := get(ctx, in, objectOf(cluster, id)); {
		case err == nil:
			all = append(all, d)
		case !errors.Is(err, fs.ErrNotExist):
			return nil, fmt.Errorf("%s: %w", objectOf(cluster, id), err)
		}
	}
	return all, nil
}

func get(ctx context.Context, in bucket.Bucket, name string) (catalog.RecentDeletion, error) {
	object, err := in.Get(ctx, name, 0, bucket.ToTheEnd)
	if err != nil {
		return catalog.RecentDeletion{}, err
	}
	defer object.Close()
	data, err := io.ReadAll(object)
	if err != nil {
		return catalog.RecentDeletion{}, err
	}
	return decodeObject(data)
}

func (s *Service) usesBucket() bool {
	return s.cfg.Bucket != nil && s.cfg.Catalog.Versions().Current >= release.LastingDeletions
}

// remember copies a deletion that the catalog has just taken.
func (s *Service) remember(ctx context.Context, d catalog.RecentDeletion) {
	if s.usesBucket() {
		ctx, cancel := context.WithTimeout(ctx, putTimeout)
		defer cancel()
		_ = put(ctx, s.cfg.Bucket, s.cfg.Catalog.Cluster().ID, d) // MirrorRecent tries again.
	}
}

// MirrorRecent keeps the bucket's deletions the same as the catalog's, while this node leads that, until ctx ends.
// Once both have none, it leaves the bucket alone until the catalog changes.
func (s *Service) MirrorRecent(ctx context.Context) error {
	c := s.cfg.Catalog
	current := func(ctx context.Context) ([]catalog.RecentDeletion, error) {
		err := c.Sync(ctx)
		return c.RecentDeletions(), err
	}
	for emptyAt := uint64(0); clock.Sleep(ctx, forgetEvery); {
		version := c.Version()
		if !s.usesBucket() || !s.cfg.Leading() || emptyAt == version {
			continue
		}
		turn, cancel := context.WithTimeout(ctx, mirrorTimeout)
		// The bucket's failures are counted and logged by those who seal into it.
		if empty, err := mirror(turn, s.cfg.Bucket, c.Cluster().ID, current); empty && err == nil {
			emptyAt = version
		}
		cancel()
	}
	return nil
}

// mirror makes one turn of MirrorRecent, and reports whether there was nothing on either side.
func mirror(ctx context.Context, b bucket.Bucket, cluster uint64, current func(context.Context) ([]catalog.RecentDeletion, error)) (empty bool, _ error) {
	// The bucket is read first. A deletion reaches the catalog before it, so one that the catalog then lacks has been forgotten.
	ids, err := list(ctx, b, cluster)
	if err != nil {
		return false, err
	}
	recent, err := current(ctx)
	if err != nil {
		return false, err
	}
	surplus := map[uint64]bool{}
	for _, id := range ids {
		surplus[id] = true
	}
	for _, d := range recent {
		if !surplus[d.ID] {
			if err := put(ctx, b, cluster, d); err != nil {
				return false, err
			}
		}
		delete(surplus, d.ID)
	}
	for id := range surplus {
		if err := b.Delete(ctx, objectOf(cluster, id)); err != nil {
			return false, err
		}
	}
	return len(ids)+len(recent) == 0, nil
}
