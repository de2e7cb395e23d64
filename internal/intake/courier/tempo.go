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

	// Where each leader has only a few partitions, they no longer share their rounds. So once a
	// beat has sent wideMessages, the beat is wideBeat, until none has sent narrowMessages for a second.
	wideBeat                     = 6 * beat
	wideMessages, narrowMessages = 128, 96
)

// A tempo chooses the beat. Beats fall on multiples of the wall clock, so that
// all intakes' parcels for a partition reach its leader together.
type tempo struct {
	crowded   bool
	shipments int
	since     time.Duration
	wideUntil time.Duration
}

// sent takes note of how many messages have left together.
func (t *tempo) sent(messages int, mono time.Duration) {
	if messages >= wideMessages || messages >= narrowMessages && mono < t.wideUntil {
		t.wideUntil = mono + time.Second
	}
}

// untilBeat returns the time from now to the next beat.
func (t *tempo) untilBeat(wall time.Time, mono time.Duration) time.Duration {
	if span := mono - t.since; span >= time.Second {
		rate := float64(t.shipments) / span.Seconds()
		*t = tempo{crowded: rate >= crowdedRate || t.crowded && rate > calmRate, since: mono, wideUntil: t.wideUntil}
	}
	interval := beat
	if t.crowded {
		interval = crowdedBeat
	}
	if mono < t.wideUntil {
		interval = wideBeat
	}
	return interval - time.Duration(wall.Nanosecond())%interval
}
