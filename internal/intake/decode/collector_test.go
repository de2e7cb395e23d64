package decode

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	common "go.opentelemetry.io/proto/slim/otlp/common/v1"
	otlp "go.opentelemetry.io/proto/slim/otlp/metrics/v1"
	resource "go.opentelemetry.io/proto/slim/otlp/resource/v1"
	"google.golang.org/protobuf/proto"

	"github.com/harborlight/tidemark/internal/knownbug"
)

func TestASmallNodeTakesACollectorsFullBatchOfHistograms(t *testing.T) {
	if knownbug.Open(t, "Y350", "MiB once decoded") {
		return
	}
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
			ExplicitBounds: bounds, BucketCounts: make([]uint64, len(bounds)+1),
		})
	}
	metric := &otlp.Metric{Name: "latency", Data: &otlp.Metric_Histogram{Histogram: &latency}}
	body, err := proto.Marshal(&otlp.MetricsData{ResourceMetrics: []*otlp.ResourceMetrics{
		{Resource: &pod, ScopeMetrics: []*otlp.ScopeMetrics{{Metrics: []*otlp.Metric{metric}}}},
	}})
	require.NoError(t, err)

	var b Builder
	require.NoError(t, b.Decode(OTLP, body, Rules{}))
	require.Equal(t, 8192*(len(bounds)+3), b.Points)
}
