// Package pair chooses the points that a query sees of a series which several Prometheus servers have sent.
//
// The halves of a pair scrape the same targets at the same interval, but at different moments and by different clocks.
// Taking the points of both would double every count, and two close points could be out of order, which looks like
// a counter's reset. Splicing them into one timeline is little better: every window over a splice then differs from
// what either server would have answered. So the choice is made for each window, once the window is known.
//
// Invariants:
//   - While the preferred half scrapes on the dot, the answer is its own, and the others need not be read. See steady.go.
//   - If some half has missed no scrape in a window of two intervals or more, the window has all the points of such
//     a half, and no others. Otherwise it has only points that were sent, and those of different halves are half an
//     interval apart. The exception is a target that stamps its own points, of which a window has all.
//   - A rate, or another function of the steps between points, has that only where no half takes over. But as long as
//     no interval passes without a scrape, its window begins no later than that of a range less an interval before has
//     ended, and a rate's points span no less than one server's. So no rise is shown for less time, or stretched further.
//     That holds too if the earlier window lacked some points, as long as [Pair.SetLate] has told of them.
//   - All series of a target have the same half in a window, also those that begin or end in it. See lead.go.
//   - The window of an anchored or smoothed range includes its anchors. See anchors.go.
//   - A stale marker, or the report of a failed scrape, counts as a missed scrape while another half is reaching the
//     target. See reports.go.
//   - For an instant selector, a target's series begin and end when one half says so. See target.go and reloads.go.
//   - A choice depends on no point after its window, nor on any over [LongHistory] before it. So a step has the same
//     value in any graph, and in a rule unless it begins at a late point.
package pair

import (
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/value"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/shard/chunk"
)

// These are in milliseconds.
const (
	// History is how far before a range the halves must be read. It is PromQL's lookback.
	History = 5 * 60_000
	// LongHistory takes its place when [Pair.NeedsLongHistory] says so. It shows the interval of an hourly scrape.
	LongHistory = 62 * 60_000

	// unknown is the interval of points that are too few to show one. Small multiples of it do not overflow.
	unknown = math.MaxInt64 / 128
)

// Before returns the time that lies a history before t, as far as there is one.
func Before(t, history int64) int64 { return max(t, math.MinInt64+history) - history }

// After returns the time that lies a history after t, as far as there is one.
func After(t, history int64) int64 { return min(t, math.MaxInt64-history) + history }

// A Pair holds the halves of one series at a time, and reuses its memory. Call Reset, and Add for each half, before
// any other method. It is not safe for concurrent use.
type Pair struct {
	report Report
	halves []half
	target Scrapes
	// holds are those of the series and its siblings, and owed its own.
	holds, owed []hold
	// adopted are as in orphans.go.
	adopted []place
	// lead is as in lead.go. It keeps its memory for a series that has none.
	lead    *Pair
	hasLead bool
	// isOfScrapes says that the halves have surely stamped the points, as they do a report's or a lead's.
	isOfScrapes bool

	// These are worked out when they are first needed. A healthy pair's windows need only surveyed and prepared.
	order, spare []place
	surveyed     survey
	union        union
	stamps       stamps
	changes      []Sighting
	prepared     bool
	windows      windows
}

// A half is what one server has sent.
type half struct {
	// rank is its place among the halves. The preferred one has 0.
	rank int
	// sender is as in Sighting.
	sender uint64
	// stored has its points and stale markers.
	stored chunk.Points
	// uneven counts, up to each of stored, the points that are out of step with the two before.
	uneven []int32
	late   Late
	// streak is the last that punctualUntil has found.
	streak streak
	// learnedFailures says of each of stored whether its scrape failed. It is nil unless LearnFailures has set it.
	learnedFailures []bool

	// measured is what windows may have of stored. It is either stored itself or filtered.
	measured *chunk.Points
	filtered chunk.Points
	// holes lists the measured points after which some window may find that the half has missed a scrape.
	holes []int
	// falls is empty until fallsIn needs it.
	falls []int
	// The current window has the measured points from lo up to hi. Those from knownFrom on may show its interval.
	lo, hi    int
	knownFrom int64
}

// Reset starts on the series with some labels.
func (p *Pair) Reset(l model.Labels) {
	p.report = ReportOf(l)
	p.halves, p.order = p.halves[:0], p.order[:0]
	p.stamps.reset()
	p.holds, p.owed, p.adopted = p.holds[:0], p.owed[:0], p.adopted[:0]
	p.target, p.hasLead, p.changes, p.isOfScrapes = Scrapes{}, false, nil, p.report != NoReport
	p.surveyed.isDone, p.union.isDone, p.prepared = false, false, false
}

// Add adds a half, which is less preferred than those before it. The caller must fill the points that it returns, in
// order of time, before it adds another.
func (p *Pair) Add() *chunk.Points {
	p.halves = slices.Grow(p.halves, 1)[:len(p.halves)+1]
	h := &p.halves[len(p.halves)-1]
	h.rank, h.late, h.learnedFailures, h.streak = len(p.halves)-1, nil, nil, streak{}
	h.stored.Reset()
	return &h.stored
}

// IsReport says whether the series is one of those that Prometheus writes about each scrape.
func (p *Pair) IsReport() bool { return p.report != NoReport }

