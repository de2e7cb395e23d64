package courier

import "time"

const (
	// Beats divide the second, so that the watermarks' heartbeats share a round with one.
	beat = time.Second / 24
	// A round of replication costs much the same whatever it carries, so a crowded
	// node sends on every third beat only.
	crowdedBeat = 3 * beat

	// Shipments that leave on the beat, a second, at which a node becomes crowded, and calm again.
	crowdedRate, calmRate = 250, 200

	// The more leaders there are, the fewer partitions share each round. A beat that has sent
	// broadMessages is followed by crowded ones, and one that has sent wideMessages by wide ones.
	wideBeat                    = 6 * beat
	broadMessages, wideMessages = 16, 128
)

// A tempo chooses the beat. Beats fall on multiples of the wall clock, so that
// all intakes' parcels for a partition reach its leader together.
type tempo struct {
	crowded   bool
	shipments int
	since     time.Duration

	broadUntil, wideUntil time.Duration
}

// sent takes note of how many messages have left together. A longer beat lasts
// until none has come to three quarters of its number for a second.
func (t *tempo) sent(messages int, mono time.Duration) {
	prolong := func(until *time.Duration, least int) {
		if messages >= least || messages >= least*3/4 && mono < *until {
			*until = mono + time.Second
		}
	}
	prolong(&t.broadUntil, broadMessages)
	prolong(&t.wideUntil, wideMessages)
}

// untilBeat returns the time from now to the next beat.
func (t *tempo) untilBeat(wall time.Time, mono time.Duration) time.Duration {
	if span := mono - t.since; span >= time.Second {
		rate := float64(t.shipments) / span.Seconds()
		t.crowded, t.shipments, t.since = rate >= crowdedRate || t.crowded && rate > calmRate, 0, mono
	}
	interval := beat
	if t.crowded || mono < t.broadUntil {
		interval = crowdedBeat
	}
	if mono < t.wideUntil {
		interval = wideBeat
	}
	return interval - time.Duration(wall.Nanosecond())%interval
}
