package deletion

import (
	"context"
	"path"

	"github.com/harborlight/tidemark/internal/blockstore"
	"github.com/harborlight/tidemark/internal/bucket"
	"github.com/harborlight/tidemark/internal/release"
)

func keptFolderOf(cluster uint64) string {
	return path.Join(blockstore.ClusterFolder(cluster), "kept-deletions")
}

// Former returns the deletions from before cluster version 11 that a list which was set aside may lack. The version is that of
// the bucket's catalog. It leaves out those that may be of a copy of the cluster.
func Former(ctx context.Context, in bucket.Bucket, cluster uint64, version release.Version) (recent []Object, err error) {
	if version < release.V11 {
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
	}
	kept, err := readAll(ctx, in, keptFolderOf(cluster))
	return append(recent, kept...), err
}
