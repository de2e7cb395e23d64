package blockstore

import (
	"context"
)

// ConfirmWitnessed returns nil once half of the other replicas, and at least one, have seen the block in their buckets, or if the
// partition has no other. This node's own sight of it is not enough: nothing in a bucket shows that it is not a copy of the cluster's.
func (b *Block) ConfirmWitnessed(ctx context.Context) error {
	return b.partition.askMajority(ctx, methodWitness, b.witnessRequest(), b.Name)
}
