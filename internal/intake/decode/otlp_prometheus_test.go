package decode

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/config"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	receiver "github.com/prometheus/prometheus/storage/remote/otlptranslator/prometheusremotewrite"
	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"
)

type anyAttributes = map[string]any

// pointsBySeries has the bits of each value, by the labels of its series and by its time.
type pointsBySeries map[string]map[int64]uint64

func (all pointsBySeries) add(series fmt.Stringer, t int64, v float64) {
	if all[series.String()] == nil {
		all[series.String()] = map[int64]uint64{}
	}
	all[series.String()][t] = math.Float64bits(v)
}

// gaugeOf returns a request with the points of one gauge, at some seconds.
func gaugeOf(t *testing.T, resource, point anyAttributes, seconds ...int64) pmetric.Metrics {
	request := pmetric.NewMetrics()
	rm := request.ResourceMetrics().AppendEmpty()
	for _, name := range slices.Sorted(maps.Keys(resource)) {
		require.NoError(t, rm.Resource().Attributes().PutEmpty(name).FromRaw(resource[name]))
	}
	m := rm.ScopeMetrics().AppendEmpty().Metrics().AppendEmpty()
	m.SetName("queue.depth")
	points := m.SetEmptyGauge().DataPoints()
	for _, second := range seconds {
		p := points.AppendEmpty()
		p.SetTimestamp(pcommon.Timestamp(second * 1e9))
		p.SetIntValue(7)
		require.NoError(t, p.Attributes().FromRaw(point))
	}
	return request
}

func storedOf(t *testing.T, request pmetric.Metrics, translation Translation) pointsBySeries {
	body, err := new(pmetric.ProtoMarshaler).MarshalMetrics(request)
	require.NoError(t, err)
	var b Builder
	require.NoError(t, b.Decode(OTLP, body, Rules{MaxT: 1 << 50, Translation: translation}))
	require.NoError(t, b.Invalid())
	stored := pointsBySeries{}
	for _, s := range b.Series {
		for _, p := range s.Points {
			stored.add(s.Labels, p.T, p.V)
		}
	}
	return stored
}

type receivingAppender struct {
	storage.AppenderV2
	pointsBySeries
}

func (a receivingAppender) Append(
	_ storage.SeriesRef, l labels.Labels, _, t int64, v float64, _ *histogram.Histogram, _ *histogram.FloatHistogram, _ storage.AppendV2Options,
) (storage.SeriesRef, error) {
	a.add(l, t, v)
	return 0, nil
}

var likePrometheus = Translation{
	Strategy: "UnderscoreEscapingWithSuffixes", PromotesSome: true, Promoted: []string{"k8s.pod.name", "k8s.cluster.name", "k8s_cluster_name"},
}

func receivedByPrometheus(t *testing.T, request pmetric.Metrics) pointsBySeries {
	cfg, stored := config.DefaultOTLPConfig, pointsBySeries{}
	cfg.PromoteResourceAttributes = likePrometheus.Promoted
	_, err := receiver.NewPrometheusConverter(receivingAppender{pointsBySeries: stored}).FromMetrics(t.Context(), request, receiver.Settings{
		AddMetricSuffixes: true, PromoteResourceAttributes: receiver.NewPromoteResourceAttributes(cfg),
		LabelNameUnderscoreSanitization: cfg.LabelNameUnderscoreSanitization, LabelNamePreserveMultipleUnderscores: cfg.LabelNamePreserveMultipleUnderscores,
	})
	require.NoError(t, err)
	return stored
}

func someOf(r *rand.Rand, all anyAttributes) anyAttributes {
	some := anyAttributes{}
	for _, name := range slices.Sorted(maps.Keys(all)) {
		if r.IntN(3) == 0 {
			some[name] = all[name]
		}
	}
	return some
}

