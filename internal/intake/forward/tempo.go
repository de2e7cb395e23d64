package forward

import (
	"slices"
	"time"

	"github.com/harborlight/tidemark/internal/rpc"
)

const (
	// Beats divide the second, so that the watermarks' heartbeats share a round with one.
	beat = time.Second / 24
	// A round of replication costs much the same whatever it carries, so a crowded
	// node sends on every third beat only.
	crowdedBeat = 3 * beat

	// Shipments a second that wait for the beat, at which a node becomes crowded, and calm again.
	crowdedRate, calmRate = 250, 200

	// beatSpread is how far apart the messages of one beat reach a leader, and turnSpread those of one turn.
	// anyCompany leaves the wait to the leader.
	beatSpread, turnSpread, anyCompany = 3 * time.Millisecond, 20 * time.Millisecond, 255 * time.Millisecond

	// A shipment that comes in the first two thirds of a beat scores a point, and a later one loses lateCost.
	// Shipments that come at random hardly ever get to eagerScore.
	lateCost, eagerScore, topScore = 6, 24, 32
	// With more shipments open than this, the beat is worth keeping however they come.
	fewShipments = 64
)

// A rota has the leaders take turns, so that each is sent to on one beat in so many. The more leaders
// there are, the fewer partitions share each message and each round, and the longer it pays to gather.
// Were they all sent to at once, the last would hear long after the first, and every query would wait meanwhile.
type rota struct{ leaders, turns int }

// rotas are in rising order. Each one's turns divide the next one's, so intakes that differ still share beats.
func rotas() [3]rota { return [...]rota{{16, 3}, {32, 6}, {256, 12}} }

// A tempo chooses the beat. Beats fall on multiples of the wall clock, so that
// all intakes' parcels for a partition reach its leader together.
//
// A fleet's requests trickle in all the time, and each moment of waiting adds to the round. But
// a few senders that each wait for their answer are all back early in the beat, and then nobody is
// left to come. For them it is a limit on their rate, so the tempo turns eager, and sends at once.
// It still keeps the last beat of each second, since only waiting shows which is the case.
type tempo struct {
	score        int
	eagerUntil   time.Duration
	companyUntil time.Duration // shipments have lately overlapped

	crowded   bool
	shipments int
	since     time.Duration

	rotaUntil    [3]time.Duration
	last, before uint64       // the last two beats, counted from 1970
	leaders      []rpc.NodeID // sent to since every one last had its turn
}

// turns is 1 unless a rota is in force.
func (t *tempo) turns(mono time.Duration) int {
	turns := 1
	for i, r := range rotas() {
		if mono < t.rotaUntil[i] {
			turns = r.turns
		}
	}
	return turns
}

// strike begins a beat.
func (t *tempo) strike(wall time.Time) {
	const perSecond = uint64(time.Second / beat)
	t.before, t.last = t.last, uint64(wall.Unix())*perSecond+uint64((time.Duration(wall.Nanosecond())+beat/4)/beat)
}

// serves reports whether a leader's turn has come since the beat before.
func (t *tempo) serves(leader rpc.NodeID, mono time.Duration) bool {
	turns := uint64(t.turns(mono))
	turn := uint64(leader) % turns
	return turns == 1 || (t.last+turn)/turns != (t.before+turn)/turns
}

// departs takes note of a shipment that is one of so many open ones. It says whether that leaves at once.
func (t *tempo) departs(wall time.Time, mono time.Duration, open int) bool {
	interval := t.interval(mono)
	phase := time.Duration(wall.Nanosecond())
	if open > 1 {
		t.companyUntil = mono + time.Second
	}
	switch {
	case mono >= t.companyUntil:
		return true
	case open > fewShipments || t.turns(mono) > 1:
		t.score, t.eagerUntil = 0, 0
	case mono < t.eagerUntil && phase < time.Second-interval:
		return true
	case phase%interval < interval*2/3:
		t.score = min(t.score+1, topScore)
	default:
		t.score = max(t.score-lateCost, 0)
	}
	t.shipments++
	return false
}

// sent takes note of a beat, and of whom its messages were for. A leader counts once, however many it gets. A rota
// lasts until its leaders have been fewer than three quarters of its number for a second.
func (t *tempo) sent(to []rpc.NodeID, mono time.Duration) {
	t.eagerUntil = 0
	if t.score >= eagerScore {
		t.eagerUntil = mono + time.Second
	}
	t.leaders = append(t.leaders, to...)
	if !t.serves(0, mono) {
		return
	}
	slices.Sort(t.leaders)
	leaders := len(slices.Compact(t.leaders))
	for i, r := range rotas() {
		if leaders >= r.leaders || (leaders >= r.leaders*3/4 && mono < t.rotaUntil[i]) {
			t.rotaUntil[i] = mono + time.Second
		}
	}
	t.leaders = t.leaders[:0]
}

// untilBeat returns the time from now to the next beat.
func (t *tempo) untilBeat(wall time.Time, mono time.Duration) time.Duration {
	if span := mono - t.since; span >= time.Second {
		rate := float64(t.shipments) / span.Seconds()
		t.crowded = rate >= crowdedRate || (t.crowded && rate > calmRate)
		t.shipments = 0
		t.since = mono
	}
	interval := t.interval(mono)
	return interval - time.Duration(wall.Nanosecond())%interval
}

// company returns how long a leader should at most wait for other messages to share a round with one.
// A round of the short beat is too small for the leader to tell from stray proposals, which wait longer.
func (t *tempo) company(mono time.Duration, onBeat bool) time.Duration {
	switch {
	case onBeat && t.turns(mono) > 1:
		return turnSpread
	case onBeat && t.interval(mono) == beat:
		return beatSpread
	}
	return anyCompany
}

func (t *tempo) interval(mono time.Duration) time.Duration {
	if t.crowded && t.turns(mono) == 1 {
		return crowdedBeat
	}
	return beat
}
