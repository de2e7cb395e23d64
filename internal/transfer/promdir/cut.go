package promdir

import (
	"cmp"
	"math"
	"slices"

	"github.com/oklog/ulid/v2"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/tsdb/chunks"
)

// A server cuts its oldest points from memory into a block, and they stay in its log for some hours more. Such a point must not
// be read from the log, since it may have been deleted in the block. But a block may also have been put into the folder, as by
// promtool, and then says nothing of the log. So a point of the log is passed over only if a block has it or may have lost it.

// noteCut moves lastCut to the end of a block, or of a block that it was made from. A server cuts at a multiple of its blocks'
// duration, whereas promtool ends a block a millisecond after its last point.
func (f *Folder) noteCut(m Meta) {
	const minute = 60_000
	if len(m.Compaction.Hints) > 0 {
		return
	}
	for _, part := range append(m.Compaction.Parents, Parent{MaxTime: m.MaxTime}) {
		if part.MaxTime%minute == 0 {
			f.lastCut = max(f.lastCut, part.MaxTime)
		}
	}
}

// covers reports whether a time is in the block's period. That begins on an even hour, and MinTime only with its first point.
func (b *Block) covers(t int64) bool {
	const period = 2 * 60 * 60_000
	return b.MinTime-b.MinTime%period <= t && t < b.MaxTime
}

// exists is false for the empty parent that Prometheus gives a new block of out-of-order points or of stale series.
func (p Parent) exists() bool { return p.ULID != ulid.ULID{}.String() }

// mayHaveRemoved reports whether a point from before lastCut may have gone with a block that has expired or been rewritten.
func (f *Folder) mayHaveRemoved(t int64) bool {
	covered := false
	for _, b := range f.Blocks {
		if b.covers(t) && slices.ContainsFunc(b.Compaction.Parents, Parent.exists) {
			return true
		}
		covered = covered || (b.covers(t) && len(b.Compaction.Hints) == 0)
	}
	return !covered
}

// dropPointsOfBlocks takes from the gathered series each point that a block has, even as a deleted one.
func (r *logReader) dropPointsOfBlocks() error {
	for _, b := range r.folder.Blocks {
		if r.uncut.Maxt < b.MinTime || b.MaxTime <= r.uncut.Mint {
			continue
		}
		chunksOf, err := r.chunksIn(b)
		if err != nil {
			return err
		}
		for s, metas := range chunksOf {
			if len(s.Floats)+len(s.Histograms) == 0 {
				continue
			}
			stored := promql.Series{Metric: s.Metric}
			if err := cmp.Or(r.ctx.Err(), b.readChunks(&stored, metas, Filter{MinT: r.uncut.Mint, MaxT: r.uncut.Maxt}, nil)); err != nil {
				return err
			}
			dropPointsAt(&s.Series, stored)
		}
	}
	r.uncut.Mint, r.uncut.Maxt = math.MaxInt64, math.MinInt64
	return nil
}

func dropPointsAt(s *promql.Series, stored promql.Series) {
	times := make([]int64, 0, len(stored.Floats)+len(stored.Histograms))
	for _, p := range stored.Floats {
		times = append(times, p.T)
	}
	for _, p := range stored.Histograms {
		times = append(times, p.T)
	}
	slices.Sort(times)
	isStored := func(t int64) bool {
		_, found := slices.BinarySearch(times, t)
		return found
	}
	s.Floats = slices.DeleteFunc(s.Floats, func(p promql.FPoint) bool { return isStored(p.T) })
	s.Histograms = slices.DeleteFunc(s.Histograms, func(p promql.HPoint) bool { return isStored(p.T) })
}

// chunksIn returns where a block has the chunks of the log's series.
func (r *logReader) chunksIn(b *Block) (map[*loggedSeries][]chunks.Meta, error) {
	if found, ok := r.chunks[b]; ok {
		return found, nil
	}
	found := map[*loggedSeries][]chunks.Meta{}
	r.chunks[b] = found
	return found, b.eachSeries(r.ctx, func(stored indexedSeries) error {
		if s := r.byLabels[string(stored.labels.Bytes(nil))]; s != nil {
			found[s] = slices.Clone(stored.chunks)
		}
		return nil
	})
}
