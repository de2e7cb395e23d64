package query_test

import (
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/stretchr/testify/assert"

	"github.com/harborlight/tidemark/internal/model"
)

// Every other point has an empty last bucket, until the tenth counts something in it.
func assertBesideEmptyBuckets(t *testing.T, answers map[string][]float64) {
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
		for expr, want := range answers {
			assert.Equal(t, want, p.at(expr, 9), "an empty bucket counts in %s", expr)
		}
	}
}

func TestEmptyBucketsAreNoChange(t *testing.T) {
	assertBesideEmptyBuckets(t, map[string][]float64{"changes(h[1m])": {1}, "changes(h[1m:1s])": {1}, "count(h != h offset 1s)": {1}})
}

func TestEmptyBucketsMakeNoHistogramsUnequal(t *testing.T) {
	assertBesideEmptyBuckets(t, map[string][]float64{
		"count(h offset 1s == h offset 2s)": {1}, "count(h offset 1s != h offset 2s)": nil, "h offset 1s != bool h offset 2s": {0},
		"histogram_count(h offset 1s == on () h offset 2s)": {3}, "count_over_time((h == h offset 1s)[5s:1s])": {4},
	})
}

// The answers are Prometheus's, but that its engine takes x and y for unequal, which count the same.
func TestAnEqualityChangesNoHistogram(t *testing.T) {
	p := newPairedNode(t)
	write := func(name, half string, zeros float64, buckets ...float64) {
		h := &histogram.FloatHistogram{
			Count: zeros + append(buckets, 0)[0], ZeroCount: zeros, ZeroThreshold: 0.001,
			PositiveSpans: []histogram.Span{{Length: uint32(len(buckets))}}, PositiveBuckets: buckets,
		}
		s := model.Series{Labels: model.FromStrings("__name__", name, model.HalfLabel, half)}
		for i := range 10 {
			s.Histograms = append(s.Histograms, model.Histogram{T: afterEpoch(float64(i)), Data: model.AppendHistogram(nil, h)})
		}
		p.Write("t", s)
	}
	write("z", "", 5, 0, 0)
	write("bare", "", 5)
	write("x", "", 0, 3, 0)
	write("y", "", 0, 3)
	write("p", "a", 0, 3, 0)
	write("p", "b", 0, 3, 0)
	for expr, want := range map[string][]float64{
		"count(last_over_time(p[1m]) != p)": nil, "histogram_quantile(.25, z) and y == y": {0.00025}, "count(x != y)": nil,
		"histogram_quantile(.25, z == z)": {0.00025}, "histogram_quantile(.25, bare == z)": {-0.0005}, "histogram_quantile(.25, z == bare)": {0.00025},
	} {
		assert.Equal(t, want, p.at(expr, 9), expr)
	}
}

func TestInfoOverAnEqualityReadsTheTimeOfItsOperands(t *testing.T) {
	p := newPairedNode(t)
	write := func(second float64, name string, more ...string) {
		p.Write("t", model.Series{
			Labels: model.FromStrings(append([]string{"__name__", name, "instance", "i", "job", "j"}, more...)...),
			Points: []model.Point{{T: afterEpoch(second), V: 1}},
		})
	}
	write(0, "x")
	write(0, "y")
	write(0, "target_info", "version", "old")
	write(900, "target_info", "version", "new")
	assert.Equal(t, []float64{1}, p.at(`info(x offset 15m == y offset 15m, {version="old"})`, 901))
}
