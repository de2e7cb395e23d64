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
	"github.com/harborlight/tidemark/internal/rpc"
)

// The bucket has a copy of each deletion for as long as the catalog keeps it. A recovery needs that if all the nodes that knew of
// the deletion are lost. The partitions' heads know only of the points, and not of exemplars or of a tenant's tokens.

const (
	objectFormat = 1
	// mirrorTimeout bounds one turn of MirrorRecent, whose next goes on where it ended.
	mirrorTimeout = time.Minute
)

var errChecksum = errors.New("its checksum is wrong")

// An Object is a deletion as the bucket has it.
type Object struct {
	catalog.RecentDeletion
	By Writer `json:"by"`
}

// A Writer is the node that put an Object. A copy of a cluster has the IDs of the original, but may have other addresses.
type Writer struct {
	Node rpc.NodeID `json:"node"`
	Peer string     `json:"peer"`
}

func folderOf(cluster uint64) string {
	return path.Join(blockstore.ClusterFolder(cluster), "deletions")
}

func objectOf(cluster, id uint64) string { return objectIn(folderOf(cluster), id) }

func objectIn(folder string, id uint64) string { return fmt.Sprintf("%s/%016x", folder, id) }

func encodeObject(d Object) []byte {
	body, _ := json.Marshal(d) // It has nothing that can fail.
	data := append([]byte{objectFormat}, body...)
	return binary.LittleEndian.AppendUint32(data, codec.Checksum(0, data))
}

func decodeObject(data []byte) (d Object, err error) {
	end := len(data) - crc32.Size
	if end < 1 || codec.Checksum(0, data[:end]) != binary.LittleEndian.Uint32(data[end:]) {
		return d, errChecksum
	}
	if data[0] != objectFormat {
		return d, &codec.VersionError{Got: int(data[0]), Want: objectFormat}
	}
	err = json.Unmarshal(data[1:end], &d)
	return d, err
}

func put(ctx context.Context, to bucket.Bucket, cluster uint64, d Object) error {
	return putAs(ctx, to, objectOf(cluster, d.ID), d)
}

func putAs(ctx context.Context, to bucket.Bucket, name string, d Object) error {
	data := encodeObject(d)
	return to.Put(ctx, name, bytes.NewReader(data), int64(len(data)))
}

// list returns the IDs of the deletions in a bucket. It passes over files that are still being written.
func list(ctx context.Context, in bucket.Bucket, folder string) (ids []uint64, err error) {
	names, err := in.List(ctx, folder)
	for _, name := range names {
		if id, err := strconv.ParseUint(name, 16, 64); err == nil {
			ids = append(ids, id)
		}
	}
	return ids, err
}

// Remembered returns the deletions that a cluster's bucket has, in no order. Some may be those of a copy of the cluster.
func Remembered(ctx context.Context, in bucket.Bucket, cluster uint64) ([]Object, error) {
	return readAll(ctx, in, folderOf(cluster))
}

func readAll(ctx context.Context, in bucket.Bucket, folder string) (all []Object, _ error) {
	ids, err := list(ctx, in, folder)
	if err != nil {
		return nil, err
	}
	for _, id := range ids {
		switch d, err := get(ctx, in, objectIn(folder, id)); {
		case err == nil:
			all = append(all, d)
		case !errors.Is(err, fs.ErrNotExist):
			return nil, fmt.Errorf("%s: %w", objectIn(folder, id), err)
		}
	}
	return all, nil
}

func get(ctx context.Context, in bucket.Bucket, name string) (Object, error) {
	object, err := in.Get(ctx, name, 0, bucket.ToTheEnd)
	if err != nil {
		return Object{}, err
	}
	defer object.Close()
	data, err := io.ReadAll(object)
	if err != nil {
		return Object{}, err
	}
	return decodeObject(data)
}

// remember copies a deletion that the catalog has just taken. If that fails, MirrorRecent tries again.
func (s *Service) remember(ctx context.Context, cluster uint64, d catalog.RecentDeletion) {
	s.copies.run(ctx, func(ctx context.Context) error { return put(ctx, s.cfg.Bucket, cluster, Object{d, s.cfg.Self}) })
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
		if s.cfg.Bucket == nil || !s.cfg.Leading() || emptyAt == version {
			continue
		}
		turn, cancel := context.WithTimeout(ctx, mirrorTimeout)
		// The bucket's failures are counted and logged by those who seal into it.
		if empty, err := mirror(turn, s.cfg.Bucket, c.Cluster().ID, s.cfg.Self, s.cfg.MayDelete, current); empty && err == nil {
			emptyAt = version
		}
		cancel()
	}
	return nil
}

// mirror makes one turn of MirrorRecent, and reports whether there was nothing on either side.
func mirror(ctx context.Context, b bucket.Bucket, cluster uint64, self Writer, mayDelete func() bool,
	current func(context.Context) ([]catalog.RecentDeletion, error),
) (empty bool, _ error) {
	// The bucket is read first. A deletion reaches the catalog before it, so one that the catalog then lacks has been forgotten.
	ids, err := list(ctx, b, folderOf(cluster))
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
			if err := put(ctx, b, cluster, Object{d, self}); err != nil {
				return false, err
			}
		}
		delete(surplus, d.ID)
	}
	for id := range surplus {
		// A copy of the cluster has the same folder, and its catalog lacks what the other has deleted since.
		if !mayDelete() {
			break
		}
		if err := keepIfOwed(ctx, b, cluster, id); err != nil {
			return false, err
		}
		if err := b.Delete(ctx, objectOf(cluster, id)); err != nil {
			return false, err
		}
	}
	return len(ids)+len(recent) == 0, nil
}
