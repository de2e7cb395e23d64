package watermark

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
)

// A Span is the timestamps from From to To, both included.
type Span struct{ From, To int64 }

// A Trouble is a span in which one sender, or any, may have stopped or left a hole.
type Trouble struct {
	Span
	Identity Identity
	// NoHoles says that only series which have been silent ever since are awaited. No request is known to
	// have left a hole in the span, but the sender may have stopped there, with all its later points in its queue.
	NoHoles bool
	// FreshHoles says that a hole is awaited all the same until a horizon after it closed, and for as
	// long as its series stays silent.
	FreshHoles bool `json:",omitempty"`
	// Own says that Tidemark was out of reach or kept refusing, so that no retry could help. Version 8 never says so.
	Own bool `json:",omitempty"`
	// Drops says that only some of the ways in were broken, but for long enough that an SDK may have given up. It needs cluster version 11.
	Drops bool `json:",omitempty"`
	// Stuck says that the sender has been failing for over a horizon, or is that far behind, so that its series may have stopped outside the span too.
	Stuck bool
	// Strangers says that the sender may be holding series that have never been seen, even from before Outlook.Unseen.
	// They could be of any host or instance but another sender's: see Outlook.Vouches.
	Strangers bool
	// Retried says that the request seems to have been stored since, so that its series have all been seen.
	Retried bool
	// Siblings, if a rule sets it, says that a series is of use only together with the others of its target: see Outlook.WithSiblings.
	Siblings bool
	// Via, unless it is zero, is the source whose series are awaited.
	Via uint32
	// Strays are awaited too, if that source is a site.
	Strays Strays `json:",omitzero"`
}

// An Outlook says which of a tenant's points may still be on their way. Its three times are in
// order, and are equal in good health. Like a watermark, it stays true of every read that begins later.
type Outlook struct {
	// Tenant is the tenant's watermark: every series is complete up to and including this time.
	Tenant int64
	// Unseen is the watermark of the series that are not known to be running: those that have never
	// been seen, have ended, or were silent before any trouble began.
	Unseen int64
	// Limit is the time up to which the intakes have been heard, less the tenant's lateness. No watermark is later.
	Limit int64
	// Lateness and Horizon are the tenant's.
	Lateness, Horizon int64
	// Troubles say where a point that is missing is still awaited.
	Troubles []Trouble
	// Refused describes series that have never been seen because a limit refused them. Their watermarks may be before Unseen.
	Refused []Refusal
	// Refusal names the sender and the reason of the earliest request that is awaited because it failed, if there is one.
	Refusal string
	// Waits name the senders that are silent and may be dead. GivenUp has those that were given up in the last hour:
	// by patience, by a release, or because their nodes were declared dead. Append leaves both out.
	Waits, GivenUp []Wait `json:",omitempty"`
	// Date is what the tenant's senders say of the last leap of the date. Append leaves it out.
	Date DateVerdict `json:",omitempty"`
	// Written is a number that changes whenever the tenant's points do, or zero if that is not known. Only the outlook
	// over all of a tenant's partitions has it. Append and Merge leave it out.
	Written uint64 `json:"-"`
	// ReleasedAt is when the tenant was last released. Only the outlook of one partition has it. Append and Merge leave it out.
	ReleasedAt int64 `json:"-"`
	// OnTimeSince is when a write last came later than the lateness, or zero if that is not known: see IsOnTimeSince.
	// Append and Merge leave it out.
	OnTimeSince int64 `json:"-"`
	// LateWrites are those that the watermark had passed. Append and Merge leave them out.
	LateWrites LateWrites `json:"-"`
	// Recorded, if a rule sets it, is the time up to which the series that other rules record are known to be complete.
	Recorded int64
	// Irreplaceable, if a rule sets it, says that no other series could take the place of a recorded one in that rule. Append leaves it out.
	Irreplaceable bool
	// Pace, if a rule sets it, is that of the recorded series which it reads. Append leaves it out.
	Pace Pace `json:",omitzero"`
	// Overdue, if a rule sets it, asks for gaps: see AskForOverdue. Append leaves it out.
	Overdue Span `json:",omitzero"`
	// Outages, if a rule sets them, are when Tidemark may have failed requests: see Dropped. Append leaves them out.
	Outages []Span `json:",omitempty"`
	// PromotedAt, if a rule sets it, makes the Outages a takeover: see AskForUncopied. Append leaves it out.
	PromotedAt int64 `json:",omitempty"`
}

// A Refusal is the watermark of the refused series that have all the labels of a pattern.
type Refusal struct {
	Pattern   model.Labels
	Watermark int64
}

