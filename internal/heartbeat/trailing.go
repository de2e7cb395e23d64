package heartbeat

import (
	"maps"
	"slices"

	"github.com/harborlight/tidemark/internal/clock/timeline"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/watermark"
)

// This file is about a leap that no clock was left to contradict, as when all nodes start with a date that is ahead. That
// looks like a stop until the senders return. After a stop they catch up, and under a wrong date they trail it by the leap.

const (
	// leapLasts is how long before a node's start a leap may have ended, and still be in question.
	leapLasts = 60 * minute
	// maxFollowed bounds the senders that are told apart.
	maxFollowed = 16384
	// usualLag is how far behind a sender may be for its batching alone. The watermark follows such a one as it is.
	usualLag = 90 * second
)

// A leapTrial follows an intake's senders after a leap, until they have confirmed the date. Its zero value knows of no leap.
type leapTrial struct {
	// reach is the length of the leaps that are in question, and so the most by which the date may be ahead.
	reach int64
	// confirmedAt is when senders last confirmed the date, and doubtedAt when one last trailed it, or the trial began.
	confirmedAt, doubtedAt int64
	senders                map[followedKey]followed
}

type followedKey struct {
	tenant   string
	identity watermark.Identity
}

// A followed is a sender, as of its last request.
type followed struct {
	terms      watermark.Terms
	partitions []model.Partition
	address    string
	trails     bool
	// newest is the timestamp of the request, which came at seen.
	newest, seen int64
}

// review brings the trial up to date, before each heartbeat.
func (l *leapTrial) review(line timeline.Timeline, startedAt, now int64) {
	l.reach = 0
	for _, leap := range line.Then(now).Leaps {
		if leap.To > max(l.confirmedAt, startedAt-leapLasts) {
			l.reach += leap.To - leap.From
		}
	}
	maps.DeleteFunc(l.senders, func(_ followedKey, f followed) bool { return l.reach == 0 || now-f.seen > f.terms.Horizon })
}

// note takes a request whose sender has dated its points.
func (l *leapTrial) note(r *activeRequest, now int64) {
	lag, punctual := now-r.newest, max(r.terms.Lateness+senderTolerance, usualLag)
	if l.reach == 0 || lag > l.reach+punctual {
		return // The leap does not explain its age.
	}
	if l.senders == nil {
		l.senders, l.doubtedAt = map[followedKey]followed{}, now
	}
	key, trails := followedKey{r.terms.Tenant, r.identity}, lag > punctual
	f, known := l.senders[key]
	switch {
	case trails:
		l.doubtedAt = now
	case f.trails, now-l.doubtedAt >= stepTrialAlone:
		*l = leapTrial{confirmedAt: now} // A backlog has caught up, or there was none.
		return
	}
	if known || len(l.senders) < maxFollowed {
		f.terms, f.partitions, f.address, f.trails, f.newest, f.seen = r.terms, r.partitions, r.sender, trails, r.newest, now
		l.senders[key] = f
	}
}

// holds keeps the watermark of each tenant at its senders' time, if most of them trail. Its rules so go on by that time.
// The holds last until this intake's next heartbeat.
func (l *leapTrial) holds(now int64) (due []pendingHold) {
	type tally struct {
		lead int
		last followed // the sender that is furthest behind
		to   int64
	}
	tenants := map[string]tally{}
	for key, f := range l.senders {
		t := tenants[key.tenant]
		if f.trails {
			t.lead, t.to = t.lead+1, max(t.to, f.newest)
			if !t.last.trails || f.newest < t.last.newest || (f.newest == t.last.newest && f.address < t.last.address) {
				t.last = f
			}
		} else {
			t.lead--
		}
		tenants[key.tenant] = t
	}
	for _, id := range slices.Sorted(maps.Keys(tenants)) {
		if t := tenants[id]; t.lead > 0 {
			due = append(due, pendingHold{partitions: t.last.partitions, Hold: watermark.Hold{
				Terms: t.last.terms, Kind: watermark.Backlog, From: t.last.newest - t.last.terms.Lateness, To: t.to,
				Seen: now, Until: now + 1, Sender: clip(t.last.address),
			}})
		}
	}
	return due
}
