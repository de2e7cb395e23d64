package heartbeat

import (
	"math/bits"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/watermark"
)

const (
	// backlogHold is the longest that a late request holds after it was promptly accepted.
	backlogHold = 10 * second
	// slowAnswer is how long an answer takes before it may cross with its sender's timeout.
	slowAnswer = 2 * second
	// stuck is how long a request is in flight before all its timestamps count, however old.
	stuck = 5 * second
	// quickLookUp is how long a request may wait for its tenant to be found without every partition being told.
	quickLookUp = 250
	// A refusal's hold is rounded up to one of so many steps of the retry horizon.
	// A tenant that is refused without pause then costs one hold a step, and all
	// intakes send the same one. Rounding delays alerts, so the steps are finer while few tenants are refused.
	refusalSteps, fineRefusalSteps = 12, 60
	fewRefusals                    = 100
	// redescribe is how often a lasting refusal sends its detail again.
	redescribe = minute
	// keepExpired covers the distance between this clock and a partition's.
	keepExpired = 2 * tolerance

	maxUnidentified = 256  // refused tenants whose partitions are unknown
	maxStreams      = 1024 // named by one hold
	maxKeyed        = 1024 // holds of one heartbeat that keep their keys
	maxNamed        = 32   // holds of one heartbeat that are kept apart by their senders
	maxText         = 300

	throttledDetail = "its writes are waiting, because it sends more than the node can take"
)

// An activeRequest is a request that has no answer yet.
type activeRequest struct {
	terms      watermark.Terms
	seed       uint64            // as in tenant.Region
	partitions []model.Partition // none while its tenant is looked up
	sender     string
	route
	// address is its sender's, if that is known. entrance is its source unless it is a site's, or empty if it names one.
	address, entrance string
	// channel is as channelOf gives it.
	channel watermark.Kind
	began   int64
	// arrived is earlier if heartbeats are late: it may have lain unread since the last.
	arrived int64

	// upload identifies the request across its tries, as far as it has been read.
	upload watermark.Upload
	// identity is what it has shown of its sender.
	identity watermark.Identity

	// heldBack says that the intake kept it waiting, because its tenant sends far more than usual. throttled says that it was for long.
	heldBack, throttled bool
	// undated says that the intake has given some of its points their time.
	undated bool
	// newestFirst says that its sender may keep older points back until this request is stored.
	newestFirst bool
	// host is as firstHost gives it.
	host uint64
	// firstTarget is the hash of its first series' target.
	firstTarget uint16
	// machine is as machineOf gives it.
	machine uint32

	covered        bool // its timestamps are known
	coveredAt      int64
	oldest, newest int64
	// newSeries describe those of its series that a limit refused.
	newSeries watermark.Patterns
	// first and last are the streams of its oldest and newest points, if it came late.
	first, last []watermark.Stream
	// firstSeries and lastSeries are one of the series of each.
	firstSeries, lastSeries model.SeriesID
}

// A pendingHold is a hold on its way to a tenant's partitions.
type pendingHold struct {
	watermark.Hold
	partitions []model.Partition // none means all
	// fleeting says that the next batch takes its place, and lasting that it must be delivered however late.
	fleeting, lasting bool
	// afterRelease says that a release has voided the tenant's earlier refusals.
	afterRelease bool
	// place is how many were in its spans before it.
	place int
}

type refusal struct {
	pendingHold
	last, described int64
	// unsent says that it has changed since the last batch.
	unsent bool
}

// Holds on points of like age are merged. Those of unlike age stay apart, or
// a sender with a slow clock, which holds nothing, would hide a real backlog. So do
// those of senders that are far behind, as long as there are few.
type spanKey struct {
	tenant     string
	age        int
	kind       watermark.Kind
	unread     bool
	limited    bool
	uncompared bool
	upload     watermark.Upload
	sender     watermark.Identity
}

type spans map[spanKey]*pendingHold

