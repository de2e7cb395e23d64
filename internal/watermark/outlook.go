package watermark

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
)

const (
	// History is how far before the tenant's watermark a series' timestamps must be read for Outlook.Series.
	History = 5 * minute
	// longestInterval is the longest time between two points of a series that counts as running.
	longestInterval = 2 * minute
	// leastPoints is how many points it takes to know a series' interval.
	leastPoints = 4
)

// SourceLabels are those that name one source of series. A source's new series are taken to arrive with its old ones.
func SourceLabels() []string { return []string{"instance", "host", "pod"} }

// A Span is the timestamps from From to To, both included.
type Span struct{ From, To int64 }

// A Trouble is a span in which one sender, or any, may have stopped or left a hole.
type Trouble struct {
	Span
	Identity Identity
	// NoHoles says that only series which have been silent ever since are awaited. No request is known to
	// have left a hole in the span, but the sender may have stopped there, with all its later points in its queue.
	NoHoles bool
	// Stuck says that the sender has been failing for over a horizon, so that its series may have stopped outside the span too.
	Stuck bool
}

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
	// Lateness and Horizon are the tenant's.
	Lateness, Horizon int64
	// Troubles say where a point that is missing is still awaited.
	Troubles []Trouble
	// Refused describes series that have never been seen because a limit refused them. Their watermarks may be before Unseen.
	Refused []Refusal
	// Refusal names the sender and the reason of the earliest request that is awaited because it failed, if there is one.
	Refusal string
	// Recorded, if a rule sets it, is the time up to which the series that other rules record are known to be complete.
	Recorded int64
}

// A Refusal is the watermark of the refused series that have all the labels of a pattern.
type Refusal struct {
	Pattern   model.Labels
	Watermark int64
}

// Held reports whether the tenant's watermark is far enough behind for its series to be worth a look.
func (o *Outlook) Held() bool { return o.Tenant != 0 && o.Tenant < o.Limit-noticeable }

// Merge returns the outlook of a reader who depends on both o and other.
func (o Outlook) Merge(other Outlook) Outlook {
	refusal := cmp.Or(o.Refusal, other.Refusal)
	if other.Tenant < o.Tenant {
		refusal = cmp.Or(other.Refusal, o.Refusal)
	}
	return Outlook{
		Refusal:  refusal,
		Tenant:   min(o.Tenant, other.Tenant),
		Unseen:   min(o.Unseen, other.Unseen),
		Limit:    min(o.Limit, other.Limit),
		Lateness: max(o.Lateness, other.Lateness),
		Horizon:  max(o.Horizon, other.Horizon),
		Troubles: union(slices.Concat(o.Troubles, other.Troubles)),
		Refused:  withRefusals(o.Refused, other.Refused),
	}
}

// WithRefused returns the outlook with more refused series.
func (o Outlook) WithRefused(more []Refusal) Outlook {
	o.Refused = withRefusals(o.Refused, more)
	return o
}

// withRefusals lists each pattern once, since all of a tenant's partitions know the same ones.
func withRefusals(known, more []Refusal) []Refusal {
	known = slices.Clone(known)
	for _, r := range more {
		i := slices.IndexFunc(known, func(k Refusal) bool { return bytes.Equal(k.Pattern, r.Pattern) })
		if i < 0 {
			known = append(known, r)
		} else {
			known[i].Watermark = min(known[i].Watermark, r.Watermark)
		}
	}
	return known
}

// union joins the troubles that touch and differ in nothing but their spans, in place.
func union(troubles []Trouble) []Trouble {
	slices.SortStableFunc(troubles, func(a, b Trouble) int { return cmp.Compare(a.From, b.From) })
	joined := troubles[:0]
	for _, t := range troubles {
		i := slices.IndexFunc(joined, func(earlier Trouble) bool {
			return t.From-1 <= earlier.To && t.Identity == earlier.Identity && t.NoHoles == earlier.NoHoles && t.Stuck == earlier.Stuck
		})
		if i < 0 {
			joined = append(joined, t)
		} else {
			joined[i].To = max(joined[i].To, t.To)
		}
	}
	return joined
}

// Evidence is what a shard knows of one series.
type Evidence struct {
	// Times are its timestamps in order, from History before the tenant's watermark.
	Times []int64
	// IsStale tells whether the point at an index is a stale marker.
	IsStale func(int) bool
	// At is when it was last written, and Lag the age then of the oldest point that it had been given lately.
	At, Lag int64
	// Target is the hash of its target, and Sender what its writes have had in common.
	Target uint16
	Sender model.SenderTag
	// Recorded says that it was written by a rule, and not through an intake.
	Recorded bool
}

