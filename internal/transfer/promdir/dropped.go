package promdir

import (
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunks"
)

// DropExternalLabel keeps a label of the blocks' meta.json off their series. See CheckDropped.
func (f *Folder) DropExternalLabel(name string) {
	for _, b := range f.Blocks {
		b.dropped = labels.NewBuilder(b.dropped).Set(name, b.Thanos.Labels[name]).Labels()
		delete(b.Thanos.Labels, name)
	}
}

// A placedSeries is one series of one block, with the times of its first and last points.
type placedSeries struct {
	block      *Block
	ref        storage.SeriesRef
	minT, maxT int64
}

// CheckDropped returns an error if the dropped labels are all that tells two series of one time apart. Copies of a series
// may become one, as those do that Thanos Receive has replicated.
func (f *Folder) CheckDropped(ctx context.Context, matches func(labels.Labels) bool) error {
	if !slices.ContainsFunc(f.Blocks, func(b *Block) bool { return !labels.Equal(b.dropped, f.Blocks[0].dropped) }) {
		return nil
	}
	// The blocks are in the order of their beginnings, so the series of those that have ended meet no later one.
	open := map[uint64][]placedSeries{}
	for _, b := range f.Blocks {
		external := b.Thanos.externalLabels()
		err := b.eachSeries(ctx, func(s indexedSeries) error {
			named := AddLabels(s.labels, external, f.ExportLabels)
			if !matches(named) || len(s.chunks) == 0 {
				return nil
			}
			this := placedSeries{b, s.ref, s.chunks[0].MinTime, s.chunks[len(s.chunks)-1].MaxTime}
			others := slices.DeleteFunc(open[named.Hash()], func(other placedSeries) bool { return other.maxT < b.MinTime })
			open[named.Hash()] = append(others, this)
			for _, other := range others {
				if err := this.checkIsCopyOf(other); err != nil {
					return fmt.Errorf("%v: %w", named, err)
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// checkIsCopyOf compares the time that two series share. Copies may each lack points, but have some in common, and agree on those.
func (s placedSeries) checkIsCopyOf(other placedSeries) error {
	shared := Filter{MinT: max(s.minT, other.minT), MaxT: min(s.maxT, other.maxT)}
	if shared.MaxT < shared.MinT || labels.Equal(s.block.dropped, other.block.dropped) {
		return nil
	}
	own, err := s.values(shared)
	if err != nil {
		return err
	}
	others, err := other.values(shared)
	if err != nil || len(own) == 0 || len(others) == 0 {
		return err
	}
	agree, differ := false, false
	for t, v := range own {
		if w, both := others[t]; both {
			agree, differ = true, differ || v != w
		}
	}
	if agree && !differ {
		return nil
	}
	return fmt.Errorf("blocks %s and %s have two series of these labels, which only %v and %v tell apart; "+
		"keep that label, or put each source's blocks in a folder of its own", other.block.ULID, s.block.ULID, other.block.dropped, s.block.dropped)
}

// values returns the bits of the series' values, or of its histograms' sums, by their times.
func (s placedSeries) values(during Filter) (map[int64]uint64, error) {
	var metas []chunks.Meta
	var points promql.Series
	if err := s.block.index.Series(s.ref, new(labels.ScratchBuilder), &metas); err != nil {
		return nil, err
	}
	deleted, err := s.block.deleted.Get(s.ref)
	if err == nil {
		err = s.block.readChunks(&points, metas, during, deleted)
	}
	values := map[int64]uint64{}
	for _, p := range points.Floats {
		values[p.T] = math.Float64bits(p.F)
	}
	for _, p := range points.Histograms {
		values[p.T] = math.Float64bits(p.H.Sum)
	}
	return values, err
}
