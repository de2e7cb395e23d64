package catalog

import (
	"slices"
	"sync/atomic"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/rpc"
)

// Leaders is a node's guess at the leader of each partition. It starts with the preferred leaders and is corrected
// by failed requests, so elections need not be recorded in the catalog.
type Leaders struct {
	replicas func(model.Partition) []rpc.NodeID
	guesses  []atomic.Uint64
}

// NewLeaders returns guesses for so many partitions. replicas is Catalog.Replicas.
func NewLeaders(partitions int, replicas func(model.Partition) []rpc.NodeID) *Leaders {
	l := &Leaders{replicas: replicas, guesses: make([]atomic.Uint64, partitions)}
	for p := range l.guesses {
		l.guesses[p].Store(uint64(replicas(model.Partition(p))[0]))
	}
	return l
}

// Leader returns the node to ask.
func (l *Leaders) Leader(p model.Partition) rpc.NodeID { return rpc.NodeID(l.guesses[p].Load()) }

// Missed says that the node asked does not lead p, or did not answer. The next
// guess is hint or, if that is 0, the next replica. A guess that has changed since is left alone.
func (l *Leaders) Missed(p model.Partition, asked, hint rpc.NodeID) {
	l.guesses[p].CompareAndSwap(uint64(asked), uint64(nextGuess(l.replicas(p), asked, hint)))
}

func nextGuess(replicas []rpc.NodeID, asked, hint rpc.NodeID) rpc.NodeID {
	if hint != 0 && hint != asked {
		return hint
	}
	return replicas[(slices.Index(replicas, asked)+1)%len(replicas)]
}
