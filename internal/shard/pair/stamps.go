package pair

import "slices"

// Some targets, such as cAdvisor, stamp their own points. Every half then gives a measurement the same time, by the
// same clock, so there is nothing to choose: each time that any half has sent is a measurement, however soon it follows
// the last. Such points are known by their uneven gaps, and by the times that the halves have in common.

// A server that is busy scrapes late by up to one in so many parts of its interval.
const partsOfJitter = 50

// A half has had a turn if it was alone for up to so many times in a row. More are the other half's outage.
const longestTurn = 2

// stamps is the evidence about who has stamped the stored points. It is kept as running counts, so that judging
// a window does not take a walk through it.
type stamps struct {
	counted bool
	// times has each stored time once. It is empty if all halves are even.
	times []int64
	// Up to each of times, common counts those that several halves have, and turns those that end another half's turn.
	common, turns []int32
}

func (s *stamps) reset() {
	*s = stamps{times: s.times[:0], common: s.common[:0], turns: s.turns[:0]}
}

// evidence is what the stored points of some span say about who has stamped them. No count falls as the span grows.
type evidence struct {
	turns, common int32
	// even and uneven count the points that are in step with the two before them, and out of step.
	even, uneven int32
}

// Gaps of two and three intervals are out of step with each other. They can outvote the rest only among so few.
const fewJudged = 16

// evidenceBetween is for a pair that isUneven. Both times are included.
func (p *Pair) evidenceBetween(minT, maxT int64) (e evidence) {
	s := &p.stamps
	first, last := countBefore(s.times, minT), countUntil(s.times, maxT)-1
	if first >= last {
		return e
	}
	e.turns, e.common = s.turns[last]-s.turns[min(first+longestTurn, last)], s.common[last]-s.common[first]
	for h := range p.halves {
		half := &p.halves[h]
		if second, last := countBefore(half.stored.T, minT)+1, countUntil(half.stored.T, maxT)-1; second < last {
			uneven := half.uneven[last] - half.uneven[second]
			e.even, e.uneven = e.even+int32(last-second)-uneven, e.uneven+uneven
		}
	}
	return e
}

func (e evidence) suggestsTarget() bool {
	// Halves that stamp their own scrapes take turns all the time, and have a time in common only by chance.
	const turnsOfAMissedScrape, turnsPerCommonTime = 1, 8
	return e.turns <= turnsOfAMissedScrape+turnsPerCommonTime*e.common && e.uneven >= max(e.even, 1)
}

// hasTargetsStamps reports whether the points between two times, both included, were stamped by their target.
func (p *Pair) hasTargetsStamps(minT, maxT int64) bool {
	if !p.isUneven() {
		return false
	}
	e := p.evidenceBetween(minT, maxT)
	return e.suggestsTarget() && (e.even+e.uneven > fewJudged || !p.hasOneInterval(minT, maxT))
}

// isStampedWindow is hasTargetsStamps for the current window and its history. While the halves have no time in common, a
// busy server looks the same. A counter then tells them apart: it falls only by the servers' clocks, if it does so in no half.
func (p *Pair) isStampedWindow(minT, maxT int64) bool {
	w := &p.windows
	if !p.hasTargetsStamps(minT, maxT) {
		return false
	}
	if !w.function.ofCounter || p.evidenceBetween(minT, maxT).common > 0 || w.hasReset() {
		return true
	}
	all := p.allInWindow()
	for i := all.Lo + 1; i < all.Hi; i++ {
		if valueAt(all.Points, i) < valueAt(all.Points, i-1) {
			return false
		}
	}
	return true
}

// keepsTargetsStamps is true only if isStampedWindow holds for a span, and still does as that moves on by up to some
// time. It takes what speaks for the target from the part that all those spans share, and the rest from any of them.
func (p *Pair) keepsTargetsStamps(minT, maxT, movedBy int64) bool {
	if !p.isUneven() {
		return false
	}
	least, most := p.evidenceBetween(minT+movedBy, maxT), p.evidenceBetween(minT, maxT+movedBy)
	worst := evidence{turns: most.turns, common: least.common, even: most.even, uneven: least.uneven}
	return worst.suggestsTarget() && least.common > 0 && least.even+least.uneven > fewJudged && p.leaderIsUneven(minT, maxT, movedBy)
}