func (s spans) add(f *activeRequest, h watermark.Hold, now int64) {
	if (h.Unread || h.Kind == watermark.Failed) && len(s) < maxKeyed {
		h.Upload = f.upload
	}
	key := spanKey{tenant: f.terms.Tenant, age: bits.Len64(uint64(max(now-h.To, 0) / second)), kind: h.Kind, unread: h.Unread, limited: h.NewSeries != nil, upload: h.Upload}
	key.uncompared = h.Reason == watermark.HoldUncompared
	if now-h.To > f.terms.Lateness && len(s) < maxNamed {
		key.sender = f.identity
	}
	p := s[key]
	if p == nil {
		h.Terms = f.terms
		h.Sender = clip(f.sender)
		h.Identity = f.identity
		h.Streams = slices.Clip(h.Streams)
		s[key] = &pendingHold{Hold: h, partitions: f.partitions, place: len(s)}
		return
	}
	if p.Streams == nil || h.Streams == nil || len(p.Streams) >= maxStreams {
		p.Streams = nil
	} else {
		p.Streams = append(p.Streams, h.Streams...)
	}
	if h.From < p.From {
		p.From, p.Sender = h.From, clip(f.sender)
		p.BacklogSeries = h.BacklogSeries
		p.Longest = h.Longest
		if h.Kind == watermark.Backlog {
			p.Reason = h.Reason
		}
	}
	p.Identity = p.Identity.Common(f.identity)
	p.To = max(p.To, h.To)
	p.Seen = max(p.Seen, h.Seen)
	p.Until = max(p.Until, h.Until)
	p.NewSeries = p.NewSeries.With(h.NewSeries...)
}

// inOrder returns the holds as they came. Their order decides which troubles a partition merges, once it has too many.
func (s spans) inOrder() []*pendingHold {
	all := make([]*pendingHold, len(s))
	for _, p := range s {
		all[p.place] = p
	}
	return all
}

// A tracker turns what happens to an intake's requests into holds, and hands those to its outbox in batches. It is pure,
// and not safe for concurrent use.
type tracker struct {
	active   map[*activeRequest]struct{}
	refusals map[string]*refusal
	// unidentified counts the refusals whose partitions are unknown.
	unidentified int
	// These have come since the last batch.
	unsent       []*refusal
	late         spans
	channelHolds []*pendingHold
	// heard is since the last heartbeat.
	heard pendingReports

	committed []int64 // by partition, the time of the last heartbeat
	released  int64
	all       []model.Partition
	retries   retries
	repeats   repeats
	queues    queues
	channels  channelNews
	most      mostRefused
	outbox    *outbox
}

func newTracker(partitions int) *tracker {
	tr := &tracker{
		active: map[*activeRequest]struct{}{}, refusals: map[string]*refusal{}, late: spans{},
		committed: make([]int64, partitions), heard: pendingReports{}, queues: newQueues(), outbox: newOutbox(partitions),
	}
	for p := range model.Partition(partitions) {
		tr.all = append(tr.all, p)
	}
	return tr
}

// add keeps a hold for the next batch, unless that will hold all tenants.
func (tr *tracker) add(f *activeRequest, h watermark.Hold, now int64) {
	if h.Terms = f.terms; !tr.most.holds || !refusingAllCovers(&h, now) {
		tr.late.add(f, h, now)
	}
}

