package shard

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"

	"github.com/harborlight/tidemark/internal/model"
)

// Of two values for one series and timestamp the first stays. For a gauge or a counter the second says the same thing
// again, but a second delta is a change that would be missing from every sum. Append cannot tell, since it must not wait
// for the disk or the bucket. So deltas are read back once they have been appended.

// ConflictingDeltas returns the positions of the series in an appended batch that have a delta which does not count,
// because another value was stored for its time before. No series that has been forgotten may have a point after forgottenMaxT.
// It may wait for the bucket.
func (sh *Shard) ConflictingDeltas(ctx context.Context, tenant string, batch []model.Series, forgottenMaxT int64) (positions []int, _ error) {
	sel := Selection{Tenant: tenant, Partitions: []model.Partition{sh.partition}, MinT: math.MaxInt64, MaxT: math.MinInt64}
	deltas := map[model.SeriesID]int{}
	for i := range batch {
		if minT, maxT := bounds(&batch[i]); batch[i].ID.IsDelta() && minT <= maxT {
			deltas[batch[i].ID] = i
			sel.MinT, sel.MaxT = min(sel.MinT, minT), max(sel.MaxT, maxT)
		}
	}
	if len(deltas) == 0 {
		return nil, nil
	}
	f, err := sh.findDeltas(ctx, sel, deltas, forgottenMaxT)
	if err != nil {
		return nil, err
	}
	set := &Set{store: sh.store, f: f}
	defer set.Close()
	var stored Samples
	for n := range set.Len() {
		i, ok := deltas[set.ID(n)]
		if !ok {
			continue
		}
		conflict, err := set.hasOtherValue(ctx, n, &batch[i], &stored)
		if err != nil {
			return nil, err
		}
		if conflict {
			positions = append(positions, i)
		}
	}
	slices.Sort(positions)
	return positions, nil
}

// findDeltas returns a finder that has at least the given series. Only the index knows their earlier incarnations, and a
// batch has no labels to look them up by. So if those may matter, it finds all the tenant's deltas.
func (sh *Shard) findDeltas(ctx context.Context, sel Selection, ids map[model.SeriesID]int, forgottenMaxT int64) (*finder, error) {
	if sel.MinT > max(forgottenMaxT, sh.evictedMaxT.Load()) {
		f, err := sh.store.newFinder(sel)
		if err != nil || f.findKnown(ids) {
			return f, err
		}
		sh.store.release(f)
	}
	sel.Matchers = []*labels.Matcher{{Type: labels.MatchEqual, Name: model.TemporalityLabel, Value: model.Delta}}
	return sh.store.findSeries(ctx, sel)
}

// findKnown looks series up by their IDs in a finder's only shard, and reports whether all are known. They have no labels.
func (f *finder) findKnown(ids map[model.SeriesID]int) (all bool) {
	if len(f.shards) == 0 {
		return false
	}
	p := &f.shards[0]
	// A tombstone is matched against labels.
	if len(p.tombstones) > 0 {
		return false
	}
	f.incarnations, f.series = f.incarnations[:0], f.series[:0]
	for id := range ids {
		p.reading(func() {
			t := p.tenants[f.sel.Tenant]
			if t == nil {
				return
			}
			if slot, ok := p.table.Find(t.number, id, 0); ok {
				rec := p.table.Get(slot)
				p.tenant = t.number
				f.series = append(f.series, int32(len(f.incarnations)))
				f.incarnations = append(f.incarnations, incarnation{id: id, key: rec.Key, lifetime: rec.Lifetime, slot: slot, inMemory: true, earlier: -1})
			}
		})
	}
	return len(f.series) == len(ids)
}

var errTooDense = errors.New("too many points to read at once")

// hasOtherValue reports whether series n has another value at the time of some point that was sent. It narrows the
// set's span. A dense series is read in parts, since no query accounts for this memory.
func (set *Set) hasOtherValue(ctx context.Context, n int, sent *model.Series, stored *Samples) (bool, error) {
	const mostBytes = 32 << 20
	minT, maxT := bounds(sent)
	if minT > maxT {
		return false, nil
	}
	stored.Room = func(bytes int) error {
		if bytes > mostBytes && minT < maxT {
			return errTooDense
		}
		return nil
	}
	set.f.sel.MaxT = maxT
	if err := cmp.Or(ctx.Err(), set.ReadFrom(ctx, n, minT, stored)); !errors.Is(err, errTooDense) {
		return err == nil && stored.differsFrom(sent), err
	}
	for _, part := range divideAt(sent, minT+(maxT-minT)/2) {
		if conflict, err := set.hasOtherValue(ctx, n, &part, stored); conflict || err != nil {
			return conflict, err
		}
	}
	return false, nil
}

// divideAt returns the points until t, and those after it.
func divideAt(s *model.Series, t int64) (parts [2]model.Series) {
	partOf := func(at int64) *model.Series {
		if at <= t {
			return &parts[0]
		}
		return &parts[1]
	}
	for _, p := range s.Points {
		partOf(p.T).Points = append(partOf(p.T).Points, p)
	}
	for _, h := range s.Histograms {
		partOf(h.T).Histograms = append(partOf(h.T).Histograms, h)
	}
	return parts
}

// differsFrom reports whether s has another value at the time of a point that was sent. A stale marker is no change, and
// may give way.
func (s *Samples) differsFrom(sent *model.Series) bool {
	histogramAt := func(t int64) (int, bool) {
		return slices.BinarySearchFunc(s.Histograms, t, func(h model.Histogram, t int64) int { return cmp.Compare(h.T, t) })
	}
	for _, p := range sent.Points {
		i, isFloat := slices.BinarySearch(s.T, p.T)
		_, isHistogram := histogramAt(p.T)
		if !value.IsStaleNaN(p.V) && (isHistogram || (isFloat && math.Float64bits(s.V[i]) != math.Float64bits(p.V))) {
			return true
		}
	}
	for _, h := range sent.Histograms {
		_, isFloat := slices.BinarySearch(s.T, h.T)
		i, isHistogram := histogramAt(h.T)
		if !model.IsStaleHistogram(h.Data) && (isFloat || (isHistogram && !bytes.Equal(s.Histograms[i].Data, h.Data))) {
			return true
		}
	}
	return false
}
