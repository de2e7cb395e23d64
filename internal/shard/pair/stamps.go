package pair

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

// hasTargetsStamps reports whether the points between two times, both included, were stamped by their target.
func (p *Pair) hasTargetsStamps(minT, maxT int64) bool {
	// Halves that stamp their own scrapes take turns all the time, and have a time in common only by chance.
	const turnsOfAMissedScrape, turnsPerCommonTime = 1, 8
	s := &p.stamps
	if !p.isUneven() {
		return false
	}
	first, last := countBefore(s.times, minT), countUntil(s.times, maxT)-1
	if first >= last {
		return false
	}
	turns, common := s.turns[last]-s.turns[min(first+longestTurn, last)], s.common[last]-s.common[first]
	if turns > turnsOfAMissedScrape+turnsPerCommonTime*common {
		return false
	}
	judged, uneven := 0, 0
	for h := range p.halves {
		half := &p.halves[h]
		if second, last := countBefore(half.stored.T, minT)+1, countUntil(half.stored.T, maxT)-1; second < last {
			judged += last - second
			uneven += int(half.uneven[last] - half.uneven[second])
		}
	}
	// Gaps of two and three intervals are out of step with each other. They can outvote the rest only among few.
	const few = 16
	return uneven > 0 && 2*uneven >= judged && (judged > few || !p.hasOneInterval(minT, maxT))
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
	return (max(a, b)-min(a, b))*partsOfJitter > min(a, b) && !isAboutAMultiple(max(a, b), min(a, b))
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
	const several = -1
	s := &p.stamps
	var common, turns int32
	previous, changedAt := int32(several), -longestTurn
	for order := p.inOrder(); len(order) > 0; {
		n := 1
		for n < len(order) && order[n].t == order[0].t {
			n++
		}
		sender := order[0].half
		if n > 1 {
			sender = several
			common++
		} else if previous != several && previous != sender {
			if len(s.times)-changedAt <= longestTurn {
				turns++
			}
			changedAt = len(s.times)
		}
		s.times, s.common, s.turns = append(s.times, order[0].t), append(s.common, common), append(s.turns, turns)
		previous, order = sender, order[n:]
	}
}
