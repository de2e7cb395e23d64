package pair

import (
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/value"

	"github.com/harborlight/tidemark/internal/shard/chunk"
)

const (
	// usualGaps is how many of a half's latest gaps show its interval. Their median is misled neither by a missed
	// scrape, nor by the short gap of a restart.
	usualGaps = 5
	// deliveryTime is how long a point that is due may take to arrive, before its half counts as ended.
	deliveryTime = 15_000
	// mostCompared is how many halves a point is compared with. If the replica label is the name of a pod, each restart
	// adds a half, and comparing each with each would be quadratic.
	mostCompared = 16
)

// An outcome is what a half says of one scrape.
type outcome int

// The outcomes, from the worst.
const (
	ended  outcome = iota // a stale marker
	failed                // the report of a failed scrape
	live
)

func (p *Pair) outcome(at place) outcome {
	switch h := &p.halves[at.half]; {
	case value.IsStaleNaN(valueAt(&h.stored, int(at.at))):
		return ended
	case p.hasFailed(h, int(at.at)):
		return failed
	}
	return live
}

// sweep visits the stored points in order of time. With each it gives the newest point until then of the halves that
// were the last to send, among which its own may be.
func (p *Pair) sweep(visit func(at place, newest []place)) {
	order := p.inOrder()
	newest := p.spare[:0]
	noted := 0
	for _, at := range order {
		for ; noted < len(order) && order[noted].t <= at.t; noted++ {
			newest = putFirst(newest, order[noted])
		}
		visit(at, newest)
	}
}

// putFirst puts a place at the front of a list, and takes out the earlier place of the same half.
func putFirst(newest []place, at place) []place {
	moved := at
	for i := range newest {
		if newest[i], moved = moved, newest[i]; moved.half == at.half {
			return newest
		}
	}
	if len(newest) == mostCompared {
		return newest
	}
	return append(newest, moved)
}

// Instants replaces the contents of into with what an instant selector sees between two times, both included. That is
// every point, unless another half had a better outcome at its time, or a preferred half had just made the same scrape.
func (p *Pair) Instants(minT, maxT int64, into *chunk.Points) {
	into.Reset()
	defer into.Clip(minT, maxT)
	if len(p.halves) == 1 && len(p.target.spoken) == 0 {
		into.Add(&p.halves[0].stored, 0, p.halves[0].stored.Len())
		return
	}
	if len(p.halves) == 2 && p.survey().isAllLive && len(p.target.spoken) == 0 {
		p.instantsOfTwo(minT, into)
		return
	}
	end, calmUntil := noEnd(), int64(math.MinInt64)
	p.sweep(func(at place, newest []place) {
		if at.t < calmUntil {
			return
		}
		if end.at < at.t {
			end = p.endBefore(at.t, end, into)
		}
		var isShown bool
		if isShown, end = p.judge(at, newest, end); isShown && !endsAt(into, at.t) {
			copyPoint(into, &p.halves[at.half].stored, int(at.at))
		}
		if at.half == 0 && isShown {
			calmUntil = p.addCalm(at, into)
		}
	})
	p.endBefore(math.MaxInt64, end, into)
}

// endBefore adds what a pending end shows before some time, and returns what is then left of it.
func (p *Pair) endBefore(t int64, end pendingEnd, into *chunk.Points) pendingEnd {
	if end.at < t && end.isOwed {
		if !endsAt(into, end.at) {
			copyPoint(into, &p.halves[end.owed.half].stored, int(end.owed.at))
			into.T[into.Len()-1] = end.at
		}
		end = pendingEnd{at: end.owedUntil, isTrue: end.isTrue}
	}
	if end.at >= t {
		return end
	}
	into.AddFloat(end.at, staleMarker())
	return noEnd()
}

// A pendingEnd is a stale marker that has been put off. It ends the series unless some half has a live point first.
type pendingEnd struct {
	at int64
	// isTrue says that it came with a successful scrape, so that another series may begin at the same time.
	isTrue bool
	// unheardAt, unless 0, is when the half that has reported it turns out not to have reached the target again.
	unheardAt int64
	// isOwed says that the point owed is shown in the marker's place, which is put off again until owedUntil.
	isOwed    bool
	owed      place
	owedUntil int64
}

func noEnd() pendingEnd { return pendingEnd{at: math.MaxInt64} }

// judge says whether an instant selector sees a stored point, and which end is pending after it.
func (p *Pair) judge(at place, newest []place, pending pendingEnd) (isShown bool, _ pendingEnd) {
	outcome := p.outcome(at)
	leader, steadyUntil := p.steadyLeader(at.t, newest)
	if at.t < steadyUntil && outcome != ended {
		return at == leader, noEnd()
	}
	switch {
	case outcome != live:
	case p.repeatsPreferred(at, newest) || p.hasJustEnded(at, newest):
		return false, noEnd()
	case p.isUnsettled(at):
		return false, p.pendingBeginning(at)
	default:
		return true, noEnd()
	}
	overdueAt, isExcused := p.excuse(at, outcome, newest)
	if outcome == failed {
		return !isExcused, noEnd()
	}
	endAt, isTrue := p.trueEnd(at)
	endAt = max(endAt, steadyUntil)
	switch h, isOwed := p.owedAt(at); {
	case isOwed:
		return false, pendingEnd{at: h.from, isTrue: true, isOwed: true, owed: p.before(at), owedUntil: h.until}
	case isTrue && endAt == at.t:
		return true, noEnd()
	case isTrue:
		return false, pendingEnd{at: endAt, isTrue: true, unheardAt: p.unheardAt(at)}
	case pending.isTrue:
		// This half has failed. Once the other has too, nobody is left to speak, and no series can take this one's place.
		if pending.unheardAt != 0 {
			pending.at = min(pending.at, max(pending.unheardAt, at.t+1))
		}
		return false, pending
	case isExcused:
		return false, pendingEnd{at: overdueAt}
	}
	return true, noEnd()
}

