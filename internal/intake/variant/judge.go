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
	BytesPerContest = 1792
	// A contest that no write has touched for idleTime is dropped.
	idleTime = time.Duration(longestPause) * time.Millisecond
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
	// NewestOf is as in shard.WriterChange, and may be nil.
	NewestOf func(model.SeriesID) (int64, bool)
	// Refuses says that the cluster is at version 11, which refuses what would go apart.
	Refuses bool
	// Term is the leader's. What it knew in an earlier one says nothing of who writes now.
	Term uint64
	// Now is by the monotonic clock.
	Now time.Duration
}

// hasHalf reports whether a writer's half of the series has had a point within a window before some time, or later.
func (c *Case) hasHalf(of Variant, at int64) bool {
	if of&wasApart != 0 || c.NewestOf == nil {
		return of&wasApart != 0
	}
	newest, ok := c.NewestOf(of.HalfOf(c.Key.Series))
	return ok && newest >= at-window
}

// Decide returns what the series is to keep from now on, and a Verdict unless all points are simply the series' own.
// It need not be called for a series that has kept its one stream.
func (j *Judge) Decide(c Case) (keep uint32, _ *Verdict) {
	j.mu.Lock()
	defer j.mu.Unlock()
	born := &j.newborn[c.Key.Series.Lo%uint64(len(j.newborn))]
	if c.Kept == 0 && !c.IsNew && *born>>32 == c.Key.Series.Lo>>32 {
		c.Kept = uint32(*born)
	}
	e, keep := j.contests[c.Key], c.Stream.Kept(c.Sent)
	if e.contest != nil && e.term != c.Term {
		delete(j.contests, c.Key)
		e.contest = nil
	}
	var verdict *Verdict
	isSwitch := c.Kept != 0 && c.Kept != contested && c.Kept != keep
	if isSwitch || e.contest != nil || c.Mixed != nil || c.hasHalf(c.Stream.Variant, never) || (c.Stream.Start > 0 && c.hasHalf(c.Stream.ofLife(c.Stream.Start), never)) {
		keep, verdict = j.contest(&c, e.contest)
	}
	if c.IsNew {
		*born = c.Key.Series.Lo>>32<<32 | uint64(keep)
	}
	return keep, verdict
}

// contest is Decide for a series that has a contest, or may need one.
func (j *Judge) contest(c *Case, state *contest) (keep uint32, _ *Verdict) {
	points := sortedPoints(c)
	if len(points) == 0 {
		return c.Kept, nil
	}
	switch first := points[0].t; {
	case state != nil && state.isOverAt(first):
		state = newContest(state.holder, state.heldUntil, first)
	case state != nil:
	case c.IsNew && slices.ContainsFunc(points, func(p point) bool { return p.variant&wasApart != 0 }):
		state = newContest(0, first-1, first) // Its holder has yet to move here.
	case c.IsNew:
		state = newContest(0, never, first+window)
	case c.Kept == contested:
		state = newContest(0, c.Newest, first)
	default:
		former := Variant(Variant(c.Kept).ID())
		state = newContest(former, c.Newest, first)
		// If only the start has changed, the former process may yet return.
		if former.ID() == c.Stream.ID() {
			state.hasRival, state.rivalAt = true, first
		}
	}
	verdict := state.judge(c, points)
	if !state.hasRival {
		delete(j.contests, c.Key)
		if state.holder.ID() == c.Stream.ID() {
			return c.Stream.Kept(c.Sent), verdict
		}
		return state.holder.ID(), verdict
	}
	j.keep(c.Key, entry{state, c.Term, c.Now})
	return contested, verdict
}

// keep makes room for a contest if need be. A restart of a fleet begins very many, and must not push out the split ones.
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
	if e.isSplit {
		return mostRecent + 1
	}
	return len(e.recent)
}

// A point is one of a Case.
type point struct {
	sample
	variant  Variant
	position int
	stale    bool
	// sentAs, unless 0, is the writer that it had before it was given one of its own.
	sentAs uint32
}

func sortedPoints(c *Case) []point {
	points := make([]point, 0, len(c.Sent.Points)+len(c.Sent.Histograms))
	add := func(t int64, v float64, stale bool) {
		stream := c.Stream
		if len(points) < len(c.Mixed) {
			stream = c.Mixed[len(points)]
		}
		points = append(points, point{sample{t: t, v: v, start: stream.Start, writer: stream.ID()}, stream.Variant, len(points), stale, 0})
	}
	for _, p := range c.Sent.Points {
		add(p.T, p.V, value.IsStaleNaN(p.V))
	}
	for _, h := range c.Sent.Histograms {
		add(h.T, model.HistogramCount(h.Data), model.IsStaleHistogram(h.Data))
	}
	slices.SortStableFunc(points, func(a, b point) int { return cmp.Compare(a.t, b.t) })
	return points
}
