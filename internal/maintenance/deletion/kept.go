package deletion

import (
	"context"
	"errors"
	"io/fs"
	"path"

	"github.com/harborlight/tidemark/internal/blockstore"
	"github.com/harborlight/tidemark/internal/bucket"
	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/shard"
)

// No deletion reaches the blocks that are set aside. So the bucket keeps each deletion of series that has passed some by,
// and a restore carries it out as it reads them.

func keptFolderOf(cluster uint64) string {
	return path.Join(blockstore.ClusterFolder(cluster), "kept-deletions")
}

// keepIfOwed takes a deletion whose copy is about to leave the bucket.
func keepIfOwed(ctx context.Context, b bucket.Bucket, cluster, id uint64) error {
	d, err := get(ctx, b, objectOf(cluster, id))
	if isUnusable(err) || (err == nil && d.Series == nil) {
		return nil
	} else if err != nil {
		return err
	}
	for p, at := range d.Committed {
		state, err := bucket.ReadRecord(ctx, b, path.Join(blockstore.PartitionFolder(cluster, p), blockstore.HeadName))
		if isUnusable(err) {
			continue
		} else if err != nil {
			return err
		}
		head, err := shard.DecodeSavedList(state)
		// The head of a log's earlier life may have yet to be set aside.
		if err == nil && (len(head.Blocks.Line.SetAside) > 0 || head.Life != multiraft.Status{Term: at.Term}.Life()) {
			return putAs(ctx, b, objectIn(keptFolderOf(cluster), id), d)
		}
	}
	return nil
}

func isUnusable(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, bucket.ErrDamaged) || errors.Is(err, errChecksum)
}

// Owed returns the deletions that some list in a cluster's bucket may lack. It leaves out those that may be of a copy of the cluster.
func Owed(ctx context.Context, in bucket.Bucket, cluster uint64) ([]Object, error) {
	// These are read first, since they may be moving to the other folder.
	recent, err := Remembered(ctx, in, cluster)
	if err == nil && len(recent) > 0 {
		var shared bool
		if shared, err = blockstore.MayBeShared(ctx, in, cluster); shared {
			recent = nil
		}
	}
	if err != nil {
		return nil, err
	}
	kept, err := readAll(ctx, in, keptFolderOf(cluster))
	return append(recent, kept...), err
}