// catchingUp reports whether a series has just been given late points. Its sender may have got further since
// the outlook was taken, and so beyond the trouble that stood for it. It counts for as long again as it was late.
func (o *Outlook) catchingUp(e Evidence) bool {
	clock := o.Limit + o.Lateness
	return e.Lag-max(clock-e.At, 0) > min(o.Lateness, longestInterval)
}

// Series returns the watermark of one series.
//
// The watermark stops at the first gap in the timestamps that may yet be filled. If the series was running and
// the gap begins in a trouble, or if the series is catching up, its sender is expected back, and awaited is true.
// Any other gap is like a series that has never been seen, and stops the watermark no earlier than Unseen.
func (o *Outlook) Series(e Evidence) (watermark int64, awaited bool) {
	if e.Recorded && o.Recorded != 0 {
		return o.recordedSeries(e)
	}
	times := e.Times
	catchingUp := o.catchingUp(e)
	// A series that is new, or has been far behind, may have a past that the reader has not allowed for.
	if catchingUp && (len(times) == 0 || times[0] > o.Tenant || e.Lag >= longestInterval) {
		return o.Tenant, true
	}
	if len(times) == 0 {
		return o.Unseen, false
	}
	watermark = o.Limit
	// A point may come a quarter of an interval early.
	spacing := max(shortestInterval(times)*3/4, 1)
	// A series can have holes only if its own sender has failed. The first points of a new series may come last.
	unaffected := len(o.Troubles) > 0 && !slices.ContainsFunc(o.Troubles, func(t Trouble) bool { return t.Identity.mayHaveSent(e) })
	if times[0]-spacing > o.Unseen && !unaffected {
		watermark = o.Unseen
	}
	for _, t := range o.Troubles {
		if t.Identity.names(e) && !t.NoHoles && times[0]-spacing >= t.From {
			return o.Tenant, true
		}
	}

	var longest int64
	for i, t := range times {
		if i > 0 {
			longest = max(longest, t-times[i-1])
		}
		stale := e.IsStale(i)
		gap := Span{From: t + spacing, To: math.MaxInt64}
		if i+1 < len(times) {
			gap.To = times[i+1] - spacing
		}
		if stale {
			// A series that has never been seen, of any sender, may have taken this one's place until its next point.
			gap.From = t
			if i+1 < len(times) {
				gap.To = times[i+1] - 1
			}
		}
		if gap.From > gap.To || gap.To <= o.Tenant {
			continue
		}
		if gap.From > watermark {
			break
		}
		dueBy := t + longestInterval
		if i+1 >= leastPoints {
			dueBy = min(dueBy, t+longest*5/4)
		}
		if !stale {
			if catchingUp {
				return max(gap.From-1, o.Tenant), true
			}
			// The part of the gap that lies before the trouble is like any other gap.
			if from := o.awaitedFrom(e, t, dueBy, gap, spacing == 1); from != never {
				return max(gap.From-1, o.Tenant, min(from-1, o.Unseen)), true
			}
		}
		if gap.To > o.Unseen && (stale || !unaffected || gap.To == math.MaxInt64) {
			watermark = min(watermark, max(gap.From-1, o.Unseen))
		}
	}
	return watermark, false
}

// recordedSeries is Series for one that a rule writes. Rules write their windows in order, so only its end can be missing.
// But while it is stale, one that has never been seen may have taken its place, and may be written much later.
func (o *Outlook) recordedSeries(e Evidence) (watermark int64, awaited bool) {
	if len(e.Times) == 0 {
		return o.Recorded, false
	}
	last := len(e.Times) - 1
	for i, t := range e.Times {
		if e.IsStale(i) && (i == last || e.Times[i+1] > o.Recorded) {
			return min(max(o.Recorded, t-1), o.Limit), false
		}
	}
	watermark = max(o.Recorded, e.Times[last]+max(shortestInterval(e.Times)*3/4, 1)-1)
	return min(watermark, o.Limit), watermark < o.Limit
}