// accept holds the watermark for as long again as the request was late, up to
// backlogHold. A request less than half its tenant's lateness old therefore holds nothing.
//
// If even its newest point is a whole lateness old, it holds until the sender's next request, for up to half a retry horizon.
//
// After a slow answer it holds twice as long, up to a retry horizon. The sender may just have given
// up, and then doubles its backoff with the rest of its points still to send.
//
// An oldest point far from the newest has a hold of its own, since a relay mixes
// one sender's backlog with the fresh points of others.
//
// A point that has been stored again and again for over a horizon holds nothing: see repeats.
//
// A sender that has fallen behind may take longer for its next request, so it gets twice the time of its last. While it
// loses ground, it holds even if the watermark has passed it: see straggle.
//
// A throttled request holds for as long as it could at most, and as a refusal does. All of its tenant's senders are falling behind, and
// keeping their holds apart would take a third of the processors just when they are short.
func (tr *tracker) accept(f *activeRequest, now int64) {
	if !f.covered {
		return
	}
	straggle := tr.queues.accept(f, now)
	tr.awaitNextFlush(f, now)
	times := int64(1)
	longest := int64(backlogHold)
	if now-f.arrived > slowAnswer {
		times = 2
		longest = max(longest, f.terms.Horizon)
	}
	hold := func(t int64, streams []watermark.Stream) {
		h := watermark.Hold{Kind: watermark.Backlog, From: t, To: t, Streams: streams, Seen: now, Until: now + min(times*(now-t), longest)}
		if t == f.newest && now-t >= f.terms.Lateness {
			h.BacklogSeries = f.lastSeries
			h.Longest = now + min(3*(now-t), f.terms.Horizon/2)
			straggle.prolong(&h, f.terms)
		} else if t != f.newest {
			// This prolongs nothing, unless the partition finds that the sender's oldest points are always late.
			h.BacklogSeries = f.firstSeries
			h.Longest = h.Until
		}
		switch {
		case t > h.Until-f.terms.Lateness || h.Until <= now:
		case times == 1 && tr.repeats.isStuck(f.terms, streams, t, now):
		case f.throttled:
			tr.holdTenant(f, "overload", throttledDetail, false, now, max(h.Until, h.Longest))
		default:
			tr.add(f, h, now)
		}
	}
	hold(f.newest, f.last)
	if f.oldest < f.newest-f.terms.Lateness {
		hold(f.oldest, f.first)
	}
}

// fail is for a request that failed for a reason of its own. It holds only at the request's own points, so that
// other senders' alerts go on. The sender's series stop either at its oldest point, or at its newest if the series that
// were known got stored. Those in its other requests stop soon after, once its queue is full.
func (tr *tracker) fail(f *activeRequest, reason, detail string, now int64) {
	tr.queues.noteFailure(f.terms.Tenant, now)
	if f.newestFirst {
		tr.fail(f.queue(), reason, detail, now)
	}
	h := watermark.Hold{Kind: watermark.Failed, Seen: now, Until: now + f.terms.Horizon, Reason: reason, Detail: clip(detail)}
	h.NewSeries = f.newSeries
	if !f.covered {
		h.From = f.arrived - f.terms.Lateness
		h.To = now
		h.Unread = true
		tr.add(f, h, now)
		return
	}
	h.From = f.newest
	h.To = f.newest + f.terms.Lateness
	if f.oldest < f.newest-f.terms.Lateness {
		tr.add(f, h, now)
		h.To = f.oldest + f.terms.Lateness
	}
	// A point from the future must not keep the hold away from the present, where the sender's other series stop.
	h.From = min(f.oldest, now)
	tr.add(f, h, now)
}

// roundUp rounds the end of a refusal's hold up to a step, on a phase of the tenant's own.
func (tr *tracker) roundUp(until int64, t watermark.Terms) int64 {
	step := max(t.Horizon/refusalSteps, 1)
	if len(tr.refusals) <= fewRefusals {
		step = max(t.Horizon/fineRefusalSteps, 1)
	}
	phase := int64(xxh3.HashString(t.Tenant) % uint64(step))
	return (until-phase+step-1)/step*step + phase
}

// refuse is for a request that Tidemark could not take. It holds from the request's oldest point until now.
func (tr *tracker) refuse(f *activeRequest, reason, detail string, now int64) {
	tr.queues.noteFailure(f.terms.Tenant, now)
	tr.holdTenant(f, reason, detail, f.covered && !f.newestFirst, now, now+f.terms.Horizon)
}

