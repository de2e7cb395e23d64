package heartbeat

import (
	"context"

	"github.com/harborlight/tidemark/internal/clock/timeline"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/watermark"
)

// Placement says which nodes hold a partition, the preferred leader first. It may be a little stale.
type Placement interface {
	Replicas(model.Partition) []rpc.NodeID
}

// Replica is this node's copy of one partition.
type Replica interface {
	ID() model.Partition
	Status() multiraft.Status
	Watermark() *watermark.State
	Timeline() timeline.Timeline
	// DeletedAt is the version of the catalog that last deleted a tenant of the name, or 0.
	DeletedAt(tenant string) uint64
	// Written is a number that rises whenever the tenant's points change here. It is never 0.
	Written(tenant string) uint64
	// EachKeptTo is shard.Shard's.
	EachKeptTo(context.Context, watermark.Selection, func(model.Labels) bool) error
	ProposeWatermark(entry []byte, done func(result any, err error))
	// ProposeRelease is ProposeWatermark for a release, unless the call that ctx belongs to has been given up.
	ProposeRelease(ctx context.Context, tenant string, entry []byte, done func(result any, err error))
}

// Replicas are the copies that this node holds.
type Replicas interface {
	Get(model.Partition) (Replica, bool)
	All() []Replica
}

type typedSet[R Replica] interface {
	Get(model.Partition) (R, bool)
	All() []R
}

// Local adapts a set of replicas of a concrete type, such as *partition.Set.
func Local[R Replica](set typedSet[R]) Replicas { return local[R]{set} }

type local[R Replica] struct{ set typedSet[R] }

func (l local[R]) Get(p model.Partition) (Replica, bool) { return l.set.Get(p) }

func (l local[R]) All() []Replica {
	typed := l.set.All()
	all := make([]Replica, len(typed))
	for i, r := range typed {
		all[i] = r
	}
	return all
}
