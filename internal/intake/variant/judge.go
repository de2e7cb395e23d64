package variant

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/prometheus/model/value"

	"github.com/harborlight/tidemark/internal/model"
)

const (
	// contested is kept in the place of a variant's ID while a series has a contest. It has no Kind, so it is no ID.
	contested uint32 = 1 << kindBits
	// Several stands for the ID of a series whose points have several variants. No series keeps it.
	Several uint32 = 2 << kindBits

	// BytesPerContest is about the most that one takes.
	BytesPerContest = 1024
	// A contest that no write has touched for idleTime is dropped.
	idleTime = 10 * time.Minute
	// evictionSample is how many contests are looked at to find one that can be spared.
	evictionSample = 8
)

// A Key names a series in one partition.
type Key struct {
	Partition model.Partition
	Series    model.SeriesID
}

// A Judge decides which points of a node's partitions have a second writer. It is safe for concurrent use.
type Judge struct {
	most int

	mu       sync.Mutex
	contests map[Key]entry
	sweptAt  time.Duration
	// newborn has the first variants of recent series, which had no place in their shards then. Each has half of a
	// series' ID above the variant's.
	newborn [1 << 14]uint64
}

type entry struct {
	*contest
	term      uint64
	touchedAt time.Duration
}

// NewJudge returns one that follows so many series at a time.
func NewJudge(most int) *Judge { return &Judge{most: most, contests: map[Key]entry{}} }

// A Case is what one request has for a series that may not have had its variant.
type Case struct {
	Key Key
	// Sent has the points. Stream is theirs, unless Mixed has one for each, as in a List.
	Sent   *model.Series
	Stream Stream
	Mixed  []Stream
	// IsNew says that the series is yet to be created. Otherwise Kept is what the last Decide has returned for it, or 0,
	// and none of its points is after Newest.
	IsNew  bool
	Kept   uint32
	Newest int64
	// Term is the leader's. What it knew in an earlier one says nothing of who writes now.
	Term uint64
	// Now is by the monotonic clock.
	Now time.Duration
}

// A Refusal names the points of a series that are not its writer's.
type Refusal struct {
	// Points are their rising positions among the floats, followed by the histograms.
	Points []int
	// Holder has the series, and Rival is the first that was refused.
	Holder, Rival Variant
	// StoredUntil is a time after which the series has no point of any that was refused.
	StoredUntil int64
	// Since is when the writers may have begun to mix. It allows for switches that only an earlier leader has seen.
	Since int64
	// IsDoubt says that the points are refused only if Interleaves finds so, for them and the Earlier ones of Rival.
	IsDoubt bool
	Earlier []model.Point
}

// Decide returns what the series is to keep from now on, and the points that it must not get, if there are any.
// It need not be called for a series that has kept the ID of its one variant.
func (j *Judge) Decide(c Case) (keep uint32, _ *Refusal) {
	j.mu.Lock()
	defer j.mu.Unlock()
	born := &j.newborn[c.Key.Series.Lo%uint64(len(j.newborn))]
	if c.Kept == 0 && !c.IsNew && *born>>32 == c.Key.Series.Lo>>32 {
		c.Kept = uint32(*born)
	}
	e, keep := j.contests[c.Key], c.Stream.ID()
	if e.contest != nil && e.term != c.Term {
		delete(j.contests, c.Key)
		e.contest = nil
	}
	var refusal *Refusal
	if isSwitch := c.Kept != 0 && c.Kept != contested && c.Kept != keep; isSwitch || e.contest != nil || c.Mixed != nil {
		keep, refusal = j.contest(&c, e.contest)
	}
	if c.IsNew {
		*born = c.Key.Series.Lo>>32<<32 | uint64(keep)
	}
	return keep, refusal
}

// contest is Decide for a series that has a contest, or may need one.
func (j *Judge) contest(c *Case, state *contest) (keep uint32, refusal *Refusal) {
	points := sortedPoints(c)
	if len(points) == 0 {
		return c.Kept, nil
	}
	if state != nil && state.isOverAt(points[0].t) {
		c.Kept, c.Newest, state = state.present().variant.ID(), state.newest, nil
	}
	switch {
	case state != nil:
	case c.Kept != 0 && c.Kept != contested:
		state = newContest(Variant(c.Kept), max(c.Newest, points[0].t-window))
	default:
		state = newContest(points[0].variant, points[0].t)
	}
	refusal = state.judge(points)
	if !state.hasRival {
		delete(j.contests, c.Key)
		return state.present().variant.ID(), nil
	}
	j.keep(c.Key, entry{state, c.Term, c.Now})
	return contested, refusal
}

