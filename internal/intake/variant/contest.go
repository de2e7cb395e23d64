package variant

import (
	"math"
	"slices"
	"time"
)

const (
	// Window is the time within which switches count, and for which a contest outlasts its last rival. It goes by the
	// points' own times, so a backlog is judged as it would have been on time.
	Window = 5 * time.Minute
	window = int64(Window / time.Millisecond)
	// switchesToLock leaves room for a restart and its rollback.
	switchesToLock = 3
	// A lock passes to a rival once its holder has missed so many of that rival's writes.
	missesToPass = 2
	mostWriters  = 8
)

// A sample has a point's time, and its value or its histogram's count.
type sample struct {
	t int64
	v float64
}

// A run is consecutive points that one variant sends for one series in one request.
type run struct {
	variant     Variant
	start       int64
	first, last sample
	// ends says that all are stale markers.
	ends bool
	// twin says that another variant has a point for one of their times in the same request.
	twin bool
}

// A writer is what a contest knows of one variant.
type writer struct {
	variant Variant
	// since is the time of its first known point, and last is the latest that it has sent.
	since int64
	last  sample
	// anchor is an earlier point, which is kept until a writer that lags has come past it.
	anchor sample
	// storedUntil is the time of the latest point that it was let store.
	storedUntil int64
	// misses counts its refused writes since the holder's last.
	misses int
}

// A change is a switch from one writer to another.
type change struct {
	at int64
	// returns says that the writer had had the series before, and differs that it is not reporting the other's counter.
	returns, differs bool
}

// A contest is the state of a series that has had several variants lately.
type contest struct {
	// writers begins with the present one.
	writers []writer
	// changes are the latest switches, of which the last is the newest.
	changes [switchesToLock]change
	count   int
	// hasRival says that another variant than the first has been heard.
	hasRival, locked bool
	backlog          backlog
	// since and newest bound the times of all writers' points. rivalAt is what newest was when a rival was last heard.
	since, newest, rivalAt int64
}

// newContest takes the variant that a series had, of which only the ID is known, and the time of its newest point.
func newContest(former Variant, newest int64) *contest {
	first := writer{variant: former, since: newest, last: sample{newest, math.NaN()}, storedUntil: newest}
	first.anchor = first.last
	return &contest{writers: append(make([]writer, 0, 2), first), since: newest, newest: newest, rivalAt: newest}
}

func (c *contest) present() *writer { return &c.writers[0] }

// isOverAt reports whether the present writer has had the series to itself for long enough.
func (c *contest) isOverAt(t int64) bool { return t-c.rivalAt > window }

func (c *contest) find(v Variant) int {
	return slices.IndexFunc(c.writers, func(w writer) bool { return w.variant.ID() == v.ID() })
}

func (c *contest) storedUntil(v Variant) int64 {
	if i := c.find(v); i >= 0 {
		return c.writers[i].storedUntil
	}
	return math.MaxInt64
}

// admit reports whether a run may be stored.
func (c *contest) admit(r run) bool {
	c.newest = max(c.newest, r.last.t)
	i := c.find(r.variant)
	if i >= 0 {
		c.writers[i].variant = r.variant
	}
	// After a restart, neither a writer's return nor the fall of its counter shows that another runs beside it.
	if restarted := i >= 0 && r.start > c.writers[i].last.t && !r.ends; restarted && i == 0 {
		c.present().since, c.present().anchor = r.first.t, r.first
	} else if restarted && !c.locked {
		c.writers, i = slices.Delete(c.writers, i, i+1), -1
	}
	if i == 0 {
		c.store(r)
		return true
	}
	c.hasRival, c.rivalAt = true, c.newest
	switch {
	case r.last.t < c.since || (r.last.t < c.present().since && !c.locked): // It is the backlog of a predecessor.
		if i > 0 {
			c.writers[i].storedUntil = max(c.writers[i].storedUntil, r.last.t)
		}
		return true
	case r.ends:
		return !c.locked
	case !r.twin && r.last == c.present().last:
		c.unlock() // It is a mirror.
		return true
	case i < 0:
		return c.admitNew(r)
	case c.locked:
		return c.admitRival(i, r)
	case r.last.t <= c.writers[i].last.t: // It is a retry.
		return true
	}
	return c.switchTo(i, r, true)
}

