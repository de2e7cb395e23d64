package watermark

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"github.com/harborlight/tidemark/internal/codec"
)

const (
	// History is how far before the tenant's watermark a series' timestamps must be read for Outlook.Series.
	History = 5 * minute
	// longestInterval is the longest time between two points of a series that counts as running.
	longestInterval = 2 * minute
	// leastPoints is how many points it takes to know a series' interval.
	leastPoints = 4
)

// A Span is the timestamps from From to To, both included.
type Span struct{ From, To int64 }

// An Outlook says which of a tenant's points may still be on their way. Its three times are in
// order, and are equal in good health. Like a watermark, it stays true of every read that begins later.
type Outlook struct {
	// Tenant is the tenant's watermark: every series is complete up to and including this time.
	Tenant int64
	// Unseen is the watermark of the series that are not known to be running: those that have never
	// been seen, have ended, or were silent before any trouble began.
	Unseen int64
	// Limit is the partition's clock less the tenant's lateness. No watermark is later.
	Limit int64
	// Troubles are the spans in which a point that is missing is still awaited. They are in order, and do not touch.
	Troubles []Span
}

// Held reports whether the tenant's watermark is far enough behind for its series to be worth a look.
func (o *Outlook) Held() bool { return o.Tenant != 0 && o.Tenant < o.Limit-noticeable }

// Merge returns the outlook of a reader who depends on both o and other.
func (o Outlook) Merge(other Outlook) Outlook {
	return Outlook{
		Tenant:   min(o.Tenant, other.Tenant),
		Unseen:   min(o.Unseen, other.Unseen),
		Limit:    min(o.Limit, other.Limit),
		Troubles: union(slices.Concat(o.Troubles, other.Troubles)),
	}
}

// Distrust returns the outlook for series of which nothing is promised after the given time, such as
// those that a recording rule has yet to finish. They are complete only as far as they have no gap.
func (o Outlook) Distrust(after int64) Outlook {
	return o.Merge(Outlook{Tenant: after, Unseen: after, Limit: o.Limit, Troubles: []Span{{after + 1, o.Limit}}})
}

// union sorts spans and joins those that touch, in place.
func union(spans []Span) []Span {
	slices.SortFunc(spans, func(a, b Span) int { return cmp.Compare(a.From, b.From) })
	joined := spans[:0]
	for _, s := range spans {
		if n := len(joined); n > 0 && s.From-1 <= joined[n-1].To {
			joined[n-1].To = max(joined[n-1].To, s.To)
		} else {
			joined = append(joined, s)
		}
	}
	return joined
}

// Series returns the watermark of one series, given its timestamps in order from History before the
// tenant's watermark. isStale tells whether the point at an index is a stale marker.
//
// The watermark stops at the first gap in the timestamps that may yet be filled. If the series was
// running and the gap begins in a trouble, its sender is expected back, and awaited is true. Any
// other gap is like a series that has never been seen, and stops the watermark no earlier than Unseen.
func (o *Outlook) Series(times []int64, isStale func(int) bool) (watermark int64, awaited bool) {
	if len(times) == 0 {
		return o.Unseen, false
	}
	watermark = o.Limit
	shortest := shortestInterval(times)
	// A point may come a quarter of an interval early or late.
	spacing := max(shortest*3/4, 1)
	if times[0]-spacing > o.Unseen {
		watermark = o.Unseen // The first points of a new series may come last.
	}

	var longest int64
	for i, t := range times {
		if i > 0 {
			longest = max(longest, t-times[i-1])
		}
		gap := Span{From: t + spacing, To: math.MaxInt64}
		if i+1 < len(times) {
			gap.To = times[i+1] - spacing
		}
		if gap.From > gap.To || gap.To <= o.Tenant {
			continue
		}
		if gap.From > watermark {
			break
		}
		// The point after t was due by dueBy. A trouble at t itself counts too, since
		// that is where a sender which is working off a backlog has got to.
		dueBy := t + longestInterval
		if i+1 >= leastPoints {
			dueBy = min(dueBy, t+longest*5/4)
		}
		if !isStale(i) && o.troubled(Span{From: t, To: min(dueBy, gap.To)}) {
			return max(gap.From-1, o.Tenant), true
		}
		if gap.To > o.Unseen {
			watermark = min(watermark, max(gap.From-1, o.Unseen))
		}
	}
	return watermark, false
}

// shortestInterval returns the least time between two points, which errs towards seeing gaps. It returns
// zero if there are too few points to tell, or most are further apart. Then a point could be missing anywhere.
func shortestInterval(times []int64) int64 {
	if len(times) < leastPoints {
		return 0
	}
	shortest := int64(longestInterval)
	for i := 1; i < len(times); i++ {
		shortest = min(shortest, times[i]-times[i-1])
	}
	regular := 0
	for i := 1; i < len(times); i++ {
		if times[i]-times[i-1] < shortest*3/2 {
			regular++
		}
	}
	if 2*regular < len(times) {
		return 0
	}
	return shortest
}

func (o *Outlook) troubled(s Span) bool {
	return slices.ContainsFunc(o.Troubles, func(t Span) bool { return t.From <= s.To && s.From <= t.To })
}

// Append appends the outlook, in a few bytes if nothing holds the tenant.
func (o *Outlook) Append(b []byte) []byte {
	b = codec.AppendVarints(b, o.Limit, o.Limit-o.Unseen, o.Limit-o.Tenant)
	return codec.AppendList(b, o.Troubles, func(b []byte, s Span) []byte {
		return binary.AppendVarint(binary.AppendVarint(b, o.Limit-s.From), s.To-s.From)
	})
}

// ReadOutlook reads what Outlook.Append wrote.
func ReadOutlook(r *codec.Reader) Outlook {
	o := Outlook{Limit: r.Varint()}
	o.Unseen = o.Limit - r.Varint()
	o.Tenant = o.Limit - r.Varint()
	o.Troubles = codec.ReadList(r, func(r *codec.Reader) Span {
		from := o.Limit - r.Varint()
		return Span{From: from, To: from + r.Varint()}
	})
	return o
}

// Outlook returns the tenant's outlook in this partition, which is zero before the first heartbeat.
func (s *State) Outlook(t Terms) Outlook {
	s.mu.RLock()
	defer s.mu.RUnlock()
	limit := max(s.Clock()-t.Lateness, 0)
	o := Outlook{Tenant: limit, Unseen: limit, Limit: limit}
	if mark := max(s.ceiling(t).watermark(t), 0); mark < limit {
		return o.Distrust(mark)
	}
	return o
}
