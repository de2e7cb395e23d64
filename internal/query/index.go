package query

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/model/ctxsort"
	"github.com/harborlight/tidemark/internal/query/scan"
	"github.com/harborlight/tidemark/internal/shard"
)

// Search names the series that match any of some selectors and have points in a range.
type Search struct {
	// Selectors, if there are none, select every series.
	Selectors  [][]*labels.Matcher
	MinT, MaxT int64 // inclusive
	// Limit, unless 0, is the most items wanted.
	Limit int
}

// List is the sorted answer to a Search.
type List[T any] struct {
	Coverage
	Items []T
	// Truncated says that there were more than the Search's Limit.
	Truncated bool
}

// Series lists series.
func (e *Engine) Series(ctx context.Context, tenant string, s Search, o Options) (*List[model.Labels], error) {
	return list[model.Labels](ctx, e, tenant, s, o, scan.Task{Kind: scan.Series}, func(a, b []byte) int { return model.Labels(a).Compare(b) })
}

// LabelNames lists the names of the series' labels.
func (e *Engine) LabelNames(ctx context.Context, tenant string, s Search, o Options) (*List[string], error) {
	return list[string](ctx, e, tenant, s, o, scan.Task{Kind: scan.LabelNames}, bytes.Compare)
}

// LabelValues lists the values that the series have for one label.
func (e *Engine) LabelValues(ctx context.Context, tenant, name string, s Search, o Options) (*List[string], error) {
	return list[string](ctx, e, tenant, s, o, scan.Task{Kind: scan.LabelValues, Label: name}, bytes.Compare)
}

func list[T string | model.Labels](ctx context.Context, e *Engine, tenant string, s Search, o Options, task scan.Task, compare func(a, b []byte) int) (*List[T], error) {
	if len(s.Selectors) == 0 {
		s.Selectors = [][]*labels.Matcher{nil}
	}
	l := &List[T]{}
	var err error
	l.Coverage, _, err = e.run(ctx, tenant, o, func(ctx context.Context, r *read) error {
		task.MinT = s.MinT
		task.MaxT = s.MaxT
		if s.Limit > 0 && r.tenant != nil {
			// One more shows whether there are more, and a node may meet a series once in each span.
			task.Limit = (min(s.Limit, math.MaxInt32) + 1) * len(r.tenant.Layout.Spans)
		}
		var tasks []scan.Task
		for _, task.Matchers = range s.Selectors {
			tasks = append(tasks, task)
		}
		results, err := r.fetch(ctx, tasks)
		if err != nil {
			return err
		}
		return r.onCore(ctx, 0, func(ctx context.Context) error {
			items, err := r.mergeLists(ctx, slices.Concat(results...), compare)
			if err != nil {
				return err
			}
			l.Truncated = s.Limit > 0 && len(items) > s.Limit
			if l.Truncated {
				items = items[:s.Limit]
			}
			l.Items = make([]T, len(items))
			for i, item := range items {
				l.Items[i] = T(item)
			}
			return nil
		})
	})
	if err != nil {
		return nil, err
	}
	return l, nil
}

// mergeLists returns the items of the nodes' lists in order, each once.
func (r *read) mergeLists(ctx context.Context, lists [][]byte, compare func(a, b []byte) int) ([][]byte, error) {
	sorted := make([][][]byte, len(lists))
	for i, list := range lists {
		var err error
		sorted[i], err = r.decodeList(ctx, list)
		if err != nil {
			return nil, err
		}
		// Labels come in order already, and then this takes one pass.
		if err := ctxsort.Func(ctx, sorted[i], compare); err != nil {
			return nil, err
		}
	}
	items, err := ctxsort.Merge(ctx, sorted, compare)
	return slices.CompactFunc(items, bytes.Equal), err
}

func (r *read) decodeList(ctx context.Context, list []byte) (items [][]byte, _ error) {
	const (
		bytesPerItem = 96 // for its place here, with room to grow, in the merge and in the answer
		itemsAtOnce  = 64
	)
	if err := r.lease.Grow(int64(len(list))); err != nil {
		return nil, err
	}
	err := scan.DecodeLists([][]byte{list}, func(item []byte) error {
		items = append(items, item)
		if len(items)%itemsAtOnce != 0 {
			return nil
		}
		return cmp.Or(r.lease.Grow(itemsAtOnce*bytesPerItem), ctx.Err())
	})
	if errors.Is(err, codec.ErrMalformed) {
		return nil, failure{ErrUnavailable, err}
	}
	return items, err
}

