package shard

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/harborlight/tidemark/internal/blockstore"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/shard/block"
	"github.com/harborlight/tidemark/internal/shard/chunk"
	"github.com/harborlight/tidemark/internal/shard/chunkfile"
	"github.com/harborlight/tidemark/internal/shard/diskindex"
	"github.com/harborlight/tidemark/internal/shard/seriestable"
	"github.com/harborlight/tidemark/internal/shard/table"
)

// A damaged file of a partition's only replica cannot be repaired. Periods are sealed in order, so waiting for it
// would stop all sealing and purging for good. Sealing without it would make answers short in silence. So the
// period is sealed with one more block, which lists the series whose pages are damaged, and reads of those go on failing.

// unknownSeries stands, in a record of loss, for a tenant's series that only a damaged index file named. No real series has this key.
const unknownSeries seriestable.Key = 0

func isLossRecord(m *block.Meta) bool { return m.LossRecord }

// listFile adds a tenant's series in an index file to a list, and unknownSeries for any that a damaged page hides.
func (p *periodSource) listFile(ctx context.Context, t *tenant, f file, into *seriesList) error {
	err := into.addFrom(ctx, f.Table, t.number)
	if !errors.Is(err, table.ErrBadPage) || !p.store.cfg.MayRecordLoss(p.partition) {
		return err
	}
	for _, e := range f.Extents() {
		if e.Tenant == t.number {
			name := model.AppendLabel(nil, model.MetricName, "unknown")
			into.add(diskindex.Series{Key: unknownSeries, Labels: name, Lifetime: seriestable.Between(e.MinT, e.MaxT)})
		}
	}
	return nil
}

// loseUnknown is the read of unknownSeries. Only the deletion of their whole tenant is sure to cover them.
func (p *periodSource) loseUnknown(s *listedSeries, minT, maxT int64) {
	p.lost.Reset()
	if !slices.ContainsFunc(s.deleted.after(p.period-1), (*tombstone).isOfWholeTenant) {
		p.lost.AddFloat(minT, 0)
		p.lost.AddFloat(maxT, 0)
	}
}

// readFiles is readChunkFiles, but goes on past a page that fails its checksum if that may be recorded. Any other
// error may pass, and so stops the sealing.
func (p *periodSource) readFiles(into *chunk.Points, list []file, minT, maxT int64) error {
	r := &p.reader
	p.lost.Reset()
	for i := range list {
		f := &list[i]
		from := into.Len()
		err := r.readChunkFiles(into, list[i:i+1], minT, maxT)
		if !errors.Is(err, table.ErrBadPage) || !p.store.cfg.MayRecordLoss(p.partition) {
			if err != nil {
				return err
			}
			continue
		}
		r.deleted.erase(into, from, f.period-1)
		for _, e := range f.Extents() {
			first, last := max(minT, e.MinT), min(maxT, e.MaxT)
			deleted := slices.ContainsFunc(r.deleted.after(f.period-1), func(t *tombstone) bool { return t.MinT <= first && last <= t.MaxT })
			if e.Tenant == r.tenant && first <= last && !deleted {
				p.lost.AddFloat(first, 0)
				p.lost.AddFloat(last, 0)
			}
		}
	}
	return nil
}

// recordLoss follows a read of a series, and adds what that could not get to the record.
func (b *builder) recordLoss(t *tenant, s *listedSeries) error {
	period, sealing := b.from.(*periodSource)
	if !sealing || period.lost.Len() == 0 {
		return nil
	}
	// The record is not cut into windows, and no window has a length of zero.
	var noWindow block.Window
	if b.writers[noWindow] == nil {
		name := b.next.NewName()
		out, err := b.blocks.Create(name)
		if err != nil {
			return err
		}
		b.writers[noWindow] = block.NewLossWriter(out, b.retention)
		b.store.metrics.damage.Inc()
		b.store.cfg.Logger.Error("points on a damaged page of a partition's only replica are lost; answers that need them "+
			"stay incomplete until this block, which records the loss, is given up", "partition", b.partition, "block", name)
	}
	period.lost.Normalize()
	return b.writers[noWindow].Add(t.number, &s.Series, &period.lost)
}

// checkLoss fails if a record of loss says that a series lacks points in [minT, maxT].
func checkLoss(cursor *table.Cursor, record *table.Table, key chunkfile.Key, minT, maxT int64) error {
	var ends chunk.Points
	if err := chunkfile.Read(&ends, cursor, record, key[:], math.MinInt64, math.MaxInt64); err != nil {
		return err
	}
	if ends.Len() > 0 && ends.T[0] <= maxT && minT <= ends.T[ends.Len()-1] {
		return fmt.Errorf("%w: %s records that points were lost to damage", blockstore.ErrUnavailable, record.Name())
	}
	return nil
}

// checkUnknownLoss fails if a record of loss cannot say which of a tenant's series it concerns. Any search may then be short.
func checkUnknownLoss(record *table.Table, tenant uint32) error {
	return checkLoss(new(table.Cursor), record, chunkfile.KeyOf(tenant, unknownSeries), math.MinInt64, math.MaxInt64)
}
