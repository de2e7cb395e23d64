package forward

import (
	"slices"
	"time"

	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/rpc"
)

const (
	// flushInterval divides the second, so that the heartbeats, which are sent on the second, share a group commit
	// with a flush.
	flushInterval = time.Second / 24
	// flushLinger is the time within which all intakes' messages of one flush reach a leader.
	flushLinger = 3 * time.Millisecond

	// A crowded node reads its requests every sweepInterval, of which each flush interval is a multiple, and sweepLead early.
	sweepInterval, sweepLead = flushInterval / 2, 3 * time.Millisecond
	// It halves that interval until a sweep brings requestsPerSweep at most, or it has reached leastSweepInterval. A larger
	// sweep would be served on several cores, and each lock and map of the intake would move between those for each request.
	requestsPerSweep, leastSweepInterval = 32, sweepInterval / 8
	// With Config.Prompt, it flushes every promptInterval, and sweeps promptLead before each flush.
	promptInterval, promptLead = time.Second / 64, 2 * time.Millisecond

	// A request that arrives in the first two thirds of a flush interval adds 1 to the score, and a later one
	// subtracts lateCost. Requests that arrive at random times hardly ever reach eagerScore.
	lateCost, eagerScore, maxScore = 6, 24, 32
	// With more than maxEagerRequests open, waiting for the flush pays however they arrive.
	maxEagerRequests = 64
)

// intervalFor returns the flush interval of a node at which so many requests a second wait for a flush. A group commit
// costs much the same whatever it carries, so a busier node flushes less often. Every interval divides an eighth of a
// second, so intakes that have chosen different ones still flush together that often.
func intervalFor(rate float64) time.Duration {
	switch {
	case rate >= 2000:
		return time.Second / 8
	case rate >= 250:
		return time.Second / 16
	}
	return flushInterval
}

// A stagger says that from so many leaders on, each is sent to only on one flush in period.
//
// The more leaders there are, the fewer batches share each message and each group commit, so the longer it pays to
// collect them. Simply flushing less often would send to all leaders at once; the last would hear long after the
// first, and every query would wait meanwhile. So the leaders take turns.
type stagger struct{ leaders, period int }

// staggers returns the steps in rising order. Each period divides the next, so intakes that have chosen different
// steps still send to a leader on the same flushes.
func staggers() [3]stagger { return [...]stagger{{16, 3}, {32, 6}, {256, 12}} }

// A batchPolicy decides when the Forwarder flushes. Flushes fall on multiples of the flush interval by the wall clock,
// so that all intakes' batches for a partition reach its leader together and share a group commit.
//
// That suits a fleet of agents, whose requests arrive all the time. It does not suit a few senders that each wait for
// an answer before they send again. Their requests all arrive early in the interval, waiting collects no more, and the
// interval caps their rate. When the score shows this pattern, the policy turns eager and sends requests at once. It
// still waits for the last flush of each second, because only waiting shows whether the pattern holds.
type batchPolicy struct {
	// prompt is as in Config.
	prompt bool

	// lowest is the least that the score has been since the last flush. The score alone would mislead if that flush's
	// latest requests have yet to be read.
	score, lowest   int
	eagerUntil      time.Duration
	concurrentUntil time.Duration // a second after requests last overlapped

	// byRate is the interval that the rate of requests called for in the last second.
	byRate   time.Duration
	rate     float64
	requests int
	since    time.Duration

	staggerUntil [3]time.Duration
	last, before uint64       // the last two flushes, counted from 1970
	leaders      []rpc.NodeID // those sent to in the current period
}

// period returns how many flushes pass between two messages to one leader. It is 1 unless flushes are staggered.
func (p *batchPolicy) period(mono time.Duration) int {
	period := 1
	for i, r := range staggers() {
		if mono < p.staggerUntil[i] {
			period = r.period
		}
	}
	return period
}

// beginFlush numbers the flush that is starting, from the wall clock.
func (p *batchPolicy) beginFlush(wall time.Time) {
	const perSecond = uint64(time.Second / flushInterval)
	p.before = p.last
	p.last = uint64(wall.Unix())*perSecond + uint64((time.Duration(wall.Nanosecond())+flushInterval/4)/flushInterval)
}

