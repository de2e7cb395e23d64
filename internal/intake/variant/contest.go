package variant

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/harborlight/tidemark/internal/model"
)

const (
	// Window is for how long a difference between writers counts, and a silent holder keeps its series. It goes by the
	// points' own times, so a backlog is judged as it would have been on time.
	Window = 5 * time.Minute
	window = int64(Window / time.Millisecond)
	// longestPause is for how long a writer that has had a short turn may stay away, and still be known when it returns.
	longestPause = 9 * window
	// A writer may return mostReturns times, if the holder has had turnPoints in a row. That is a rollback and a second try.
	mostReturns, turnPoints = 2, 3
	// mirrorCredit is how often a writer may be ahead of its mirror before the two must agree again.
	mirrorCredit = 3

	mostWriters, mostRecent = 8, 12
	never                   = math.MinInt64 / 2
)

// A sample has a point's time, and its value or its histogram's count.
type sample struct {
	t int64
	v float64
	// start is when its writer began to measure, or 0.
	start  int64
	writer uint32
	half   model.Rival
}

// A writer is what a contest knows of one variant.
type writer struct {
	variant Variant
	// last is the time of its latest point, and apartUntil that of the latest that went apart.
	last, apartUntil int64
	// start is the latest that it has given, and startedBy the time of the first point that had it.
	start, startedBy int64
	// hasCounted says that a point of its present life has been judged beside another writer's.
	hasCounted bool
	// hadOwnTime says that its last point's start was OwnTime.
	hadOwnTime bool
	credit     int8
	// misses is as in v11_contest.go.
	misses int8
}

// A contest is the state of a series that has had several variants lately.
type contest struct {
	// holder writes the series itself, since heldSince, and is 0 until that is known. heldUntil is that series' newest time.
	holder               Variant
	heldSince, heldUntil int64
	// streak counts the holder's points since it took over, and returns the takeovers that passed for rollbacks.
	streak, returns int
	// twins counts the milliseconds for which two writers have had different values.
	twins int
	v11   v11State
	// isSplit says that all but the holder go apart. It ends once no two have differed for a window.
	isSplit    bool
	differedAt int64
	// reach takes the place of the window. It is longer if the writers' turns are.
	reach int64

	writers []writer
	// recent has every sample after floor, in order of time. Only the shard knows of earlier ones.
	recent []sample
	floor  int64
	// halves are the latest that points have gone to.
	halves  []model.Rival
	backlog backlog
	starts  starts
	// since and newest bound the times of all writers' points. rivalAt is what newest was when a rival was last heard.
	since, newest, rivalAt int64
	hasRival               bool
}

// newContest takes the variant that a series had, of which at most the ID is known, and the time of its newest point.
func newContest(former Variant, newest, first int64) *contest {
	since := max(newest, first-window)
	c := &contest{holder: former, heldSince: since, heldUntil: newest, floor: newest, differedAt: never, reach: window, since: since, newest: since, rivalAt: since}
	if former != 0 {
		c.writers = append(make([]writer, 0, 2), writer{variant: former, last: newest, apartUntil: never, hasCounted: true})
		c.recent = append(make([]sample, 0, 2), sample{t: newest, v: math.NaN(), writer: former.ID()})
	}
	return c
}

// isOverAt reports whether the holder has had the series to itself for long enough.
func (c *contest) isOverAt(t int64) bool {
	return t-c.rivalAt > max(c.reach, longestPause) || (c.heldUntil-c.rivalAt >= c.reach && c.streak >= turnPoints)
}

func (c *contest) differsLately() bool { return c.newest-c.differedAt <= c.reach }

func (c *contest) find(id uint32) *writer {
	if i := slices.IndexFunc(c.writers, func(w writer) bool { return w.variant.ID() == id }); i >= 0 {
		return &c.writers[i]
	}
	return nil
}

// isOfAnEarlierLife reports whether a point was measured after a later process of the same variant had begun to write.
func (c *contest) isOfAnEarlierLife(p point) bool {
	if p.start <= 0 {
		return false
	}
	w := c.find(p.writer)
	return c.find(p.variant.ofLife(p.start).ID()) != nil || (w != nil && p.start < w.start && p.t > w.startedBy && !c.starts.mayWobble(p, w.start))
}