// Held reports whether the tenant's watermark is far enough behind for its series to be worth a look.
func (o *Outlook) Held() bool { return o.Tenant != 0 && o.Tenant < o.Limit-noticeable }

// Strangers returns the watermark of the series that have never been seen, and may be waiting in one sender.
func (o *Outlook) Strangers() int64 {
	mark := int64(never)
	for _, t := range o.Troubles {
		if t.Strangers {
			mark = min(mark, t.From-1)
		}
	}
	return mark
}

// IsUnheard reports whether none of the tenant's senders gets through.
func (o *Outlook) IsUnheard() bool {
	return slices.ContainsFunc(o.Waits, func(w Wait) bool { return w.Reason == ReasonSourceSilent && w.Source == "" })
}

// Merge returns the outlook of a reader who depends on both o and other.
func (o Outlook) Merge(other Outlook) Outlook {
	refusal := cmp.Or(o.Refusal, other.Refusal)
	if other.Tenant < o.Tenant {
		refusal = cmp.Or(other.Refusal, o.Refusal)
	}
	return Outlook{
		Refusal:  refusal,
		Date:     max(o.Date, other.Date),
		Tenant:   min(o.Tenant, other.Tenant),
		Unseen:   min(o.Unseen, other.Unseen),
		Limit:    min(o.Limit, other.Limit),
		Lateness: max(o.Lateness, other.Lateness),
		Horizon:  max(o.Horizon, other.Horizon),
		Troubles: mergeTroubles(o.Troubles, other.Troubles),
		Refused:  withRefusals(o.Refused, other.Refused),
		Waits:    mergeWaits(o.Waits, other.Waits),
		GivenUp:  mergeWaits(o.GivenUp, other.GivenUp),
	}
}

// WithRefused returns the outlook with more refused series.
func (o Outlook) WithRefused(more []Refusal) Outlook {
	o.Refused = withRefusals(o.Refused, more)
	return o
}

// WithSiblings returns the outlook for a rule that aggregates the series of a target. A scraper sends those in several
// requests, so one that is new may be in a request that has failed, while the known ones have all arrived.
func (o Outlook) WithSiblings() Outlook {
	o.Troubles = slices.Clone(o.Troubles)
	for i := range o.Troubles {
		o.Troubles[i].Siblings = !o.Troubles[i].NoHoles && !o.Troubles[i].Retried
	}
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

// mergeTroubles changes nothing in place. Most often all of a tenant's partitions know of the same one trouble.
func mergeTroubles(known, more []Trouble) []Trouble {
	switch {
	case len(more) == 0 || slices.Equal(known, more):
		return slices.Clip(known)
	case len(known) == 0 && len(more) == 1:
		return slices.Clip(more)
	}
	return union(slices.Concat(known, more))
}

// union joins the troubles that touch and differ in nothing but their times, in place.
func union(troubles []Trouble) []Trouble {
	slices.SortStableFunc(troubles, func(a, b Trouble) int { return cmp.Compare(a.From, b.From) })
	joined := troubles[:0]
	// latest has the place of the last of each kind, which is the only one that a later trouble can touch.
	latest := map[Trouble]int{}
	for _, t := range troubles {
		kind := t
		kind.Span, kind.Strays.WrittenBy = Span{}, 0
		if i, known := latest[kind]; !known || joined[i].To < t.From-1 {
			latest[kind], joined = len(joined), append(joined, t)
		} else {
			joined[i].To = max(joined[i].To, t.To)
			joined[i].Strays.WrittenBy = max(joined[i].Strays.WrittenBy, t.Strays.WrittenBy)
		}
	}
	return joined
}

// Outlook returns the tenant's outlook in this partition, which is zero before the first heartbeat.
// It is the strictest of what each trouble and loss asks: see "What a reader awaits" in docs/watermark.md.
// The caller must not change its lists.
func (s *State) Outlook(t Terms) Outlook {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.Clock() <= t.Lateness {
		return Outlook{}
	}
	o := s.keptOutlook(t)
	o.ReleasedAt = s.releases[t.Tenant]
	o.OnTimeSince, o.LateWrites = s.onTimeSince(t), s.late.passed[t.Tenant]
	return o
}

func (s *State) computeOutlook(t Terms) Outlook {
	limit := s.Clock() - t.Lateness
	o := Outlook{Tenant: limit, Unseen: limit, Limit: limit, Lateness: t.Lateness, Horizon: t.Horizon}
	if troubles := s.troubles[t.Tenant]; len(troubles) > 0 {
		awaited := make([]Trouble, len(troubles))
		for i, trouble := range troubles {
			own := trouble.outlook(t, limit, s.lasts())
			awaited[i], own.Troubles = own.Troubles[0], nil
			awaited[i].Own = s.isOutage(trouble, t)
			o = o.Merge(own)
		}
		o.Troubles = union(awaited)
	}
	for l, later := range s.lossesHolding(t) {
		o = o.Merge(l.outlook(t, s.Clock(), later))
	}
	return s.addCrowds(s.addTrial(s.addDoubts(s.addRough(o, t), t), t))
}

// outlook returns what the trouble alone makes of a tenant's outlook. Only a lasting one can tell of strangers and retries.
func (t *trouble) outlook(terms Terms, limit int64, lasting bool) Outlook {
	mark := t.from.watermark(terms)
	horizonAgo := limit - terms.Horizon
	awaitsRetry := t.kind == Failed && !t.request.retried
	waiting := awaitsRetry || t.kind == Backlog

	awaited := Trouble{Span: Span{From: mark + 1, To: t.to}, Identity: t.identity, Stuck: waiting && mark < horizonAgo}
	switch {
	case len(t.newSeries) > 0: // All the known series of its request were stored.
		awaited.NoHoles = true
	case t.kind == Backlog: // Its sender's parallel requests have had a horizon to arrive.
		awaited.NoHoles = t.to < horizonAgo && t.outageEnd == 0
	case t.request.unread && t.request.Prefix == 0: // A sender that gets no further than its headers gets nothing else through either.
		awaited.NoHoles = awaited.Stuck && t.to < horizonAgo
	}

	o := Outlook{Tenant: mark, Limit: limit, Troubles: []Trouble{awaited}}
	switch {
	case t.kind == Refused: // Any sender may be waiting, with series that have never been seen.
		o.Unseen = mark
	case t.request.retried, t.to < horizonAgo-reachBack: // The sender's series have all been seen, or it is long overdue.
		o.Unseen = limit
	default: // One sender's trouble delays the whole tenant by a horizon at most.
		o.Unseen = max(mark, horizonAgo)
	}

	// After that, only the alerts that this sender's new series could change go on waiting.
	o.Troubles[0].Retried = lasting && t.request.retried
	o.Troubles[0].Strangers = lasting && o.Unseen > mark && waiting

	if t.isUncompared() {
		o.narrowToQueue()
	}
	if t.kind == Refused || awaitsRetry {
		o.Refusal = t.origin.sender + " (" + t.origin.reason + ")"
	}
	for _, pattern := range t.newSeries {
		o.Refused = append(o.Refused, Refusal{Pattern: pattern, Watermark: mark})
	}
	return o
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
		return t.appendFlags(b)
	})
}

