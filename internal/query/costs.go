package query

import (
	"math"
	"math/bits"
	"slices"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query/scan"
)

const (
	// unknownCost is the guess for a dashboard query whose shape has not been seen. It is high enough to spread the
	// query over all nodes.
	unknownCost = 50 * time.Millisecond
	// unfinishedCost is that for one which has only ever been given up.
	unfinishedCost = 100 * time.Millisecond
)

// costCache remembers how much processor time recent queries of each shape took. The estimate decides only how a
// query is queued, over how many nodes it is spread and how soon it is hedged. So it does no harm that shapes
// evict each other, or that concurrent updates are lost.
type costCache struct {
	// Each slot holds the upper 32 bits of a shape, and its cost in microseconds.
	slots [1 << 15]atomic.Uint64
}

// shapeOf hashes what decides the cost of some tasks. It leaves out label values other than the metric's name, so
// a panel has the same shape for every host or service.
func shapeOf(tenant string, tasks []scan.Task) uint64 {
	shape := xxh3.HashString(tenant)
	for _, t := range tasks {
		shape += uint64(t.Kind) + uint64(bits.Len64(uint64(t.MaxT-t.MinT)))<<8
		if t.Kind == scan.Pipeline {
			shape = xxh3.HashStringSeed(t.Pipeline.Window.Func, shape)
		}
		for _, m := range t.Matchers {
			shape = xxh3.HashStringSeed(m.Name, shape+uint64(m.Type))
			if m.Name == model.MetricName {
				shape = xxh3.HashStringSeed(m.Value, shape)
			}
		}
	}
	return shape
}

// get returns 0 for a shape that it does not know.
func (c *costCache) get(shape uint64) time.Duration {
	slot := c.slots[shape%uint64(len(c.slots))].Load()
	if slot>>32 != shape>>32 {
		return 0
	}
	return time.Duration(uint32(slot)) * time.Microsecond
}

// guessCost stands in for the cost of an unknown shape. Most are the panels of one host, which few nodes should be asked for.
func guessCost(tasks []scan.Task) time.Duration {
	isWide := func(t scan.Task) bool { return !slices.ContainsFunc(t.Matchers, namesSource) }
	if !slices.ContainsFunc(tasks, isWide) {
		return 0
	}
	return unknownCost
}

func (c *costCache) record(shape uint64, cost time.Duration) {
	if before := c.get(shape); before > 0 {
		cost = (before*3 + cost) / 4
	}
	c.slots[shape%uint64(len(c.slots))].Store(shape>>32<<32 | uint64(min(cost.Microseconds()+1, math.MaxUint32)))
}

// recordUnfinished takes a new shape for a large one if its read was given up after a long time. Otherwise a panel that
// always times out would never be known, and so many would be let in at once that they all went on timing out.
func (c *costCache) recordUnfinished(shape uint64, after time.Duration) {
	if after > time.Second && c.get(shape) == 0 {
		c.record(shape, unfinishedCost)
	}
}
