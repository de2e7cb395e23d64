package courier

import "time"

const (
	// Beats divide the second, so that the watermarks' heartbeats share a round with one.
	beat = time.Second / 24
	// A round of replication costs much the same whatever it carries, so a crowded
	// node sends on every third beat only.
	crowdedBeat = 3 * beat

	// Shipments a second at which a node becomes crowded, and calm again.
	crowdedRate, calmRate = 250, 200
)

// A tempo chooses the beat. Beats fall on multiples of the wall clock, so that
// all intakes' parcels for a partition reach its leader together.
type tempo struct {
	crowded   bool
	shipments int
	since     time.Duration
}

// untilBeat returns the time from now to the next beat.
func (t *tempo) untilBeat(wall time.Time, mono time.Duration) time.Duration {
	if span := mono - t.since; span >= time.Second {
		rate := float64(t.shipments) / span.Seconds()
		*t = tempo{crowded: rate >= crowdedRate || t.crowded && rate > calmRate, since: mono}
	}
	interval := beat
	if t.crowded {
		interval = crowdedBeat
	}
	return interval - time.Duration(wall.Nanosecond())%interval
}