// leaderIsUneven is true only if the leader has a point out of step in every span that keepsTargetsStamps judges.
func (p *Pair) leaderIsUneven(minT, maxT, movedBy int64) bool {
	for i := range p.halves {
		h := &p.halves[i]
		if times := h.stored.T; countBefore(times, minT) < countUntil(times, maxT+movedBy) {
			second, last := countBefore(times, minT+movedBy+History-sureHistory)+1, countUntil(times, maxT)-1
			return second < last && h.uneven[last] > h.uneven[second]
		}
	}
	return false
}

// hasOneInterval reports whether each half's gaps between two times are all multiples of the shortest of any half.
func (p *Pair) hasOneInterval(minT, maxT int64) bool {
	gaps := func(yield func(int64) bool) {
		for h := range p.halves {
			times := p.halves[h].stored.T
			for i := countBefore(times, minT) + 1; i < len(times) && times[i] <= maxT; i++ {
				if !yield(times[i] - times[i-1]) {
					return
				}
			}
		}
	}
	shortest := int64(unknown)
	for gap := range gaps {
		shortest = min(shortest, gap)
	}
	for gap := range gaps {
		if !isAboutAMultiple(gap, shortest) {
			return false
		}
	}
	return true
}

// isUneven reports whether any stored point is out of step.
func (p *Pair) isUneven() bool {
	if !p.stamps.counted {
		p.countStamps()
	}
	return len(p.stamps.times) > 0
}

func (p *Pair) countStamps() {
	p.stamps.counted = true
	if p.survey().areEven() {
		return
	}
	for h := range p.halves {
		times := p.halves[h].stored.T
		for i := range times {
			if isOutOfStep(times, i) {
				p.countUneven()
				p.countTurns()
				return
			}
		}
	}
}

// isOutOfStep reports whether the two gaps before a point differ by more than jitter and missed scrapes would explain.
func isOutOfStep(times []int64, i int) bool {
	if i < 2 {
		return false
	}
	a, b := times[i]-times[i-1], times[i-1]-times[i-2]
	return a != b && !isAboutAMultiple(max(a, b), min(a, b))
}

func isAboutAMultiple(gap, interval int64) bool {
	over := gap % interval
	return min(over, interval-over) <= interval/partsOfJitter
}

func (p *Pair) countUneven() {
	for h := range p.halves {
		half := &p.halves[h]
		half.uneven = half.uneven[:0]
		var count int32
		for i := range half.stored.T {
			if isOutOfStep(half.stored.T, i) {
				count++
			}
			half.uneven = append(half.uneven, count)
		}
	}
}

func (p *Pair) countTurns() {
	s := &p.stamps
	// Each time's count of turns takes the place of its sender.
	s.times, s.turns = p.appendSenders(s.times, s.turns)
	s.common = slices.Grow(s.common, len(s.times))[:len(s.times)]
	var common, turns int32
	previous, changedAt := int32(several), -longestTurn
	for i, sender := range s.turns {
		common += int32(oneIf(sender == several))
		if oneIf(sender|previous != several)&oneIf(sender != previous) != 0 {
			turns += int32(oneIf(i-changedAt <= longestTurn))
			changedAt = i
		}
		s.common[i], s.turns[i], previous = common, turns, sender
	}
}

// appendSenders appends each stored time once, and the rank of the half that has sent it.
func (p *Pair) appendSenders(times []int64, senders []int32) ([]int64, []int32) {
	if p.isPlain() {
		return append(times, p.united().T...), append(senders, p.united().senders...)
	}
	for i, at := range p.inOrder() {
		if i > 0 && times[len(times)-1] == at.t {
			senders[len(senders)-1] = several
		} else {
			times, senders = append(times, at.t), append(senders, at.half)
		}
	}
	return times, senders
}