// store notes a run of the present writer.
func (c *contest) store(r run) {
	w := c.present()
	if r.ends || r.last.t < w.last.t {
		return
	}
	if r.last.t > w.last.t {
		for i := range c.writers {
			c.writers[i].misses = 0
		}
	}
	w.last, w.storedUntil = r.last, r.last.t
	if math.IsNaN(w.anchor.v) {
		w.anchor = r.last
	}
}

// admitNew lets a variant take over, unless the series is locked and has more writers than can be told apart.
func (c *contest) admitNew(r run) bool {
	if len(c.writers) == mostWriters {
		// The earliest writers are kept while they live, so that some are seen to return however many take turns.
		gone := slices.IndexFunc(c.writers[1:], func(w writer) bool { return c.newest-w.last.t > window })
		if gone < 0 && c.locked {
			return false
		}
		if gone < 0 {
			gone = len(c.writers) - 2
		}
		c.writers = slices.Delete(c.writers, gone+1, gone+2)
	}
	c.writers = append(c.writers, writer{variant: r.variant, since: r.first.t, last: r.last, anchor: r.first, storedUntil: r.first.t - 1})
	c.since = min(c.since, r.first.t)
	return c.switchTo(len(c.writers)-1, r, false)
}

// admitRival refuses a run, unless the holder of the lock seems to have ended.
func (c *contest) admitRival(i int, r run) bool {
	w := &c.writers[i]
	if r.last.t <= w.last.t {
		return false
	}
	if w.last = r.last; r.last.t > c.present().last.t {
		w.misses++
	}
	if w.misses <= missesToPass {
		return false
	}
	// The lock stays, for the former holder may only be slower.
	c.promote(i, r)
	return true
}

// switchTo gives the series to another writer, and locks it if that is one switch too many. The lock goes to the writer
// that is ahead, since one that lags may only be a mirror.
func (c *contest) switchTo(i int, r run, returns bool) bool {
	former := c.present().last
	differs := differ(r.variant.Kind(), former, r.first)
	if anchor := &c.present().anchor; anchor.t <= r.first.t {
		differs = differs || differ(r.variant.Kind(), *anchor, r.first)
		*anchor = former
	}
	copy(c.changes[:], c.changes[1:])
	c.changes[switchesToLock-1] = change{c.newest, returns, differs}
	c.count++
	if c.locked = c.locked || r.twin || c.takesTurns(); c.locked && r.last.t <= former.t {
		c.writers[i].last = r.last
		return false
	}
	c.promote(i, r)
	return true
}

// takesTurns reports whether the latest switches show writers that run at once. A process that keeps restarting never returns.
func (c *contest) takesTurns() bool {
	const last = switchesToLock - 1
	return c.count >= switchesToLock && c.newest-c.changes[0].at <= window && c.changes[last].returns && c.changes[last-1].returns &&
		slices.ContainsFunc(c.changes[:], func(s change) bool { return s.differs })
}

// promote makes a writer the present one. The others keep their order, and the former one goes last.
func (c *contest) promote(i int, r run) {
	w, former := c.writers[i], c.writers[0]
	c.writers = append(slices.Delete(c.writers, i, i+1), former)
	c.writers[0] = w
	c.present().last = sample{t: math.MinInt64}
	c.store(r)
}

func (c *contest) unlock() { c.locked, c.count = false, 0 }

// differ reports whether two points of different writers cannot be taken for one counter's.
func differ(kind Kind, a, b sample) bool {
	if b.t < a.t {
		a, b = b, a
	}
	switch {
	case kind == Gauge:
		return true
	case math.IsNaN(a.v) || math.IsNaN(b.v):
		return false
	case a.t == b.t:
		return a.v != b.v
	}
	return b.v < a.v || (kind == Untyped && b.v == a.v)
}
