package shard

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/value"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/model/tally"
	"github.com/harborlight/tidemark/internal/shard/chunk"
)

// Of two values for one series and timestamp the first stays, and the sender of the second must be told. Append cannot
// compare them, since it must not wait for the disk. But nearly every point is newer than all that its series has, and
// so meets none. Append names the series for which it cannot be sure of that, and the leader reads just those back.

// mayOverlap reports whether a point of s may have the time of another, given a time that none of its earlier points is after.
func mayOverlap(s *model.Series, newest int64) bool {
	if len(s.Points) > 0 && len(s.Histograms) > 0 {
		return true
	}
	for _, p := range s.Points {
		if p.T <= newest {
			return true
		}
		newest = p.T
	}
	for _, h := range s.Histograms {
		if h.T <= newest {
			return true
		}
		newest = h.T
	}
	return false
}

// Conflicts describes the points of a batch that do not count, because another value was stored for their time before.
type Conflicts struct {
	// Series are the rising positions of those that have such points.
	Series []int
	// T is the time of one such point in the first of those series.
	T                  int64
	Points, Histograms int
	// Repeats are the rising positions of the series with a delta that has come before, and so counts once.
	Repeats []int
	// Replacements has, by position, a chunk.Replacement for each of the points that has lost only to a stale marker.
	Replacements map[int][]model.Histogram
}

func (c *Conflicts) note(position int, t int64, isNumber bool) {
	if i, known := slices.BinarySearch(c.Series, position); !known {
		c.Series = slices.Insert(c.Series, i, position)
		if i == 0 {
			c.T = t
		}
	}
	if isNumber {
		c.Points++
	} else {
		c.Histograms++
	}
}

func (c *Conflicts) noteReplacement(position int, t int64, sent sample) {
	if c.Replacements == nil {
		c.Replacements = map[int][]model.Histogram{}
	}
	c.Replacements[position] = append(c.Replacements[position], model.Histogram{T: t, Data: chunk.Replacement(sent.v, sent.h)})
}

// ReadBack compares some series of an appended batch, given by their positions, with what the shard has for them.
//
// It reads every block that may have an earlier value, from the bucket if need be, and fails if it cannot. Without one
// of them it would acknowledge a value that no query returns, or take a refused value for the first.
func (sh *Shard) ReadBack(
	ctx context.Context, tenant string, batch []model.Series, positions []int,
) (Conflicts, error) {
	return sh.compare(ctx, tenant, batch, positions, comparison{})
}

// DropSecondValues is ReadBack for a batch that is yet to be appended. It takes the points that would not count out of the
// batch, and describes them. A point that would lose only to a stale marker stays, for ReadBack to replace that.
func (sh *Shard) DropSecondValues(ctx context.Context, tenant string, batch []model.Series, positions []int) (Conflicts, error) {
	type loser struct {
		position int
		t        int64
		v        uint64
		h        string
	}
	var found Conflicts
	losers := map[loser]bool{}
	_, err := sh.compare(ctx, tenant, batch, positions, comparison{isPending: true, observe: func(position int, t int64, sent sample, s standing) {
		if s == loses {
			losers[loser{position, t, math.Float64bits(sent.v), string(sent.h)}] = true
			found.note(position, t, sent.isNumber())
		}
	}})
	if err != nil {
		return Conflicts{}, err
	}
	for _, i := range found.Series {
		s := &batch[i]
		s.Points = slices.DeleteFunc(slices.Clone(s.Points), func(p model.Point) bool { return losers[loser{i, p.T, math.Float64bits(p.V), ""}] })
		s.Histograms = slices.DeleteFunc(slices.Clone(s.Histograms), func(h model.Histogram) bool { return losers[loser{i, h.T, 0, string(h.Data)}] })
	}
	return found, nil
}

// ReadSpans returns, by position, what the shard has for some series of a batch, from the first of their times to the last.
// A histogram is given by its count.
func (sh *Shard) ReadSpans(ctx context.Context, tenant string, batch []model.Series, positions []int) (map[int][]model.Point, error) {
	spans := map[int][]model.Point{}
	_, err := sh.compare(ctx, tenant, batch, positions, comparison{observeRead: func(position int, stored *chunk.Points) {
		for _, t := range stored.T {
			s, _ := sampleAt(stored, t)
			if s = s.unwrapped(); s.h != nil {
				s.v = model.HistogramCount(s.h)
			}
			spans[position] = append(spans[position], model.Point{T: t, V: s.v})
		}
	}})
	return spans, err
}

