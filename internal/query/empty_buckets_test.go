package query_test

import (
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/stretchr/testify/assert"

	"github.com/harborlight/tidemark/internal/model"
)

// Every other point has an empty last bucket, until the tenth counts something in it.
func TestEmptyBucketsMakeNoHistogramsUnequal(t *testing.T) {
	for _, halves := range [][]string{{""}, {"a", "b"}} {
		p := newPairedNode(t)
		for _, half := range halves {
			s := model.Series{Labels: model.FromStrings("__name__", "h", model.HalfLabel, half)}
			for i := range 10 {
				added := float64(i / 9)
				buckets := []float64{1, 2, added}[:2+i%2]
				h := &histogram.FloatHistogram{Count: 3 + added, PositiveSpans: []histogram.Span{{Length: uint32(len(buckets))}}, PositiveBuckets: buckets}
				s.Histograms = append(s.Histograms, model.Histogram{T: afterEpoch(float64(i)), Data: model.AppendHistogram(nil, h)})
			}
			p.Write("t", s)
		}
		for expr, want := range map[string][]float64{
			"changes(h[1m])": {1}, "changes(h[1m:1s])": {1}, "count(h offset 1s == h offset 2s)": {1},
			"count(h offset 1s != h offset 2s)": nil, "count(h != h offset 1s)": {1},
		} {
			assert.Equal(t, want, p.at(expr, 9), expr)
		}
	}
}
