package decode

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"
)

// ones returns a histogram with one observation in each of its buckets.
func ones(buckets int) *histogram.Histogram {
	deltas := make([]int64, buckets)
	deltas[0] = 1
	return &histogram.Histogram{Count: uint64(buckets), PositiveSpans: []histogram.Span{{Length: uint32(buckets)}}, PositiveBuckets: deltas}
}

func TestNativeHistogramsAreCheckedInEveryFormat(t *testing.T) {
	for name, c := range map[string]struct {
		buckets int
		count   uint64
		sum     float64
		schema  int32
		invalid string
	}{
		"counts that agree":      {buckets: 23, count: 23},
		"too large a count":      {buckets: 23, count: 99, invalid: "23 observations found in buckets, but the Count field is 99"},
		"too small a count":      {buckets: 23, count: 22, sum: math.NaN(), invalid: "but the Count field is 22"},
		"observations of NaN":    {buckets: 23, count: 99, sum: math.NaN()},
		"a schema to be reduced": {buckets: 23, count: 99, schema: 12, invalid: "but the Count field is 99"},
		"the most buckets":       {buckets: 10_000, count: 10_000},
		"too many buckets":       {buckets: 10_001, count: 10_001, invalid: "10001 buckets, and the limit is 10000"},
	} {
		h := ones(c.buckets)
		h.Count = c.count
		h.Sum = c.sum
		h.Schema = c.schema
		one := sent{labels: []string{"__name__", "latency"}, histograms: []*histogram.Histogram{h}}
		json := fmt.Sprintf(`{"resourceMetrics": [{"scopeMetrics": [{"metrics": [{"name": "latency", "exponentialHistogram": {"aggregationTemporality": 2,
			"dataPoints": [{"timeUnixNano": 1000000, "count": %d, "sum": "%v", "scale": %d, "positive": {"bucketCounts": [1%s]}}]}}]}]}]}`,
			c.count, c.sum, c.schema, strings.Repeat(",1", c.buckets-1))
		for format, r := range map[string]struct {
			decode Decoder
			body   []byte
		}{"1.0": {RemoteWrite1, encode1(t, one)}, "2.0": {RemoteWrite2, encode2(t, one)}, "OTLP": {OTLPJSON, []byte(json)}} {
			t.Run(name+" in "+format, func(t *testing.T) {
				var b Builder
				require.NoError(t, b.Decode(r.decode, r.body, testRules))
				if c.invalid == "" {
					require.NoError(t, b.Invalid())
					require.Equal(t, 1, b.Histograms)
					return
				}
				require.ErrorContains(t, b.Invalid(), "series latency{}")
				require.ErrorContains(t, b.Invalid(), c.invalid)
				require.Zero(t, b.Histograms)
			})
		}
	}
}

func TestAZeroThresholdOfNaNIsInvalid(t *testing.T) {
	h := ones(1)
	h.ZeroThreshold = math.NaN()
	var b Builder
	body := encode1(t, sent{labels: []string{"__name__", "latency"}, histograms: []*histogram.Histogram{h, ones(1)}})
	require.NoError(t, b.Decode(RemoteWrite1, body, testRules))
	require.ErrorContains(t, b.Invalid(), "its zero threshold is NaN")
	require.Equal(t, 1, b.Histograms)
}

// Prometheus does not add up a float histogram's buckets, since rounding would make valid ones fail.
func TestAFloatHistogramsCountNeedNotMatch(t *testing.T) {
	h := ones(23).ToFloat(nil)
	h.Count = 23.000001
	body, err := (&prompb.WriteRequest{Timeseries: []prompb.TimeSeries{{
		Labels: []prompb.Label{{Name: "__name__", Value: "latency"}}, Histograms: []prompb.Histogram{prompb.FromFloatHistogram(1, h)},
	}}}).Marshal()
	require.NoError(t, err)
	var b Builder
	require.NoError(t, b.Decode(RemoteWrite1, body, testRules))
	require.NoError(t, b.Invalid())
}

// Prometheus's code panics on a zero bucket beside custom ones. A rule can put only NaN there, as by dividing by 0.
func TestAVerbatimHistogramWithCustomBucketsHasNoZeroBucket(t *testing.T) {
	rules := testRules
	rules.Verbatim = true
	for _, zeroCount := range []float64{4, -4, math.NaN()} {
		h := &histogram.FloatHistogram{
			Schema: histogram.CustomBucketsSchema, Count: -1, ZeroCount: zeroCount, CustomValues: []float64{1},
			PositiveSpans: []histogram.Span{{Length: 1}}, PositiveBuckets: []float64{-1},
		}
		body, err := (&prompb.WriteRequest{Timeseries: []prompb.TimeSeries{{
			Labels: []prompb.Label{{Name: "__name__", Value: "latency"}}, Histograms: []prompb.Histogram{prompb.FromFloatHistogram(1, h)},
		}}}).Marshal()
		require.NoError(t, err)
		var b Builder
		require.NoError(t, b.Decode(RemoteWrite1, body, rules))
		require.Equal(t, math.IsNaN(zeroCount), b.Invalid() == nil, "whether a zero count of %v is taken", zeroCount)
	}
}

func TestOneLongSeriesAsksForRoomAsItGrows(t *testing.T) {
	const reserve = 64 << 10
	rules := testRules
	rules.MaxT = math.MaxInt64
	rules.Reserve = roomFor(reserve, ErrTooLarge)
	floats := one("__name__", "m")
	floats.samples = slices.Repeat(floats.samples, 100_000)
	histograms := sent{labels: floats.labels, histograms: slices.Repeat([]*histogram.Histogram{ones(1)}, 100_000)}
	for _, s := range []sent{floats, histograms} {
		var b Builder
		require.ErrorIs(t, b.Decode(RemoteWrite1, encode1(t, s), rules), ErrTooLarge)
		require.Less(t, cap(b.points)*16+cap(b.histograms)*32, 4*reserve)
	}
}
