package query_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/util/teststorage"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/query/kernel"
	"github.com/harborlight/tidemark/internal/query/querytest"
	"github.com/harborlight/tidemark/internal/tenant"
)

// kubernetes has, for each pod, a kube_pod_info and three containers with a counter and two gauges. One pod
// in ten moves to another node after half an hour.
func kubernetes(pods int, interval int64) (all []model.Series) {
	random := rand.New(rand.NewPCG(5, 0))
	add := func(from, to int64, value func() float64, pairs ...string) {
		s := model.Series{Labels: model.FromStrings(pairs...)}
		for at := from + random.Int64N(interval); at < to; at += interval {
			s.Points = append(s.Points, model.Point{T: epoch + at, V: value()})
		}
		s.Points = append(s.Points, model.Point{T: epoch + to, V: kernel.Absent()})
		all = append(all, s)
	}
	for i := range pods {
		pod := []string{"namespace", fmt.Sprint("ns", i%7), "pod", fmt.Sprint("pod-", i), model.MetricName}
		one := func() float64 { return 1 }
		moves := int64(hour)
		if i%10 == 0 {
			moves = hour / 2
			add(moves, hour, one, append(pod, "kube_pod_info", "node", "spare")...)
		}
		add(0, moves, one, append(pod, "kube_pod_info", "node", fmt.Sprint("node", i%20))...)
		for _, container := range []string{"app", "proxy", "logs"} {
			total := 1e6
			add(0, hour, func() float64 { total += float64(random.IntN(100)); return total }, append(pod, "cpu_total", "container", container)...)
			add(0, hour, func() float64 { return float64(random.IntN(1000)) }, append(pod, "used", "container", container)...)
			add(0, hour, func() float64 { return float64(1000 + random.IntN(9)) }, append(pod, "size", "container", container)...)
		}
	}
	return all
}

// dashboardExpressions are shapes from public dashboards, and the path that each should take if it has many series.
var dashboardExpressions = []struct {
	name, expr string
	path       query.Path
}{
	{"sum", `sum by (namespace) (rate(cpu_total[5m]))`, query.Fused},
	{"ratio of sums", `sum by (namespace) (used) / sum by (namespace) (size)`, query.Fused},
	{"info", `sum by (node) (rate(cpu_total[5m]) * on (namespace, pod) group_left (node) kube_pod_info)`, query.Fused},
	{"info on the left", `max by (node) (kube_pod_info * on (namespace, pod) group_right (node) used)`, query.Fused},
	{"info by topk", `sum by (node) (used * on (pod) group_left (node) topk by (pod) (1, max by (pod, node) (kube_pod_info)))`, query.Fused},
	{"and", `sum by (namespace) (rate(cpu_total[5m]) and on (pod) kube_pod_info{node=~"node1.*"})`, query.Fused},
	{"unless", `count(used unless size{container="logs"})`, query.Fused},
	{"subquery", `sum by (namespace) (max_over_time(rate(cpu_total[5m])[10m:1m]))`, query.Fused},
	{"subquery of a sum", `avg_over_time(sum(rate(cpu_total[5m]))[10m:1m])`, query.Fused},
	{"costly subquery", `stddev_over_time(count(kube_pod_info{node="spare"})[15m:100ms]) >= bool 0`, query.Mixed},
	{"relabel", `sum by (digit) (label_replace(rate(cpu_total[5m]), "digit", "$1", "pod", ".*(.)"))`, query.Fused},
	{"relabelled join", `sum by (node) (label_replace(used, "name", "$1", "pod", "(.*)") * on (name) group_left (node) label_replace(kube_pod_info, "name", "$0", "pod", ".*"))`, query.Fused},
	{"relabelled into one", `count(label_replace(kube_pod_info, "node", "", "", ""))`, query.Fused},
	{"ratio", `sum by (namespace) (used / size)`, query.Gathered},
	{"filtered ratio", `count((size - used) / size < 0.1)`, query.Gathered},
	{"or", `sum(used > 500 or size)`, query.Gathered},
	{"quantile", `quantile(0.5, used)`, query.Gathered},
}

