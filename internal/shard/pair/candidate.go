package pair

import (
	"cmp"
	"slices"

	"github.com/harborlight/tidemark/internal/model"
)

// A candidate is a point of the other half, with what lies around it.
type candidate struct {
	preferred, other []Point
	at               int // its place in other
	next             int // the first of preferred that is later
	// all has the points of every half, if there are more than two.
	all []place
}

func (c *candidate) point() Point { return c.other[c.at] }

// endless is the distance to a point that does not exist.
const endless = 1 << 60

// distances are from the preferred point before the candidate, and to the one after it.
func (c *candidate) distances() (before, after int64) {
	before, after = endless, endless
	if c.next > 0 {
		before = c.point().T - c.preferred[c.next-1].T
	}
	if c.next < len(c.preferred) {
		after = c.preferred[c.next].T - c.point().T
	}
	return before, after
}

func (c *candidate) isRepeated() bool { return c.next > 0 && c.preferred[c.next-1].T == c.point().T }

// isInStep recognises the usual case quickly: the candidate's gap is about as long as the one before it, and each has
// one point of the other half.
func (c *candidate) isInStep() bool {
	if c.next < 2 || c.next == len(c.preferred) || c.at == 0 {
		return false
	}
	first, second, third := c.preferred[c.next-2].T, c.preferred[c.next-1].T, c.preferred[c.next].T
	between := c.other[c.at-1].T
	return first < between && between < second && second-first <= shortInterval && third-second <= (second-first)*5/4 &&
		(c.at+1 == len(c.other) || c.other[c.at+1].T >= third)
}

// isAlone recognises the middle of a long outage of the preferred half quickly.
func (c *candidate) isAlone() bool {
	before, after := c.distances()
	return min(before, after) > Near && c.at > 0 && c.point().T-c.other[c.at-1].T <= shortInterval
}

// view returns the candidate with only what lies within a horizon of it, and the scrape interval that this shows.
func (c candidate) view(horizon int64) (_ candidate, interval int64) {
	t := c.point().T
	preferred, skippedPreferred := within(c.preferred, t, horizon)
	other, skippedOther := within(c.other, t, horizon)
	c = candidate{preferred: preferred, next: c.next - skippedPreferred, other: other, at: c.at - skippedOther, all: c.all}
	return c, min(intervalAt(preferred, c.next-1), intervalAt(preferred, c.next), intervalAt(other, c.at))
}

// standsIn reports whether a candidate is a measurement that the preferred half lacks. It is also given the numbers of
// that half and its own.
func (m *Merger) standsIn(whole candidate, preferredNumber, ownNumber int) bool {
	preferred, half := m.stored[preferredNumber], m.stored[ownNumber]
	t := whole.point().T
	if m.Up && isFailure(whole.point()) && m.confirmsAFailure(t, preferred.Points, half.Points) {
		return true
	}
	horizon := int64(Near)
	c, interval := whole.view(horizon)
	if interval > shortInterval {
		m.far = append(m.far, t)
		horizon = Far
		c, interval = whole.view(horizon)
	}
	if interval > longestInterval && len(c.preferred) > 0 {
		// Whether points that far away are left out may depend on some beyond Reach, so this takes them all.
		horizon = Reach
		if m.Up && !isFailure(whole.point()) {
			// A slow half's failures have yet to be left out, and must not keep a success out.
			near, _ := within(preferred.Points, t, Reach)
			preferred.Points = slices.DeleteFunc(slices.Clone(near), isFailure)
		}
		whole = candidate{preferred: preferred.Points, next: countUntil(preferred.Points, t), other: half.Points, at: countUntil(half.Points, t) - 1}
		if len(m.stored) > 2 {
			whole.all = placesWithin(m.successPlaces(), t-Reach, t+Reach)
		}
		c, interval = whole.view(horizon)
	}
	if len(m.stored) > 2 && interval != unknown {
		interval = m.intervalByOthers(t, interval, horizon, preferredNumber, ownNumber)
	}
	before, after := c.distances()
	nearest := min(before, after)
	switch {
	case interval == unknown:
		return !c.contradicts(usualInterval, falls)
	case nearest >= interval:
		return true
	}
	rhythm := c.rhythm(interval, horizon)
	isFarEnough, missed := nearest > interval*9/10, before+after > interval*3/2
	fills := missed && (isFarEnough || c.isNeeded(interval) || m.isNeededForNow(c, half, interval))
	if fills && rhythm != stamped {
		m.junctions = append(m.junctions, model.Junction{T: t, Interval: interval})
	}
	switch {
	case isFarEnough:
		return true
	case nearest < interval/25:
		// Halves that scrape at nearly the same moment have times in common by chance, and swap places.
	case rhythm == stamped:
		return true
	case rhythm == uneven:
		return !c.contradicts(interval, falls) || !isRising(c.preferred, c.next) || !isRising(c.other, c.at)
	}
	return fills && !c.contradicts(interval, falls) && !c.contradicts(interval, c.leaps)
}

// isNeeded reports whether a candidate at the edge of a gap helps to fill it. It does not if its own half has the same
// gap, as when the target is away: it is then only the same scrape as the preferred point beside it.
func (c *candidate) isNeeded(interval int64) bool {
	before, after := c.distances()
	t := c.point().T
	followed := c.at+1 < len(c.other) && c.other[c.at+1].T-t < min(after, interval*3/2)
	preceded := c.at > 0 && t-c.other[c.at-1].T < min(before, interval*3/2)
	onlyOneMissed := before+after < interval*5/2 && min(before, after) > interval*45/100
	return followed || preceded || onlyOneMissed || c.leadsToAThird(interval)
}

