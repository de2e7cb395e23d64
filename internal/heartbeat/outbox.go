package heartbeat

import (
	"cmp"
	"math"
	"slices"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/watermark"
)

// This file keeps each hold until its partitions have committed it, and bounds how many one heartbeat carries.
//
// The tracker hands over its holds in batches, one for each heartbeat. A batch that is too large goes out over several
// heartbeats, and the next one waits in the tracker, where a tenant's holds merge. Meanwhile the heartbeats tell each
// partition how far its holds are complete, and its clock stops there.
//
// Invariant: a heartbeat's time for a partition, or its Through if it has one, is that of a batch. The heartbeat carries
// every hold up to that batch which the partition may lack.
//
// journal/bounded-heartbeats.md has the alternatives.

const (
	// A batch of up to manyHolds goes out at once, and a larger one in parts of holdsPerPart. A node that has processor
	// time to spare sends idlePace times as many.
	manyHolds, holdsPerPart, idlePace = 1000, 400, 4
	// noBound is the pace of an intake's last heartbeat.
	noBound = math.MaxInt
	// Those numbers are for holds with up to usualPartitions each.
	usualPartitions = 8
	// The partitions share a heartbeat. The largest share has room for all that one tenant can cause.
	leastShare, largestShare = 8, 2048
	// A node counts as short of processor time until it has not been for calmAfter.
	calmAfter = 8 * second
	// A partition keeps the next batch waiting only if it has committed a heartbeat within responsive.
	responsive = 5 * second
	// standStill is the Through of a partition that has yet to commit a whole batch.
	standStill = 1
)

// A posted is a hold in the outbox.
type posted struct {
	pendingHold
	// batch is the time of its batch, and serial its place among all holds.
	batch  int64
	serial int
	// lacking counts the lanes that have it.
	lacking int
	// superseded says that a later hold stands for it.
	superseded bool
	// targets collects the partitions to which the present heartbeat takes it.
	targets []model.Partition
}

// isSpent reports whether the hold has ended on any clock.
func (h *posted) isSpent(now int64) bool {
	return !h.lasting && max(h.Until, h.batch) < now-keepExpired
}

type queued struct {
	*posted
	// first is the time of the first heartbeat to carry it, or zero. All later ones carry it too, so a partition has it
	// once it has committed a heartbeat at least as late.
	first int64
}

// A lane has the holds that one partition lacks, the oldest first.
type lane struct {
	queue []queued
	// through is the time of the last batch that the partition has committed whole.
	through int64
	// wholeIn is the first heartbeat to carry the rest of the latest batch, or zero.
	wholeIn int64
	// overflowed says that the latest batch has not fitted into one heartbeat, and has yet to be committed whole.
	overflowed bool
}

// An outbox is pure. Only the goroutine that makes heartbeats uses it, so it needs no lock.
type outbox struct {
	lanes []lane // by partition
	// everywhere are the holds for tenants whose partitions are unknown. The tracker bounds their number.
	everywhere []queued
	// refusals has each tenant's, while a partition lacks it.
	refusals map[string]*posted
	reports  pendingReports
	// batch is the time of the latest, which had size holds for so many targets.
	batch         int64
	size, targets int
	serial        int
}

func newOutbox(partitions int) *outbox {
	return &outbox{lanes: make([]lane, partitions), refusals: map[string]*posted{}, reports: pendingReports{}}
}

// acknowledge drops what the partitions have committed, and reports whether the next batch must wait.
func (o *outbox) acknowledge(committed []int64, now int64) (full bool) {
	var overflowed, anyResponds bool
	for p := range o.lanes {
		l := &o.lanes[p]
		l.queue = o.dropCommitted(l.queue, committed[p])
		if l.wholeIn != 0 && committed[p] >= l.wholeIn {
			l.through, l.overflowed = o.batch, false
		}
		responds := committed[p] > now-responsive
		overflowed, anyResponds, full = overflowed || l.overflowed, anyResponds || responds, full || (l.overflowed && responds)
	}
	o.everywhere = o.dropCommitted(o.everywhere, slices.Min(committed))
	return full || (overflowed && !anyResponds)
}

func (o *outbox) dropCommitted(queue []queued, committed int64) []queued {
	for len(queue) > 0 && queue[0].first != 0 && queue[0].first <= committed {
		o.forget(queue[0].posted)
		queue[0], queue = queued{}, queue[1:]
	}
	return queue
}

// forget is for a hold that has left one lane.
func (o *outbox) forget(h *posted) {
	if h.lacking--; h.lacking == 0 && o.refusals[h.Tenant] == h {
		delete(o.refusals, h.Tenant)
	}
}

