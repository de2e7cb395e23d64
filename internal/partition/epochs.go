package partition

import (
	"encoding/binary"
	"sync/atomic"

	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/shard"
)

// epochs are a replica's part in shard.Epochs.
type epochs struct {
	logged atomic.Pointer[shard.Epochs]
	// hasOwn says that the log has this replica's epoch.
	hasOwn atomic.Bool
}

// Epochs returns the latest that the replica has applied.
func (r *Replica) Epochs() shard.Epochs {
	if all := r.epochs.logged.Load(); all != nil {
		return *all
	}
	return nil
}

// proposeEpoch precedes every proposal until the log has the epoch. An entry may be lost with a leadership, and a repeat does nothing.
func (r *Replica) proposeEpoch(host Host) {
	if r.epochs.hasOwn.Load() {
		return
	}
	host.Propose(multiraft.Group(r.id), binary.AppendUvarint(newEntry(kindEpoch, binary.MaxVarintLen64), r.opening), func(any, error) {})
}

func (r *Replica) applyEpoch(epoch, index uint64) {
	r.epochs.logged.Store(new(r.Epochs().With(epoch, index)))
	if epoch == r.opening {
		r.epochs.hasOwn.Store(true)
	}
}
