package query

import (
	"context"
	"errors"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"github.com/harborlight/tidemark/internal/model"
)

// StoredTimes is for the cluster's own small reads. It returns the series that have points in a range, under their stored
// labels, with the times of those points and the values of the floats. It fails if the answer could be short.
func (e *Engine) StoredTimes(ctx context.Context, tenant string, matchers []*labels.Matcher, minT, maxT int64) (found []model.Series, _ error) {
	gather := func(ctx context.Context, selected [][]storage.Series, grow func(int64) error) error {
		const bytesPerPoint = 32
		found = nil
		var it chunkenc.Iterator
		for _, s := range selected[0] {
			var points []model.Point
			it = s.Iterator(it)
			for kind := it.Seek(minT); kind != chunkenc.ValNone && it.AtT() <= maxT; kind = it.Next() {
				p := model.Point{T: it.AtT()}
				if kind == chunkenc.ValFloat {
					_, p.V = it.At()
				}
				points = append(points, p)
			}
			if len(points) > 0 {
				found = append(found, model.Series{Labels: model.FromPrometheus(s.Labels()), Points: points})
			}
			if err := errors.Join(ctx.Err(), grow(int64(bytesPerPoint*len(points)))); err != nil {
				return err
			}
		}
		return nil
	}
	coverage, err := e.Points(ctx, tenant, []Selection{{Matchers: matchers, MinT: minT, MaxT: maxT}}, Options{Background: true, Upkeep: true}, gather)
	if err == nil && !coverage.Complete {
		err = errors.New("some of the tenant's partitions cannot be read")
	}
	return found, err
}