// holdTenant makes the tenant's one hold for refusals last until at least the given time. It begins at the request's
// oldest point if fromOldest is set, and otherwise wherever the watermark stands.
func (tr *tracker) holdTenant(f *activeRequest, reason, detail string, fromOldest bool, now, until int64) {
	tr.most.noteRefusal(f.terms.Tenant, reason)
	if tr.most.holds && f.terms.Horizon > 0 && until <= now+f.terms.Horizon {
		return
	}
	r := tr.refusals[f.terms.Tenant]
	if r == nil {
		if f.partitions == nil && tr.unidentified >= maxUnidentified {
			return
		}
		r = &refusal{pendingHold: pendingHold{partitions: tr.all}}
		tr.refusals[f.terms.Tenant] = r
	}
	r.last = now
	until = tr.roundUp(until, f.terms)
	from := now
	if fromOldest {
		from = min(f.oldest, now)
	}
	pending := r.Seen > tr.released && (until <= r.Until || r.unsent)
	if pending && until <= r.Until && (r.Unread || (fromOldest && from >= r.From)) {
		return
	}
	if !pending {
		r.From, r.Unread = from, false
	}
	r.From = min(r.From, from)
	r.Unread = r.Unread || !fromOldest
	if reason != r.Reason || now-r.described >= redescribe || r.Seen <= tr.released {
		r.Detail = clip(detail)
		r.described = now
	}
	r.afterRelease = r.afterRelease || r.Seen <= tr.released
	r.Terms = f.terms
	r.Sender = clip(f.sender)
	r.Reason = reason
	tr.address(r, f.partitions)
	r.Seen = now
	r.Until = max(until, r.Until)
	tr.send(r)
}

// address gives a refusal its partitions, or nil if they are unknown.
func (tr *tracker) address(r *refusal, partitions []model.Partition) {
	if r.partitions == nil {
		tr.unidentified--
	}
	if r.partitions = partitions; partitions == nil {
		tr.unidentified++
	}
}

func (tr *tracker) send(r *refusal) {
	if !r.unsent {
		r.unsent, tr.unsent = true, append(tr.unsent, r)
	}
}

// release sends again the refusals that came after a release, but were taken
// to be covered by a hold that it may have voided.
func (tr *tracker) release(at int64) {
	if at <= tr.released {
		return
	}
	tr.released = at
	for _, r := range tr.refusals {
		if r.Seen <= at && r.last > at {
			r.Seen = r.last
			r.described = 0
			tr.send(r)
		}
	}
}

// holds returns the next batch: the holds that have come since the last, and those that last until the next. allRefused
// says that one hold stands for most of them.
func (tr *tracker) holds(now int64, allRefused bool) (batch []*pendingHold) {
	for _, r := range tr.unsent {
		if !allRefused || !refusingAllCovers(&r.Hold, now) {
			batch = append(batch, new(r.pendingHold))
		}
		r.unsent, r.afterRelease, r.Detail = false, false, ""
	}
	tr.forgetSpentRefusals(now, allRefused)
	var others []*pendingHold
	if !allRefused {
		others = tr.queues.holds(now)
	}
	others = slices.Concat(tr.queues.fold(tr.late.inOrder(), now), others)
	for _, h := range slices.Concat(tr.inFlight(now, allRefused).inOrder(), tr.lookUps(now)) {
		h.fleeting, others = true, append(others, h)
	}
	others = slices.DeleteFunc(others, func(h *pendingHold) bool {
		return (h.Kind != watermark.Refused && tr.coveredByRefusal(h)) || (allRefused && refusingAllCovers(&h.Hold, now))
	})
	batch = slices.Concat(batch, tr.channelHolds, others)
	if allRefused {
		batch = append(batch, &pendingHold{lasting: true, Hold: watermark.Hold{Kind: watermark.AllRefused, From: now, To: now, Seen: now, Until: now + 1}})
	}
	for _, h := range batch {
		if h.Kind.IsForAll() {
			h.partitions = tr.all
		}
	}
	tr.unsent, tr.late, tr.channelHolds = nil, spans{}, nil
	return batch
}