// Cardinality describes a tenant's active series. Counts of series are sums over the
// nodes. Counts of distinct values are estimates where nodes have some of them in common.
type Cardinality struct {
	Coverage
	shard.Cardinality
}

// Cardinality counts a tenant's series and labels, with at most rows in each table.
func (e *Engine) Cardinality(ctx context.Context, tenant string, rows int, o Options) (*Cardinality, error) {
	if !o.Filter.IsZero() {
		return e.filteredCardinality(ctx, tenant, rows, o)
	}
	c := &Cardinality{}
	var err error
	c.Coverage, _, err = e.run(ctx, tenant, o, func(ctx context.Context, r *read) error {
		homes := []int64{math.MinInt64}
		if r.tenant != nil {
			homes = r.tenant.Layout.Homes(e.cfg.Clock.Now())
		}
		var tasks []scan.Task
		for _, at := range homes {
			tasks = append(tasks, scan.Task{Kind: scan.Cardinality, MinT: at, MaxT: math.MaxInt64})
		}
		results, err := r.fetch(ctx, tasks)
		if err != nil {
			return err
		}
		return r.onCore(ctx, 0, func(ctx context.Context) error {
			for _, result := range results {
				parts, err := r.decodeCardinalities(ctx, result)
				if err != nil {
					return err
				}
				var inHome Cardinality
				inHome.merge(parts, rows)
				c.raiseTo(&inHome, rows)
			}
			return nil
		})
	})
	if err != nil {
		return nil, err
	}
	return c, nil
}

func (r *read) decodeCardinalities(ctx context.Context, results [][]byte) ([]shard.Cardinality, error) {
	// The tables are decoded, merged and written out again.
	const growth = 4
	parts := make([]shard.Cardinality, len(results))
	for i, result := range results {
		if err := cmp.Or(r.lease.Grow(growth*int64(len(result))), ctx.Err()); err != nil {
			return nil, err
		}
		if err := json.Unmarshal(result, &parts[i]); err != nil {
			return nil, failure{ErrUnavailable, err}
		}
	}
	return parts, nil
}

// raiseTo keeps the larger of each number, as tenant.Layout.Homes explains.
func (c *Cardinality) raiseTo(other *Cardinality, rows int) {
	c.Series, c.Pairs = max(c.Series, other.Series), max(c.Pairs, other.Pairs)
	for table, others := range map[*[]shard.Count][]shard.Count{
		&c.SeriesByMetric: other.SeriesByMetric, &c.SeriesByPair: other.SeriesByPair, &c.NewSeriesByMetric: other.NewSeriesByMetric,
		&c.ValuesByLabel: other.ValuesByLabel, &c.BytesByLabel: other.BytesByLabel, &c.NewValuesByLabel: other.NewValuesByLabel,
	} {
		had := map[string]int{}
		for _, row := range *table {
			had[row.Name] = row.Count
		}
		for _, row := range others {
			*table = append(*table, shard.Count{Name: row.Name, Count: max(0, row.Count-had[row.Name])})
		}
		*table = mergeCounts(*table, nil, rows)
	}
}

// activeFor is how long a series counts as active after its last point.
const activeFor = 20 * time.Minute

// filteredCardinality counts here, since the nodes' tables are of all the tenant's series. It finds none to be new.
func (e *Engine) filteredCardinality(ctx context.Context, tenant string, rows int, o Options) (*Cardinality, error) {
	c := &Cardinality{}
	active := scan.Task{Kind: scan.Series, MinT: e.cfg.Clock.Now().Add(-activeFor).UnixMilli(), MaxT: math.MaxInt64}
	var err error
	c.Coverage, _, err = e.run(ctx, tenant, o, func(ctx context.Context, r *read) error {
		results, err := r.fetch(ctx, []scan.Task{active})
		if err != nil {
			return err
		}
		return r.onCore(ctx, scan.UninterruptedTurns, func(ctx context.Context) error {
			series, err := r.mergeLists(ctx, results[0], bytes.Compare)
			if err != nil {
				return err
			}
			counted, err := r.countLabels(ctx, series)
			c.merge([]shard.Cardinality{counted}, rows)
			return err
		})
	})
	if err != nil {
		return nil, err
	}
	return c, nil
}