// judge admits or refuses each run of some points. A refusal goes before a doubt.
func (c *contest) judge(points []point) *Refusal {
	var refusal, doubt *Refusal
	add := func(to *Refusal, some []point) {
		for _, p := range some {
			to.Points = append(to.Points, p.position)
		}
	}
	for before := (point{}); len(points) > 0; {
		r, n := firstRun(points, before)
		holder := c.present().variant
		earlier, doubted := c.doubts(r, points[:n])
		switch admitted := c.admit(r); {
		case !admitted:
			if refusal == nil {
				refusal = &Refusal{Holder: holder, Rival: r.variant, StoredUntil: math.MinInt64, Since: c.since - window}
			}
			refusal.StoredUntil = max(refusal.StoredUntil, c.storedUntil(r.variant))
			add(refusal, points[:n])
		case doubted && doubt == nil:
			doubt = &Refusal{Holder: holder, Rival: r.variant, StoredUntil: math.MinInt64, Since: r.first.t - window, IsDoubt: true, Earlier: earlier}
			add(doubt, points[:n])
		}
		before, points = points[n-1], points[n:]
	}
	if refusal = cmp.Or(refusal, doubt); refusal != nil {
		slices.Sort(refusal.Points)
	}
	return refusal
}

// NoteMirror unlocks a series, one of whose writers has been found to repeat another's points.
func (j *Judge) NoteMirror(key Key) {
	j.mu.Lock()
	defer j.mu.Unlock()
	if e, ok := j.contests[key]; ok {
		e.unlock()
	}
}

// keep makes room for a contest if need be. A restart of a fleet begins very many, and must not push out the locks.
func (j *Judge) keep(key Key, e entry) {
	if e.touchedAt-j.sweptAt > idleTime {
		j.sweptAt = e.touchedAt
		maps.DeleteFunc(j.contests, func(_ Key, other entry) bool { return e.touchedAt-other.touchedAt > idleTime })
	}
	if _, known := j.contests[key]; !known && len(j.contests) >= j.most {
		var spared Key
		least, seen := math.MaxInt, 0
		for other, candidate := range j.contests {
			if worth := candidate.worth(); worth < least {
				spared, least = other, worth
			}
			if seen++; seen == evictionSample {
				break
			}
		}
		delete(j.contests, spared)
	}
	j.contests[key] = e
}

func (e entry) worth() int {
	if e.locked {
		return switchesToLock + 1
	}
	return min(e.count, switchesToLock)
}

// A point is one of a Case.
type point struct {
	sample
	variant  Variant
	start    int64
	position int
	stale    bool
}

func sortedPoints(c *Case) []point {
	points := make([]point, 0, len(c.Sent.Points)+len(c.Sent.Histograms))
	for _, p := range c.Sent.Points {
		points = append(points, point{sample{p.T, p.V}, c.Stream.Variant, c.Stream.Start, len(points), value.IsStaleNaN(p.V)})
	}
	for _, h := range c.Sent.Histograms {
		points = append(points, point{sample{h.T, model.HistogramCount(h.Data)}, c.Stream.Variant, c.Stream.Start, len(points), model.IsStaleHistogram(h.Data)})
	}
	for i, v := range c.Mixed[:min(len(c.Mixed), len(points))] {
		points[i].variant, points[i].start = v.Variant, v.Start
	}
	slices.SortStableFunc(points, func(a, b point) int { return cmp.Compare(a.t, b.t) })
	return points
}

// firstRun returns the run with which some points begin, and its length.
func firstRun(points []point, before point) (r run, n int) {
	first := points[0]
	for n < len(points) && points[n].variant == first.variant && points[n].start == first.start && points[n].stale == first.stale {
		n++
	}
	twin := before.variant != 0 && before.variant != first.variant && before.t == first.t && !before.stale
	return run{first.variant, first.start, first.sample, points[n-1].sample, first.stale, twin}, n
}
