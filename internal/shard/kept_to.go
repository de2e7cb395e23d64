package shard

import (
	"context"
	"math"
	"slices"

	"github.com/harborlight/tidemark/internal/model"
)

// EachKeptTo visits the labels of a tenant's running series that keep to a source, and have been written since From. It
// stops when visit returns false. The labels are good only during the call.
func (sh *Shard) EachKeptTo(ctx context.Context, of WrittenSeries, visit func(model.Labels) bool) error {
	f, err := sh.store.match(ctx, Selection{
		Tenant: of.Tenant, Partitions: []model.Partition{sh.partition}, MinT: math.MinInt64, MaxT: math.MaxInt64,
	}, bounded, 0)
	if err != nil {
		return err
	}
	defer sh.store.release(f)
	if len(f.shards) == 0 {
		return nil
	}
	var labels model.Labels
	var kept []int
	for docs := range slices.Chunk(f.docsOf(0), seriesPerLock) {
		f.refs, kept = f.view.Refs(f.refs[:0], docs), kept[:0]
		sh.reading(func() {
			for i, ref := range f.refs {
				if !sh.table.HasKey(ref.Slot, ref.Key) {
					continue
				}
				rec := sh.table.Get(ref.Slot)
				keepsToIt := rec.Running() && model.SameSource(rec.Via, of.Via) && !rec.Roams()
				if !rec.Forgotten() && keepsToIt && rec.At >= seconds(of.From) {
					kept = append(kept, i)
				}
			}
		})
		for _, i := range kept {
			if labels = f.view.Labels(labels[:0], docs[i]); !visit(labels) {
				return nil
			}
		}
		if err := ctx.Err(); err != nil {
			return err
		}
	}
	return nil
}
