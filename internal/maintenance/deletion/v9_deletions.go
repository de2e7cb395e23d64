package deletion

import (
	"errors"
	"fmt"

	"github.com/harborlight/tidemark/internal/shard"
)

// ErrNotFinalized refuses a deletion that a node of cluster version 9 would carry out on both halves of a pair, or neither.
var ErrNotFinalized = errors.New("the cluster's upgrade must be finalized before it can delete one half of a pair")

// asV9 makes a deletion one that nodes of cluster version 9 can read.
func asV9(d *shard.Deletion) error {
	if d.PicksHalves(*d.ReplicaLabel) {
		return fmt.Errorf("%s is the tenant's ha_replica_label, and %w", *d.ReplicaLabel, ErrNotFinalized)
	}
	d.ReplicaLabel = nil
	return nil
}
