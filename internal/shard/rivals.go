package shard

import "context"

// A second writer's points lie in a half of their series, so that they are never added to the first writer's. But unlike
// the halves of a pair, the two may measure different things. Whichever a read chooses, it leaves out the other.

// HidesRivals reports whether the set reads a series as one with a second writer's half that has a point in the span.
func (set *Set) HidesRivals(ctx context.Context) (bool, error) {
	if set.pairs == nil || !set.pairs.hasRivals {
		return false, nil
	}
	f := *set.f
	f.series, f.sel.Latest, f.sel.Downsampled = set.pairs.halves[0].f.series, true, set.pairs.halves[0].f.sel.Downsampled
	halves := Set{store: set.store, f: &f}
	var buffer Samples
	for i, latest := range f.series {
		if !f.incarnations[latest].id.IsRival() || !f.hasLived(latest) {
			continue
		}
		if err := halves.Read(ctx, i, &buffer); err != nil || len(buffer.T)+len(buffer.Histograms) > 0 {
			return err == nil, err
		}
	}
	return false, nil
}

// IsOfAPair reports whether series i has a half that is no second writer's.
func (set *Set) IsOfAPair(i int) bool {
	for halves, from, to := set.Halves(i); from < to; from++ {
		if id := halves.ID(from); id.IsHalf() && !id.IsRival() {
			return true
		}
	}
	return false
}
