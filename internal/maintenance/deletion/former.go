package deletion

import (
	"context"
	"path"

	"github.com/harborlight/tidemark/internal/blockstore"
	"github.com/harborlight/tidemark/internal/bucket"
)

func keptFolderOf(cluster uint64) string {
	return path.Join(blockstore.ClusterFolder(cluster), "kept-deletions")
}

// Former returns the deletions that a list which was set aside before cluster version 11 may lack.
// It leaves out those that may be of a copy of the cluster.
func Former(ctx context.Context, in bucket.Bucket, cluster uint64) (recent []Object, err error) {
	// These are read first, since they may be moving to the other folder.
	if recent, err = Remembered(ctx, in, cluster); err == nil && len(recent) > 0 {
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