// giveOwnWriter makes such a point one of a writer that has returned.
func (c *contest) giveOwnWriter(p *point) {
	p.sentAs, p.variant = p.writer, p.variant.ofLife(p.start)
	if p.writer = p.variant.ID(); c.find(p.writer) == nil {
		c.writerOf(p).hasCounted = true
	}
}

// writerOf notes a point's writer, and settles the point's start.
func (c *contest) writerOf(p *point) *writer {
	w := c.find(p.writer)
	if w == nil {
		if len(c.writers) == mostWriters {
			// The earliest writers are kept while they live, so that some are seen to return however many take turns.
			gone := slices.IndexFunc(c.writers, func(w writer) bool { return c.newest-w.last > window })
			if gone < 0 {
				gone = mostWriters - 1
			}
			c.writers = slices.Delete(c.writers, gone, gone+1)
		}
		c.writers = append(c.writers, writer{last: never, apartUntil: never})
		w = &c.writers[len(c.writers)-1]
	}
	if p.start > w.start {
		w.start, w.startedBy = p.start, p.t
	}
	hasOwnTime := p.start == OwnTime
	if hasOwnTime && w.hadOwnTime {
		p.start = 0
	} else if hasOwnTime {
		p.start = p.t
	}
	// After a restart, a writer's return does not show that it has run beside another.
	w.hasCounted = w.hasCounted && p.start <= w.last
	if pause := p.t - w.last; c.isSlowReturn(w, pause) {
		c.reach = max(c.reach, pause*3/2)
	}
	if w.variant = p.variant; p.t > w.last {
		w.last, w.hadOwnTime = p.t, hasOwnTime
	}
	return w
}

// isSlowReturn reports whether a writer has come back after another's turn, and after more than a window. Version 11 takes no
// notice, since it would refuse the writer.
func (c *contest) isSlowReturn(w *writer, pause int64) bool {
	hasHadATurn := w.hasCounted && w.variant.ID() != c.holder.ID() && w.last < c.heldUntil
	return hasHadATurn && window < pause && pause <= longestPause && !c.v11.refuses
}

// A placing is what a contest has found of one point.
type placing struct {
	half model.Rival
	// isUnseen says that only the shard knows which half has its millisecond, and isDoubted whether it lies among another's.
	isUnseen, isDoubted bool
	// twin, unless 0, has sent another value for that millisecond.
	twin Variant
}

// place says where a point is to be stored. own is its writer's half, and isLive says that the shard has that.
func (c *contest) place(p point, own model.Rival, isLive func() bool) placing {
	c.newest = max(c.newest, p.t)
	c.isSplit = c.isSplit && c.differsLately()
	w := c.writerOf(&p)
	if p.writer != c.holder.ID() && w.apartUntil == never && isLive() {
		c.isSplit, c.differedAt, w.apartUntil = true, c.newest, p.t
	}
	if c.holder == 0 && w.apartUntil == never {
		c.holder, c.heldSince = p.variant, p.t
	}
	if p.writer == c.holder.ID() {
		c.holder = p.variant
	} else {
		c.hasRival, c.rivalAt = true, c.newest
	}
	at, isTaken := slices.BinarySearchFunc(c.recent, p.t, func(s sample, t int64) int { return cmp.Compare(s.t, t) })
	switch {
	case p.stale && c.isSplit && p.writer != c.holder.ID(): // It may end only its own half.
		return placing{half: own}
	case p.stale:
		return placing{}
	case isTaken:
		return c.meet(p, w, c.recent[at])
	case p.t <= c.floor:
		return c.placeOld(p, w, own)
	}
	if c.goesApart(p, w, at) && !c.sparesInV11(p, w) {
		if p.half = c.setApart(p, w, own); c.v11.refuses {
			w.hasCounted = true
			return placing{half: p.half} // It is not stored, so its millisecond stays free.
		}
	} else {
		c.noteStoredInV11(p)
		c.heldUntil = max(c.heldUntil, p.t)
	}
	w.hasCounted = true
	if c.recent = slices.Insert(c.recent, at, p.sample); len(c.recent) > mostRecent {
		c.floor = c.recent[0].t
		c.recent = slices.Delete(c.recent, 0, 1)
	}
	return placing{half: p.half}
}

