package decode

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	common "go.opentelemetry.io/proto/slim/otlp/common/v1"
	otlp "go.opentelemetry.io/proto/slim/otlp/metrics/v1"
	resource "go.opentelemetry.io/proto/slim/otlp/resource/v1"
	"google.golang.org/protobuf/proto"
)

func TestASmallNodeTakesACollectorsFullBatchOfHistograms(t *testing.T) {
	attribute := func(key, text string) *common.KeyValue {
		value := &common.AnyValue_StringValue{StringValue: text}
		return &common.KeyValue{Key: key, Value: &common.AnyValue{Value: value}}
	}
	var pod resource.Resource
	for i := range 35 {
		pod.Attributes = append(pod.Attributes, attribute(fmt.Sprint("k8s.pod.label.", i), "checkout-7d9f8b6c5"))
	}
	bounds := []float64{0, 5, 10, 25, 50, 75, 100, 250, 500, 750, 1000, 2500, 5000, 7500, 10000}
	latency := otlp.Histogram{AggregationTemporality: otlp.AggregationTemporality_AGGREGATION_TEMPORALITY_CUMULATIVE}
	for i := range 8192 {
		latency.DataPoints = append(latency.DataPoints, &otlp.HistogramDataPoint{
			Attributes:     []*common.KeyValue{attribute("route", fmt.Sprint(i))},
			ExplicitBounds: bounds, BucketCounts: make([]uint64, len(bounds)+1), Sum: new(0.0),
		})
	}
	metric := &otlp.Metric{Name: "latency", Data: &otlp.Metric_Histogram{Histogram: &latency}}
	body, err := proto.Marshal(&otlp.MetricsData{ResourceMetrics: []*otlp.ResourceMetrics{
		{Resource: &pod, ScopeMetrics: []*otlp.ScopeMetrics{{Metrics: []*otlp.Metric{metric}}}},
	}})
	require.NoError(t, err)

	const room = 64 << 20
	var b Builder
	defer b.Close()
	require.NoError(t, b.Decode(OTLP, body, Rules{PartBytes: room / 2, Reserve: func(bytes int) error {
		assert.Less(t, bytes, room)
		return nil
	}}))
	points := b.Points
	for b.HasMoreParts() {
		require.NoError(t, b.NextPart())
		points += b.Points
	}
	require.Equal(t, 8192*(len(bounds)+3), points)
	require.Equal(t, points, b.Cost())
}
