package shard

import (
	"context"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/model/regex"
)

// WouldDelete reports whether a deletion names any point of a batch. A series without labels is looked for in memory,
// since only there can Append find it.
func (sh *Shard) WouldDelete(ctx context.Context, d *Deletion, batch []model.Series) (bool, error) {
	stored := d.storedSelectors()
	selectors := regex.NewSelectors(stored)
	unlabelled := map[model.SeriesID]bool{}
	for _, s := range batch {
		switch {
		case !slices.ContainsFunc(s.Points, func(p model.Point) bool { return d.MinT <= p.T && p.T <= d.MaxT }) &&
			!slices.ContainsFunc(s.Histograms, func(h model.Histogram) bool { return d.MinT <= h.T && h.T <= d.MaxT }):
		case len(s.Labels) == 0:
			unlabelled[s.ID] = true
		default:
			if matched, err := selectors.Match(ctx, s.Labels.Get); matched || err != nil {
				return matched, err
			}
		}
	}
	if len(unlabelled) == 0 {
		return false, nil
	}
	for _, selector := range stored {
		if matched, err := sh.matchesAny(ctx, d.Tenant, selector, unlabelled); matched || err != nil {
			return matched, err
		}
	}
	return false, nil
}

// matchesAny reports whether a selector matches one of some series in memory. Unlike a query it also finds those that
// have no points left, since another write may bring them back.
func (sh *Shard) matchesAny(ctx context.Context, tenant string, selector []*labels.Matcher, ids map[model.SeriesID]bool) (matched bool, _ error) {
	f, err := sh.store.match(ctx, Selection{
		Tenant: tenant, Partitions: []model.Partition{sh.partition}, Matchers: selector, MinT: math.MinInt64, MaxT: math.MaxInt64,
	}, bounded, 0)
	if err != nil {
		return false, err
	}
	defer sh.store.release(f)
	if len(f.shards) == 0 {
		return false, nil
	}
	p := &f.shards[0]
	for docs := range slices.Chunk(f.docsOf(0), seriesPerLock) {
		f.refs = f.view.Refs(f.refs[:0], docs)
		p.reading(func() {
			for _, ref := range f.refs {
				matched = matched || (p.table.HasKey(ref.Slot, ref.Key) && ids[p.table.Get(ref.Slot).ID])
			}
		})
		if matched {
			break
		}
	}
	return matched, nil
}