// Halves yields the stored points of each half, the preferred first.
func (p *Pair) Halves(yield func(int, *chunk.Points) bool) {
	for h := range p.halves {
		if !yield(h, &p.halves[h].stored) {
			return
		}
	}
}

// Count counts the stored points of all halves from minT on.
func (p *Pair) Count(minT int64) (points int) {
	for h := range p.halves {
		times := p.halves[h].stored.T
		points += len(times) - countBefore(times, minT)
	}
	return points
}

// Scrapes is Count for a pair that counts once: the mean of two halves, or the first if the others have been read in part.
func (p *Pair) Scrapes(minT int64) int {
	times := p.halves[0].stored.T
	return max(len(times)-countBefore(times, minT), (p.Count(minT)+1)/2)
}

// Effort is about what it has taken to read the halves, in points. Finding one in memory and in files takes as long as many.
func (p *Pair) Effort() (points int) {
	const ofFinding = 300
	for h := range p.halves {
		points += ofFinding + p.halves[h].stored.Len()
	}
	return points
}

// NeedsLongHistory reports whether halves that were read from History before minT must be read from LongHistory before.
// That shows a slow series' interval, tells it from a new one, and a slow half that reaches its target from a dead one.
func (p *Pair) NeedsLongHistory(minT int64) bool {
	fewest, most, hasFailed := math.MaxInt, 0, false
	for h := range p.halves {
		stored := &p.halves[h].stored
		earlier := countBefore(stored.T, minT)
		fewest, most = min(fewest, earlier), max(most, earlier)
		hasFailed = hasFailed || p.hasFailedFrom(&p.halves[h], earlier)
	}
	return most < 2 || (hasFailed && fewest <= usualGaps)
}

// Disputed reports whether two halves have different values for one time, from minT on. That happens if one sender's
// own series are taken for halves, but also if each half records the result of a rule.
func (p *Pair) Disputed(minT int64) bool {
	if p.isPlain() && !p.survey().areEven() {
		u := p.united()
		return u.disputed > 0 && u.T[u.disputed-1] >= minT
	}
	for h := 1; h < len(p.halves); h++ {
		a, b := &p.halves[h-1].stored, &p.halves[h].stored
		j := 0
		for i := countBefore(a.T, minT); i < len(a.T); i++ {
			for j < len(b.T) && b.T[j] < a.T[i] {
				j++
			}
			if j < len(b.T) && b.T[j] == a.T[i] && contradict(valueAt(a, i), valueAt(b, j)) {
				return true
			}
		}
	}
	return false
}

func contradict(a, b float64) bool {
	return math.Float64bits(a) != math.Float64bits(b) && !value.IsStaleNaN(a) && !value.IsStaleNaN(b)
}

// valueAt is a float, a histogram's count, or a stale marker.
func valueAt(points *chunk.Points, i int) float64 {
	if !isHistogram(points, i) {
		return points.V[i]
	}
	if model.IsStaleHistogram(points.H[i]) {
		return staleMarker()
	}
	return model.HistogramCount(points.H[i])
}

func isHistogram(points *chunk.Points, i int) bool { return len(points.H) > 0 && points.H[i] != nil }

func staleMarker() float64 { return math.Float64frombits(value.StaleNaN) }

func copyPoint(into, from *chunk.Points, i int) {
	if isHistogram(from, i) {
		into.AddHistogram(from.T[i], from.H[i])
	} else {
		into.AddFloat(from.T[i], from.V[i])
	}
}

func endsAt(points *chunk.Points, t int64) bool {
	return len(points.T) > 0 && points.T[len(points.T)-1] == t
}

// A place is where a stored point is among the halves.
type place struct {
	t        int64
	half, at int32
}

// inOrder returns the places of all stored points by time, and the more preferred first.
func (p *Pair) inOrder() []place {
	if len(p.order) == 0 {
		p.merge(0, len(p.halves))
	}
	return p.order
}

// merge appends to p.order the places of the halves from one up to another, in order.
func (p *Pair) merge(from, to int) {
	if to-from == 1 {
		for i, t := range p.halves[from].stored.T {
			p.order = append(p.order, place{t, int32(from), int32(i)})
		}
		return
	}
	out := len(p.order)
	p.merge(from, (from+to)/2)
	next := len(p.order)
	p.merge((from+to)/2, to)
	order := p.order
	p.spare = append(p.spare[:0], order[out:next]...)
	for _, preferred := range p.spare {
		for ; next < len(order) && order[next].t < preferred.t; out, next = out+1, next+1 {
			order[out] = order[next]
		}
		order[out] = preferred
		out++
	}
}

// countBefore counts the times before t. It has no branch that the processor could guess wrongly.
func countBefore(times []int64, t int64) (n int) {
	for left := len(times); left > 0; left /= 2 {
		n += (left - left/2) & -oneIf(times[n+left/2] < t)
	}
	return n
}

// countUntil counts the times at or before t.
func countUntil(times []int64, t int64) int {
	if t == math.MaxInt64 {
		return len(times)
	}
	return countBefore(times, t+1)
}

func oneIf(holds bool) int {
	if holds {
		return 1
	}
	return 0
}
