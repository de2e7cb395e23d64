package decode

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/pmetric"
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

func TestOldLabelsWarnJustWhereTwoResourcesBecomeOneSeries(t *testing.T) {
	for _, translation := range everyTranslation {
		translation.OldLabels, translation.Recent = true, &Spellings{}
		warning := func(service, instance string) string {
			return builtFrom(t, gaugeOf(t, anyAttributes{"service.name": service, "instance": instance}, anyAttributes{"instance": "redis"}, 1), translation).Respelt
		}
		require.Empty(t, warning("api", "a")+warning("web", "b")+warning("api", "a"), "%+v", translation.Strategy)
		require.Contains(t, warning("api", "b"), "otlp_exact_labels")
	}
}
