package variant

import (
	"slices"

	"github.com/harborlight/tidemark/internal/model"
)

// A writer that sends its history after another has sent all of its own makes only one switch, however their points
// interleave. A predecessor's backlog arrives in the same way, and must be stored. Only the shard can tell the two apart.

// A backlog has the latest points of a variant that is new to a series, and writes into the present writer's past.
type backlog struct {
	id     uint32
	latest []model.Point
}

// doubts reports whether a run must be compared with the shard, and returns the earlier points of its variant. A gauge
// is never doubted: a predecessor that fills in its own gaps would look the same.
func (c *contest) doubts(r run, points []point) (earlier []model.Point, doubted bool) {
	if r.ends || r.variant.Kind() == Gauge || r.first.t >= c.present().since || c.find(r.variant) >= 0 {
		return nil, false
	}
	if c.backlog.id == r.variant.ID() {
		earlier = c.backlog.latest
	}
	latest := slices.Clone(earlier)
	for _, p := range points[max(0, len(points)-mostBacklogPoints):] {
		latest = append(latest, model.Point{T: p.t, V: p.v})
	}
	c.backlog = backlog{r.variant.ID(), slices.Clone(latest[max(0, len(latest)-mostBacklogPoints):])}
	return earlier, true
}

const (
	// gapsToRefuse is the fewest that make over switchesToLock switches.
	gapsToRefuse = 2
	// mostBacklogPoints spans so many gaps of a writer that is eight times as slow.
	mostBacklogPoints = 8 * gapsToRefuse
)

// Interleaves reports whether a rival's points alternate with the stored ones, and are not of the same counter. Both are
// in order of time.
func (r *Refusal) Interleaves(own, stored []model.Point) bool {
	gaps, differs := 0, false
	for i := 1; i < len(own); i++ {
		before, after := own[i-1], own[i]
		for len(stored) > 0 && stored[0].T <= before.T {
			stored = stored[1:]
		}
		if len(stored) > 0 && stored[0].T < after.T && after.T-before.T <= window {
			between := sample{stored[0].T, stored[0].V}
			gaps++
			differs = differs || differ(r.Rival.Kind(), sample{before.T, before.V}, between) || differ(r.Rival.Kind(), between, sample{after.T, after.V})
		}
	}
	return gaps >= gapsToRefuse && differs
}