// post takes the tracker's next batch. bounded says that heartbeats may have a Through.
func (o *outbox) post(holds []*pendingHold, now int64, bounded bool) {
	allRefused := slices.ContainsFunc(holds, func(h *pendingHold) bool { return h.Kind == watermark.AllRefused })
	batch := make([]posted, len(holds))
	for i, h := range holds {
		o.serial++
		batch[i] = posted{pendingHold: *h, batch: now, serial: o.serial}
		if h.Kind == watermark.Refused && !h.fleeting {
			o.mergeRefusal(&batch[i], now)
		}
	}
	isObsolete := func(h *posted) bool {
		return h.fleeting || h.superseded || (allRefused && (h.Kind == watermark.AllRefused || refusingAllCovers(&h.Hold, now)))
	}
	o.everywhere, _ = o.sift(o.everywhere, isObsolete, now)
	for p := range o.lanes {
		l := &o.lanes[p]
		var spentUntil int64
		l.queue, spentUntil = o.sift(l.queue, isObsolete, now)
		if l.wholeIn, l.overflowed = 0, false; spentUntil != 0 && bounded {
			l.brakeUntil(spentUntil, now)
		}
	}
	o.batch, o.size, o.targets = now, len(batch), 0
	for i := range batch {
		h := &batch[i]
		o.targets += len(h.partitions)
		if h.lacking = len(h.partitions); h.partitions == nil {
			h.lacking, o.everywhere = 1, append(o.everywhere, queued{posted: h})
		}
		for _, p := range h.partitions {
			o.lanes[p].queue = append(o.lanes[p].queue, queued{posted: h})
		}
	}
}

// mergeRefusal has a tenant's refusal stand for its last, if a partition still lacks that.
func (o *outbox) mergeRefusal(h *posted, now int64) {
	if last := o.refusals[h.Tenant]; last != nil && !last.isSpent(now) {
		if last.superseded = true; !h.afterRelease {
			h.From, h.Unread = min(h.From, last.From), h.Unread || last.Unread
		}
		h.Detail = cmp.Or(h.Detail, last.Detail)
	}
	o.refusals[h.Tenant] = h
}

// sift drops the holds that are obsolete or spent, and returns when the last of the spent ones ended.
func (o *outbox) sift(queue []queued, isObsolete func(*posted) bool, now int64) (_ []queued, spentUntil int64) {
	queue = slices.DeleteFunc(queue, func(q queued) bool {
		obsolete := isObsolete(q.posted)
		if !obsolete && !q.isSpent(now) {
			return false
		}
		if o.forget(q.posted); !obsolete {
			spentUntil = max(spentUntil, q.Until)
		}
		return true
	})
	return queue, spentUntil
}

// brakeUntil stands in for spent holds that the partition never got. Its clock may jump over them, but another intake's
// Through must not stop it among them. The brake is spent and renewed in its turn, so a lane has few.
func (l *lane) brakeUntil(until, now int64) {
	h := &posted{batch: now, lacking: 1, pendingHold: pendingHold{Hold: watermark.Hold{
		Kind: watermark.AllBehind, From: l.through, To: l.through, Unread: true, Seen: now, Until: until,
		Detail: "the partition has missed some of its reports of late writes",
	}}}
	l.queue = append(l.queue, queued{posted: h})
}

// due returns what a heartbeat carries, each hold with the partitions that it is for. It also returns the Through of the
// partitions that get only a part of the latest batch.
func (o *outbox) due(now int64, pace int) (holds []pendingHold, through map[model.Partition]int64) {
	share := o.share(pace)
	var carried []*posted
	for p := range o.lanes {
		l, id := &o.lanes[p], model.Partition(p)
		n := min(len(l.queue), share)
		for n < len(l.queue) && l.queue[n].first != 0 {
			n++
		}
		for i := range n {
			q := &l.queue[i]
			if q.first = cmp.Or(q.first, now); q.targets == nil {
				carried = append(carried, q.posted)
			}
			q.targets = append(q.targets, id)
		}
		if n == len(l.queue) {
			l.wholeIn = cmp.Or(l.wholeIn, now)
			continue
		}
		if through == nil {
			through = map[model.Partition]int64{}
		}
		l.overflowed, through[id] = true, max(l.through, standStill)
	}
	for i := range o.everywhere {
		q := &o.everywhere[i]
		q.first, carried = cmp.Or(q.first, now), append(carried, q.posted)
	}
	slices.SortStableFunc(carried, inOrderOfApplying)
	holds = make([]pendingHold, len(carried))
	for i, h := range carried {
		holds[i] = pendingHold{Hold: h.Hold, partitions: h.targets}
		h.targets = nil
	}
	return holds, through
}

// inOrderOfApplying puts refusals first, since other holds may inherit from them.
func inOrderOfApplying(a, b *posted) int {
	rank := func(h *posted) int {
		if h.Kind == watermark.Refused && !h.fleeting {
			return 0
		}
		return 1
	}
	return cmp.Or(cmp.Compare(rank(a), rank(b)), cmp.Compare(a.serial, b.serial))
}

// share returns how many holds each partition may get. Those that need little leave the rest to the others.
func (o *outbox) share(pace int) int {
	if pace == noBound {
		return noBound
	}
	budget := max(pace*manyHolds*usualPartitions, o.targets)
	if o.size > pace*manyHolds {
		budget = pace * holdsPerPart * min(o.targets, usualPartitions*o.size) / o.size
	}
	var lengths []int
	for p := range o.lanes {
		if n := len(o.lanes[p].queue); n > 0 {
			lengths = append(lengths, n)
		}
	}
	slices.Sort(lengths)
	for i, n := range lengths {
		if share := budget / (len(lengths) - i); n > share {
			return min(max(share, leastShare), largestShare)
		}
		budget -= n
	}
	return largestShare
}
