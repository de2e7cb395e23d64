package model

import (
	"math"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/require"
)

func TestLabelsSurviveTheRoundTrip(t *testing.T) {
	want := labels.FromStrings(MetricName, "cpu.load", "host", "a", "note", strings.Repeat("é", 300))
	l := FromPrometheus(labels.NewBuilder(want).Set("empty", "").Labels())
	require.True(t, l.Valid())
	require.True(t, labels.Equal(want, l.Prometheus()))
	require.Equal(t, "a", string(l.Get("host")))
	require.Nil(t, l.Get("region"))
}

func TestOnlyOneEncodingIsValid(t *testing.T) {
	for name, l := range map[string]Labels{
		"unsorted":      AppendLabel(AppendLabel(nil, "b", "1"), "a", "1"),
		"repeated":      AppendLabel(AppendLabel(nil, "a", "1"), "a", "2"),
		"empty name":    AppendLabel(nil, "", "1"),
		"empty value":   AppendLabel(nil, "a", ""),
		"cut short":     AppendLabel(nil, "a", "12")[:4],
		"padded length": {0x81, 0, 'a', 1, '1'},
	} {
		require.False(t, l.Valid(), name)
	}
}

func TestAnIDDependsOnClusterTenantAndLabels(t *testing.T) {
	a, b := FromStrings("ab", "c"), FromStrings("a", "bc")
	ids := map[SeriesID]bool{NewHasher(1, "x").ID(a): true, NewHasher(2, "x").ID(a): true, NewHasher(1, "y").ID(a): true, NewHasher(1, "x").ID(b): true}
	require.Len(t, ids, 4)
	require.Equal(t, "8b75f9fb6938bd4a758ff4ccfc08ca49", NewHasher(1, "x").ID(a).String(), "stored data depends on this hash")
	scraped := FromStrings("__name__", "up", "instance", "a:9100", "pod", "p")
	require.Equal(t, "a8c275e1e64c4e0cfb3887c474a6026e", NewHasher(1, "x").ID(scraped).String(), "and on this one")
}

func sampleHistogram() *histogram.FloatHistogram {
	return &histogram.FloatHistogram{
		CounterResetHint: histogram.GaugeType, Schema: -3, ZeroThreshold: 1e-128, ZeroCount: math.Copysign(0, -1),
		Count: 1 << 60, Sum: math.Float64frombits(value.StaleNaN),
		PositiveSpans: []histogram.Span{{Offset: -2, Length: 2}}, PositiveBuckets: []float64{7, 0.25},
		NegativeSpans: []histogram.Span{{Offset: 1, Length: 1}}, NegativeBuckets: []float64{math.Inf(1)},
	}
}

func TestHistogramsComeBackBitForBit(t *testing.T) {
	custom := &histogram.FloatHistogram{Schema: histogram.CustomBucketsSchema, CustomValues: []float64{-1, 0.5}}
	var got histogram.FloatHistogram
	for _, want := range []*histogram.FloatHistogram{sampleHistogram(), custom, {}} {
		require.NoError(t, DecodeHistogram(AppendHistogram(nil, want), &got))
		require.True(t, want.Equals(&got), "want %v, got %v", want, &got)
		require.Equal(t, want.CounterResetHint, got.CounterResetHint)
	}
}

func TestAStoredZeroThresholdOfNaNIsReadAsZero(t *testing.T) {
	var got histogram.FloatHistogram
	require.NoError(t, DecodeHistogram(AppendHistogram(nil, &histogram.FloatHistogram{ZeroThreshold: math.NaN()}), &got))
	require.Zero(t, got.ZeroThreshold)
}

func FuzzLabelsAndHistograms(f *testing.F) {
	f.Add([]byte(FromStrings("a", "1", "b", "2")))
	f.Add(AppendHistogram(nil, sampleHistogram()))
	f.Fuzz(func(t *testing.T, b []byte) {
		_ = DecodeHistogram(b, new(histogram.FloatHistogram))
		if ls := Labels(b).Prometheus(); Labels(b).Valid() {
			require.Equal(t, string(b), string(FromPrometheus(ls)))
		}
	})
}

func TestLongLabelsDoNotHideATarget(t *testing.T) {
	h := NewHasher(1, "team")
	want := h.ID(FromStrings("host", "a", "pod", "b")).TargetHash()
	for size := 120; size < 300; size++ {
		long := strings.Repeat("i", size)
		require.Equal(t, want, h.ID(FromStrings("a", long, "host", "a", long, "x", "pod", "b")).TargetHash())
	}
}