// leadsToAThird reports whether some half goes on into the gap where the candidate's own does not. The candidate keeps
// that half's nearest scrape out, so it must be shown itself.
func (c *candidate) leadsToAThird(interval int64) bool {
	before, after := c.distances()
	t := c.point().T
	return anyBetween(c.all, max(t, t-before+interval*11/10), t+min(after, interval*3/2)) ||
		anyBetween(c.all, t-min(before, interval*3/2), min(t, t+after-interval*11/10))
}

// isNeededForNow reports whether the preferred half is overdue, while the candidate's own may yet go on. To wait for
// that half's next point would leave the newest windows a point short.
func (m *Merger) isNeededForNow(c candidate, half Series, interval int64) bool {
	before, after := c.distances()
	t := c.point().T
	due := m.Now - deliveryTime
	return after == endless && t-before+interval < due && due < t+interval*3/2 && !hasMarker(half, t, t+interval*3/2)
}

// contradicts reports whether the step between the candidate and a preferred point beside it would mislead about a counter.
// The step is from the last of some earlier points to the first of some later ones.
func (c *candidate) contradicts(interval int64, misleads func(earlier, later []Point, interval int64) bool) bool {
	return (c.next > 0 && misleads(c.preferred[:c.next], c.other[c.at:], interval)) ||
		(c.next < len(c.preferred) && misleads(c.other[:c.at+1], c.preferred[c.next:], interval))
}

// falls recognises two points that may have been measured in the other order, which would look like a reset. The halves'
// clocks may differ by half an interval.
func falls(earlier, later []Point, interval int64) bool {
	from, to := earlier[len(earlier)-1], later[0]
	return to.V < from.V && to.T-from.T <= interval*55/100
}

// leaps recognises two points that may have been measured much further apart, which irate would take for a burst.
func (c *candidate) leaps(earlier, later []Point, interval int64) bool {
	from, to := earlier[len(earlier)-1], later[0]
	usual := 0.0
	if len(earlier) > 1 {
		usual = max(usual, slope(earlier[len(earlier)-2], from))
	}
	if len(later) > 1 {
		usual = max(usual, slope(to, later[1]))
	}
	if len(earlier) == 1 && len(later) == 1 && len(c.other) > 1 {
		// The candidate's half has points only on the side of the preferred one.
		i := max(c.at, 1)
		usual = max(usual, slope(c.other[i-1], c.other[i]))
	}
	return to.T-from.T < interval/4 && slope(from, to) > 2*usual
}

// isRising reports whether the points around points[i] could be a counter's.
func isRising(points []Point, i int) bool {
	const enough = 8
	points = points[max(i-enough, 0):min(i+enough, len(points))]
	return slices.IsSortedFunc(points, func(a, b Point) int { return cmp.Compare(a.V, b.V) })
}

func slope(from, to Point) float64 { return (to.V - from.V) / float64(to.T-from.T) }

// A rhythm says who has given the points around a candidate their times.
type rhythm int

const (
	// scraped points have the times of each half's own scrapes.
	scraped rhythm = iota
	// uneven points may have been stamped by the target. Then each time is a measurement, however soon it follows the last.
	uneven
	// stamped points are uneven, and the halves agree on their times, so they all go by one clock.
	stamped
)

// rhythm looks around the preferred point that is nearest to the candidate.
func (c *candidate) rhythm(interval, horizon int64) rhythm {
	i := c.next
	if before, after := c.distances(); before < after {
		i--
	}
	from, to := c.preferred[i].T-horizon/2, c.preferred[i].T+horizon/2
	nearPreferred := nearby(c.preferred, i, from, to)
	if !isUneven(nearPreferred) && !isUneven(nearby(c.other, c.at, from, to)) {
		return scraped
	}
	from = max(from, nearPreferred[0].T-interval)
	to = min(to, nearPreferred[len(nearPreferred)-1].T+interval)
	return c.compareTimes(nearby(c.other, c.at, from, to))
}

// compareTimes judges some uneven points of the other half. Halves that stamp their own scrapes take turns. The gap
// that is being judged shows nothing, and one time in common may be chance.
func (c *candidate) compareTimes(other []Point) rhythm {
	common := 0
	takeTurns := false
	for _, p := range other {
		n := countUntil(c.preferred, p.T)
		if n > 0 && c.preferred[n-1].T == p.T {
			common++
		} else if n != c.next {
			takeTurns = true
		}
	}
	switch {
	case common >= 2:
		return stamped
	case takeTurns:
		return scraped
	}
	return uneven
}

// nearby returns a few points on either side of points[i], as far as they lie between two times.
func nearby(points []Point, i int, from, to int64) []Point {
	const few = 4
	points = points[max(i-few, 0):min(i+few+1, len(points))]
	for len(points) > 0 && points[0].T < from {
		points = points[1:]
	}
	for len(points) > 0 && points[len(points)-1].T > to {
		points = points[:len(points)-1]
	}
	return points
}

// isUneven reports whether two intervals in a row differ by over a hundredth.
func isUneven(points []Point) bool {
	for i := 2; i < len(points); i++ {
		earlier := points[i-1].T - points[i-2].T
		later := points[i].T - points[i-1].T
		if max(earlier-later, later-earlier) > earlier/100 {
			return true
		}
	}
	return false
}