func TestTranslatedSeriesAreThoseOfPrometheussReceiver(t *testing.T) {
	r := rand.New(rand.NewPCG(102, 103))
	for range 500 {
		resource := someOf(r, anyAttributes{
			"service.namespace": "shop", "k8s.pod.name": "p", "k8s.cluster.name": "eu", "k8s_cluster_name": "eu", "host.name": "h",
			"process.command_args": []any{"a", "<b&c>"},
		})
		resource["service.name"], resource["service.instance.id"] = "api", "one"
		point := someOf(r, anyAttributes{
			"_shard": 3, "__private": true, "9lives": "x", "a.b": "1", "a_b": "2", "two..dots": 0.5, "k8s.pod.name": "own", "small": 1e-7,
			"large": 1e22, "endless": math.Inf(-1), "bytes": []byte{1, 2}, "map": anyAttributes{"z": 1e-9, "a": []any{[]byte{3}, nil}, "m": "é\n"},
		})
		request := gaugeOf(t, resource, point, 100, 110, 130)
		m := request.ResourceMetrics().At(0).ScopeMetrics().At(0).Metrics().AppendEmpty()
		m.SetName("wait")
		m.SetUnit("ms")
		m.SetEmptyHistogram().SetAggregationTemporality(pmetric.AggregationTemporalityCumulative)
		h := m.Histogram().DataPoints().AppendEmpty()
		h.SetTimestamp(110e9)
		h.SetCount(20)
		h.SetSum(3)
		h.ExplicitBounds().FromRaw([]float64{0.1, 1, 5}[:r.IntN(4)])
		h.BucketCounts().FromRaw([]uint64{1, 2, 3, 4, 5}[:r.IntN(6)])
		require.Equal(t, receivedByPrometheus(t, request), storedOf(t, request, likePrometheus))
	}
}

func TestTargetInfoIsCurrentForAsLongAsItsResourcesPoints(t *testing.T) {
	const lookback = 300
	r := rand.New(rand.NewPCG(102, 1))
	for range 100 {
		seconds := []int64{1}
		for range 6 {
			seconds = append(seconds, seconds[len(seconds)-1]+r.Int64N(400))
		}
		request := gaugeOf(t, anyAttributes{"service.name": "api", "k8s.pod.name": "p"}, nil, seconds...)
		info := slices.Collect(maps.Keys(storedOf(t, request, likePrometheus)[`{__name__="target_info", job="api", k8s_pod_name="p"}`]))
		for _, second := range seconds {
			for at := second; at < second+lookback; at++ {
				require.True(t, slices.ContainsFunc(info, func(t int64) bool { return t/1000 <= at && at < t/1000+lookback }), "%v at %d", seconds, at)
			}
		}
	}
}

// clashing returns attributes with few names and values, so that points and resources often share some.
func clashing(r *rand.Rand) anyAttributes {
	all := anyAttributes{}
	for _, name := range []string{"job", "instance", "service.name", "service.instance.id", "k8s.pod.name", "host.name"} {
		if r.IntN(2) == 0 {
			all[name] = fmt.Sprint(name, r.IntN(2))
		}
	}
	return all
}

var everyTranslation = []Translation{{}, likePrometheus, {Strategy: likePrometheus.Strategy}, {PromotesSome: true}}

func gaugesIn(stored pointsBySeries) []string {
	return slices.DeleteFunc(slices.Collect(maps.Keys(stored)), func(series string) bool { return !strings.Contains(series, `="queue`) })
}

// A process is its job and instance if it names an instance, and otherwise all its attributes.
func TestTwoProcessesNeverShareASeries(t *testing.T) {
	r := rand.New(rand.NewPCG(341, 1))
	for _, translation := range everyTranslation {
		for range 40 {
			point, senders := clashing(r), map[string]string{}
			for name := range point {
				point[name] = "the point's"
			}
			for range 300 {
				resource := clashing(r)
				process := fmt.Sprint(resource)
				if id := cmp.Or(resource["service.instance.id"], resource["instance"]); id != nil {
					process = fmt.Sprint(cmp.Or(resource["service.name"], resource["job"]), id)
				}
				series := gaugesIn(storedOf(t, gaugeOf(t, resource, point, 1), translation))[0]
				require.Contains(t, []string{"", process}, senders[series], "%+v gives %s", translation, series)
				senders[series] = process
			}
		}
	}
}

func TestAPointsJobAndInstanceMakeWayOnlyUnderPrometheussNames(t *testing.T) {
	request := gaugeOf(t, anyAttributes{"service.name": "api", "service.instance.id": "a"}, anyAttributes{"instance": "redis", "job": "mail", "exported_job": "x"}, 1)
	require.Equal(t, []string{`{__name__="queue_depth", exported_exported_job="mail", exported_instance="redis", exported_job="x", instance="a", job="api"}`},
		gaugesIn(storedOf(t, request, likePrometheus)))
	require.Equal(t, storedOf(t, request, Translation{OldLabels: true}), storedOf(t, request, Translation{}))
}
