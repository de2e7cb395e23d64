package partition

import (
	"cmp"
	"errors"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/partition/partitionpb"
	"github.com/harborlight/tidemark/internal/shard"
	"github.com/harborlight/tidemark/internal/shard/block"
	"github.com/harborlight/tidemark/internal/vfs"
)

// Traces is a state machine that keeps only what the catalog's changes have left in a partition, so that a recovery
// can read that from a stopped node's logs without opening any points.
type Traces struct {
	// DeletedAt has the catalog version of each name's latest deletion.
	DeletedAt map[string]uint64
	// FirstFence has the shard size to which each name was first widened while it used this partition.
	FirstFence map[string]int
	// FencedAtDeletion has the shard size to which each name had been widened before its latest deletion.
	FencedAtDeletion map[string]int
	// Blocks are those that the replica read from at its last snapshot, or nil if that cannot be decoded.
	Blocks *block.List
	Epochs shard.Epochs

	largestFence map[string]int
}

// OpenTraces is Set.Open for a *Traces.
func OpenTraces(_ multiraft.Group, _ vfs.FS, from multiraft.Snapshot) (multiraft.StateMachine, error) {
	t := &Traces{DeletedAt: map[string]uint64{}, FirstFence: map[string]int{}, FencedAtDeletion: map[string]int{}, largestFence: map[string]int{}}
	t.Blocks = &block.List{}
	if len(from.State) == 0 {
		return t, nil
	}
	snapshot, err := decodeSnapshot(from.State)
	if err != nil {
		return nil, err
	}
	for _, d := range snapshot.DeletedTenants {
		t.DeletedAt[d.Tenant] = d.CatalogVersion
		t.FencedAtDeletion[d.Tenant] = int(d.FencedShardSize)
	}
	for _, f := range snapshot.Fences {
		t.noteFence(f.Tenant, int(f.ShardSize))
	}
	t.Epochs = snapshot.Epochs
	t.Blocks, _ = shard.SnapshotBlocks(snapshot.Shard)
	return t, nil
}

func (t *Traces) noteFence(id string, shardSize int) {
	t.FirstFence[id] = cmp.Or(t.FirstFence[id], shardSize)
	t.largestFence[id] = max(t.largestFence[id], shardSize)
}

// Apply implements multiraft.StateMachine.
func (t *Traces) Apply(index uint64, entry []byte) (_ any, err error) {
	in := codec.NewReader(entry)
	in.Version(FormatVersion)
	switch in.Byte() {
	case kindDeleteTenant:
		var e partitionpb.DeleteTenantEntry
		err = codec.UnmarshalStrict(in.Rest(), &e)
		if e.CatalogVersion > t.DeletedAt[e.Tenant] {
			t.DeletedAt[e.Tenant], t.FencedAtDeletion[e.Tenant] = e.CatalogVersion, t.largestFence[e.Tenant]
		}
	case kindEpoch:
		t.Epochs = t.Epochs.With(in.Uvarint(), index)
	case kindFence:
		var e partitionpb.FenceEntry
		err = codec.UnmarshalStrict(in.Rest(), &e)
		t.noteFence(e.Tenant, int(e.ShardSize))
	}
	return nil, cmp.Or(in.Err(), err)
}

// Capture implements multiraft.StateMachine. It fails, since traces must never take the place of a partition's state.
func (t *Traces) Capture() (write func() (multiraft.Snapshot, error)) {
	return func() (multiraft.Snapshot, error) { return multiraft.Snapshot{}, errors.ErrUnsupported }
}

// Close implements multiraft.StateMachine.
func (t *Traces) Close() {}
