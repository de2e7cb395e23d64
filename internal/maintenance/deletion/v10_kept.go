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

// Cluster version 10 let a tenant delete while a list that is set aside had its points. So the bucket keeps each deletion of
// series that has passed such a list by, and a restore carries it out as it reads that. A deletion does not say at which
// version it was made, so this goes on at every version.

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
