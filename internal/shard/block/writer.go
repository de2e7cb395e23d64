package block

import (
	"context"
	"math"
	"time"

	"github.com/harborlight/tidemark/internal/blockstore"
	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/shard/chunk"
	"github.com/harborlight/tidemark/internal/shard/chunkfile"
	"github.com/harborlight/tidemark/internal/shard/diskindex"
	"github.com/harborlight/tidemark/internal/shard/downsample"
	"github.com/harborlight/tidemark/internal/shard/seriestable"
	"github.com/harborlight/tidemark/internal/shard/table"
)

// A Writer builds one block, a tenant at a time in order of number. It must end with Finish or Abort.
type Writer struct {
	out    *blockstore.Writer
	table  *table.Writer
	chunks *chunkfile.Writer
	meta   Meta
	// sealedSerial is the highest serial number that was sealed before this block.
	sealedSerial uint64

	// These describe the tenant that is being written.
	start  int64
	points uint64
	series []indexEntry
	// rows are its downsampled rows, which must wait until its index has been written.
	rows    []byte
	encoder downsample.Encoder
}

type indexEntry struct {
	series   *diskindex.Series
	lifetime seriestable.Lifetime
	// Its downsampled rows are Writer.rows[rowsFrom:rowsTo]. A series has them for all its points in the block, or for none.
	rowsFrom, rowsTo int
	rawOnly          bool
}

// maxDownsampledBytes bounds a Writer's memory. A tenant's further series are left without downsampled rows.
const maxDownsampledBytes = 64 << 20

// DownsampledKey returns the place of a series' downsampled rows.
func DownsampledKey(raw chunkfile.Key) chunkfile.Key {
	const kindAt = 4
	raw[kindAt] = table.DownsampledRow
	return raw
}

// NewWriter begins a block for the tenants of one retention. Series with serial numbers above sealedSerial count as new.
// A compact block stores a target's times and labels once.
func NewWriter(out *blockstore.Writer, retention time.Duration, sealedSerial uint64, downsampled, compact bool) *Writer {
	t := table.NewWriter(out, chunkfile.Format())
	if compact {
		t.MarkCompact()
	}
	return &Writer{
		out: out, table: t, chunks: chunkfile.NewWriter(t), sealedSerial: sealedSerial,
		meta: Meta{MinT: math.MaxInt64, MaxT: math.MinInt64, Retention: retention, Downsampled: downsampled},
	}
}

// NewLossWriter begins a block that is a Meta.LossRecord.
func NewLossWriter(out *blockstore.Writer, retention time.Duration) *Writer {
	w := NewWriter(out, retention, math.MaxUint64, false, false)
	w.meta.LossRecord = true
	return w
}

// Add writes a series' points, which are normalized and not empty. A tenant's series
// come in order of key, and one may come in several parts in order of time. The Writer keeps s until EndTenant.
func (w *Writer) Add(tenant uint32, s *diskindex.Series, points *chunk.Points) error {
	key := chunkfile.KeyOf(tenant, s.Key)
	w.chunks.Add(key[:], points)
	minT, maxT := points.T[0], points.T[points.Len()-1]
	w.meta.MinT = min(w.meta.MinT, minT)
	w.meta.MaxT = max(w.meta.MaxT, maxT)
	w.points += uint64(points.Len())
	if n := len(w.series); n == 0 || w.series[n-1].series != s {
		w.series = append(w.series, indexEntry{series: s, lifetime: seriestable.EmptyLifetime(), rowsFrom: len(w.rows), rawOnly: !w.meta.Downsampled})
	}
	entry := &w.series[len(w.series)-1]
	entry.lifetime = entry.lifetime.Union(seriestable.Between(minT, maxT))
	if !entry.rawOnly {
		var ok bool
		w.rows, ok = w.encoder.AppendRows(w.rows, points)
		entry.rawOnly = !ok || len(w.rows) > maxDownsampledBytes
	}
	if entry.rawOnly {
		w.rows = w.rows[:entry.rowsFrom]
	}
	entry.rowsTo = len(w.rows)
	return w.table.Err()
}

// LabelsOf returns the labels of a series, which need be valid only until the next call.
type LabelsOf func(seriestable.Key) (model.Labels, error)

// EndTenant writes the index of the series that have been added since it was last called, if there are any.
// It asks for their labels only now, so that those of millions of series need not be in memory together.
func (w *Writer) EndTenant(ctx context.Context, tenant uint32, name string, labelsOf LabelsOf, scratch diskindex.Scratch) error {
	if len(w.series) == 0 {
		return nil
	}
	index := diskindex.NewSpillingWriter(w.table, scratch)
	defer index.Close()
	if err := w.writeIndex(ctx, tenant, labelsOf, index); err != nil {
		return err
	}
	w.table.Add(append(table.AppendTenant(nil, tenant), table.TenantNameRow), []byte(name))
	w.table.SetFormat(chunkfile.Format())
	for _, e := range w.series {
		key := DownsampledKey(chunkfile.KeyOf(tenant, e.series.Key))
		for rows := codec.NewReader(w.rows[e.rowsFrom:e.rowsTo]); rows.Len() > 0; {
			w.table.Add(key[:], rows.Bytes())
		}
	}
	w.chunks.EndTenant()
	w.table.SetFormat(diskindex.Format())
	index.AddTargets()
	w.table.SetFormat(chunkfile.Format()) // This ends the tenant's last page, so that it counts in its share.

	w.meta.Tenants = append(w.meta.Tenants, Share{Tenant: tenant, Bytes: w.table.Offset() - w.start, Points: w.points})
	w.start = w.table.Offset()
	w.points = 0
	w.series = nil
	w.rows = w.rows[:0]
	return nil
}

func (w *Writer) writeIndex(ctx context.Context, tenant uint32, labelsOf LabelsOf, index *diskindex.SpillingWriter) (err error) {
	w.table.SetFormat(diskindex.Format())
	for _, e := range w.series {
		s := *e.series
		s.Lifetime = e.lifetime
		s.Labels, err = labelsOf(s.Key)
		if err != nil {
			return err
		}
		if err := index.Add(ctx, tenant, s); err != nil {
			return err
		}
		if s.Key.Serial() > w.sealedSerial {
			w.meta.NewSeries++
		}
	}
	return index.Flush(ctx)
}

// Finish completes the block. The caller must release it.
func (w *Writer) Finish() (*Meta, *blockstore.Block, error) {
	sum, err := w.table.End()
	if err != nil {
		w.out.Abort()
		return nil, nil, err
	}
	b, err := w.out.Finish()
	if err != nil {
		return nil, nil, err
	}
	meta := w.meta
	meta.Ref = b.Ref
	meta.FooterChecksum = sum
	return &meta, b, nil
}

// Abort deletes what has been written.
func (w *Writer) Abort() { w.out.Abort() }