func TestLargeJoinsAndSubqueriesEndOnTheNodes(t *testing.T) {
	t.Parallel()
	const pods = 450
	cluster := querytest.New(t, querytest.Config{Nodes: 4, Partitions: 16})
	// A series that is counted in one round and read in the next counts once.
	cluster.AddTenant("t", func(s *tenant.Settings) { s.Partitions, s.MaxQuerySeries = 16, 9*pods })
	fleet := kubernetes(pods, 30_000)
	reference := referenceOf(t, fleet)
	cluster.Write("t", fleet...)

	engine := defaultEngine()
	for _, c := range dashboardExpressions {
		q := question{expr: c.expr, start: time.UnixMilli(epoch), end: time.UnixMilli(epoch + hour - 30_000), step: 30 * time.Second}
		got, path := q.askCluster(t, cluster.Nodes[0], "t")
		require.NoError(t, got.Err, c.expr)
		require.Equal(t, c.path, path, c.expr)
		require.NotEmpty(t, bitsOf(got), c.expr)
		require.Equal(t, bitsOf(q.askPrometheus(t.Context(), engine, reference)), bitsOf(got), c.expr)

		// At one step the series are few enough bytes to be gathered, and the bits are the same.
		instant, _ := question{expr: c.expr, start: q.end}.askCluster(t, cluster.Nodes[1], "t")
		require.Subset(t, bitsOf(got), bitsOf(instant), c.expr)
	}

	// The two series that PromQL complains of are on different nodes, and a sum would hide them.
	for _, expr := range []string{
		`sum(used * on (pod) kube_pod_info)`,
		`sum(used * on (pod) group_left (container) kube_pod_info)`,
		`sum(used * on (namespace) group_left (node) kube_pod_info)`,
		`sum(label_replace(kube_pod_info, "pod", "$1", "pod", "(pod-1)(4[01])?"))`,
		`sum(label_replace(used{pod="pod-1"}, "container", "", "", "") and on (pod) kube_pod_info)`,
	} {
		q := question{expr: expr, start: time.UnixMilli(epoch + hour/4), end: time.UnixMilli(epoch + hour*3/4), step: 5 * time.Second}
		got, _ := q.askCluster(t, cluster.Nodes[0], "t")
		require.ErrorIs(t, got.Err, query.ErrExecution, expr)
	}
}

// latencies has counters of native histograms with resets and gaps. Their schemas and zero buckets differ if they are varied.
func latencies(name string, series int, varied bool) (all []model.Series) {
	random := rand.New(rand.NewPCG(6, 0))
	for i := range series {
		s := model.Series{Labels: model.FromStrings(model.MetricName, name, "pod", fmt.Sprint(i), "zone", fmt.Sprint(i%3))}
		h := &histogram.FloatHistogram{
			Schema: 3, PositiveSpans: []histogram.Span{{Offset: int32(i%7 - 5), Length: 20}, {Offset: 3, Length: 10}}, PositiveBuckets: make([]float64, 30),
			NegativeSpans: []histogram.Span{{Length: 1}}, NegativeBuckets: make([]float64, 1),
		}
		if varied {
			h.Schema = int32(2 + i%2)
			h.ZeroThreshold = float64(i%4/3) / 1024
		}
		for at := random.Int64N(15_000); at < hour; at += 15_000 {
			switch random.IntN(100) {
			case 0:
				h.Mul(0)
			case 1:
				at += 400_000
			}
			for range 10 {
				h.PositiveBuckets[random.IntN(30)]++
			}
			h.NegativeBuckets[0]++
			h.ZeroCount++
			h.Count += 12
			h.Sum += random.Float64()
			s.Histograms = append(s.Histograms, model.Histogram{T: epoch + at, Data: model.AppendHistogram(nil, h)})
		}
		all = append(all, s)
	}
	return all
}

func TestRatesOfNativeHistogramsAreSummedOnTheNodes(t *testing.T) {
	t.Parallel()
	cluster := querytest.New(t, querytest.Config{Nodes: 4, Partitions: 16})
	cluster.AddTenant("t", func(*tenant.Settings) {})
	fleet := slices.Concat(latencies("alike", 20, false), latencies("varied", 12, true), kubernetes(2, 30_000))
	reference := referenceOf(t, fleet)
	cluster.Write("t", fleet...)
	for _, expr := range []string{
		`sum(rate(alike[5m]))`,
		`sum without (pod) (increase(varied[2m] offset 1m))`,
		`histogram_quantile(0.99, sum by (zone) (rate(varied[5m])))`,
		`histogram_count(sum(rate(alike[1m]))) / sum(rate(used[5m]))`,
	} {
		q := question{expr: expr, start: time.UnixMilli(epoch), end: time.UnixMilli(epoch + hour), step: time.Minute}
		got, path := q.askCluster(t, cluster.Nodes[0], "t")
		require.Equal(t, query.Mixed, path, expr)
		require.Empty(t, difference(q.askPrometheus(t.Context(), defaultEngine(), reference), got), expr)

		instant, _ := question{expr: expr, start: q.end}.askCluster(t, cluster.Nodes[1], "t")
		require.NotEmpty(t, instant.Value, expr)
		for key, numbers := range flatten(instant) {
			require.Equal(t, flatten(got)[strings.Replace(key, "vector", "matrix", 1)], numbers, "%s: a graph and a rule differ", expr)
		}
	}
}