// awaitedFrom returns the start of the first trouble that explains the gap after a point,
// whose successor was due by the given time. It returns never if there is none.
func (o *Outlook) awaitedFrom(e Evidence, point, dueBy int64, gap Span, irregular bool) int64 {
	// Every stretch of an irregular series is a gap. One of ordinary length is given up after a horizon, since the sender has gone on.
	if irregular && gap.To < dueBy && gap.To < o.Limit-o.Horizon {
		return never
	}
	from := int64(never)
	silent := gap.To == math.MaxInt64
	for _, t := range o.Troubles {
		if !t.Identity.mayHaveSent(e) || (t.NoHoles && !silent) {
			continue
		}
		span := t.Span
		if t.Stuck && silent {
			span = t.stoppedIn(e, o.Horizon)
		}
		// A trouble at the point itself counts, since that is where a sender which is working off a backlog has got to.
		if span.From <= min(dueBy, gap.To) && point <= span.To {
			from = min(from, span.From)
		}
	}
	return from
}

// stoppedIn returns when a series of a stuck sender may have stopped. The sender may have been down just before
// its trouble began. If it carries several targets it may have several queues, which stop only when the first is full.
func (t Trouble) stoppedIn(e Evidence, horizon int64) Span {
	switch {
	case t.Identity.names(e):
		return Span{To: math.MaxInt64}
	case t.Identity.Targets == SeveralTargets && !e.Sender.SelfReported():
		return Span{From: t.From - horizon, To: t.To + horizon}
	}
	return Span{From: t.From - horizon, To: t.To}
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
	// A few intervals often agree by chance, so they must agree more closely: three within a twentieth, twenty within a third.
	tolerance := shortest * int64(min(len(times)-1, 20)) / 60
	regular := 0
	for i := 1; i < len(times); i++ {
		if times[i]-times[i-1] <= shortest+tolerance {
			regular++
		}
	}
	if 2*regular < len(times) {
		return 0
	}
	return shortest
}

// Append appends the outlook, in a few bytes if nothing holds the tenant.
// It is encoded by hand because it travels in the requests of scans, which are.
func (o *Outlook) Append(b []byte) []byte {
	b = codec.AppendVarints(b, o.Limit, o.Lateness, o.Horizon, o.Limit-o.Unseen, o.Limit-o.Tenant, o.Recorded)
	b = codec.AppendString(b, o.Refusal)
	b = codec.AppendList(b, o.Refused, func(b []byte, r Refusal) []byte {
		return binary.AppendVarint(codec.AppendBytes(b, r.Pattern), o.Limit-r.Watermark)
	})
	return codec.AppendList(b, o.Troubles, func(b []byte, t Trouble) []byte {
		b = t.Identity.append(codec.AppendVarints(b, o.Limit-t.From, t.To-t.From))
		return codec.AppendBool(codec.AppendBool(b, t.NoHoles), t.Stuck)
	})
}

// ReadOutlook reads what Outlook.Append wrote.
func ReadOutlook(r *codec.Reader) Outlook {
	o := Outlook{Limit: r.Varint(), Lateness: r.Varint(), Horizon: r.Varint()}
	o.Unseen = o.Limit - r.Varint()
	o.Tenant = o.Limit - r.Varint()
	o.Recorded = r.Varint()
	o.Refusal = r.Text()
	o.Refused = codec.ReadList(r, func(r *codec.Reader) Refusal {
		var d decoder
		pattern := d.pattern(r.Bytes())
		if d.err != nil {
			r.Fail("%v", d.err)
		}
		return Refusal{Pattern: pattern, Watermark: o.Limit - r.Varint()}
	})
	o.Troubles = codec.ReadList(r, func(r *codec.Reader) Trouble {
		from := o.Limit - r.Varint()
		return Trouble{Span: Span{From: from, To: from + r.Varint()}, Identity: readIdentity(r), NoHoles: r.Bool(), Stuck: r.Bool()}
	})
	return o
}

// Outlook returns the tenant's outlook in this partition, which is zero before the first heartbeat.
func (s *State) Outlook(t Terms) Outlook {
	s.mu.RLock()
	defer s.mu.RUnlock()
	limit := s.Clock() - t.Lateness
	if limit <= 0 {
		return Outlook{}
	}
	o := Outlook{Tenant: limit, Unseen: limit, Limit: limit, Lateness: t.Lateness, Horizon: t.Horizon}
	for _, trouble := range s.troubles[t.Tenant] {
		o = o.Merge(trouble.outlook(t, limit))
	}
	for l, struck := range s.lossesHolding(t) {
		o = o.Merge(l.outlook(t, s.Clock(), struck))
	}
	return o
}