// The flags of a trouble.
const (
	flagStuck = 1 << iota
	flagStrangers
	flagVia
	flagSiblings
	flagRetried
	flagFreshHoles
	flagOwn
	flagStrays
)

// Those of the byte before.
const (
	flagNoHoles = 1 << iota
	flagDrops
)

func (t *Trouble) appendFlags(b []byte) []byte {
	var flags byte
	if t.NoHoles {
		flags |= flagNoHoles
	}
	if t.Drops {
		flags |= flagDrops
	}
	b, flags = append(b, flags), 0
	if t.Stuck {
		flags |= flagStuck
	}
	if t.Strangers {
		flags |= flagStrangers
	}
	if t.Retried {
		flags |= flagRetried
	}
	if t.Own {
		flags |= flagOwn
	}
	if t.FreshHoles {
		flags |= flagFreshHoles
	}
	if t.Siblings {
		flags |= flagSiblings
	}
	at := len(b)
	b = append(b, flags)
	if t.Via != 0 {
		b[at] |= flagVia
		b = binary.LittleEndian.AppendUint32(b, t.Via)
	}
	if t.Strays != (Strays{}) {
		b[at] |= flagStrays
		b = t.Strays.append(b)
	}
	return b
}

func (t *Trouble) readFlags(r *codec.Reader) {
	flags := r.Byte()
	if flags > flagNoHoles|flagDrops {
		r.Fail("a trouble has the unknown flags %d", flags)
	}
	t.NoHoles, t.Drops = flags&flagNoHoles != 0, flags&flagDrops != 0
	flags = r.Byte()
	t.FreshHoles = flags&flagFreshHoles != 0
	t.Own = flags&flagOwn != 0
	t.Stuck = flags&flagStuck != 0
	t.Strangers = flags&flagStrangers != 0
	t.Retried = flags&flagRetried != 0
	t.Siblings = flags&flagSiblings != 0
	if flags&flagVia != 0 {
		t.Via = r.Uint32()
	}
	if flags&flagStrays != 0 {
		t.Strays = readStrays(r)
	}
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
		t := Trouble{Span: Span{From: from, To: from + r.Varint()}, Identity: readIdentity(r)}
		t.readFlags(r)
		return t
	})
	return o
}
