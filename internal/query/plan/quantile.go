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

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query/kernel"
)

// quantile is the aggregation of that name. It needs every value, so all rows come here.
type quantile struct {
	q  float64
	by kernel.Grouping
	of node
}

func (q *quantile) evaluate(e *evaluation) ([]kernel.Row, error) {
	// Choosing among the values takes about so many times as long as a pipeline takes over them.
	const effort = 4
	encoded, err := e.encodedRows(q.of)
	if err != nil {
		return nil, err
	}
	e.out.Gathered = e.out.Gathered || givesSeries(q.of)
	steps := e.Grid.Count
	milliseconds := len(encoded) * rowBytes(e.Grid) / rowBytesPerMillisecond
	decoded, err := e.decode(encoded, milliseconds)
	if err != nil {
		return nil, err
	}
	groups := map[string][][]float64{}
	for i, r := range encoded {
		key := string(q.by.Append(nil, r.Labels))
		if err := e.grow(len(key)); err != nil {
			return nil, err
		}
		groups[key] = append(groups[key], decoded[i])
	}
	err = e.divide(steps, e.Coordinator.Workers(e.ctx, effort*milliseconds), effort*milliseconds, func(ctx context.Context, _, from, to int) error {
		var buffer []float64
		for _, members := range groups {
			for step := from; step < to; step++ {
				if err := ctx.Err(); err != nil {
					return err
				}
				members[0][step], buffer = kernel.QuantileAt(q.q, members, step, buffer)
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	rows := make([]kernel.Row, 0, len(groups))
	for key, members := range groups {
		rows = append(rows, kernel.Row{Labels: model.Labels(key), Values: members[0]})
	}
	return kernel.Sorted(e.ctx, rows)
}

// decode returns the values of some rows.
func (e *evaluation) decode(rows []kernel.EncodedRow, milliseconds int) ([][]float64, error) {
	if err := e.grow(len(rows) * rowBytes(e.Grid)); err != nil {
		return nil, err
	}
	values := make([][]float64, len(rows))
	return values, e.divide(len(rows), e.Coordinator.Workers(e.ctx, milliseconds), milliseconds, func(ctx context.Context, _, from, to int) error {
		for i := from; i < to; i++ {
			if err := ctx.Err(); err != nil {
				return err
			}
			values[i] = make([]float64, e.Grid.Count)
			rows[i].Decode(values[i])
		}
		return nil
	})
}

// bucketQuantile is histogram_quantile of classic buckets.
type bucketQuantile struct {
	q        float64
	buckets  node
	position posrange.PositionRange
}

type bucket struct {
	bound  float64
	counts []float64
}

func (q *bucketQuantile) evaluate(e *evaluation) ([]kernel.Row, error) {
	rows, err := q.buckets.evaluate(e)
	if err != nil {
		return nil, err
	}
	histograms := map[string][]bucket{}
	for _, r := range rows {
		if err := e.ctx.Err(); err != nil {
			return nil, err
		}
		le := string(r.Labels.Get(labels.BucketLabel))
		bound, err := strconv.ParseFloat(le, 64)
		if err != nil || math.IsNaN(bound) {
			e.out.Annotations.Add(annotations.NewBadBucketLabelWarning("", le, q.position))
			continue
		}
		key := string(without(r.Labels, labels.BucketLabel))
		histograms[key] = append(histograms[key], bucket{bound, r.Values})
	}
	rows = rows[:0]
	for key, buckets := range histograms {
		values, err := q.of(e, buckets)
		if err != nil {
			return nil, err
		}
		rows = append(rows, kernel.Row{Labels: dropName(model.Labels(key)), Values: values})
	}
	rows, err = kernel.Sorted(e.ctx, rows)
	if err != nil {
		return nil, err
	}
	return e.distinct(rows)
}

// of overwrites the first bucket's counts with the result.
func (q *bucketQuantile) of(e *evaluation, buckets []bucket) ([]float64, error) {
	const bucketsPerCheck = 1024
	slices.SortStableFunc(buckets, func(a, b bucket) int { return cmp.Compare(a.bound, b.bound) })
	row := buckets[0].counts
	present := make(promql.Buckets, 0, len(buckets))
	for i := range row {
		if (i+1)*len(buckets)/bucketsPerCheck > i*len(buckets)/bucketsPerCheck {
			if err := e.ctx.Err(); err != nil {
				return nil, err
			}
		}
		present = present[:0]
		for _, b := range buckets {
			if kernel.Present(b.counts[i]) {
				present = append(present, promql.Bucket{UpperBound: b.bound, Count: b.counts[i]})
			}
		}
		if len(present) == 0 {
			continue
		}
		v, forced, _, lowest, highest, drop := promql.BucketQuantile(q.q, present)
		row[i] = v
		if forced {
			e.out.Annotations.Add(annotations.NewHistogramQuantileForcedMonotonicityInfo("", q.position, e.Grid.At(i), lowest, highest, drop))
		}
	}
	return row, nil
}
