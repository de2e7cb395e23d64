package tenant

import (
	"iter"
	"math"
	"math/bits"
	"math/rand/v2"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/harborlight/tidemark/internal/model"
)

// A Span gives the tenant's shard size, which is its number of partitions, for points from a timestamp on.
type Span struct {
	From      int64 `json:"from"`
	ShardSize int   `json:"shard_size"`
	// Spread, from cluster version 12, is over how many milliseconds after From the targets cross into the span, each at a time
	// of its own. A series is made anew where it moves to, and millions of them at once would overload the nodes.
	Spread int64 `json:"spread,omitzero"`
	// Settled is when the tenant's watermark was first seen to have caught up with the span, or zero. See
	// Layout.FormerPartitions.
	Settled int64 `json:"settled,omitzero"`
}

// End returns the time from which the span applies to all series.
func (s Span) End() int64 { return s.From + s.Spread }

// Crossing returns the time from which it applies to one. The high bits of a target's hash pick its partitions, so the low
// bits pick the time, and all partitions fill at the same pace. Stored data depends on this.
func (s Span) Crossing(id model.SeriesID) int64 {
	return s.From + s.Spread*int64(bits.Reverse16(uint16(id.TargetHash())))>>16
}

// overlapTime is how long after a span has settled the partitions of the span before may have series that have moved. It is
// twice the time in which a series falls idle.
const overlapTime = 40 * time.Minute

// Overlaps reports whether the partitions of the span before may still have series that have moved. That holds from the
// moment that the span exists, since a sender whose clock is fast crosses into it before a node's clock does.
func (s Span) Overlaps(now time.Time) bool {
	return s.Settled == 0 || now.Sub(time.UnixMilli(s.Settled)) < overlapTime
}

// FirstSpan is the span of a new tenant, which covers all time.
func FirstSpan(shardSize int) Span { return Span{From: math.MinInt64, ShardSize: shardSize} }

// A Layout maps a tenant's points to partitions, by shuffle sharding: each tenant has its own shuffle of the cluster's
// partitions, and hashes its series over a prefix of it.
//
// Resharding lengthens the prefix, but moves no data. It adds a Span, which applies only to points from a certain
// timestamp on, so every older point stays where a retry or a query will look for it.
type Layout struct {
	// Spans rise in ShardSize, and each begins after the End of the one before.
	Spans []Span
	order []model.Partition
}

// NewLayout shuffles the cluster's partitions for a tenant. Shard sizes are capped at the number of partitions.
func NewLayout(id string, clusterSeed uint64, clusterPartitions int, spans ...Span) Layout {
	l := Layout{Spans: make([]Span, len(spans))}
	for i, s := range spans {
		s.ShardSize = min(s.ShardSize, clusterPartitions)
		l.Spans[i] = s
	}
	// Stored data depends on this order, so it uses PCG's raw output, which no release of Go may change.
	random := rand.NewPCG(clusterSeed, xxh3.HashString(id))
	swapped := map[int]int{}
	at := func(i int) int {
		if p, ok := swapped[i]; ok {
			return p
		}
		return i
	}
	l.order = make([]model.Partition, l.ShardSize())
	for i := range l.order {
		j := i + int(random.Uint64()%uint64(clusterPartitions-i))
		l.order[i], swapped[j] = model.Partition(at(j)), at(i)
	}
	return l
}

// ShardSize returns the number of partitions in the newest span.
func (l Layout) ShardSize() int { return l.Spans[len(l.Spans)-1].ShardSize }

// Partitions returns every partition that the tenant has used. The caller must not change it.
func (l Layout) Partitions() []model.Partition { return l.order }

// First returns the partition that also keeps the tenant's metadata, exemplars, dashboards, usage and pager. Resharding never changes it.
func (l Layout) First() model.Partition { return l.order[0] }

// Fixed reports whether the tenant was never resharded, so that Route ignores the timestamp.
func (l Layout) Fixed() bool { return len(l.Spans) == 1 }

// Homes returns a time in each span whose partitions may have active series, oldest first.
//
// A series that has moved is active in two partitions for a while, but Route puts it in one for each of these times. So
// series are counted once for each, and the largest count stands: the old until all have been written again, and then the new.
func (l Layout) Homes(now time.Time) (times []int64) {
	for i, span := range l.Spans {
		if i == len(l.Spans)-1 || l.Spans[i+1].Overlaps(now) {
			times = append(times, span.End())
		}
	}
	return times
}

// partitionsPerTarget is how many partitions the series of one target are hashed over.
//
// An agent's request holds the series of one target, and each partition that it touches costs the cluster as much as
// a dozen points do. If its series were hashed over all of the tenant's partitions, that would be most of the cost of a
// write. But a target may have millions of series, and the fewer partitions it has, the hotter those run.
const partitionsPerTarget = 2

// Route returns the partition of a series' point at time t. The hash of the series' target picks partitionsPerTarget
// neighbours in the tenant's shuffle, and the hash of its metric and all its labels picks one of those.
func (l Layout) Route(id model.SeriesID, t int64) model.Partition {
	i := len(l.Spans) - 1
	for i > 0 && t < l.Spans[i].Crossing(id) {
		i--
	}
	size := uint32(l.Spans[i].ShardSize)
	first := (uint32(id.TargetHash()) * size) >> 16
	offset := uint32(id.Hi>>32) % partitionsPerTarget
	return l.order[(first+offset)%size]
}

// releaseWindow is how long, in milliseconds, old partitions are told to release series after a span has settled.
// Every live series is expected to have a point in that time.
const releaseWindow = 2 * 60_000

// FormerPartitions yields the partitions that resharding has moved a series out of, and that must still be told of this write
// of it. With false, such a partition is to keep holding the watermark for the series if its intake is lost. With
// true, it is to release the series.
//
// The new partition has never waited for the series, so its watermark may be past points that the sender has yet to
// deliver. The old partition therefore stays responsible for the series until the span is settled.
func (l Layout) FormerPartitions(s *model.Series, now int64) iter.Seq2[model.Partition, bool] {
	return func(yield func(model.Partition, bool) bool) {
		for _, span := range l.Spans[1:] {
			until := span.Settled + releaseWindow
			if span.Settled == 0 || now < until {
				until = math.MaxInt64
			}
			if !s.HasPointIn(span.Crossing(s.ID), until) {
				continue
			}
			if old := l.Route(s.ID, span.From-1); old != l.Route(s.ID, span.End()) && !yield(old, span.Settled != 0) {
				return
			}
		}
	}
}

// Straddles reports whether the points of one series between minT and maxT,
// both included, may lie in more than one partition.
func (l Layout) Straddles(minT, maxT int64) bool {
	for _, s := range l.Spans[1:] {
		if minT < s.End() && s.From <= maxT {
			return true
		}
	}
	return false
}
