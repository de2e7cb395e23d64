package catalog

import (
	"slices"
	"sync/atomic"

	"github.com/harborlight/tidemark/internal/peer"
	"github.com/harborlight/tidemark/internal/series"
)

// Leaders is a node's guess of who leads each partition. It starts from the
// preferred leaders and learns from refusals, so elections need not go through the catalog.
type Leaders struct {
	replicas func(series.Partition) []peer.ID
	guesses  []atomic.Uint64
}

// NewLeaders returns guesses for so many partitions. replicas is Catalog.Replicas.
func NewLeaders(partitions int, replicas func(series.Partition) []peer.ID) *Leaders {
	l := &Leaders{replicas: replicas, guesses: make([]atomic.Uint64, partitions)}
	for p := range l.guesses {
		l.guesses[p].Store(uint64(replicas(series.Partition(p))[0]))
	}
	return l
}

// Leader returns the node to ask.
func (l *Leaders) Leader(p series.Partition) peer.ID { return peer.ID(l.guesses[p].Load()) }

// Missed says that the node asked does not lead p, or did not answer. The next
// guess is hint or, if that is 0, the next replica. A guess that has changed since is left alone.
func (l *Leaders) Missed(p series.Partition, asked, hint peer.ID) {
	l.guesses[p].CompareAndSwap(uint64(asked), uint64(nextGuess(l.replicas(p), asked, hint)))
}

func nextGuess(replicas []peer.ID, asked, hint peer.ID) peer.ID {
	if hint != 0 && hint != asked {
		return hint
	}
	return replicas[(slices.Index(replicas, asked)+1)%len(replicas)]
}