// excuse reports whether another half had a better outcome at a point's time, and when its next scrape is overdue.
func (p *Pair) excuse(at place, own outcome, newest []place) (overdueAt int64, excused bool) {
	history := int64(History)
	switch own {
	case live:
		return 0, false
	case failed:
		history = LongHistory
	}
	since := Before(at.t, history)
	overdueAt = at.t
	for _, other := range newest {
		if other.t < since || p.outcome(other) <= own {
			continue
		}
		interval, ownInterval := p.usualGap(other, since), min(p.usualGap(at, since), history)
		if interval == unknown {
			interval = ownInterval
		}
		// A much slower half must not hide failures for longer than an instant selector sees its own point.
		isFresh := at.t-other.t <= min(interval*5/4, max(ownInterval*5/4, History))
		// A target may stamp its points long before it is scraped, so that they show neither when that was nor how often.
		// It is then enough that the other half has this one's last point.
		if gap := p.lastGap(at, since); p.report == NoReport && gap <= slowestFollowed && at.t-other.t <= gap {
			isFresh, interval = true, max(interval, gap)
		}
		if isFresh {
			overdueAt, excused = max(overdueAt, other.t+interval*3/2+deliveryTime), true
		}
	}
	return overdueAt, excused
}

// usualGap is a half's interval, as its points from some time until a place show it.
func (p *Pair) usualGap(until place, since int64) int64 {
	return medianGap(p.halves[until.half].stored.T[:until.at+1], since)
}

// medianGap is that of the last few between some times, from one on.
func medianGap(times []int64, since int64) int64 {
	gaps := make([]int64, 0, usualGaps)
	for i := len(times) - 1; i > 0 && times[i-1] >= since && len(gaps) < usualGaps; i-- {
		gaps = append(gaps, times[i]-times[i-1])
	}
	if len(gaps) == 0 {
		return unknown
	}
	if !slices.IsSorted(gaps) {
		slices.Sort(gaps)
	}
	return gaps[(len(gaps)-1)/2]
}

// lastGap is the time between a point and the one before it, if that is no earlier than since.
func (p *Pair) lastGap(at place, since int64) int64 {
	if times := p.halves[at.half].stored.T; at.at > 0 && times[at.at-1] >= since {
		return at.t - times[at.at-1]
	}
	return unknown
}

// repeatsPreferred reports whether a live point is the same scrape as the newest of a preferred half. Showing both
// would make the series hop between the halves, and a counter fall if their clocks differ.
func (p *Pair) repeatsPreferred(at place, newest []place) bool {
	for _, other := range newest {
		if other.half >= at.half || p.outcome(other) != live {
			continue
		}
		// A young series has too few points to show the interval.
		own, isKnown := p.scrapeOf(at)
		others, areKnown := p.scrapeOf(other)
		if areKnown = areKnown && isKnown && !own.isSlow() && !others.isSlow(); (areKnown && p.target.scrapes.isSameScrape(own.place, others.place)) || (!areKnown && p.isSameScrape(at, other)) {
			return !p.isUnsettled(other)
		}
	}
	return false
}

func (p *Pair) isSameScrape(at, earlier place) bool {
	since := Before(at.t, History)
	interval := p.lastGap(at, since)
	if others := p.lastGap(earlier, since); interval > others*3/2 {
		interval = lessJitter(others)
	}
	age := at.t - earlier.t
	// If the earlier point's half has died, that point must stay within the lookback until this half's next.
	lastsUntilNext := age+interval < History
	return (age < interval && lastsUntilNext && (p.isOfScrapes || !p.hasTargetsStamps(since, at.t))) || at.t < p.steadyUntil(earlier)
}

// instantsOfTwo is Instants for two halves that have only live points. That is the usual case, and takes no sweep.
func (p *Pair) instantsOfTwo(minT int64, into *chunk.Points) {
	preferred, other := &p.halves[0].stored, &p.halves[1].stored
	added := countBefore(preferred.T, minT)
	for i, next := countBefore(other.T, minT), added; i < other.Len(); i++ {
		t := other.T[i]
		for next < len(preferred.T) && preferred.T[next] <= t {
			next++
		}
		if next > 0 {
			newest := place{preferred.T[next-1], 0, int32(next - 1)}
			if newest.t == t || p.isSameScrape(place{t, 1, int32(i)}, newest) {
				continue
			}
		}
		into.Add(preferred, added, next)
		copyPoint(into, other, i)
		added = next
	}
	into.Add(preferred, added, preferred.Len())
}

// lessJitter is the least time between two scrapes of some interval.
func lessJitter(interval int64) int64 { return interval - interval/100 }
