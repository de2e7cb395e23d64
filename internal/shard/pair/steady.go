package pair

import (
	"math"

	"github.com/prometheus/prometheus/model/value"

	"github.com/harborlight/tidemark/internal/codec/simd"
	"github.com/harborlight/tidemark/internal/shard/chunk"
)

// A half is *steady* while its scrapes succeed and come on the dot. The most preferred half that has sent anything lately is the
// *leader*. While the leader is steady the answer is its own, whatever the other halves have sent. So they need not be read
// for those steps. This rule comes before all others. See journal/a-healthy-pair-reads-one-half.md.

const (
	// At one moment, a half is steady by its last steadyGaps gaps, or by those within steadyReach if they are no fewer than
	// fewestSteadyGaps. The times of a target that stamps its points are as even as that once in about a billion.
	steadyGaps, fewestSteadyGaps, steadyReach = 6, 4, 240_500
	// mostUnpunctual is how far a gap may differ from the one before.
	mostUnpunctual = 100

	// SteadyPoints is how many of a half's newest points IsSteadyAt needs.
	SteadyPoints = steadyGaps + 1
	// MostSteadyHalves is the most halves of which the leader is sure to be among the mostCompared.
	MostSteadyHalves = mostCompared
)

// isPunctualAt reports whether the gap before a time is like the one before that.
func isPunctualAt(times []int64, i int) bool {
	gap, last := times[i]-times[i-1], times[i-1]-times[i-2]
	off := max(gap-last, last-gap)
	return off <= mostUnpunctual && off*partsOfJitter <= min(gap, last)
}

// dueAfter returns when a punctual half ceases to be steady, unless it scrapes again after one of its times.
func dueAfter(times []int64, i int) int64 {
	if i < fewestSteadyGaps || times[i]-times[i-fewestSteadyGaps] > steadyReach {
		return math.MinInt64
	}
	gap := times[i] - times[i-1]
	for before := i - 2; before >= max(i-steadyGaps, 0) && times[i]-times[before] <= steadyReach; before-- {
		if times[before+1]-times[before] != gap {
			// If the target has stamped them, another half may have its next measurement a little early.
			return times[i] + lessJitter(gap)
		}
	}
	return times[i] + gap
}

// reachesBack reports whether a half's first point from some time on is the first that was due.
func reachesBack(times []int64, first int, since int64) bool {
	return times[first]-since <= times[first+1]-times[first]+mostUnpunctual
}

// steadyUntil returns the time before which a half is steady from one of its points on, if it sends no other.
func (p *Pair) steadyUntil(at place) int64 {
	times, last := p.halves[at.half].stored.T, int(at.at)
	due := dueAfter(times, last)
	for i := last; due != math.MinInt64 && i >= max(last-steadyGaps, 0) && at.t-times[i] <= steadyReach; i-- {
		isOff := i+2 <= last && !isPunctualAt(times, i+2)
		if isOff || p.outcome(place{times[i], at.half, int32(i)}) != live {
			return math.MinInt64
		}
	}
	return due
}

// steadyLeader returns the leader at some time and until when it is steady, given the newest point of each half.
func (p *Pair) steadyLeader(t int64, newest []place) (leader place, until int64) {
	leader.half = math.MaxInt32
	for _, other := range newest {
		if other.half < leader.half && other.t >= Before(t, History) {
			leader = other
		}
	}
	return leader, p.steadyUntil(leader)
}

// addCalm follows a point of the most preferred half that an instant selector sees. It adds the half's next points for as long
// as the half stays steady and no other has a stale marker, and returns the time from which points must be judged again.
func (p *Pair) addCalm(at place, into *chunk.Points) (until int64) {
	h, from := &p.halves[0], int(at.at)
	times := h.stored.T
	if from+2 >= len(times) || len(p.halves) > mostCompared || p.steadyUntil(at) == math.MinInt64 {
		return at.t
	}
	until = times[p.punctualUntil(h, from-1)-1]
	for rank := 1; rank < len(p.halves); rank++ {
		other, last := &p.halves[rank].stored, from
		for i := countBefore(other.T, at.t); i < other.Len() && other.T[i] < until; i++ {
			for times[last+1] <= other.T[i] {
				last++
			}
			if other.T[i] >= dueAfter(times, last) || value.IsStaleNaN(valueAt(other, i)) {
				until = times[last]
			}
		}
	}
	to := from + 1
	for times[to] < until && dueAfter(times, to) != math.MinInt64 {
		to++
	}
	into.Add(&h.stored, from+1, to)
	return min(until, times[to])
}

// IsSteadyAt reports whether an instant selector sees the last point of the half that was added last, if that is the leader.
func (p *Pair) IsSteadyAt(t int64) bool {
	h := &p.halves[len(p.halves)-1]
	last := h.stored.Len() - 1
	return last >= 0 && p.report != MuteReport && t < p.steadyUntil(place{h.stored.T[last], int32(h.rank), int32(last)})
}

// KeepNewestOfLeader drops all but the leader's last point, if an instant selector plainly sees that: the leader has had the series
// for SteadyPoints scrapes, and no half has a later point, or one that is not live. It needs only so many points of each half.
func (p *Pair) KeepNewestOfLeader() (isKept bool) {
	h := p.firstWithPoints()
	if h == nil || h.stored.Len() < SteadyPoints || p.report != NoReport || !p.survey().isAllLive || p.surveyed.longest > slowestFollowed {
		return false
	}
	last := h.stored.Len() - 1
	if p.Count(h.stored.T[last]+1) > 0 {
		return false
	}
	h.stored.Keep(last, last+1)
	p.halves[0], *h = *h, p.halves[0]
	p.halves[0].rank, p.halves, p.surveyed.isDone = 0, p.halves[:1], false
	return true
}

