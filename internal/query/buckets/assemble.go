package buckets

import (
	"bytes"
	"cmp"
	"context"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser/posrange"
	"github.com/prometheus/prometheus/util/annotations"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query/kernel"
	"github.com/harborlight/tidemark/internal/query/raw"
	"github.com/harborlight/tidemark/internal/shard"
)

// IsPart reports whether labels are those of a part of a histogram.
func IsPart(l model.Labels) bool { return len(l.Get(LayoutLabel)) > 0 }

// Assemble turns the sums of parts, in order of their labels, into a batch of package raw. It has one series for each
// group, with a point at every step. Where the group has no value that is a staleness marker.
func Assemble(ctx context.Context, rows []kernel.Row, g kernel.Grid, grow func(bytes int64) error) (batch []byte, _ error) {
	// A point is held as a histogram, then encoded, and then copied into a batch that grows.
	const bytesPerPoint, copies = 48, 4
	groups, err := Groups(ctx, rows)
	if err != nil {
		return nil, err
	}
	for _, group := range groups {
		var samples shard.Samples
		for step := range g.Count {
			h, err := group.at(ctx, step)
			if err != nil {
				return nil, err
			}
			var data []byte
			if h == nil {
				samples.T = append(samples.T, g.At(step))
				samples.V = append(samples.V, kernel.Absent())
			} else {
				data = model.AppendHistogram(nil, h)
				samples.Histograms = append(samples.Histograms, model.Histogram{T: g.At(step), Data: data})
			}
			if err := grow(int64(bytesPerPoint + copies*len(data))); err != nil {
				return nil, err
			}
		}
		batch = raw.Append(batch, group.labels, &samples)
	}
	return batch, nil
}

// A Group is one series of the result. It is not safe for concurrent use.
type Group struct {
	labels  model.Labels
	layouts []layoutSum
}

// A Function makes a float of a histogram. It is safe for concurrent use.
type Function func(*histogram.FloatHistogram) (float64, annotations.Annotations)

// QuantileOf returns histogram_quantile, for a q from 0 to 1 and an argument at some position.
func QuantileOf(q float64, at posrange.PositionRange) Function {
	return func(h *histogram.FloatHistogram) (float64, annotations.Annotations) {
		return promql.HistogramQuantile(q, h, "", at)
	}
}

// FractionOf does so for histogram_fraction.
func FractionOf(lower, upper float64, at posrange.PositionRange) Function {
	return func(h *histogram.FloatHistogram) (float64, annotations.Annotations) {
		return promql.HistogramFraction(lower, upper, h, "", at)
	}
}

// Named returns one of PromQL's functions that take nothing but histograms.
func Named(name string) Function {
	call := promql.FunctionCalls[name]
	return func(h *histogram.FloatHistogram) (float64, annotations.Annotations) {
		out, notes := call([]promql.Vector{{{H: h}}}, nil, nil, new(promql.EvalNodeHelper))
		return out[0].F, notes
	}
}

// Apply returns what a function makes of the group at each step. That takes the place of one of the group's rows.
func (g *Group) Apply(ctx context.Context, f Function, notes *annotations.Annotations) (kernel.Row, error) {
	values := g.layouts[0].counts
	for step := range values {
		h, err := g.at(ctx, step)
		if err != nil {
			return kernel.Row{}, err
		}
		if h == nil {
			continue
		}
		v, more := f(h)
		values[step] = v
		notes.Merge(more)
	}
	return kernel.Row{Labels: g.labels, Values: values}, nil
}

// layoutSum is the sum of a group's series that have one layout.
type layoutSum struct {
	empty  histogram.FloatHistogram
	counts []float64
	others []partRow
	// These are the buffers of at.
	histogram          histogram.FloatHistogram
	negative, positive side
}

type partRow struct {
	kind   byte
	index  int32
	values []float64
}

// Groups finds the series among the sums of parts. Those must be in order of their labels, in which those of a layout are together and the count comes first.
func Groups(ctx context.Context, rows []kernel.Row) (groups []Group, _ error) {
	const bucketPartBytes = 5
	series := kernel.Grouping{Without: true, Labels: []string{LayoutLabel, PartLabel}}
	for _, row := range rows {
		labels := series.Append(nil, row.Labels)
		if len(groups) == 0 || !bytes.Equal(labels, groups[len(groups)-1].labels) {
			groups = append(groups, Group{labels: labels})
		}
		g := &groups[len(groups)-1]
		r := codec.NewReader(row.Labels.Get(PartLabel))
		length := r.Len()
		kind := r.Byte()
		switch {
		case kind == countPart:
			g.layouts = append(g.layouts, layoutSum{empty: readLayout(r), counts: row.Values})
		case length == bucketPartBytes && len(g.layouts) > 0:
			l := &g.layouts[len(g.layouts)-1]
			l.others = append(l.others, partRow{kind: kind, index: indexOf(r.Rest()), values: row.Values})
		default:
			r.Fail("a part of a histogram without its count")
		}
		if err := cmp.Or(r.Finish(), ctx.Err()); err != nil {
			return nil, err
		}
	}
	return groups, nil
}

// at returns the group's histogram at a step, or nil. That lasts until the next call.
func (g *Group) at(ctx context.Context, step int) (total *histogram.FloatHistogram, _ error) {
	for i := range g.layouts {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		h := g.layouts[i].at(step)
		if total == nil || h == nil {
			total = cmp.Or(total, h)
			continue
		}
		if _, _, boundsDiffer, err := total.Add(h); boundsDiffer || err != nil {
			return nil, kernel.ErrNeedsEngine
		}
	}
	if total != nil {
		total.Compact(0)
	}
	return total, nil
}

func (l *layoutSum) at(step int) *histogram.FloatHistogram {
	if !kernel.Present(l.counts[step]) {
		return nil
	}
	h, negative, positive := &l.histogram, &l.negative, &l.positive
	*h = l.empty
	h.Count = l.counts[step]
	negative.reset()
	positive.reset()
	for i := range l.others {
		p := &l.others[i]
		switch v := p.values[step]; {
		case !kernel.Present(v):
		case p.kind == sumPart:
			h.Sum = v
		case p.kind == zeroPart:
			h.ZeroCount = v
		case p.kind == negativePart:
			negative.add(p.index, v)
		default:
			positive.add(p.index, v)
		}
	}
	h.NegativeSpans, h.NegativeBuckets = negative.spans, negative.counts
	h.PositiveSpans, h.PositiveBuckets = positive.spans, positive.counts
	return h
}

// side builds the positive or the negative buckets of a histogram, in order of their indexes.
type side struct {
	spans  []histogram.Span
	counts []float64
	next   int32
}

func (s *side) reset() { *s = side{spans: s.spans[:0], counts: s.counts[:0]} }

func (s *side) add(index int32, count float64) {
	if len(s.spans) == 0 || index != s.next {
		s.spans = append(s.spans, histogram.Span{Offset: index - s.next})
	}
	s.spans[len(s.spans)-1].Length++
	s.counts = append(s.counts, count)
	s.next = index + 1
}
