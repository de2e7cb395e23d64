package plan

import (
	"cmp"
	"context"
	"math"
	"slices"
	"strconv"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser/posrange"
	"github.com/prometheus/prometheus/util/annotations"
	"github.com/zeebo/xxh3"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/model/ctxsort"
	"github.com/harborlight/tidemark/internal/query/kernel"
)

// bucketQuantile is histogram_quantile of classic buckets. Their rows stay encoded until a core takes their histogram.
type bucketQuantile struct {
	q        float64
	buckets  node
	position posrange.PositionRange
}

// A bucket may come in several parts, which have counts at different steps.
type bucket struct {
	*kernel.EncodedRow
	bound float64 // NaN if the label is no number
	// histogram is the hash of the other labels.
	histogram xxh3.Uint128
}

func (q *bucketQuantile) evaluate(e *evaluation) ([]kernel.Row, error) {
	encoded, err := e.encodedRows(q.buckets)
	if err != nil {
		return nil, err
	}
	e.out.Gathered = e.out.Gathered || givesSeries(q.buckets)
	milliseconds := 2 * millisecondsFor(len(encoded), e.Grid.Count)
	workers := make([]quantileWorker, e.Coordinator.Workers(e.ctx, milliseconds))
	histograms, err := q.group(e, encoded, len(workers), milliseconds)
	if err != nil {
		return nil, err
	}
	rows := make([]kernel.Row, len(histograms))
	err = e.divide(len(rows), len(workers), milliseconds, func(ctx context.Context, worker, from, to int) (err error) {
		w := &workers[worker]
		w.bucketQuantile, w.Input = q, e.Input
		for i := from; i < to && err == nil; i++ {
			rows[i], err = w.rowOf(ctx, histograms[i])
		}
		return err
	})
	for _, w := range workers {
		e.out.Annotations.Merge(w.notes)
	}
	if err == nil {
		rows, err = kernel.Sorted(e.ctx, rows)
	}
	if err != nil {
		return nil, err
	}
	return e.distinct(rows)
}

// group returns the buckets of each histogram.
func (q *bucketQuantile) group(e *evaluation, rows []kernel.EncodedRow, workers, milliseconds int) (histograms [][]*bucket, _ error) {
	const bytesPerBucket = 160
	if err := e.grow(bytesPerBucket * len(rows)); err != nil {
		return nil, err
	}
	buckets := make([]bucket, len(rows))
	err := e.divide(len(rows), workers, milliseconds, func(ctx context.Context, _, from, to int) error {
		var others model.Labels
		for i := from; i < to && ctx.Err() == nil; i++ {
			bound, err := strconv.ParseFloat(string(rows[i].Labels.Get(labels.BucketLabel)), 64)
			if err != nil {
				bound = math.NaN()
			}
			others = kernel.AppendWith(others[:0], rows[i].Labels, labels.BucketLabel, nil)
			buckets[i] = bucket{&rows[i], bound, xxh3.Hash128(others)}
		}
		return ctx.Err()
	})
	places := map[xxh3.Uint128]int{}
	for i := 0; i < len(buckets) && err == nil; i, err = i+1, e.ctx.Err() {
		b := &buckets[i]
		if math.IsNaN(b.bound) {
			e.out.Annotations.Add(annotations.NewBadBucketLabelWarning("", string(b.Labels.Get(labels.BucketLabel)), q.position))
			continue
		}
		place, ok := places[b.histogram]
		if !ok {
			place, places[b.histogram] = len(histograms), len(histograms)
			histograms = append(histograms, nil)
		}
		histograms[place] = append(histograms[place], b)
	}
	return histograms, err
}

// quantileWorker takes one histogram after another.
type quantileWorker struct {
	*bucketQuantile
	Input
	counts  []float64 // by bucket, and then by step
	present promql.Buckets
	notes   annotations.Annotations
}

func (w *quantileWorker) rowOf(ctx context.Context, buckets []*bucket) (kernel.Row, error) {
	const bucketsPerCheck = 1024
	steps := w.Grid.Count
	if err := w.decode(ctx, buckets); err != nil {
		return kernel.Row{}, err
	}
	l := buckets[0].Labels
	row := kernel.Row{Labels: dropName(kernel.AppendWith(make(model.Labels, 0, len(l)), l, labels.BucketLabel, nil)), Values: make([]float64, steps)}
	for step := range steps {
		if (step+1)*len(buckets)/bucketsPerCheck > step*len(buckets)/bucketsPerCheck {
			if err := ctx.Err(); err != nil {
				return kernel.Row{}, err
			}
		}
		present := w.present[:0]
		for i, b := range buckets {
			if count := w.counts[i*steps+step]; kernel.Present(count) {
				present = append(present, promql.Bucket{UpperBound: b.bound, Count: count})
			}
		}
		if len(present) == 0 {
			row.Values[step] = kernel.Absent()
			continue
		}
		v, forced, _, lowest, highest, drop := promql.BucketQuantile(w.q, deciding(w.q, present))
		row.Values[step] = v
		if forced {
			w.notes.Add(annotations.NewHistogramQuantileForcedMonotonicityInfo("", w.position, w.Grid.At(step), lowest, highest, drop))
		}
	}
	return row, nil
}

// decode sorts a histogram's buckets, and readies the worker's buffers for them.
func (w *quantileWorker) decode(ctx context.Context, buckets []*bucket) error {
	steps := w.Grid.Count
	more := max(0, len(buckets)*steps-cap(w.counts))
	err := cmp.Or(
		w.Coordinator.Grow(int64(8*(more+steps)+len(buckets[0].Labels))),
		ctxsort.Func(ctx, buckets, func(a, b *bucket) int {
			if a.bound == b.bound { // Their counts are added up, in an order that must not depend on the nodes.
				return a.Labels.Compare(b.Labels)
			}
			return cmp.Compare(a.bound, b.bound)
		}),
	)
	if err != nil {
		return err
	}
	w.counts, w.present = slices.Grow(w.counts[:0], len(buckets)*steps)[:len(buckets)*steps], slices.Grow(w.present, len(buckets))
	for i := 0; i < len(buckets) && err == nil; i, err = i+1, ctx.Err() {
		buckets[i].Decode(w.counts[i*steps:][:steps])
	}
	return err
}

// deciding returns the buckets on which a quantile depends: the one that it lies in, the one before and the last.
// If Prometheus might mend or join any, it returns them all, since that is slow but rare. It overwrites the others.
func deciding(q float64, buckets promql.Buckets) promql.Buckets {
	// Prometheus takes counts for equal that differ by a thousandth of this.
	const clearlyMore, clearlyAboveZero = 1 + 1e-9, 1e-290
	last := len(buckets) - 1
	if last < 3 || !(buckets[0].Count >= 0) || !(buckets[last].Count < 1/clearlyAboveZero) {
		return buckets
	}
	rank := q * buckets[last].Count
	within := 0
	for i, b := range buckets[1:] {
		before := buckets[i]
		rises := b.Count == before.Count || b.Count > before.Count*clearlyMore+clearlyAboveZero
		if !rises || b.UpperBound == before.UpperBound {
			return buckets
		}
		if before.Count < rank {
			within++
		}
	}
	return append(buckets[max(0, within-1):min(within+1, last)], buckets[last])
}
