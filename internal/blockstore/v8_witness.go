package blockstore

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/harborlight/tidemark/internal/rpc"
)

// A BucketChange says that a node has run with a bucket at another address, of which its present one may be a copy.
// Any other node may have stayed with the original, until it has seen an object that was written after the change.
type BucketChange struct {
	save func(followed []rpc.NodeID)

	mu       sync.Mutex
	followed []rpc.NodeID
}

// NewBucketChange is given the nodes that are known to have followed the change. It calls save with all of them when there is another.
func NewBucketChange(followed []rpc.NodeID, save func([]rpc.NodeID)) *BucketChange {
	return &BucketChange{followed: followed, save: save}
}

// awaits reports whether a node may still have the earlier bucket. There is none if c is nil.
func (c *BucketChange) awaits(id rpc.NodeID) bool {
	if c == nil {
		return false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return !slices.Contains(c.followed, id)
}

func (c *BucketChange) add(id rpc.NodeID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !slices.Contains(c.followed, id) {
		c.followed = append(c.followed, id)
		c.save(c.followed)
	}
}

// confirmChange finds out which of some nodes have followed this one's change of bucket. That they have seen
// the block does not show it, since that may be older than the copy. So they are asked about a new object.
func (b *Block) confirmChange(ctx context.Context, nodes []rpc.NodeID) {
	if len(nodes) == 0 {
		return
	}
	// It begins with the block's name, so that it is collected as garbage if it cannot be deleted here.
	probe := &Block{Ref: Ref{Name: fmt.Sprintf("%s.%016x.probe", b.Name, rand.Uint64()), Size: 1}, store: b.store, partition: b.partition}
	if b.partition.WriteRecord(ctx, probe.Name, nil) != nil {
		return
	}
	asking, cancel := context.WithTimeout(ctx, disputeTimeout)
	defer cancel()
	for id, err := range probe.askWitnesses(asking, nodes) {
		if err == nil {
			b.store.cfg.BucketChange.add(id)
		}
	}
	_ = b.partition.DeleteObject(ctx, probe.Name)
}

// ConfirmWitnessed returns nil once half of the other replicas, and at least one, have seen the block in their buckets, or if the
// partition has no other. This node's own sight of it is not enough: nothing in a bucket shows that it is not a copy of the cluster's.
func (b *Block) ConfirmWitnessed(ctx context.Context) error {
	return b.partition.askMajority(ctx, methodWitness, b.witnessRequest(), b.Name)
}
