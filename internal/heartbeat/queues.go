package heartbeat

import (
	"cmp"
	"maps"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/harborlight/tidemark/internal/watermark"
)

// This file holds watermarks for the writes that wait in front of Tidemark: in a gateway, a load balancer, or a
// sender's pool of connections.
//
// A late request holds its own tenant. That is not enough where tenants share a queue, since a tenant's first late
// request arrives after its watermark has passed. But the requests of the others show how long the queue is, and slow
// answers show that one may be forming. So the intake holds all tenants that could be in it, as far back as it reaches.
//
// Invariants:
//   - One tenant's late points hold no other tenant. Nor do those of any number of floods, unless they share a queue with
//     a tenant that does not flood (floods.go).
//   - Lag that the intake has not caused holds a bystander for a horizon at most.
//   - The hold moves on with the queue. It ends once the queue is empty, or has neither grown nor shrunk for
//     settlesAfter although nothing is slow.

const (
	// sightingMemory is how long a request says how late its sender is, and an answer how slow the intake is.
	sightingMemory = 30 * second
	// The intake is slow once its answers have taken over promptAnswer on average for slowAfter.
	promptAnswer, slowAfter = 200, 5 * second
	// answersToNotice is how many answers a queue may take to show itself at one intake of several.
	answersToNotice = 20
	// Tenants fall behind together if they are at least leastCrowd, and over one in crowdShare of those that write.
	leastCrowd, crowdShare = 3, 4
	// settlesAfter is how long a delay must stay as it is to be its senders' habit, or their clock.
	settlesAfter = 90 * second
	// leastMove is the least change of a queue's length that is not chance.
	leastMove = 5 * second
	// queueStep is how long one hold lasts. The intakes end theirs alike, so that a leader logs only one.
	queueStep = 10 * second

	// anyAddress stands for the queue that all senders share.
	anyAddress = 0
)

// A queue is one that the intake takes to exist.
type queue struct {
	// since is the time of the earliest point that can be in it, and length how long requests wait.
	since, length int64
	// level is its length when it last moved, and movedAt when that was, or when it last had a cause.
	level, movedAt int64
	// caused is its length when the intake was last slow, or lost its probes.
	caused int64
	// retriedBy is when the requests that failed with a node can have passed it again. It is no habit before.
	retriedBy int64
	// hasMost says that most of the tenants that write are behind.
	hasMost bool
}

// A laggard is a tenant's target that has fallen behind.
type laggard struct {
	*followedTarget
	writer *writer
}

// delay is how long its latest request may have waited on the way.
func (l laggard) delay() int64 { return l.age() - min(l.usualAge, l.writer.terms.Lateness) }

// due is when that request would have come without the delay.
func (l laggard) due() int64 { return l.heardAt - l.delay() }

// queues is pure, and not safe for concurrent use.
type queues struct {
	punctuality
	answers   answerTimes
	byAddress map[uint32]*queue
	// lagging has the laggards of the last heartbeat, by address.
	lagging map[uint32][]laggard
	// Requests may have timed out in a queue, which began at overflowSince, until overflowAt.
	overflowSince, overflowAt int64
	judgedAt, forgotAt        int64
	// surgesUntil spares each request a lookup while no tenant is held back.
	surgesUntil int64
	// allRefused says that an AllRefused stands.
	allRefused bool
}

func newQueues() queues {
	return queues{
		punctuality: punctuality{writers: map[string]*writer{}, behind: map[*writer]struct{}{}, common: newCommonQueue()},
		byAddress:   map[uint32]*queue{},
	}
}

// answerTimes says how long the intake takes to store a request that it has read.
type answerTimes struct {
	// sum and count are since the last heartbeat.
	sum, count int64
	// mean is that of the last heartbeat to have had any, which was at meanAt.
	mean, meanAt int64
	// slowSince, unless it is zero, is since when the mean has been over promptAnswer.
	slowSince int64
}

func (a *answerTimes) update(now int64) {
	if a.count > 0 {
		a.mean, a.meanAt, a.sum, a.count = a.sum/a.count, now, 0, 0
	}
	if a.mean <= promptAnswer || now > a.meanAt+a.memory() {
		a.slowSince = 0
	} else if a.slowSince == 0 {
		a.slowSince = now - a.mean
	}
}