// referenceOf returns Prometheus's own storage with the series in it.
func referenceOf(t *testing.T, fleet []model.Series) storage.Queryable {
	reference := teststorage.New(t)
	appender := reference.Appender(t.Context())
	for _, s := range fleet {
		for _, p := range s.Points {
			_, err := appender.Append(0, s.Labels.Prometheus(), p.T, p.V)
			require.NoError(t, err)
		}
		for _, p := range s.Histograms {
			h := &histogram.FloatHistogram{}
			require.NoError(t, model.DecodeHistogram(p.Data, h))
			_, err := appender.AppendHistogram(0, s.Labels.Prometheus(), p.T, nil, h)
			require.NoError(t, err)
		}
	}
	require.NoError(t, appender.Commit())
	return reference
}

// BenchmarkNativeHistograms asks three nodes for an hour of 500 series, at 241 steps.
func BenchmarkNativeHistograms(b *testing.B) {
	cluster := querytest.New(b, querytest.Config{Nodes: 3, Partitions: 12})
	cluster.AddTenant("t", func(s *tenant.Settings) { s.Partitions = 12 })
	cluster.Write("t", latencies("latency", 500, false)...)
	q := question{
		expr:  `histogram_quantile(0.99, sum by (zone) (rate(latency[5m])))`,
		start: time.UnixMilli(epoch), end: time.UnixMilli(epoch + hour), step: 15 * time.Second,
	}
	for b.Loop() {
		_, err := q.askOnce(b.Context(), cluster.Nodes[0], "t")
		require.NoError(b, err)
	}
}

// BenchmarkDashboards asks three nodes for an hour of 21,000 series, at 241 steps.
func BenchmarkDashboards(b *testing.B) {
	cluster := querytest.New(b, querytest.Config{Nodes: 3, Partitions: 12})
	cluster.AddTenant("t", func(s *tenant.Settings) { s.Partitions = 12 })
	cluster.Write("t", kubernetes(7000, 15_000)...)
	for _, c := range dashboardExpressions {
		b.Run(c.name, func(b *testing.B) {
			q := question{expr: c.expr, start: time.UnixMilli(epoch), end: time.UnixMilli(epoch + hour), step: 15 * time.Second}
			defer reportProcessorTime(b)()
			for b.Loop() {
				_, err := q.askOnce(b.Context(), cluster.Nodes[0], "t")
				require.NoError(b, err)
			}
		})
	}
}

// reportProcessorTime reports the whole process's time on all cores, until the function that it returns is called.
func reportProcessorTime(b *testing.B) func() {
	used := func() int64 {
		var usage syscall.Rusage
		require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return usage.Utime.Nano() + usage.Stime.Nano()
	}
	before := used()
	return func() { b.ReportMetric(float64(used()-before)/float64(b.N), "cpu-ns/op") }
}

func TestVeryManyGroupsAreNotCalledFused(t *testing.T) {
	t.Parallel()
	cluster := querytest.New(t, querytest.Config{Nodes: 1, Partitions: 1})
	cluster.AddTenant("t", func(*tenant.Settings) {})
	var fleet []model.Series
	for i := range 10_001 {
		fleet = append(fleet, model.Series{Labels: model.FromStrings(model.MetricName, "up", "pod", fmt.Sprint(i)), Points: []model.Point{{T: epoch}}})
	}
	cluster.Write("t", fleet...)
	for expr, want := range map[string]query.Path{"sum(up)": query.Fused, "max(sum by (pod) (up))": query.Gathered} {
		_, path := question{expr: expr, start: time.UnixMilli(epoch)}.askCluster(t, cluster.Nodes[0], "t")
		require.Equal(t, want, path, expr)
	}
}

// BenchmarkAcrossResharding sums the rates of 21,000 series over an hour in the middle of which they moved.
func BenchmarkAcrossResharding(b *testing.B) {
	cluster := querytest.New(b, querytest.Config{Nodes: 3, Partitions: 32})
	cluster.AddTenant("t", func(*tenant.Settings) {})
	cluster.Reshard("t", tenant.Span{From: epoch + hour/2, ShardSize: 32})
	cluster.Write("t", kubernetes(7000, 15_000)...)
	for b.Loop() {
		_, err := cluster.Nodes[0].Range(b.Context(), "t", `sum by (namespace) (rate(cpu_total[5m]))`,
			time.UnixMilli(epoch), time.UnixMilli(epoch+hour), 15*time.Second, query.Options{NoCache: true})
		require.NoError(b, err)
	}
}
