package server

import (
	"errors"
	"io/fs"

	"github.com/harborlight/tidemark/internal/blockstore"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/server/datadir"
)

// bucketChange returns nil unless the node has ever run with another --bucket. It must be called before noteBucket.
func (p *process) bucketChange() *blockstore.BucketChange {
	was, _ := p.dir.Bucket()
	changedNow := was != "" && was != p.cfg.Bucket
	change, err := p.dir.BucketChange()
	if !changedNow && errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if changedNow || err != nil || change.To != p.cfg.Bucket {
		change.Followed = nil
		p.noteFollowers(nil)
	}
	return blockstore.NewBucketChange(change.Followed, p.noteFollowers)
}

// noteFollowers keeps in the data folder that --bucket has changed, and which nodes are known to have followed.
func (p *process) noteFollowers(followed []rpc.NodeID) {
	if err := p.dir.SaveBucketChange(datadir.BucketChange{To: p.cfg.Bucket, Followed: followed}); err != nil {
		p.cfg.Logger.Warn("cannot note a change of --bucket in the data folder; check the disk, and that every node has the same --bucket", "error", err)
	}
}
