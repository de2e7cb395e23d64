package shard

import (
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/value"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/shard/index"
	"github.com/harborlight/tidemark/internal/shard/seriestable"
)

// Identify appends to serials the serial number of each series in batch. It also returns the positions of those that
// are not known, with labels or without, whose numbers are 0. History has its number, but is listed too, since the write may make it active.
func (sh *Shard) Identify(tenant string, batch []model.Series, serials []uint64) (_ []uint64, unknown []int) {
	return sh.identify(tenant, batch, serials, false)
}

// IdentifyWithHistory is Identify for a batch that makes no series active.
func (sh *Shard) IdentifyWithHistory(tenant string, batch []model.Series, serials []uint64) (_ []uint64, unknown []int) {
	return sh.identify(tenant, batch, serials, true)
}

func (sh *Shard) identify(tenant string, batch []model.Series, serials []uint64, withHistory bool) (_ []uint64, unknown []int) {
	for i := 0; i < len(batch); {
		sh.reading(func() {
			number, listsHistory := uint32(math.MaxUint32), false
			if t := sh.tenants[tenant]; t != nil {
				number, listsHistory = t.number, t.history > 0 && !withHistory
			}
			var slots [PrefetchBatch]uint32
			guess := uint32(seriestable.NoSlot)
			for end := min(i+seriesPerLock, len(batch)); i < end; {
				some := batch[i:min(i+PrefetchBatch, end)]
				sh.table.FindAll(slots[:], number, some, guess)
				for _, slot := range slots[:len(some)] {
					if slot != seriestable.NoSlot {
						serials, guess = append(serials, sh.table.Serial(slot)), slot+1
						if listsHistory && sh.isHistory(slot) {
							unknown = append(unknown, i)
						}
					} else {
						serials, unknown = append(serials, 0), append(unknown, i)
					}
					i++
				}
			}
		})
	}
	return serials, unknown
}

// Append stores a copy of a batch. It skips the series that it does not know and
// that came without valid labels, and returns their positions.
func (sh *Shard) Append(tenant string, from Origin, batch []model.Series) (unknown []int) {
	unknown, _ = sh.AppendBySerial(tenant, from, batch, nil)
	return unknown
}

// AppendBySerial is Append for series that are named by the serial numbers which Identify gave, on this replica or
// another. With none, it goes by their IDs.
//
// It also returns the positions of the series that may now have two points for one time, for ReadBack. Replicas may
// differ in which others they name besides. That slice is valid until the next call.
func (sh *Shard) AppendBySerial(
	tenant string, from Origin, batch []model.Series, serials []uint64,
) (unknown, overlapping []int) {
	a := appender{Shard: sh, from: from, batch: batch, serials: serials, overlaps: sh.overlapping[:0]}
	for next := 0; next < len(batch); {
		var closed bool
		sh.changing(func() {
			if closed = sh.closed; closed {
				return
			}
			t := sh.tenants[tenant]
			if t == nil {
				t = sh.addTenant(tenant, math.MinInt64)
			}
			sh.advance(from.At)
			next = a.appendSome(t, next)
		})
		if closed {
			return nil, nil
		}
		if len(sh.newSeries) > 0 {
			a.tenant.index.Add(sh.partition, sh.newSeries)
			clear(sh.newSeries)
			sh.newSeries = sh.newSeries[:0]
		}
	}
	const mostKept = 2048
	if cap(a.overlaps) <= mostKept {
		sh.overlapping = a.overlaps
	}
	return a.unknown, a.overlaps
}

// An appender takes one batch into a shard.
type appender struct {
	*Shard
	from    Origin
	batch   []model.Series
	serials []uint64 // empty if the series are named by their IDs

	unknown, overlaps []int

	// These last for one hold of the lock.
	tenant *tenant
	head   *periodHead
	// unseenMaxT is a time after which no earlier incarnation of any series has a point.
	unseenMaxT int64
	// They sum up the series that had points.
	written, points uint64
	minT, maxT      int64
}

// slotsAtOnce is how many series are looked up before the first is written. Most targets have no more in one shard.
const slotsAtOnce = 4 * PrefetchBatch

// appendSome does about a tenth of a millisecond's work, and returns where to go on.
func (a *appender) appendSome(t *tenant, next int) int {
	const budget, seriesCost = 8192, 32
	if a.heads[len(a.heads)-1].PointBytes() > maxHeadBytes {
		a.replaceHead()
	}
	a.tenant, a.head, a.unseenMaxT = t, a.heads[len(a.heads)-1], max(t.forgottenMaxT, a.evictedMaxT.Load())
	a.written, a.points, a.minT, a.maxT = 0, 0, math.MaxInt64, math.MinInt64
	bytesBefore := a.head.PointBytes()
	var buf [slotsAtOnce]uint32
	for spent := 0; spent < budget && next < len(a.batch); {
		slots := a.findSlots(buf[:min(len(buf), len(a.batch)-next)], next)
		for spent < budget && len(slots) > 0 {
			s, n := &a.batch[next], 1
			if slots[0] == seriestable.NoSlot {
				slots[0] = a.findOrAdd(s)
			}
			if slots[0] == seriestable.NoSlot {
				a.unknown = append(a.unknown, next)
			} else {
				n = a.appendAlike(slots, next)
			}
			spent += n * (seriesCost + len(s.Points) + len(s.Histograms))
			next, slots = next+n, slots[n:]
		}
	}
	if a.written > 0 {
		t.newest = max(t.newest, a.maxT)
		t.noteChange(a.clock.Load(), a.minT, a.period.number)
		t.written += a.written - 1 // Each series counts as a change.
		a.head.count(t.number, a.points, a.head.PointBytes()-bytesBefore)
	}
	a.unsaved = a.unsavedInOldHeads + a.surplus(a.head)
	return next
}