// compare takes a comparison that has only its options.
func (sh *Shard) compare(ctx context.Context, tenant string, batch []model.Series, positions []int, c comparison) (Conflicts, error) {
	var found Conflicts
	c.found = &found
	for _, deltas := range []bool{false, true} {
		search := idSearch{tenant: tenant, deltas: deltas, minT: math.MaxInt64, maxT: math.MinInt64}
		for _, i := range positions {
			if batch[i].ID.IsDelta() == deltas {
				search.add(&batch[i], i)
			}
		}
		if err := sh.readBack(ctx, &search, batch, c); err != nil {
			return Conflicts{}, err
		}
	}
	slices.Sort(found.Repeats)
	found.Repeats = slices.Compact(found.Repeats)
	return found, nil
}

func (sh *Shard) readBack(ctx context.Context, search *idSearch, batch []model.Series, c comparison) error {
	if len(search.positions) == 0 {
		return nil
	}
	f, err := sh.findByID(ctx, search)
	if err != nil {
		return err
	}
	c.set, c.reader, c.sums = &Set{store: sh.store, f: f}, sh.store.readers.Get().(*reader), map[int64]sample{}
	defer c.set.Close()
	defer sh.store.putReader(c.reader)
	defer func() { c.reader.points = chunk.Points{} }()
	for n := range c.set.Len() {
		if i, ok := search.positions[c.set.ID(n)]; ok {
			if err := c.compare(ctx, n, i, &batch[i]); err != nil {
				return err
			}
		}
	}
	return nil
}

// A comparison reads the series of a set, and notes where they differ from a batch.
type comparison struct {
	// isPending says that the batch is not in the shard, and is to be compared as if it had just been appended.
	isPending bool
	// observe, if set, is told of each point for whose time the shard has one.
	observe func(position int, t int64, sent sample, s standing)
	// observeRead, if set, is given all that is read.
	observeRead func(position int, stored *chunk.Points)

	set    *Set
	reader *reader
	found  *Conflicts
	// sums has, by time, the sums of the tallies that were last read.
	sums map[int64]sample
}

// A standing says what becomes of a sent point.
type standing byte

const (
	stands standing = iota
	loses
	losesToMarker
)

// compare takes series n of the set, and what was sent at a position of the batch. A dense series is read in parts,
// since no query accounts for this memory.
func (c *comparison) compare(ctx context.Context, n, position int, sent *model.Series) error {
	minT, maxT := bounds(sent)
	if minT > maxT {
		return nil
	}
	stored, err := c.read(ctx, n, sent, minT, maxT)
	if errors.Is(err, errSliceTooLarge) {
		parts := divideAt(sent, minT+(maxT-minT)/2)
		if err := c.compare(ctx, n, position, &parts[0]); err != nil {
			return err
		}
		return c.compare(ctx, n, position, &parts[1])
	}
	if err != nil {
		return err
	}
	if c.observeRead != nil {
		c.observeRead(position, stored)
	}
	for _, p := range sent.Points {
		if err := c.comparePoint(ctx, stored, position, p.T, sample{v: p.V}); err != nil {
			return err
		}
	}
	for _, h := range sent.Histograms {
		if err := c.comparePoint(ctx, stored, position, h.T, sample{h: h.Data}); err != nil {
			return err
		}
	}
	return nil
}

// comparePoint asks the context each time, since its cost is that of the stored point, however small the sent one is.
func (c *comparison) comparePoint(ctx context.Context, stored *chunk.Points, position int, t int64, sent sample) (err error) {
	first, ok := sampleAt(stored, t)
	first = first.unwrapped()
	counts, repeated := true, false
	switch {
	case chunk.IsReplacement(sent.h): // Its batch has the point itself too.
	case !ok: // The point has been deleted since, or has expired.
	case tally.Is(first.h) && tally.Is(sent.h):
		counts, repeated = tally.Find(sent.h, first.h)
	default:
		if first.isNumber() == sent.isNumber() {
			first, err = c.sumOnce(ctx, t, first)
		}
		if err == nil {
			counts, err = first.standsFor(ctx, sent)
		}
	}
	outcome := stands
	if !counts {
		outcome = loses
		c.found.note(position, t, sent.isNumber())
		if first.isStale() && !tally.Is(first.h) && !tally.Is(sent.h) {
			outcome = losesToMarker
			c.found.noteReplacement(position, t, sent)
		}
	} else if repeated {
		c.found.Repeats = append(c.found.Repeats, position)
	}
	if ok && c.observe != nil {
		c.observe(position, t, sent, outcome)
	}
	return cmp.Or(err, ctx.Err())
}

