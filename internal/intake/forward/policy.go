package forward

import (
	"slices"
	"time"

	"github.com/harborlight/tidemark/internal/rpc"
)

const (
	// Beats divide the second, so that the watermarks' heartbeats share a round with one.
	flushInterval = time.Second / 24
	// A round of replication costs much the same whatever it carries, so a crowded
	// node sends on every third beat only.
	busyFlushInterval = 3 * flushInterval

	// Shipments a second that wait for the beat, at which a node becomes crowded, and calm again.
	busyRate, calmRate = 250, 200

	// flushLinger is how far apart the messages of one beat reach a leader, and staggeredLinger those of one turn.
	// defaultLinger leaves the wait to the leader.
	flushLinger, staggeredLinger, defaultLinger = 3 * time.Millisecond, 20 * time.Millisecond, 255 * time.Millisecond

	// A shipment that comes in the first two thirds of a beat scores a point, and a later one loses lateCost.
	// Shipments that come at random hardly ever get to eagerScore.
	lateCost, eagerScore, maxScore = 6, 24, 32
	// With more shipments open than this, the beat is worth keeping however they come.
	maxEagerRequests = 64
)

// A stagger has the leaders take turns, so that each is sent to on one beat in so many. The more leaders
// there are, the fewer partitions share each message and each round, and the longer it pays to gather.
// Were they all sent to at once, the last would hear long after the first, and every query would wait meanwhile.
type stagger struct{ leaders, period int }

// staggers are in rising order. Each one's turns divide the next one's, so intakes that differ still share beats.
func staggers() [3]stagger { return [...]stagger{{16, 3}, {32, 6}, {256, 12}} }

// A batchPolicy chooses the beat. Beats fall on multiples of the wall clock, so that
// all intakes' parcels for a partition reach its leader together.
//
// A fleet's requests trickle in all the time, and each moment of waiting adds to the round. But
// a few senders that each wait for their answer are all back early in the beat, and then nobody is
// left to come. For them it is a limit on their rate, so the tempo turns eager, and sends at once.
// It still keeps the last beat of each second, since only waiting shows which is the case.
type batchPolicy struct {
	score           int
	eagerUntil      time.Duration
	concurrentUntil time.Duration // shipments have lately overlapped

	busy     bool
	requests int
	since    time.Duration

	staggerUntil [3]time.Duration
	last, before uint64       // the last two beats, counted from 1970
	leaders      []rpc.NodeID // sent to since every one last had its turn
}

// period is 1 unless a rota is in force.
func (t *batchPolicy) period(mono time.Duration) int {
	period := 1
	for i, r := range staggers() {
		if mono < t.staggerUntil[i] {
			period = r.period
		}
	}
	return period
}

// beginFlush begins a beat.
func (t *batchPolicy) beginFlush(wall time.Time) {
	const perSecond = uint64(time.Second / flushInterval)
	t.before, t.last = t.last, uint64(wall.Unix())*perSecond+uint64((time.Duration(wall.Nanosecond())+flushInterval/4)/flushInterval)
}

// isDue reports whether a leader's turn has come since the beat before.
func (t *batchPolicy) isDue(leader rpc.NodeID, mono time.Duration) bool {
	period := uint64(t.period(mono))
	offset := uint64(leader) % period
	return period == 1 || (t.last+offset)/period != (t.before+offset)/period
}

// observeRequest takes note of a shipment that is one of so many open ones. It says whether that leaves at once.
func (t *batchPolicy) observeRequest(wall time.Time, mono time.Duration, open int) bool {
	interval := t.interval(mono)
	phase := time.Duration(wall.Nanosecond())
	if open > 1 {
		t.concurrentUntil = mono + time.Second
	}
	switch {
	case mono >= t.concurrentUntil:
		return true
	case open > maxEagerRequests || t.period(mono) > 1:
		t.score, t.eagerUntil = 0, 0
	case mono < t.eagerUntil && phase < time.Second-interval:
		return true
	case phase%interval < interval*2/3:
		t.score = min(t.score+1, maxScore)
	default:
		t.score = max(t.score-lateCost, 0)
	}
	t.requests++
	return false
}

// endFlush takes note of a beat, and of whom its messages were for. A leader counts once, however many it gets. A rota
// lasts until its leaders have been fewer than three quarters of its number for a second.
func (t *batchPolicy) endFlush(to []rpc.NodeID, mono time.Duration) {
	t.eagerUntil = 0
	if t.score >= eagerScore {
		t.eagerUntil = mono + time.Second
	}
	t.leaders = append(t.leaders, to...)
	if !t.isDue(0, mono) {
		return
	}
	slices.Sort(t.leaders)
	leaders := len(slices.Compact(t.leaders))
	for i, r := range staggers() {
		if leaders >= r.leaders || (leaders >= r.leaders*3/4 && mono < t.staggerUntil[i]) {
			t.staggerUntil[i] = mono + time.Second
		}
	}
	t.leaders = t.leaders[:0]
}

// untilFlush returns the time from now to the next beat.
func (t *batchPolicy) untilFlush(wall time.Time, mono time.Duration) time.Duration {
	if span := mono - t.since; span >= time.Second {
		rate := float64(t.requests) / span.Seconds()
		t.busy = rate >= busyRate || (t.busy && rate > calmRate)
		t.requests = 0
		t.since = mono
	}
	interval := t.interval(mono)
	return interval - time.Duration(wall.Nanosecond())%interval
}

// linger returns how long a leader should at most wait for other messages to share a round with one.
// A round of the short beat is too small for the leader to tell from stray proposals, which wait longer.
func (t *batchPolicy) linger(mono time.Duration, onTimer bool) time.Duration {
	switch {
	case onTimer && t.period(mono) > 1:
		return staggeredLinger
	case onTimer && t.interval(mono) == flushInterval:
		return flushLinger
	}
	return defaultLinger
}

func (t *batchPolicy) interval(mono time.Duration) time.Duration {
	if t.busy && t.period(mono) == 1 {
		return busyFlushInterval
	}
	return flushInterval
}
