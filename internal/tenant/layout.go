package tenant

import (
	"iter"
	"math"
	"math/rand/v2"

	"github.com/zeebo/xxh3"

	"github.com/harborlight/tidemark/internal/model"
)

// A Span gives the number of partitions for points from a timestamp on.
type Span struct {
	From      int64 `json:"from"`
	ShardSize int   `json:"shard_size"`
	// Settled is when the tenant was first seen to have caught up with the span, or zero. See Layout.Handovers.
	Settled int64 `json:"settled,omitzero"`
}

// FirstSpan is the span of a new tenant, which covers all time.
func FirstSpan(shardSize int) Span { return Span{From: math.MinInt64, ShardSize: shardSize} }

// Layout maps a tenant's points to partitions. The tenant uses a prefix of its
// own shuffle of the cluster's partitions, and the prefix only grows.
type Layout struct {
	// Spans rise in both From and Width.
	Spans []Span
	order []model.Partition
}

// NewLayout shuffles the cluster's partitions for a tenant. No span is left wider than the cluster.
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

// Fixed reports whether the tenant was never widened, so that Route ignores the timestamp.
func (l Layout) Fixed() bool { return len(l.Spans) == 1 }

// Route returns the partition of a series' point at time t.
func (l Layout) Route(id model.SeriesID, t int64) model.Partition {
	i := len(l.Spans) - 1
	for t < l.Spans[i].From {
		i--
	}
	return l.order[(id.Hi>>32)*uint64(l.Spans[i].ShardSize)>>32]
}

// releaseWindow is a stretch of time in which every live series has a point.
const releaseWindow = 2 * 60_000

// Handovers yields the partitions that widenings have taken a series out of, and that must still
// hear of this write of it. With true they are to take it off their rolls, and with false to keep it on.
//
// The watermark of a series' new partition may be past what its sender still owes, since that
// partition never waited for it. So the old one goes on holding for it until the span is settled.
func (l Layout) Handovers(s *model.Series, now int64) iter.Seq2[model.Partition, bool] {
	return func(yield func(model.Partition, bool) bool) {
		for _, span := range l.Spans[1:] {
			until := span.Settled + releaseWindow
			if span.Settled == 0 || now < until {
				until = math.MaxInt64
			}
			if !s.HasPointIn(span.From, until) {
				continue
			}
			if old := l.Route(s.ID, span.From-1); old != l.Route(s.ID, span.From) && !yield(old, span.Settled != 0) {
				return
			}
		}
	}
}

// Straddles reports whether the points of one series between minT and maxT,
// both included, may lie in more than one partition.
func (l Layout) Straddles(minT, maxT int64) bool {
	for _, s := range l.Spans[1:] {
		if minT < s.From && s.From <= maxT {
			return true
		}
	}
	return false
}
