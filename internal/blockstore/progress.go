package blockstore

import (
	"context"
	"encoding/binary"
	"errors"
	"io/fs"

	"github.com/harborlight/tidemark/internal/bucket"
	"github.com/harborlight/tidemark/internal/rpc"
)

func (s *Store) progressObject(node rpc.NodeID) string { return s.claimObject(node) + ".progress" }

// SaveProgress notes in the bucket how far a node's log has been synced, where no rollback of its machine can undo that.
func (s *Store) SaveProgress(ctx context.Context, node rpc.NodeID, syncSeq uint64) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return bucket.WriteRecord(ctx, s.cfg.Bucket, s.progressObject(node), binary.AppendUvarint(nil, syncSeq))
}

// Progress returns what SaveProgress last noted, or 0 if the bucket says that it has nothing.
func (s *Store) Progress(ctx context.Context, node rpc.NodeID) (syncSeq uint64, _ error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	data, err := bucket.ReadRecord(ctx, s.cfg.Bucket, s.progressObject(node))
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	}
	syncSeq, _ = binary.Uvarint(data)
	return syncSeq, err
}
