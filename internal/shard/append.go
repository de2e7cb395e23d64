package shard

import (
	"math"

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
			number := uint32(math.MaxUint32)
			if t := sh.tenants[tenant]; t != nil {
				number = t.number
			}
			var slots [PrefetchBatch]uint32
			guess := uint32(seriestable.NoSlot)
			for end := min(i+seriesPerLock, len(batch)); i < end; {
				some := batch[i:min(i+PrefetchBatch, end)]
				sh.table.FindAll(slots[:], number, some, guess)
				for _, slot := range slots[:len(some)] {
					if slot != seriestable.NoSlot {
						rec := sh.table.Get(slot)
						serials, guess = append(serials, rec.Key.Serial()), slot+1
						if rec.IsHistory() && !withHistory {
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
	last            step
}

// A step is what writing one float did to a series' trail.
type step struct {
	taken, stale, overlaps bool
	t                      int64
	before, after          seriestable.Trail
}

// appendSome does about a tenth of a millisecond's work, and returns where to go on.
func (a *appender) appendSome(t *tenant, next int) int {
	const budget, seriesCost = 8192, 32
	if a.heads[len(a.heads)-1].PointBytes() > maxHeadBytes {
		a.newHead()
	}
	a.tenant, a.head, a.unseenMaxT = t, a.heads[len(a.heads)-1], max(t.forgottenMaxT, a.evictedMaxT.Load())
	a.written, a.points, a.minT, a.maxT = 0, 0, math.MaxInt64, math.MinInt64
	a.last.taken = false
	bytesBefore := a.head.PointBytes()
	var buf [PrefetchBatch]uint32
	var slots []uint32
	for spent := 0; spent < budget && next < len(a.batch); next, slots = next+1, slots[1:] {
		if len(slots) == 0 {
			slots = a.findSlots(buf[:min(len(buf), len(a.batch)-next)], next)
		}
		s, slot := &a.batch[next], slots[0]
		spent += seriesCost + len(s.Points) + len(s.Histograms)
		if slot == seriestable.NoSlot {
			slot = a.findOrAdd(s)
		}
		if t.history > 0 && slot != seriestable.NoSlot && !a.writesHistory(s) {
			a.setHistory(t, slot, false)
		}
		if slot == seriestable.NoSlot {
			a.unknown = append(a.unknown, next)
		} else if a.appendSeries(slot, s) {
			a.overlaps = append(a.overlaps, next)
		}
	}
	if a.written > 0 {
		t.newest = max(t.newest, a.maxT)
		t.noteChange(a.clock.Load(), a.minT, a.period.number)
		t.written += a.written - 1 // Each series counts as a change.
		a.head.count(t.number, a.points, a.head.PointBytes()-bytesBefore)
	}
	a.unsaved = a.unsavedBeforeCut + a.surplus(a.head)
	return next
}

// firstPointsBytes is what a series' first 16 points or so may take in a head, with times of its own. A snapshot of fewer
// costs nearly as much.
const firstPointsBytes = 80

// findSlots fills slots for the series from first on, and reads ahead what appending to them will change.
func (a *appender) findSlots(slots []uint32, first int) []uint32 {
	if len(a.serials) == 0 {
		a.table.FindAll(slots, a.tenant.number, a.batch[first:][:len(slots)], seriestable.NoSlot)
		a.head.PrefetchAppend(slots)
		return slots
	}
	serials := a.serials[first:][:len(slots)]
	a.table.SlotsOf(slots, serials)
	a.table.PrefetchTrails(slots)
	a.head.PrefetchAppend(slots)
	for i, slot := range slots {
		if !a.table.Holds(slot, a.tenant.number, serials[i]) {
			slots[i] = seriestable.NoSlot
		}
	}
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

// appendSeries reports whether the series may now have two points for one time.
func (a *appender) appendSeries(slot uint32, s *model.Series) (overlaps bool) {
	minT, maxT := bounds(s)
	points := uint64(len(s.Points) + len(s.Histograms))
	if endsStale(s, maxT) {
		a.from.countEnded(a.table.Get(slot))
	}
	switch {
	case points == 0:
		a.from.noteOn(a.table.Edit(slot), s, minT, maxT)
		return false
	case points == 1 && len(s.Points) == 1:
		overlaps = a.noteFloat(slot, s)
	default:
		overlaps = a.notePoints(slot, s, minT, maxT)
	}
	if overlaps {
		a.tenant.noteOverlap(a.table.Get(slot).Key, minT)
	}
	if a.from.Passed != 0 {
		a.lateHalves.note(a.table.Get(slot), &a.from, minT)
	}
	a.head.Append(slot, s.Points, s.Histograms)
	a.period.count(points, maxT, a.from.At)
	a.written, a.points, a.minT, a.maxT = a.written+1, a.points+points, min(a.minT, minT), max(a.maxT, maxT)
	return overlaps
}

// notePoints updates a series' trail for a write, and reports whether that may overlap its other points.
func (a *appender) notePoints(slot uint32, s *model.Series, minT, maxT int64) (overlaps bool) {
	a.from.noteOn(a.table.Edit(slot), s, minT, maxT)
	overlaps = mayOverlap(s, max(a.table.Newest(slot), a.unseenMaxT))
	a.table.Extend(slot, minT, maxT)
	return overlaps
}

// noteFloat is notePoints for a write of one float. It repeats the last step if that began in the same way.
func (a *appender) noteFloat(slot uint32, s *model.Series) (overlaps bool) {
	t, stale, last := s.Points[0].T, value.IsStaleNaN(s.Points[0].V), &a.last
	if isAlike := last.taken && last.t == t && last.stale == stale; !isAlike || !a.table.SwapTrail(slot, &last.before, &last.after) {
		last.taken, last.t, last.stale, last.before = true, t, stale, a.table.Trail(slot)
		last.overlaps = a.notePoints(slot, s, t, t)
		last.after = a.table.Trail(slot)
	}
	return last.overlaps
}

func (sh *Shard) addSeries(t *tenant, s *model.Series) (slot uint32) {
	sh.serial++
	sh.period.newSeries++
	t.known++
	key := seriestable.NewKey(s.Labels.Get(model.MetricName), sh.serial)
	slot = sh.table.Add(seriestable.Record{ID: s.ID, Key: key, Lifetime: seriestable.EmptyLifetime(), Tenant: t.number})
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
