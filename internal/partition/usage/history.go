package usage

import (
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/partition/usage/usagepb"
)

// A history is part of every snapshot of its partition, so it is kept short. See journal/what-a-tenant-costs.md.
const (
	KeptByHour = 14 * 24 * time.Hour
	KeptByDay  = 100 * 24 * time.Hour
)

// An Hour counts hours since 1970.
type Hour uint64

// HourOf returns the hour that a time in Unix milliseconds lies in.
func HourOf(ms int64) Hour { return Hour(max(0, ms) / time.Hour.Milliseconds()) }

// Day returns the first hour of its day in UTC.
func (h Hour) Day() Hour { return h - h%24 }

// Time returns its start.
func (h Hour) Time() time.Time { return time.Unix(int64(h)*3600, 0).UTC() }

// Figures are what a tenant has used in some hours.
type Figures struct {
	Counts
	// PeakSeries is the most active series that were seen, and SeriesHours the sum of each hour's most.
	PeakSeries, SeriesHours uint64
	// PointsRead and Microseconds of processor time are those of queries, and the other two those of rules.
	PointsRead, Microseconds, RulePointsRead, RuleMicroseconds uint64
}

// sums lists the figures that add up, in the order in which a row has them.
func (f *Figures) sums() [12]*uint64 {
	return [...]*uint64{
		&f.SeriesHours, &f.Points, &f.Writes, &f.RefusedWrites, &f.Queries, &f.DroppedPoints, &f.RejectedPoints, &f.SkippedStrings,
		&f.PointsRead, &f.Microseconds, &f.RulePointsRead, &f.RuleMicroseconds,
	}
}

// Add takes in other figures. Those of the same hour have no SeriesHours.
func (f *Figures) Add(other Figures) {
	f.PeakSeries = max(f.PeakSeries, other.PeakSeries)
	more := other.sums()
	for i, sum := range f.sums() {
		*sum += *more[i]
	}
}

// A row has the figures of one hour, or of one day.
type row struct {
	start Hour
	Figures
}

func (r row) appendTo(b []byte) []byte {
	b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(r.start)), r.PeakSeries)
	for _, v := range r.sums() {
		b = binary.AppendUvarint(b, *v)
	}
	return b
}

// eachRow passes each row with its offset.
func eachRow(rows []byte, visit func(offset int, r row)) error {
	for in := codec.NewReader(rows); in.Len() > 0; {
		offset := len(rows) - in.Len()
		r := row{start: Hour(in.Uvarint())}
		r.PeakSeries = in.Uvarint()
		for _, v := range r.sums() {
			*v = in.Uvarint()
		}
		if err := in.Err(); err != nil {
			return err
		}
		visit(offset, r)
	}
	return nil
}

// A history has one tenant's rows in order, and encoded, which takes a quarter of the memory.
type history struct {
	rows []byte
	last int // the offset of the last row
	// shortBefore, unless it is 0, says that the tenant has used more before that hour than the rows have.
	shortBefore Hour
}

// put adds a row, which must not begin before the last. finish completes the row that results.
func (h *history) put(r row, finish func(*row)) {
	_ = eachRow(h.rows[h.last:], func(_ int, last row) { // The rows were checked or made here.
		if last.start == r.start {
			r.Add(last.Figures)
			h.rows = h.rows[:h.last]
		}
	})
	finish(&r)
	h.last, h.rows = len(h.rows), r.appendTo(h.rows)
}

func (h *history) shorten(mergeBefore, forgetBefore Hour) {
	old := h.rows
	h.rows, h.last = nil, 0
	_ = eachRow(old, func(_ int, r row) {
		if r.start < mergeBefore {
			r.start = r.start.Day()
		}
		if r.start >= forgetBefore {
			h.put(r, func(*row) {})
		}
	})
}

// histories are those of one partition's tenants.
type histories struct {
	// hour is the latest that any report has had. Every report counts for that one, so an hour that is over never changes.
	hour, mergedBefore Hour
	of                 map[string]*history
}

// advance takes in the dates of a report, before its counts are added to the totals.
func (all *histories) advance(report *usagepb.Report, totals map[string]Counts) {
	if all.hour == 0 && report.Hour != 0 {
		all.of = map[string]*history{}
		for id := range totals {
			all.of[id] = &history{shortBefore: Hour(report.Hour) + 1}
		}
	}
	all.hour = max(all.hour, Hour(report.Hour))
	if mergeBefore := min(Hour(report.MergeBefore), all.hour).Day(); mergeBefore > all.mergedBefore {
		all.mergedBefore = mergeBefore
		for _, h := range all.of {
			h.shorten(mergeBefore, min(Hour(report.ForgetBefore), mergeBefore))
		}
	}
}

// add counts for the current hour. There is none before cluster version 11.
func (all *histories) add(id string, f Figures) {
	if all.hour == 0 || f == (Figures{}) {
		return
	}
	if all.of[id] == nil {
		all.of[id] = new(history)
	}
	all.of[id].put(row{all.hour, f}, func(r *row) { r.SeriesHours = r.PeakSeries })
}

func (all *histories) save(into *usagepb.Totals) {
	into.Hour, into.MergedBefore = uint64(all.hour), uint64(all.mergedBefore)
	for _, id := range slices.Sorted(maps.Keys(all.of)) {
		into.Histories = append(into.Histories, &usagepb.History{Tenant: id, Rows: all.of[id].rows, ShortBefore: uint64(all.of[id].shortBefore)})
	}
}

func (all *histories) restore(from *usagepb.Totals) error {
	all.hour, all.mergedBefore, all.of = Hour(from.Hour), Hour(from.MergedBefore), map[string]*history{}
	for _, saved := range from.Histories {
		h := &history{rows: slices.Clone(saved.Rows), shortBefore: Hour(saved.ShortBefore)}
		if err := eachRow(h.rows, func(offset int, _ row) { h.last = offset }); err != nil {
			return err
		}
		all.of[saved.Tenant] = h
	}
	return nil
}

// between returns each tenant's rows that begin in a range, as one row.
func (s *Store) between(from, to Hour) *usagepb.Totals {
	s.mu.Lock()
	defer s.mu.Unlock()
	answer := &usagepb.Totals{}
	for id := range s.totals {
		sum, shortBefore := row{start: from}, Hour(0)
		if s.histories.hour == 0 {
			shortBefore = to
		} else if h := s.histories.of[id]; h != nil {
			shortBefore = h.shortBefore
			_ = eachRow(h.rows, func(_ int, r row) {
				if from <= r.start && r.start < to {
					sum.Add(r.Figures)
				}
			})
		}
		answer.Histories = append(answer.Histories, &usagepb.History{Tenant: id, Rows: sum.appendTo(nil), ShortBefore: uint64(shortBefore)})
	}
	return answer
}