// sumOnce adds up the stored point of a time, however many points have been sent for it.
func (c *comparison) sumOnce(ctx context.Context, t int64, stored sample) (sum sample, err error) {
	if !tally.Is(stored.h) {
		return stored, nil
	}
	sum, known := c.sums[t]
	if !known {
		sum, err = stored.summed(ctx)
		c.sums[t] = sum
	}
	return sum, err
}

// read returns the points of series n in a span. Unlike a query, it leaves tallies as they are.
func (c *comparison) read(ctx context.Context, n int, sent *model.Series, minT, maxT int64) (*chunk.Points, error) {
	r, f := c.reader, c.set.f
	f.sel.MaxT, r.maxT = maxT, maxT
	minT = max(minT, f.shards[0].minT)
	r.deleted, r.meter = nil, chunk.Meter{}
	if minT < maxT {
		r.meter.Room = limitSlice
	}
	r.points.Reset()
	clear(c.sums)
	r.points.Meter = &r.meter
	r.downsampled.begin(&f.sel, minT, true)
	if err := cmp.Or(ctx.Err(), r.findTombstones(ctx, c.set, n)); err != nil {
		return nil, err
	}
	if err := r.readSeries(ctx, f, c.set.latest(n), minT); err != nil {
		return nil, err
	}
	if c.isPending {
		for _, p := range sent.Points {
			r.points.AddFloat(p.T, p.V)
		}
		for _, h := range sent.Histograms {
			r.points.AddHistogram(h.T, h.Data)
		}
	}
	r.points.EraseOutside(0, minT, maxT)
	return &r.points, r.points.NormalizeUnlessStopped(ctx)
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

// A sample is a point's value: a histogram or a tally if h is not nil, and otherwise the number v.
type sample struct {
	v float64
	h []byte
}

func sampleAt(p *chunk.Points, t int64) (s sample, found bool) {
	i, found := slices.BinarySearch(p.T, t)
	if found {
		s.v = p.V[i]
	}
	if found && len(p.H) > 0 {
		s.h = p.H[i]
	}
	return s, found
}

func (s sample) unwrapped() sample {
	s.v, s.h = chunk.Unwrap(s.v, s.h)
	return s
}

func (s sample) isNumber() bool { return s.h == nil || tally.IsNumber(s.h) }

func (s sample) isStale() bool {
	switch {
	case s.h == nil:
		return value.IsStaleNaN(s.v)
	case tally.Is(s.h):
		return tally.IsStale(s.h)
	}
	return model.IsStaleHistogram(s.h)
}

// summed returns what a query would see of s. It fails only if the context ends: a tally that cannot be added up stays as it is.
func (s sample) summed(ctx context.Context) (sample, error) {
	if !tally.Is(s.h) {
		return s, nil
	}
	v, h, err := tally.Sum(ctx, s.h)
	if err != nil {
		return s, ctx.Err()
	}
	return sample{v, h}, nil
}

// standsFor reports whether nothing is lost if s is kept in the place of another. A stale marker is no value, and may
// give way: Prometheus sends one beside a point when a series passes from one target or rule to another.
func (s sample) standsFor(ctx context.Context, sent sample) (bool, error) {
	if sent.isStale() || s.isNumber() != sent.isNumber() {
		return sent.isStale(), nil
	}
	s, err := s.summed(ctx)
	if err != nil {
		return false, err
	}
	if sent, err = sent.summed(ctx); err != nil {
		return false, err
	}
	if sent.h != nil {
		return sameHistogram(s.h, sent.h), nil
	}
	return sameNumber(s.v, sent.v), nil
}

// sameNumber takes every NaN but a stale marker for the same, since languages differ in its bits.
func sameNumber(stored, sent float64) bool {
	return stored == sent || (math.IsNaN(stored) && math.IsNaN(sent) && !value.IsStaleNaN(stored))
}

// sameHistogram passes over empty buckets and the hint of a reset. Prometheus's blocks have others than it sent.
func sameHistogram(stored, sent []byte) bool {
	if bytes.Equal(stored, sent) {
		return true
	}
	if math.Float64bits(model.HistogramCount(stored)) != math.Float64bits(model.HistogramCount(sent)) {
		return false
	}
	var a, b histogram.FloatHistogram
	err := cmp.Or(model.DecodeHistogram(stored, &a), model.DecodeHistogram(sent, &b))
	return err == nil && model.CompactHistogram(&a, 0).Equals(model.CompactHistogram(&b, 0))
}
