package shard

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"github.com/harborlight/tidemark/internal/budget"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/shard/index"
	"github.com/harborlight/tidemark/internal/shard/seriestable"
)

// Count is one row of a Cardinality table.
type Count struct {
	Name  string
	Count int
}

// Cardinality describes a tenant's active series. Each table holds its largest rows, largest first.
type Cardinality struct {
	Series            int
	Pairs             int     // distinct name=value pairs
	SeriesByMetric    []Count // adds up across nodes
	SeriesByPair      []Count // named "name=value"; adds up across nodes
	ValuesByLabel     []Count // distinct values
	BytesByLabel      []Count // bytes of the distinct values
	NewSeriesByMetric []Count // series first seen in the last five to ten minutes
	NewValuesByLabel  []Count // values that only such series have

	// Other nodes have some of the same pairs and values, and these tell how many. The maps are by label.
	PairSketch                      Sketch
	ValueSketches, NewValueSketches map[string]Sketch
}

const (
	cardinalityRows = 1000
	growthPeriod    = 5 * time.Minute

	// What counting takes for each series, for each label name besides its text, and for each value in a sketch.
	bytesPerCountedSeries = 16
	bytesPerLabelName     = 256
	bytesPerSketchedValue = 16
)

// growth remembers a shard's serial number at the start of the last two periods.
type growth struct {
	period       int64
	older, newer uint64
}

func (g *growth) advance(now int64, serial uint64) {
	switch period := now / growthPeriod.Milliseconds(); period - g.period {
	case 0:
	case 1:
		*g = growth{period, g.newer, serial}
	default:
		*g = growth{period, serial, serial}
	}
}

// Cardinality describes a tenant's known series in the given partitions. The home may be nil.
func (s *Store) Cardinality(ctx context.Context, tenant string, partitions []model.Partition, home *Home, memory budget.Payer) (Cardinality, error) {
	sel := Selection{Tenant: tenant, Partitions: partitions, MinT: math.MinInt64, MaxT: math.MaxInt64}
	f, err := s.match(ctx, sel, memory, bytesPerCountedSeries)
	if err != nil {
		return Cardinality{}, err
	}
	defer s.release(f)
	all := f.view.NewLabelCounter()
	recent := f.view.NewLabelCounter()
	total := 0
	var docs, newDocs []index.Doc
	for i, p := range f.shards {
		docs = docs[:0]
		newDocs = newDocs[:0]
		err := f.searchMemory(ctx, i, func(doc index.Doc, _ uint32, rec *seriestable.Record) bool {
			if rec.IsActive() && home.has(rec, p.partition) {
				docs = append(docs, doc)
				if rec.Key.Serial() > p.growth.older && !home.hasMoved(rec, p.partition) {
					newDocs = append(newDocs, doc)
				}
			}
			return true
		})
		if err != nil {
			return Cardinality{}, err
		}
		if p.lifetime.Err() != nil {
			return Cardinality{}, notOpen(p.partition)
		}
		if err := cmp.Or(all.Add(ctx, docs), recent.Add(ctx, newDocs)); err != nil {
			return Cardinality{}, err
		}
		total += len(docs)
	}
	return summarize(ctx, total, all, recent, f.reserve)
}

func summarize(ctx context.Context, total int, all, recent *index.LabelCounter, reserve func(int) error) (Cardinality, error) {
	type label struct {
		values, bytes, newValues int
		sample, newSample        Sketch
	}
	byName := map[string]*label{}
	var metrics, newMetrics, pairs, values, bytes, newValues ranking
	var text []byte
	c := Cardinality{Series: total, ValueSketches: map[string]Sketch{}, NewValueSketches: map[string]Sketch{}}
	err := all.Each(ctx, recent, func(name, value []byte, count, newCount int) error {
		if string(name) == model.HalfLabel {
			return nil
		}
		grown := 0
		l := byName[string(name)]
		if l == nil {
			grown += bytesPerLabelName + len(name)
			l = &label{}
			byName[string(name)] = l
		}
		c.Pairs++
		l.values++
		l.bytes += len(value)
		if l.values <= sketchSize {
			grown += bytesPerSketchedValue
		}
		l.sample.add(value)
		if newCount == count {
			l.newValues++
			l.newSample.add(value)
		}
		text = append(append(append(text[:0], name...), '='), value...)
		grown += pairs.offer(text, count)
		c.PairSketch.add(text)
		if string(name) == model.MetricName {
			grown += metrics.offer(value, count)
			grown += newMetrics.offer(value, newCount)
		}
		return reserve(grown)
	})
	if err != nil {
		return Cardinality{}, err
	}
	for name, l := range byName {
		grown := values.offer([]byte(name), l.values)
		grown += bytes.offer([]byte(name), l.bytes)
		grown += newValues.offer([]byte(name), l.newValues)
		if err := cmp.Or(reserve(grown), ctx.Err()); err != nil {
			return Cardinality{}, err
		}
	}
	c.SeriesByMetric = metrics.top()
	c.SeriesByPair = pairs.top()
	c.NewSeriesByMetric = newMetrics.top()
	c.ValuesByLabel = values.top()
	c.BytesByLabel = bytes.top()
	c.NewValuesByLabel = newValues.top()
	for _, row := range slices.Concat(c.ValuesByLabel, c.BytesByLabel, c.NewValuesByLabel) {
		c.ValueSketches[row.Name] = byName[row.Name].sample
		c.NewValueSketches[row.Name] = byName[row.Name].newSample
	}
	return c, nil
}

// A ranking keeps the largest of any number of rows.
type ranking struct {
	rows  []Count
	floor int
}

// offer returns the bytes that it took.
func (r *ranking) offer(name []byte, count int) int {
	if count <= r.floor {
		return 0
	}
	r.rows = append(r.rows, Count{string(name), count})
	if len(r.rows) == 2*cardinalityRows {
		r.floor = r.top()[cardinalityRows-1].Count
	}
	return len(name)
}

func (r *ranking) top() []Count {
	slices.SortFunc(r.rows, func(a, b Count) int { return cmp.Or(cmp.Compare(b.Count, a.Count), cmp.Compare(a.Name, b.Name)) })
	r.rows = r.rows[:min(len(r.rows), cardinalityRows)]
	return r.rows
}
