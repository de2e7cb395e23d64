package heartbeat

import (
	"context"

	"github.com/harborlight/tidemark/internal/peer"
	"github.com/harborlight/tidemark/internal/replog"
	"github.com/harborlight/tidemark/internal/series"
	"github.com/harborlight/tidemark/internal/watermark"
)

// Network is the part of *peer.Network that this package uses.
type Network interface {
	Self() peer.ID
	Handle(peer.Method, peer.Handler)
	Call(ctx context.Context, to peer.ID, lane peer.Lane, m peer.Method, body []byte) ([]byte, error)
}

// Placement says which nodes hold a partition, the preferred leader first. It may be a little stale.
type Placement interface {
	Replicas(series.Partition) []peer.ID
}

// Replica is this node's copy of one partition.
type Replica interface {
	ID() series.Partition
	Status() replog.Status
	Watermark() *watermark.State
	ProposeWatermark(entry []byte, done func(result any, err error))
}

// Replicas are the copies that this node holds.
type Replicas interface {
	Get(series.Partition) (Replica, bool)
	All() []Replica
}

type typedSet[R Replica] interface {
	Get(series.Partition) (R, bool)
	All() []R
}

// Local adapts a set of replicas of a concrete type, such as *partition.Set.
func Local[R Replica](set typedSet[R]) Replicas { return local[R]{set} }

type local[R Replica] struct{ set typedSet[R] }

func (l local[R]) Get(p series.Partition) (Replica, bool) { return l.set.Get(p) }

func (l local[R]) All() []Replica {
	typed := l.set.All()
	all := make([]Replica, len(typed))
	for i, r := range typed {
		all[i] = r
	}
	return all
}