// memory is longer than sightingMemory if answers are so slow that a queue's requests may come further apart.
func (a *answerTimes) memory() int64 { return max(sightingMemory, answersToNotice*a.mean) }

func (a *answerTimes) areSlow() bool { return a.slowSince != 0 && a.meanAt-a.slowSince >= slowAfter }

// accept takes a request that has been stored. One that was throttled, or a flood's, says nothing of how others are served.
func (qs *queues) accept(f *activeRequest, now int64) straggle {
	straggle := qs.note(f, qs.answers.areSlow())
	if f.heldBack {
		qs.surgesUntil = max(qs.surgesUntil, now+f.terms.Horizon)
	}
	if !f.throttled && !(now <= qs.surgesUntil && qs.isFlood(f.terms.Tenant, now)) {
		qs.answers.sum += now - f.coveredAt
		qs.answers.count++
	}
	return straggle
}

// update judges the queues anew, for a heartbeat. probesLost says that writes get through the load balancer, and probes
// no longer do.
func (qs *queues) update(now int64, probesLost bool) {
	qs.answers.update(now)
	if isCovered := qs.common.stands(now) || qs.allRefused; isCovered && !probesLost && now < qs.judgedAt+queueStep {
		return // Judging reads every tenant that is behind.
	}
	qs.judgedAt = now
	qs.lagging = qs.laggards(now)
	hasCause := probesLost || qs.answers.areSlow()
	maps.DeleteFunc(qs.byAddress, func(address uint32, _ *queue) bool { return qs.lagging[address] == nil })
	var habitual []laggard
	for address, behind := range qs.lagging {
		q := cmp.Or(qs.byAddress[address], &queue{since: now})
		if q.level != 0 && hasCause {
			q.movedAt = now // It has a cause, however steady it is.
		}
		exists, isHabit := qs.judge(q, address, behind, now)
		if isHabit {
			habitual = append(habitual, behind...)
		}
		if exists {
			qs.byAddress[address] = q
		} else {
			delete(qs.byAddress, address)
		}
		if hasCause {
			q.caused = q.length
		}
	}
	if len(habitual) > 0 { // Each is in two queues, so it must not change until both have been judged.
		qs.settle(habitual, now)
	}
	if q := qs.byAddress[anyAddress]; q != nil && probesLost {
		if now > qs.overflowAt+settlesAfter {
			qs.overflowSince = q.since
		}
		qs.overflowAt = now
	}
	if now > qs.forgotAt+minute {
		qs.forget(now)
		qs.forgotAt = now
	}
}

// laggards lists each under its sender's address, and under anyAddress.
func (qs *queues) laggards(now int64) map[uint32][]laggard {
	var all []laggard
	for w := range qs.behind {
		before := len(all)
		for i := range w.targets {
			if t := &w.targets[i]; t.isBehind(w.terms) && t.heardAt > now-qs.answers.memory() {
				all = append(all, laggard{t, w})
				w.noteLag(t)
			}
		}
		if len(all) == before {
			delete(qs.behind, w)
		}
	}
	found := map[uint32][]laggard{}
	for _, l := range qs.withoutFloods(all, now) {
		found[anyAddress] = append(found[anyAddress], l)
		found[l.address] = append(found[l.address], l)
	}
	return found
}

// judge brings a queue up to date, and reports whether it exists. It begins when tenants fall behind together, or while
// the intake is slow. Without either it lasts for as long as it shrinks.
func (qs *queues) judge(q *queue, address uint32, behind []laggard, now int64) (exists, isHabit bool) {
	tenants, length := measure(behind, 0)
	crowded := false
	if q.hasMost = false; tenants >= leastCrowd {
		writers := qs.countWriters(address, now)
		crowded, q.hasMost = crowdShare*tenants > writers, 2*tenants > writers
	}
	slow := address == anyAddress && qs.answers.areSlow()
	if crowded {
		q.since = min(q.since, now-length-sightingMemory)
	}
	if slow {
		q.since = min(q.since, qs.answers.slowSince-leastMove)
	}
	if tenants, q.length = measure(behind, q.since); tenants < 2 {
		return false, false
	}
	grows, shrinks := crowded && (q.level == 0 || q.length > q.level+leastMove), q.length < q.level-leastMove
	if slow || grows || shrinks {
		q.level, q.movedAt = q.length, now
	}
	exists = now <= max(q.movedAt, q.retriedBy)+settlesAfter
	return exists, !exists
}