// steadyHalf returns the leader if it is steady throughout the current window and for some time before, and otherwise nil.
// A series that has begun within that time follows its lead, which makes the same choice as the target's older series.
func (p *Pair) steadyHalf() *half {
	w := &p.windows
	since := w.minT - sureHistory
	for i := range p.halves {
		h := &p.halves[i]
		times := h.stored.T
		last := seek(times, h.hi, w.maxT+1) - 1
		if last < 0 || times[last] < since {
			continue
		}
		if w.maxT >= dueAfter(times, last) || !isPunctualAt(times, last) || !spansTwoGaps(w.maxT-w.minT+1, times, last) || h.wasLateFrom(since) {
			return nil
		}
		if first := countBefore(times, since); first < last && reachesBack(times, first, since) && last < p.punctualUntil(h, first) {
			return h
		}
		return nil
	}
	return nil
}

// spansTwoGaps reports whether a range holds two of the gaps before some time. A shorter one may have more points in another half.
func spansTwoGaps(width int64, times []int64, i int) bool { return width >= 2*(times[i]-times[i-1]) }

func (h *half) wasLateFrom(t int64) bool { return len(h.late) > 0 && h.late[len(h.late)-1].Until >= t }

// A streak is a half's points from one up to another, all of which are live and punctual. The next is not.
type streak struct {
	from, to int
	gaps
}

func (s streak) areExact() bool { return s.shortest == s.longest }

// punctualUntil returns the end of the streak that begins at one of a half's points.
func (p *Pair) punctualUntil(h *half, from int) int {
	if s := h.streak; s.from <= from && from+1 < s.to {
		return s.to
	}
	stored := &h.stored
	to := from + simd.Best().Numbers(stored.V[from:])
	if len(stored.H) > 0 || p.report != NoReport || to < stored.Len() {
		for to = from; to < stored.Len() && p.outcome(place{stored.T[to], int32(h.rank), int32(to)}) == live; {
			to++
		}
	}
	shortest, longest := simd.Best().Steps(stored.T[from:to])
	if longest-shortest > min(mostUnpunctual, shortest/partsOfJitter) {
		for i := from + 2; i < to; i++ {
			if !isPunctualAt(stored.T, i) {
				to = i
			}
		}
		shortest, longest = simd.Best().Steps(stored.T[from:to])
	}
	h.streak = streak{from, to, gaps{shortest, longest}}
	return to
}

// SteadySteps counts the first steps at which the leader is steady, both for a range function and for an instant selector.
// It is the first half that has points, and the others need not have been added.
func (p *Pair) SteadySteps(s Steps) int {
	h := p.firstWithPoints()
	if h == nil || s.End < math.MinInt64/4 || s.End > math.MaxInt64/4 || s.Range > math.MaxInt64/4 || (p.report == MuteReport && h.learnedFailures == nil) {
		return 0
	}
	minT, times := s.End-s.Range+1, h.stored.T
	first, last := countBefore(times, minT-History), countUntil(times, s.End)-1
	if last-first < fewestSteadyGaps || !reachesBack(times, first, minT-History) || !isPunctualAt(times, last) || h.wasLateFrom(minT-History) {
		return 0
	}
	to := p.punctualUntil(h, first)
	if !s.areAny && s.Range < 2*h.streak.longest {
		return 0
	}
	if last < to && h.streak.areExact() && times[first] <= times[last]-steadyReach && dueAfter(times, last) != math.MinInt64 {
		last = to - 1
	}
	for i := last; i < to; i++ {
		due, next := max(dueAfter(times, i), times[i]), int64(math.MaxInt64)
		if i+1 < len(times) {
			next = times[i+1]
		}
		if i+1 == to {
			return s.countBefore(min(due, next))
		}
		if due < next {
			if steps := s.countBefore(due); steps < s.countBefore(next) {
				return steps
			}
		}
	}
	return 0
}

// AreInStep reports whether two times are about a multiple of the leader's last gap apart. It needs a leader that has been steady.
func (p *Pair) AreInStep(a, b int64) bool {
	times := p.firstWithPoints().stored.T
	return a == math.MaxInt64 || b == math.MaxInt64 || isAboutAMultiple(max(a-b, b-a), medianGap(times, math.MinInt64))
}

// IsEmpty reports whether no half has a point.
func (p *Pair) IsEmpty() bool { return p.firstWithPoints() == nil }

func (p *Pair) firstWithPoints() *half {
	for i := range p.halves {
		if p.halves[i].stored.Len() > 0 {
			return &p.halves[i]
		}
	}
	return nil
}

// countBefore counts the steps whose windows end before some time.
func (s Steps) countBefore(t int64) int {
	if t <= s.End {
		return 0
	}
	return int(min((t-s.End-1)/max(s.Step, 1)+1, int64(s.Count)))
}

// AnySteps stands for those of an instant selector that may be anywhere between two times.
func AnySteps(minT, maxT int64) Steps {
	return Steps{End: minT, Range: 1, Step: 1, Count: int(min(uint64(maxT)-uint64(minT), math.MaxInt64/4) + 1), areAny: true}
}

// OneStep is the window between two times, both included.
func OneStep(minT, maxT int64) Steps {
	return Steps{End: maxT, Range: int64(min(uint64(maxT)-uint64(minT), math.MaxInt64/2) + 1), Count: 1}
}

// StartOf returns the earliest time of the windows from some step on.
func (s Steps) StartOf(step int) int64 {
	if s.areAny {
		return s.End
	}
	return s.End + int64(step)*s.Step - s.Range + 1
}
