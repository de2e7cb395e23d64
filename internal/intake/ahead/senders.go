package ahead

import (
	"maps"
	"time"
)

// This file counts the senders, so that a few which share a slow clock do not speak for the many which do not.

// maxCounted bounds each kind of sender that an intake tells apart.
const maxCounted = 256

// A Sender stands for one queue of requests. Those that cannot be told apart, such as a relay's agents, are one.
type Sender uint64

// A Count is the senders of the last minutes.
type Count struct {
	// For has when each ceases to count that has agreed with the date.
	For map[Sender]time.Duration `json:",omitempty"`
	// Against has those that have sent points from the future.
	Against map[Sender]Dissent `json:",omitempty"`
}

// A Dissent says by how much a sender was ahead, and when that ceases to count.
type Dissent struct{ Lead, Until time.Duration }

func newCount() Count { return Count{map[Sender]time.Duration{}, map[Sender]Dissent{}} }

func (c Count) isEmpty() bool { return len(c.For)+len(c.Against) == 0 }

func (c Count) join(other Count) Count {
	if c.isEmpty() {
		return other
	}
	all := c.shift(0)
	for s, until := range other.For {
		all.For[s] = max(all.For[s], until)
	}
	for s, d := range other.Against {
		if d.Until > all.Against[s].Until {
			all.Against[s] = d
		}
	}
	return all
}

// shift returns a copy by a clock that shows so much more.
func (c Count) shift(by time.Duration) Count {
	if c.isEmpty() {
		return Count{}
	}
	shifted := newCount()
	for s, until := range c.For {
		shifted.For[s] = until + by
	}
	for s, d := range c.Against {
		shifted.Against[s] = Dissent{d.Lead, d.Until + by}
	}
	return shifted
}

// isOutnumbered reports whether more senders share the time of one that is ahead than agree with the date. One that
// has done both is a relay with a fast agent, and counts for the date.
func (c Count) isOutnumbered(by Sender, lead, now time.Duration) bool {
	pro, contra := 0, 0
	for _, until := range c.For {
		if now < until {
			pro++
		}
	}
	for s, d := range c.Against {
		if now < d.Until && now >= c.For[s] && (d.Lead-lead).Abs() <= maxAge {
			contra++
		}
	}
	return now >= c.For[by] && 0 < pro && pro < min(contra, maxCounted)
}

// A counter keeps one intake's Count, for its Judge.
type counter struct {
	Count
	tidyAt time.Duration
	// outnumbered is the points that have waited for this reason alone.
	outnumbered streak
}

func (c *counter) tidy(now time.Duration) {
	if c.For == nil {
		c.Count = newCount()
	}
	if now >= c.tidyAt {
		c.tidyAt = now + memory/8
		maps.DeleteFunc(c.For, func(_ Sender, until time.Duration) bool { return now >= until })
		maps.DeleteFunc(c.Against, func(_ Sender, d Dissent) bool { return now >= d.Until })
	}
}

// CountFor takes the sender of a request that Witness is given.
func (j *Judge) CountFor(s Sender, oldest, newest, now time.Duration) {
	if oldest > tolerance || newest < -maxAge {
		return
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	j.senders.tidy(now)
	if _, known := j.senders.For[s]; known || len(j.senders.For) < maxCounted {
		j.senders.For[s] = now + memory
	}
}

// CountAgainst takes the sender of points that are so far in the future, and reports whether they are to wait, whatever
// MustWait says, because most senders share their time. others is as for MustWait.
func (j *Judge) CountAgainst(s Sender, lead time.Duration, others Testimony, now time.Duration) (mustWait bool) {
	j.mu.Lock()
	defer j.mu.Unlock()
	c := &j.senders
	c.tidy(now)
	if _, known := c.Against[s]; known || len(c.Against) < maxCounted {
		c.Against[s] = Dissent{lead, now + memory}
	}
	if now < c.For[s] || len(others.Senders.For) >= maxCounted || !c.join(others.Senders).isOutnumbered(s, lead, now) {
		return false
	}
	c.outnumbered.extend(now)
	return c.outnumbered.length() < LongestWait
}