// meet places a point whose millisecond is taken. It is a retry, a mirror's, or a second value.
func (c *contest) meet(p point, w *writer, first sample) placing {
	other := c.find(first.writer)
	switch {
	case first.writer == p.writer, first.writer == p.sentAs && (first.v == p.v || math.IsNaN(first.v)):
	case first.v == p.v || math.IsNaN(first.v):
		if w.credit = mirrorCredit; other != nil {
			other.credit = mirrorCredit
		}
	case other != nil:
		// Once may be a process and its successor. Senders that keep to one clock show no other difference.
		w.credit, other.credit = 0, 0
		if c.twins++; c.twins > 1 {
			c.isSplit, c.differedAt = true, c.newest
		}
		if p.writer == c.holder.ID() {
			c.heldUntil = max(c.heldUntil, p.t)
		}
		return placing{half: first.half, twin: other.variant}
	}
	return placing{half: first.half}
}

// placeOld places a point that is older than the recent ones.
func (c *contest) placeOld(p point, w *writer, own model.Rival) placing {
	isRival := p.writer != c.holder.ID()
	if p.t <= w.apartUntil || (isRival && c.isSplit && (w.apartUntil != never || p.t >= c.since)) {
		if isRival && p.t > w.apartUntil {
			c.differedAt = c.newest // Nothing shows that it does not.
		}
		return placing{half: c.setApart(p, w, own), isUnseen: true}
	}
	// A gauge's predecessor that fills in its own gaps would look like a second writer.
	isPredecessor := p.t < c.heldSince && (w.hasCounted || p.variant.Kind() == Gauge)
	isDoubted := (isRival && !isPredecessor && w.credit == 0) || c.backlog.reaches(p)
	return placing{isUnseen: isDoubted || len(c.halves) > 0, isDoubted: isDoubted}
}

// goesApart judges a point that is to be the recent one at some position. It may give the series to the point's writer.
func (c *contest) goesApart(p point, w *writer, at int) bool {
	var before, after sample
	if at > 0 {
		before = c.recent[at-1]
	}
	if at < len(c.recent) {
		after = c.recent[at]
	}
	isOthers := func(s sample) bool { return s.writer != 0 && s.writer != p.writer }
	kind := p.variant.Kind()
	if (isOthers(before) && differ(kind, before, p.sample)) || (isOthers(after) && differ(kind, p.sample, after)) {
		c.differedAt = c.newest
	}
	holder := c.find(c.holder.ID())
	switch {
	case p.writer == c.holder.ID():
		c.streak++
		return false
	case p.t-c.heldUntil > c.reach:
		c.isSplit = false
	case w.credit > 0 && holder != nil && holder.credit > 0:
		w.credit--
	case c.isSplit:
		return true
	case p.t < c.heldUntil: // It is a predecessor's backlog, unless another has written on both sides of it.
		return c.differsLately() && isOthers(before) && before.writer == after.writer
	case !w.hasCounted || !c.differsLately():
	case c.mayBeRollback(p) && c.returns < mostReturns && p.t-w.apartUntil > window:
		c.returns++
	default:
		return true
	}
	if p.t > c.heldUntil {
		c.takeOver(p)
	}
	return false
}

func (c *contest) takeOver(p point) { c.holder, c.heldSince, c.streak = p.variant, p.t, 1 }

// mayBeRollback reports whether a writer's return fits one sender. A Datadog Agent adds its host's tags for a while after each start.
func (c *contest) mayBeRollback(p point) bool {
	return c.streak >= turnPoints || c.reach > window || (p.variant.Kind() == Gauge && differOnlyIn(HostTags, c.holder, p.variant))
}

// setApart notes that a point goes to its writer's half, and returns that.
func (c *contest) setApart(p point, w *writer, own model.Rival) model.Rival {
	c.isSplit = c.isSplit || p.writer != c.holder.ID()
	w.apartUntil = max(w.apartUntil, p.t)
	if !slices.Contains(c.halves, own) {
		c.halves = append(c.halves[max(0, len(c.halves)+1-mostWriters):], own)
	}
	return own
}

// differ reports whether a point and a later one of another writer cannot be taken for one stream's.
func differ(kind Kind, earlier, later sample) bool {
	switch {
	case later.start > earlier.t: // It has started since.
		return false
	case kind == Gauge:
		return true
	}
	return later.v < earlier.v || (kind == Untyped && later.v == earlier.v)
}