// isDue reports whether a leader's turn has come since the previous flush. A flush that is late thus costs no leader
// its turn.
func (p *batchPolicy) isDue(leader rpc.NodeID, mono time.Duration) bool {
	period := uint64(p.period(mono))
	offset := uint64(leader) % period
	return period == 1 || (p.last+offset)/period != (p.before+offset)/period
}

// observeRequest records a request that arrived at wall, given how many are open, and reports whether to send it at once. That is so if
// no requests have overlapped in the last second, or if the policy is eager.
func (p *batchPolicy) observeRequest(wall time.Time, mono time.Duration, open int) bool {
	interval := p.interval(mono)
	phase := time.Duration(wall.Nanosecond())
	if open > 1 {
		p.concurrentUntil = mono + time.Second
	}
	switch {
	case mono >= p.concurrentUntil:
		return true
	case open > maxEagerRequests || p.period(mono) > 1:
		p.score = 0
		p.eagerUntil = 0
	case mono < p.eagerUntil && phase < time.Second-interval:
		return true
	case phase%interval < interval*2/3:
		p.score = min(p.score+1, maxScore)
	default:
		p.score = max(p.score-lateCost, 0)
	}
	p.lowest = min(p.lowest, p.score)
	p.requests++
	return false
}

// endFlush records the leaders that a flush sent to, and decides whether to be eager and whether to stagger. A stagger
// stays in force until the number of distinct leaders has been under three quarters of its threshold for a second.
func (p *batchPolicy) endFlush(to []rpc.NodeID, mono time.Duration) {
	p.eagerUntil = 0
	if p.lowest >= eagerScore {
		p.eagerUntil = mono + time.Second
	}
	p.lowest = p.score
	p.leaders = append(p.leaders, to...)
	if !p.isDue(0, mono) {
		return
	}
	slices.Sort(p.leaders)
	leaders := len(slices.Compact(p.leaders))
	for i, r := range staggers() {
		if leaders >= r.leaders || (leaders >= r.leaders*3/4 && mono < p.staggerUntil[i]) {
			p.staggerUntil[i] = mono + time.Second
		}
	}
	p.leaders = p.leaders[:0]
}

// untilFlush returns the time from now to the next flush. Once a second it also chooses the interval.
func (p *batchPolicy) untilFlush(wall time.Time, mono time.Duration) time.Duration {
	if span := mono - p.since; span >= time.Second {
		p.rate = float64(p.requests) / span.Seconds()
		// The interval shortens again only once the rate is a fifth below the threshold.
		p.byRate = min(max(p.byRate, intervalFor(p.rate)), intervalFor(p.rate*1.25))
		p.requests = 0
		p.since = mono
	}
	interval := p.interval(mono)
	return interval - time.Duration(wall.Nanosecond())%interval
}

// A pace says when requests are read in sweeps.
type pace struct {
	// until is by the monotonic clock.
	until          time.Duration
	interval, lead time.Duration
}

// pace returns what is to hold from a flush to the next.
func (p *batchPolicy) pace(mono time.Duration) pace {
	switch {
	case p.byRate <= flushInterval || mono < p.eagerUntil:
		return pace{}
	case p.interval(mono) == promptInterval:
		return pace{mono + time.Second, promptInterval, promptLead}
	}
	interval := sweepInterval
	for interval > leastSweepInterval && p.rate*interval.Seconds() > requestsPerSweep {
		interval /= 2
	}
	return pace{mono + time.Second, interval, sweepLead}
}

// untilSweep returns the time from now to the next sweep.
func (p pace) untilSweep(wall time.Time) time.Duration {
	return p.interval - (time.Duration(wall.Nanosecond())+p.lead)%p.interval
}

// linger returns how long a leader should at most wait for other messages to share a group commit with one of this
// class. Staggered messages come from many intakes, and those between flushes come one by one, so both wait longest.
func (p *batchPolicy) linger(class Class, mono time.Duration, onTimer bool) time.Duration {
	if class == Backfill || (onTimer && p.period(mono) == 1) {
		return flushLinger
	}
	return multiraft.MaxLinger
}

func (p *batchPolicy) interval(mono time.Duration) time.Duration {
	switch {
	case p.period(mono) > 1:
		return flushInterval
	case p.prompt:
		return promptInterval
	}
	return max(p.byRate, flushInterval)
}
