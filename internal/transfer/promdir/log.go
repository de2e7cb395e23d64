package promdir

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/tsdb/chunks"
	"github.com/prometheus/prometheus/tsdb/record"
	"github.com/prometheus/prometheus/tsdb/tombstones"
)

// The log has each scrape's points together. They are gathered by series up to about this size, so that a series'
// labels need not be repeated for every point.
const (
	gatheredBytes  = 128 << 20
	floatBytes     = 32
	histogramBytes = 1024
)

// openLogs opens the newest checkpoint and the segments after it, and then those of the out-of-order points.
func (f *Folder) openLogs(dir string) (err error) {
	wal := filepath.Join(dir, "wal")
	checkpoints, err := numbered(wal, "checkpoint.")
	if err != nil {
		return err
	}
	after := -1
	if len(checkpoints) > 0 {
		newest := checkpoints[len(checkpoints)-1]
		after = newest.number
		f.log, err = f.openSegments(newest.path, -1)
	}
	segments, segmentsErr := f.openSegments(wal, after)
	f.log = append(f.log, segments...)
	var outOfOrderErr error
	f.outOfOrderLog, outOfOrderErr = f.openSegments(filepath.Join(dir, "wbl"), -1)
	return cmp.Or(err, segmentsErr, outOfOrderErr)
}

// openSegments opens those whose numbers are above one, which is -1 for all.
func (f *Folder) openSegments(dir string, after int) (files []*os.File, _ error) {
	segments, err := numbered(dir, "")
	if err != nil {
		return nil, err
	}
	for _, s := range segments {
		if s.number <= after {
			continue
		}
		if after >= 0 && s.number != after+1 {
			return nil, fmt.Errorf("%s lacks segment %d; if Prometheus has just made a checkpoint, try again", dir, after+1)
		}
		file, err := os.Open(s.path)
		if err != nil {
			return nil, err
		}
		f.open = append(f.open, file)
		files = append(files, file)
		after = s.number
	}
	return files, nil
}

type numberedEntry struct {
	path   string
	number int
}

// numbered lists, in order, the entries of a folder whose names are a prefix and a number. The folder need not exist.
func numbered(dir, prefix string) (found []numberedEntry, _ error) {
	entries, err := os.ReadDir(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, entry := range entries {
		digits, ok := strings.CutPrefix(entry.Name(), prefix)
		if number, err := strconv.Atoi(digits); ok && err == nil {
			found = append(found, numberedEntry{filepath.Join(dir, entry.Name()), number})
		}
	}
	slices.SortFunc(found, func(a, b numberedEntry) int { return cmp.Compare(a.number, b.number) })
	return found, nil
}

// HasLog reports whether there is a write-ahead log. A snapshot has none.
func (f *Folder) HasLog() bool { return len(f.log) > 0 }

type logReader struct {
	ctx     context.Context
	filter  Filter
	yield   func(*promql.Series) error
	decoder record.Decoder
	// series has those that match, with the points that have been gathered of them.
	series   map[chunks.HeadSeriesRef]*promql.Series
	deleted  map[chunks.HeadSeriesRef]tombstones.Intervals
	gathered int
	samples  []record.RefSample
}

// ReadLog yields the points that pass a filter and are in no block yet. A series may come several times.
func (f *Folder) ReadLog(ctx context.Context, filter Filter, yield func(*promql.Series) error) error {
	r := &logReader{
		ctx: ctx, filter: filter, yield: yield, decoder: record.NewDecoder(labels.NewSymbolTable(), slog.New(slog.DiscardHandler)),
		series: map[chunks.HeadSeriesRef]*promql.Series{}, deleted: map[chunks.HeadSeriesRef]tombstones.Intervals{},
	}
	// A deletion comes after the points that it deletes, so the log is read twice.
	if err := eachRecord(f.log, r.noteDeletions); err != nil {
		return err
	}
	r.filter.MinT = max(filter.MinT, f.logFrom)
	if err := eachRecord(f.log, r.gather); err != nil {
		return err
	}
	r.filter.MinT = filter.MinT
	if err := eachRecord(f.outOfOrderLog, r.gather); err != nil {
		return err
	}
	return r.flush()
}

func (r *logReader) noteDeletions(data []byte) error {
	if r.decoder.Type(data) != record.Tombstones {
		return r.ctx.Err()
	}
	stones, err := r.decoder.Tombstones(data, nil)
	for _, s := range stones {
		ref := chunks.HeadSeriesRef(s.Ref)
		r.deleted[ref] = append(r.deleted[ref], s.Intervals...)
	}
	return err
}

func (r *logReader) gather(data []byte) (err error) {
	switch r.decoder.Type(data) {
	case record.Series:
		err = r.noteSeries(data)
	case record.Samples, record.SamplesV2:
		err = r.gatherFloats(data)
	case record.HistogramSamples, record.CustomBucketsHistogramSamples, record.HistogramSamplesV2:
		var all []record.RefHistogramSample
		all, err = r.decoder.HistogramSamples(data, nil)
		for _, s := range all {
			r.gatherHistogram(s.Ref, promql.HPoint{T: s.T, H: s.H.ToFloat(nil)})
		}
	case record.FloatHistogramSamples, record.CustomBucketsFloatHistogramSamples, record.FloatHistogramSamplesV2:
		var all []record.RefFloatHistogramSample
		all, err = r.decoder.FloatHistogramSamples(data, nil)
		for _, s := range all {
			r.gatherHistogram(s.Ref, promql.HPoint{T: s.T, H: s.FH})
		}
	case record.Unknown:
		if len(data) > 0 {
			err = fmt.Errorf("the log has a record of type %d, which this release does not know; import by remote read instead", data[0])
		}
	}
	if err == nil && r.gathered > gatheredBytes {
		err = r.flush()
	}
	return cmp.Or(err, r.ctx.Err())
}

func (r *logReader) noteSeries(data []byte) error {
	all, err := r.decoder.Series(data, nil)
	for _, s := range all {
		if r.series[s.Ref] == nil && r.filter.Matches(s.Labels) {
			r.series[s.Ref] = &promql.Series{Metric: s.Labels}
		}
	}
	return err
}

func (r *logReader) gatherFloats(data []byte) (err error) {
	r.samples, err = r.decoder.Samples(data, r.samples[:0])
	for _, p := range r.samples {
		if s := r.series[p.Ref]; s != nil && r.filter.keeps(p.T, r.deleted[p.Ref]) {
			s.Floats = append(s.Floats, promql.FPoint{T: p.T, F: p.V})
			r.gathered += floatBytes
		}
	}
	return err
}

func (r *logReader) gatherHistogram(ref chunks.HeadSeriesRef, p promql.HPoint) {
	if s := r.series[ref]; s != nil && r.filter.keeps(p.T, r.deleted[ref]) {
		s.Histograms = append(s.Histograms, p)
		r.gathered += histogramBytes
	}
}

func (r *logReader) flush() error {
	for _, s := range r.series {
		if len(s.Floats)+len(s.Histograms) == 0 {
			continue
		}
		if err := r.yield(s); err != nil {
			return err
		}
		*s = promql.Series{Metric: s.Metric}
	}
	r.gathered = 0
	return nil
}
