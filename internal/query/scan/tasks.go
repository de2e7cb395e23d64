package scan

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"math"
	"slices"
	"sync/atomic"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/query/pipeline"
	"github.com/harborlight/tidemark/internal/query/raw"
	"github.com/harborlight/tidemark/internal/shard"
)

// run does the tasks one after the other, on a core.
func (x *execution) run(ctx context.Context) ([]pieces, error) {
	results := make([]pieces, len(x.Tasks))
	for i, task := range x.Tasks {
		err := cmp.Or(ctx.Err(), x.compile(ctx, &task))
		if err != nil {
			return nil, err
		}
		switch t := &task; t.Kind {
		case Points, Instants, Windows:
			results[i], err = x.readPoints(ctx, *t)
		case Pipeline:
			results[i], err = x.runStanding(ctx, t)
		case Series:
			results[i], err = x.collect(ctx, t, seriesLister(t))
		case Halves:
			results[i], err = x.collect(ctx, t, halvesLister(t))
		case Keys:
			results[i], err = x.listKeys(ctx, t)
		case Cardinality:
			results[i], err = x.cardinality(ctx, t)
		default:
			results[i], err = x.fromIndex(ctx, t)
		}
		if err != nil {
			return nil, err
		}
	}
	return results, nil
}

// collector is a visitor whose result is some bytes for each series.
type collector struct {
	pipeline.Buffer
	x      *execution
	append func(ctx context.Context, dst []byte, c *cursor) ([]byte, error)
}

func (v *collector) visit(ctx context.Context, c *cursor) (effort int, err error) {
	if !v.x.Slice.has(c.set.ID(c.index)) {
		return 0, nil
	}
	piece, err := v.append(ctx, v.Next(), c)
	if err != nil {
		return 0, err
	}
	n := v.Add(piece)
	return n / raw.BytesPerPoint, v.x.ReserveResult(n)
}

func (x *execution) collect(ctx context.Context, t *Task, f func(context.Context, []byte, *cursor) ([]byte, error)) (result pieces, err error) {
	set, err := x.selectSeries(ctx, t)
	if err != nil {
		return nil, err
	}
	defer set.Close()
	var collectors []*collector
	err = x.visitSeries(ctx, set, joining(t, func() (visitor, error) {
		v := &collector{x: x, append: f}
		collectors = append(collectors, v)
		return v, nil
	}))
	for _, v := range collectors {
		result = v.AppendTo(result)
	}
	return result, err
}

var errHistograms = errors.New("met a native histogram")

// leadIn is how far before its range a native histogram is read.
const leadIn = 5 * 60 * 1000

// readPoints starts again a little earlier if it meets a native histogram, since
// it takes the one before to tell whether a histogram is a counter's reset.
func (x *execution) readPoints(ctx context.Context, t Task) (pieces, error) {
	floatsOnly := true
	selected, moved := x.series, x.moved
	asked := t
	appendPoints := func(ctx context.Context, dst []byte, c *cursor) ([]byte, error) {
		s, err := c.series(ctx, x, &t)
		switch {
		case err != nil:
			return dst, err
		case s.Pair != nil:
			return x.appendPair(ctx, dst, &asked, c.labels(), s)
		case len(s.T)+len(s.Histograms) == 0:
			return dst, nil
		case floatsOnly && len(s.Histograms) > 0:
			return dst, errHistograms
		}
		return raw.Append(dst, c.markedLabels(), s.Samples), nil
	}
	result, err := x.collect(ctx, &t, appendPoints)
	if err != errHistograms {
		return result, err
	}
	floatsOnly = false
	x.series, x.moved = selected, moved
	t.MinT = min(t.MinT, t.MinT-leadIn)
	return x.collect(ctx, &t, appendPoints)
}

// seriesLister lists the series that have points in the task's range.
func seriesLister(t *Task) func(context.Context, []byte, *cursor) ([]byte, error) {
	var listed atomic.Int64
	return func(ctx context.Context, dst []byte, c *cursor) ([]byte, error) {
		if t.Limit > 0 && listed.Load() >= int64(t.Limit) {
			return dst, nil
		}
		if hasPoints, err := c.hasPoints(ctx, t); !hasPoints {
			return dst, err
		}
		listed.Add(1)
		return codec.AppendBytes(dst, c.markedLabels()), nil
	}
}

// hasPoints reports whether the current series has any in the task's range.
func (c *cursor) hasPoints(ctx context.Context, t *Task) (bool, error) {
	if t.MinT == math.MinInt64 && t.MaxT == math.MaxInt64 && (c.version == nil || c.version.IsWhole()) {
		return true, nil
	}
	samples, err := c.points(ctx)
	return err == nil && len(samples.T)+len(samples.Histograms) > 0, err
}

// listStored returns the names or the values that the index has for a task.
func (x *execution) listStored(ctx context.Context, t *Task) ([]string, error) {
	selection := x.selection(t)
	if t.Kind == LabelNames {
		return x.cfg.Store.LabelNames(ctx, selection, x.lease)
	}
	return x.cfg.Store.LabelValues(ctx, selection, x.lease, t.Label)
}

// fromIndex runs a task that reads no points.
func (x *execution) fromIndex(ctx context.Context, t *Task) (_ pieces, err error) {
	const itemsAtOnce = 64
	var list []string
	if t.Tags == nil {
		list, err = x.listStored(ctx, t)
	} else {
		list, err = x.listJoined(ctx, t)
	}
	if err != nil {
		return nil, err
	}
	if t.Limit > 0 {
		list = list[:min(len(list), t.Limit)]
	}
	var result []byte
	for items := range slices.Chunk(list, itemsAtOnce) {
		before := len(result)
		for _, item := range items {
			result = codec.AppendString(result, item)
		}
		if err := cmp.Or(x.ReserveResult(len(result)-before), ctx.Err()); err != nil {
			return nil, err
		}
	}
	return pieces{result}, nil
}

// cardinality counts each series of a resharded tenant in the partition that it had at the task's MinT.
func (x *execution) cardinality(ctx context.Context, t *Task) (pieces, error) {
	var home *shard.Home
	if len(x.layout.Spans) > 1 {
		home = &shard.Home{Route: x.layout.Route, At: max(t.MinT, x.layout.Homes(x.cfg.Clock.Now())[0])}
	}
	cardinality, err := x.cfg.Store.Cardinality(ctx, x.Tenant, x.partitions, home, x)
	if err != nil {
		return nil, err
	}
	result, err := json.Marshal(cardinality)
	return pieces{result}, cmp.Or(err, x.ReserveResult(len(result)))
}