// firstPointsBytes is what a series' first 16 points or so may take in a head, with times of its own. A snapshot of fewer
// costs nearly as much.
const firstPointsBytes = 80

// findSlots fills slots for the series from first on, and reads ahead what appending to them will change.
func (a *appender) findSlots(slots []uint32, first int) []uint32 {
	if len(a.serials) == 0 {
		for i := 0; i < len(slots); i += PrefetchBatch {
			some := slots[i:min(i+PrefetchBatch, len(slots))]
			a.table.FindAll(some, a.tenant.number, a.batch[first+i:][:len(some)], seriestable.NoSlot)
		}
		a.head.PrefetchAppend(slots)
		return slots
	}
	serials := a.serials[first:][:len(slots)]
	a.table.SlotsOf(slots, serials)
	a.table.PrefetchRowNumbers(slots)
	a.head.PrefetchAppend(slots)
	a.head.PrefetchTimeline(slots[0])
	a.table.KeepHeld(slots, a.tenant.number, serials)
	return slots
}

// findOrAdd is for a series that was not known. It may have been added since, if the batch has it twice.
func (a *appender) findOrAdd(s *model.Series) (slot uint32) {
	if len(a.serials) == 0 {
		if slot, ok := a.table.Find(a.tenant.number, s.ID, seriestable.NoSlot); ok {
			return slot
		}
	}
	if len(s.Labels) == 0 || !s.Labels.Valid() {
		return seriestable.NoSlot
	}
	slot = a.addSeries(a.tenant, s)
	a.setHistory(a.tenant, slot, a.writesHistory(s))
	return slot
}

// appendAlike writes the series at a position of the batch. If that is part of a scrape, it also writes those after it
// that share its row. It returns how many series it has written.
func (a *appender) appendAlike(slots []uint32, first int) (count int) {
	s, alike := &a.batch[first], a.countAlike(slots, a.batch[first:])
	if a.tenant.history > 0 && a.isHistory(slots[0]) && !a.writesHistory(s) {
		a.setHistory(a.tenant, slots[0], false)
		alike = 1
	}
	minT, maxT := bounds(s)
	points := uint64(len(s.Points) + len(s.Histograms))
	trail := a.table.Trail(slots[0])
	if endsStale(s, maxT) {
		a.from.countEnded(&trail)
	}
	a.from.noteOn(&trail, s, minT, maxT)
	if points == 0 {
		return a.table.SetTrails(slots[:1], &trail)
	}
	overlaps := mayOverlap(s, max(trail.Newest(), a.unseenMaxT))
	trail.Extend(minT, maxT)
	count = a.table.SetTrails(slots[:alike], &trail)

	for i := 0; i < count && overlaps; i++ {
		a.tenant.noteOverlap(a.table.Get(slots[i]).Key, minT)
		a.overlaps = append(a.overlaps, first+i)
	}
	for i := 0; i < count && a.from.Passed != 0 && minT <= a.from.Passed; i++ {
		a.lateHalves.note(a.table.Get(slots[i]), &a.from, minT)
	}
	for i, slot := range slots[:count] {
		a.head.Append(slot, a.batch[first+i].Points, a.batch[first+i].Histograms)
	}
	points *= uint64(count)
	a.period.count(points, maxT, a.from.At)
	a.written, a.points, a.minT, a.maxT = a.written+uint64(count), a.points+points, min(a.minT, minT), max(a.maxT, maxT)
	return count
}

// countAlike counts the series, from the first on, that share its row and whose writes leave the same trail: a few floats,
// at the same times, that do not end in a stale marker. The first counts in any case.
func (a *appender) countAlike(slots []uint32, batch []model.Series) (count int) {
	const mostPoints = 8 // This bounds the work in one hold of the lock.
	first := batch[0].Points
	if len(first) == 0 || len(first) > mostPoints {
		return 1
	}
	for ; count < len(slots) && a.table.ShareRow(slots[0], slots[count]); count++ {
		s := &batch[count]
		sameTimes := slices.EqualFunc(s.Points, first, func(a, b model.Point) bool { return a.T == b.T })
		if !sameTimes || len(s.Histograms) > 0 || value.IsStaleNaN(s.Points[len(first)-1].V) {
			break
		}
	}
	return max(count, 1)
}

func (sh *Shard) addSeries(t *tenant, s *model.Series) (slot uint32) {
	sh.serial++
	sh.period.newSeries++
	t.known++
	key := seriestable.NewKey(s.Labels.Get(model.MetricName), sh.serial)
	slot = sh.table.Add(seriestable.NewRecord(t.number, s.ID, key))
	sh.newSeries = append(sh.newSeries, index.Entry{Ref: index.Ref{Key: key, Slot: slot}, Labels: s.Labels})
	return slot
}

func bounds(s *model.Series) (minT, maxT int64) {
	minT = math.MaxInt64
	maxT = math.MinInt64
	for _, p := range s.Points {
		minT = min(minT, p.T)
		maxT = max(maxT, p.T)
	}
	for _, h := range s.Histograms {
		minT = min(minT, h.T)
		maxT = max(maxT, h.T)
	}
	return minT, maxT
}
