package scan

import (
	"context"
	"encoding/json"
	"math"
	"sync/atomic"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/query/raw"
)

func (x *execution) run(ctx context.Context) ([]pieces, error) {
	results := make([]pieces, len(x.Tasks))
	for i := range x.Tasks {
		var err error
		switch t := &x.Tasks[i]; t.Kind {
		case Points:
			results[i], err = x.collect(ctx, t, appendPoints)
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

// collector is a visitor whose result is some bytes for each series.
type collector struct {
	x      *execution
	append func(dst []byte, c *cursor) ([]byte, error)
	full   pieces
	piece  []byte
}

func (v *collector) visit(c *cursor) (effort int, err error) {
	const pieceSize = 256 << 10
	if len(v.piece) > pieceSize {
		v.full, v.piece = append(v.full, v.piece), make([]byte, 0, pieceSize+pieceSize/8)
	}
	before := len(v.piece)
	if v.piece, err = v.append(v.piece, c); err != nil {
		return 0, err
	}
	n := len(v.piece) - before
	return n / 16, v.x.keep(n)
}

func (x *execution) collect(ctx context.Context, t *Task, f func([]byte, *cursor) ([]byte, error)) (result pieces, err error) {
	collectors, err := each(ctx, x, t, func() *collector { return &collector{x: x, append: f} })
	for _, v := range collectors {
		result = append(append(result, v.full...), v.piece)
	}
	return result, err
}

func appendPoints(dst []byte, c *cursor) ([]byte, error) {
	samples, err := c.points()
	if err != nil || len(samples.T)+len(samples.Histograms) == 0 {
		return dst, err
	}
	return raw.Append(dst, c.labels(), samples), nil
}

// seriesLister lists the series that have points in the task's range.
func seriesLister(t *Task) func([]byte, *cursor) ([]byte, error) {
	var listed atomic.Int64
	return func(dst []byte, c *cursor) ([]byte, error) {
		if t.Limit > 0 && listed.Load() >= int64(t.Limit) {
			return dst, nil
		}
		if t.MinT > math.MinInt64 || t.MaxT < math.MaxInt64 {
			samples, err := c.points()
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
	var result []byte
	err := x.turn(ctx, func() (err error) {
		var list []string
		switch t.Kind {
		case LabelNames:
			list, err = x.cfg.Store.LabelNames(ctx, x.selection(t))
		case LabelValues:
			list, err = x.cfg.Store.LabelValues(ctx, x.selection(t), t.Label)
		default:
			cardinality, err := x.cfg.Store.Cardinality(ctx, x.Tenant, x.partitions)
			if err == nil {
				result, err = json.Marshal(cardinality)
			}
			return err
		}
		if t.Limit > 0 {
			list = list[:min(len(list), t.Limit)]
		}
		for _, item := range list {
			result = codec.AppendString(result, item)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return pieces{result}, x.keep(len(result))
}
