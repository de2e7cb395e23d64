package remoteread

import (
	"context"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/stretchr/testify/require"
)

type watchedPoints struct {
	chunkenc.Iterator
	onNext func()
}

func (w watchedPoints) Next() chunkenc.ValueType {
	w.onNext()
	return w.Iterator.Next()
}

func TestAReadStopsAtTheNextHistogramOnceItsCallerHasGone(t *testing.T) {
	var series promql.Series
	for i := range int64(240) {
		series.Histograms = append(series.Histograms, promql.HPoint{T: i, H: &histogram.FloatHistogram{}})
	}
	for _, streamed := range []bool{false, true} {
		ctx, hangUp := context.WithCancel(t.Context())
		read := 0
		watched := &storage.SeriesEntry{SampleIteratorFn: func(chunkenc.Iterator) chunkenc.Iterator {
			return watchedPoints{promql.NewStorageSeries(series).Iterator(nil), func() {
				if read++; read == 10 {
					hangUp()
				}
			}}
		}}
		request := Request{Queries: []Query{{MaxT: 240}}, Streamed: streamed}
		_, err := request.Encode(ctx, [][]storage.Series{{watched, watched}}, func(int64) error { return nil })
		hangUp()
		require.ErrorIs(t, err, context.Canceled)
		require.Equal(t, 10, read, "streamed: %t", streamed)
	}
}