// countLabels returns tables in which a label has a row for each of its values, for Cardinality.merge to add up.
func (r *read) countLabels(ctx context.Context, series [][]byte) (c shard.Cardinality, _ error) {
	const bytesPerPair, copiesOfItsText = 512, 3
	pairs := map[labels.Label]int{}
	for _, l := range series {
		added := 0
		for name, value := range model.Labels(l).All() {
			pair := labels.Label{Name: string(name), Value: string(value)}
			if pairs[pair]++; pairs[pair] == 1 {
				added += bytesPerPair + copiesOfItsText*(len(name)+len(value))
			}
		}
		if err := cmp.Or(r.lease.Grow(int64(added)), ctx.Err()); err != nil {
			return c, err
		}
	}
	c.Series, c.Pairs = len(series), len(pairs)
	for pair, count := range pairs {
		if pair.Name == model.MetricName {
			c.SeriesByMetric = append(c.SeriesByMetric, shard.Count{Name: pair.Value, Count: count})
		}
		c.SeriesByPair = append(c.SeriesByPair, shard.Count{Name: pair.Name + "=" + pair.Value, Count: count})
		c.ValuesByLabel = append(c.ValuesByLabel, shard.Count{Name: pair.Name, Count: 1})
		c.BytesByLabel = append(c.BytesByLabel, shard.Count{Name: pair.Name, Count: len(pair.Value)})
	}
	return c, nil
}

// Admit runs f, which reads something other than series, as one of the tenant's queries that takes so many bytes.
func (e *Engine) Admit(ctx context.Context, tenant string, o Options, bytes int64, f func(context.Context)) error {
	_, _, err := e.run(ctx, tenant, o, func(ctx context.Context, r *read) error {
		r.fetched = true // The caller finds the answer's coverage.
		if err := r.lease.Grow(bytes); err != nil {
			return err
		}
		r.leaveAdmission()
		f(ctx)
		return ctx.Err()
	})
	return err
}

func (c *Cardinality) merge(parts []shard.Cardinality, rows int) {
	var pairs []shard.Sketch
	values := map[string][]shard.Sketch{}
	newValues := map[string][]shard.Sketch{}
	for _, part := range parts {
		c.Series += part.Series
		c.Pairs += part.Pairs
		pairs = append(pairs, part.PairSketch)
		c.SeriesByMetric = append(c.SeriesByMetric, part.SeriesByMetric...)
		c.SeriesByPair = append(c.SeriesByPair, part.SeriesByPair...)
		c.NewSeriesByMetric = append(c.NewSeriesByMetric, part.NewSeriesByMetric...)
		c.ValuesByLabel = append(c.ValuesByLabel, part.ValuesByLabel...)
		c.BytesByLabel = append(c.BytesByLabel, part.BytesByLabel...)
		c.NewValuesByLabel = append(c.NewValuesByLabel, part.NewValuesByLabel...)
		for name, sample := range part.ValueSketches {
			values[name] = append(values[name], sample)
			newValues[name] = append(newValues[name], part.NewValueSketches[name])
		}
	}
	c.Pairs = estimateDistinct(c.Pairs, pairs)
	for _, table := range []*[]shard.Count{&c.SeriesByMetric, &c.SeriesByPair, &c.NewSeriesByMetric} {
		*table = mergeCounts(*table, nil, rows)
	}
	c.ValuesByLabel, c.BytesByLabel = mergeCounts(c.ValuesByLabel, values, rows), mergeCounts(c.BytesByLabel, values, rows)
	c.NewValuesByLabel = mergeCounts(c.NewValuesByLabel, newValues, rows)
}

func estimateDistinct(sum int, samples []shard.Sketch) int {
	return int(math.Round(float64(sum) * shard.Distinct(samples)))
}

// mergeCounts adds up the rows that have the same name, deducts what the sketches show to be counted twice, and
// keeps the largest rows.
func mergeCounts(table []shard.Count, samples map[string][]shard.Sketch, rows int) []shard.Count {
	counts := map[string]int{}
	for _, row := range table {
		counts[row.Name] += row.Count
	}
	table = table[:0]
	for name, count := range counts {
		table = append(table, shard.Count{Name: name, Count: estimateDistinct(count, samples[name])})
	}
	slices.SortFunc(table, func(a, b shard.Count) int { return cmp.Or(b.Count-a.Count, strings.Compare(a.Name, b.Name)) })
	return table[:min(rows, len(table))]
}