// measure counts the tenants of the laggards whose points were due since a time. It returns the delay of the tenant that
// is second furthest behind, so that no tenant decides by itself how long others wait.
func measure(behind []laggard, since int64) (tenants int, delay int64) {
	delays := map[*writer]int64{}
	for _, l := range behind {
		if l.due() >= since {
			delays[l.writer] = max(delays[l.writer], l.delay())
		}
	}
	if len(delays) < 2 {
		return len(delays), 0
	}
	return len(delays), slices.Sorted(maps.Values(delays))[len(delays)-2]
}

func (qs *queues) countWriters(address uint32, now int64) (count int) {
	for _, w := range qs.writers {
		if w.usedSince(address, now-qs.answers.memory()) {
			count++
		}
	}
	return count
}

func (w *writer) usedSince(address uint32, since int64) bool {
	if w.isAnyone {
		return true
	}
	if address == anyAddress {
		return w.heardAt > since
	}
	return slices.ContainsFunc(w.targets, func(t followedTarget) bool { return t.address == address && t.heardAt > since })
}

// isBystander reports whether none of a tenant's requests shows that it is in a queue. To share an address with those
// that lag does not, since all do behind a load balancer.
func (qs *queues) isBystander(w *writer, q *queue) bool {
	cameLate := w.lateAt > q.since && qs.lagging[w.lateFrom] != nil
	return len(w.targets) > 0 && !cameLate &&
		!slices.ContainsFunc(w.targets, func(t followedTarget) bool { return t.isBehind(w.terms) })
}

// reach returns the time of the tenant's earliest point that may be waiting, and the reason to think so.
func (qs *queues) reach(w *writer, now int64) (from int64, why string) {
	from, horizon := now, w.terms.Horizon
	lower := func(since, length int64, reason string) {
		if at := max(since, now-length) - w.terms.Lateness/3; at < from {
			from, why = at, reason
		}
	}
	if qs.answers.areSlow() {
		lower(qs.answers.slowSince, min(answersToNotice*qs.answers.mean, horizon), "it is slow to store writes")
	}
	for address, q := range qs.byAddress {
		if !w.usedSince(address, 0) {
			continue
		}
		length := q.length + min(q.length, horizon) // The queue may have grown since, and not all its lanes move alike.
		length = max(length, w.failure.oldest(q, horizon, now))
		if qs.isBystander(w, q) {
			length = min(length, q.caused+horizon)
		}
		lower(q.since, length, "the points of several tenants arrive later than they did")
	}
	if now <= qs.overflowAt+horizon { // As for any failures that nobody sees.
		lower(qs.overflowSince, watermark.MostHorizons*horizon, "writes arrive late, and probes of --external-url time out")
	}
	return from, why
}

// holds returns one for each tenant whose watermark would pass a queue, unless its last still stands.
func (qs *queues) holds(now int64) (due []*pendingHold) {
	switch {
	case len(qs.byAddress) == 0 && !qs.answers.areSlow() && now > qs.overflowAt+writerMemory:
	case qs.common.stands(now) || qs.isCommon():
		due = qs.commonHolds(now)
	default:
		for _, w := range qs.writers {
			if h := qs.holdOf(w, now); h != nil {
				due = append(due, h)
			}
		}
	}
	slices.SortFunc(due, func(a, b *pendingHold) int { return cmp.Compare(a.Tenant, b.Tenant) })
	return due
}

// holdOf returns a tenant's next hold, or nil.
func (qs *queues) holdOf(w *writer, now int64) *pendingHold {
	if now < w.heldUntil || w.terms.Horizon == 0 {
		return nil
	}
	from, why := qs.reach(w, now)
	if from > now-w.terms.Lateness {
		return nil
	}
	phase := int64(xxh3.HashString(w.terms.Tenant) % queueStep)
	return w.hold(from, now+queueStep-(now+phase)%queueStep, now, why)
}

func (w *writer) hold(from, until, now int64, why string) *pendingHold {
	w.heldUntil = until
	return &pendingHold{partitions: w.partitions, Hold: watermark.Hold{
		Terms: w.terms, Kind: watermark.Backlog, From: from, To: until, Seen: now, Until: until,
		Reason: watermark.HoldQueue, Detail: why,
	}}
}
