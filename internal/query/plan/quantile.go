package plan

import (
	"cmp"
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
	rows, err := q.of.evaluate(e)
	if err != nil {
		return nil, err
	}
	groups := map[string][][]float64{}
	for _, r := range rows {
		if err := e.ctx.Err(); err != nil {
			return nil, err
		}
		key := string(q.by.Append(nil, r.Labels))
		groups[key] = append(groups[key], r.Values)
	}
	rows = rows[:0]
	var buffer []float64
	for key, members := range groups {
		for step := range members[0] {
			if err := e.ctx.Err(); err != nil {
				return nil, err
			}
			members[0][step], buffer = kernel.QuantileAt(q.q, members, step, buffer)
		}
		rows = append(rows, kernel.Row{Labels: model.Labels(key), Values: members[0]})
	}
	return kernel.Sorted(e.ctx, rows)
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
