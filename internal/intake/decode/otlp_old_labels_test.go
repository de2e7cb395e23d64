package decode

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/pmetric"

	"github.com/harborlight/tidemark/internal/intake/variant"
	"github.com/harborlight/tidemark/internal/model"
)

func builtFrom(t *testing.T, request pmetric.Metrics, translation Translation) *Builder {
	body, err := new(pmetric.ProtoMarshaler).MarshalMetrics(request)
	require.NoError(t, err)
	var b Builder
	require.NoError(t, b.Decode(OTLP, body, Rules{MaxT: 1 << 50, Translation: translation}))
	require.NoError(t, b.Invalid())
	return &b
}

func TestOldLabelsAddNoLabelAndNoSeries(t *testing.T) {
	translation := likePrometheus
	translation.OldLabels = true
	resource := anyAttributes{"service.name": "api", "service.instance.id": "a", "job": "own", "k8s.cluster.name": "eu", "k8s_cluster_name": "eu"}
	stored := storedOf(t, gaugeOf(t, resource, anyAttributes{"instance": "redis", "_shard": 1e-7}, 1), translation)
	require.Equal(t, []string{`{__name__="queue_depth", _shard="0.0000001", instance="redis", job="own", k8s_cluster_name="eu;eu"}`},
		slices.Collect(maps.Keys(stored)))
}

func TestWhatOldLabelsHideIsInTheVariant(t *testing.T) {
	for _, translation := range everyTranslation {
		translation.OldLabels = true
		seriesOf := func(instance string) *model.Series {
			return &builtFrom(t, gaugeOf(t, anyAttributes{"service.name": "api", "instance": instance}, anyAttributes{"instance": "redis"}, 1), translation).Series[0]
		}
		a, b := seriesOf("a"), seriesOf("b")
		require.Equal(t, a.Labels, b.Labels)
		require.Equal(t, variant.Of(a), variant.Of(seriesOf("a")))
		require.Equal(t, []variant.Part{variant.Resource}, variant.Differences(variant.Of(a).Variant, variant.Of(b).Variant), "%+v", translation.Strategy)
	}
}
