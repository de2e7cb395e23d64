package promdir

import (
	"cmp"
	"context"
	"encoding/json"
	"log/slog"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"

	"github.com/oklog/ulid/v2"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunks"
	"github.com/prometheus/prometheus/tsdb/fileutil"
	"github.com/prometheus/prometheus/tsdb/index"
	"github.com/prometheus/prometheus/tsdb/tombstones"

	"github.com/harborlight/tidemark/internal/model/promchunks"
)

// A blockWriter writes chunks as they come, and keeps what the index needs until the end.
type blockWriter struct {
	meta    Meta
	chunks  *chunks.Writer
	series  []indexEntry
	symbols map[string]struct{}
}

type indexEntry struct {
	labels labels.Labels
	chunks []chunks.Meta
}

// WriteBlock adds a block to a folder, unless read yields no point, and returns how many it has. The block appears whole
// or not at all. The series must be in order, but one may come several times in a row with ever later points.
func WriteBlock(ctx context.Context, folder string, read func(yield func(*promql.Series) error) error) (points int64, err error) {
	w := &blockWriter{meta: Meta{ULID: ulid.Make().String(), MinTime: math.MaxInt64, MaxTime: math.MinInt64, Version: 1}, symbols: map[string]struct{}{}}
	// Prometheus passes over a folder with this suffix, and deletes it.
	dir := filepath.Join(folder, w.meta.ULID+".tmp-for-creation")
	defer os.RemoveAll(dir)
	w.chunks, err = chunks.NewWriter(filepath.Join(dir, "chunks"))
	if err != nil {
		return 0, err
	}
	if err := cmp.Or(read(w.add), w.chunks.Close()); err != nil || len(w.series) == 0 {
		return 0, err
	}
	_, err = tombstones.WriteFile(slog.New(slog.DiscardHandler), dir, tombstones.NewMemTombstones())
	if err := cmp.Or(err, w.writeIndex(ctx, filepath.Join(dir, "index")), w.writeMeta(filepath.Join(dir, "meta.json"))); err != nil {
		return 0, err
	}
	return w.meta.Stats.NumSamples, fileutil.Rename(dir, filepath.Join(folder, w.meta.ULID))
}

func (w *blockWriter) add(s *promql.Series) error {
	var metas []chunks.Meta
	err := promchunks.Encode(promql.NewStorageSeries(*s).Iterator(nil), func(m chunks.Meta) error {
		metas = append(metas, m)
		return nil
	})
	if err != nil || len(metas) == 0 {
		return err
	}
	if err := w.chunks.WriteChunks(metas...); err != nil {
		return err
	}
	for i := range metas {
		metas[i].Chunk = nil
	}
	if len(w.series) == 0 || !labels.Equal(w.series[len(w.series)-1].labels, s.Metric) {
		w.series = append(w.series, indexEntry{labels: s.Metric})
		s.Metric.Range(func(l labels.Label) {
			w.symbols[l.Name] = struct{}{}
			w.symbols[l.Value] = struct{}{}
		})
	}
	entry := &w.series[len(w.series)-1]
	entry.chunks = append(entry.chunks, metas...)
	w.meta.MinTime = min(w.meta.MinTime, metas[0].MinTime)
	w.meta.MaxTime = max(w.meta.MaxTime, metas[len(metas)-1].MaxTime+1)
	w.meta.Stats.NumSamples += int64(len(s.Floats) + len(s.Histograms))
	w.meta.Stats.NumChunks += len(metas)
	return nil
}

func (w *blockWriter) writeIndex(ctx context.Context, path string) (err error) {
	out, err := index.NewWriter(ctx, path)
	if err != nil {
		return err
	}
	defer func() { err = cmp.Or(err, out.Close()) }()
	for _, symbol := range slices.Sorted(maps.Keys(w.symbols)) {
		if err := out.AddSymbol(symbol); err != nil {
			return err
		}
	}
	for i, s := range w.series {
		if err := out.AddSeries(storage.SeriesRef(i), s.labels, s.chunks...); err != nil {
			return err
		}
	}
	return nil
}

func (w *blockWriter) writeMeta(path string) error {
	w.meta.Stats.NumSeries = len(w.series)
	w.meta.Compaction.Level = 1
	w.meta.Compaction.Sources = []string{w.meta.ULID}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return cmp.Or(json.NewEncoder(file).Encode(w.meta), file.Sync(), file.Close())
}