// forgetSpentRefusals looks at a bounded number, which the map picks at random. While one hold stands for all, it forgets
// them all: the outbox may have dropped them, so they must not pass for sent afterwards.
func (tr *tracker) forgetSpentRefusals(now int64, allRefused bool) {
	if allRefused && len(tr.refusals) > 0 {
		tr.refusals, tr.unidentified = map[string]*refusal{}, 0
	}
	left := manyTenants
	for _, r := range tr.refusals {
		if r.Until < now-keepExpired {
			tr.address(r, tr.all)
			delete(tr.refusals, r.Tenant)
		}
		if left--; left == 0 {
			return
		}
	}
}

// lookUps returns holds, until this intake's next heartbeat, for the tenants that it has yet to find.
// One may have rules and any lateness, and only a refusal's hold does without knowing that.
func (tr *tracker) lookUps(now int64) (due []*pendingHold) {
	for f := range tr.active {
		same := func(p *pendingHold) bool { return p.Tenant == f.terms.Tenant }
		if f.partitions == nil && now-f.began >= quickLookUp && len(due) < maxUnidentified && !slices.ContainsFunc(due, same) {
			due = append(due, &pendingHold{Hold: watermark.Hold{
				Terms: f.terms, Kind: watermark.Refused, From: f.began, Unread: true, Seen: f.began, Until: now + 1,
				Sender: clip(f.sender), Reason: "unavailable", Detail: "the catalog is slow to find its tenant",
			}})
		}
	}
	return due
}

// mayBeRetry reports whether a request came while a refusal of its tenant held.
func (tr *tracker) mayBeRetry(f *activeRequest) bool {
	r := tr.refusals[f.terms.Tenant]
	return r != nil && r.Until > f.arrived
}

// coveredByRefusal reports whether a refusal holds all of the tenant's points, for longer than p would hold some.
func (tr *tracker) coveredByRefusal(p *pendingHold) bool {
	r := tr.refusals[p.Tenant]
	return r != nil && r.Unread && r.Until >= max(p.Until, p.Longest) && r.Seen > tr.released
}

// inFlight returns holds that last until this intake's next heartbeat. Only a stuck
// request holds for all the time between its oldest and newest point: a busy
// relay with one ancient series would otherwise stop the watermark for good.
// A request that has yet to be read may be a retry, and the partition knows best of what.
func (tr *tracker) inFlight(now int64, allRefused bool) spans {
	s := spans{}
	for f := range tr.active {
		if f.partitions == nil || (allRefused && f.terms.Horizon > 0) {
			continue
		}
		hold := func(from, to int64, streams []watermark.Stream) {
			if from <= now-f.terms.Lateness {
				s.add(f, watermark.Hold{Kind: watermark.InFlight, From: from, To: to, Streams: streams, Seen: f.began, Until: now + 1}, now)
			}
		}
		oldest, newest := int64(0), now
		if f.covered {
			oldest = f.oldest
			newest = f.newest
		}
		timely := min(max(f.arrived-f.terms.Lateness+1, oldest), newest)
		if !f.covered && (now-f.began >= stuck || tr.mayBeRetry(f)) {
			s.add(f, watermark.Hold{Kind: watermark.InFlight, From: timely, To: now, Unread: true, Seen: f.began, Until: now + 1}, now)
			continue
		}
		if now-f.began >= stuck {
			hold(oldest, newest, nil)
			continue
		}
		hold(timely, newest, f.last)
		if f.covered && oldest < timely {
			hold(oldest, oldest, f.first)
		}
	}
	return s
}

func clip(s string) string {
	if len(s) <= maxText {
		return s
	}
	return strings.ToValidUTF8(s[:maxText], "") + "…"
}
