package scan

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"math"
	"sync/atomic"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/query/raw"
)

func (x *execution) run(ctx context.Context) ([]pieces, error) {
	results := make([]pieces, len(x.Tasks))
	for i, task := range x.Tasks {
		err := x.compile(ctx, &task)
		if err != nil {
			return nil, err
		}
		switch t := &task; t.Kind {
		case Points:
			results[i], err = x.readPoints(ctx, *t)
		case Pipeline:
			results[i], err = x.runPipeline(ctx, t)
		case Series:
			results[i], err = x.collect(ctx, t, seriesLister(t))
		default:
			results[i], err = x.fromIndex(ctx, t)
		}
		if err != nil {
			return nil, err
		}
	}
	return results, nil
}

// resultBuffer gathers a result in pieces, so that a large one is not copied as it grows.
type resultBuffer struct {
	full  pieces
	piece []byte
}

// next returns what to append to, and add takes it back and says by how much it grew.
func (s *resultBuffer) next() []byte {
	const pieceSize = 128 << 10
	if len(s.piece) > pieceSize {
		s.full = append(s.full, s.piece)
		s.piece = make([]byte, 0, pieceSize+pieceSize/8)
	}
	return s.piece
}

func (s *resultBuffer) add(piece []byte) (n int) {
	n = len(piece) - len(s.piece)
	s.piece = piece
	return n
}

func (s *resultBuffer) appendTo(result pieces) pieces {
	return append(append(result, s.full...), s.piece)
}

// collector is a visitor whose result is some bytes for each series.
type collector struct {
	resultBuffer
	x      *execution
	append func(ctx context.Context, dst []byte, c *cursor) ([]byte, error)
}

func (v *collector) visit(ctx context.Context, c *cursor) (effort int, err error) {
	piece, err := v.append(ctx, v.next(), c)
	if err != nil {
		return 0, err
	}
	n := v.add(piece)
	return n / raw.BytesPerPoint, v.x.reserveResult(n)
}

func (x *execution) collect(ctx context.Context, t *Task, f func(context.Context, []byte, *cursor) ([]byte, error)) (result pieces, err error) {
	collectors, err := visitSeries(ctx, x, t, func() *collector { return &collector{x: x, append: f} })
	for _, v := range collectors {
		result = v.appendTo(result)
	}
	return result, err
}

var errHistograms = errors.New("met a native histogram")

// readPoints starts again a little earlier if it meets a native histogram, since
// it takes the one before to tell whether a histogram is a counter's reset.
func (x *execution) readPoints(ctx context.Context, t Task) (pieces, error) {
	const leadIn = 5 * 60 * 1000
	floatsOnly := true
	selected := x.series
	appendPoints := func(ctx context.Context, dst []byte, c *cursor) ([]byte, error) {
		samples, err := c.points(ctx)
		if err != nil || len(samples.T)+len(samples.Histograms) == 0 {
			return dst, err
		}
		if floatsOnly && len(samples.Histograms) > 0 {
			return dst, errHistograms
		}
		return raw.Append(dst, c.labels(), samples), nil
	}
	result, err := x.collect(ctx, &t, appendPoints)
	if err != errHistograms {
		return result, err
	}
	floatsOnly = false
	x.series = selected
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
		if t.MinT > math.MinInt64 || t.MaxT < math.MaxInt64 {
			samples, err := c.points(ctx)
			if err != nil || len(samples.T)+len(samples.Histograms) == 0 {
				return dst, err
			}
		}
		listed.Add(1)
		return codec.AppendBytes(dst, c.labels()), nil
	}
}

// fromIndex runs a task that reads no points.
func (x *execution) fromIndex(ctx context.Context, t *Task) (pieces, error) {
	const bytesPerMatched = 16
	var result []byte
	err := x.turn(ctx, func(ctx context.Context) (err error) {
		var list []string
		selection := x.selection(t)
		selection.Room = func(matched int) error { return x.lease.Grow(bytesPerMatched * int64(matched)) }
		switch t.Kind {
		case LabelNames:
			list, err = x.cfg.Store.LabelNames(ctx, selection)
		case LabelValues:
			list, err = x.cfg.Store.LabelValues(ctx, selection, t.Label)
		default:
			cardinality, err := x.cfg.Store.Cardinality(ctx, x.Tenant, x.partitions, selection.Hold)
			if err == nil {
				result, err = json.Marshal(cardinality)
			}
			return cmp.Or(err, x.reserveResult(len(result)))
		}
		if err != nil {
			return err
		}
		if t.Limit > 0 {
			list = list[:min(len(list), t.Limit)]
		}
		for _, item := range list {
			before := len(result)
			result = codec.AppendString(result, item)
			if err := cmp.Or(x.reserveResult(len(result)-before), ctx.Err()); err != nil {
				return err
			}
		}
		return nil
	})
	return pieces{result}, err
}
