package query_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/util/teststorage"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/query/kernel"
	"github.com/harborlight/tidemark/internal/query/querytest"
	"github.com/harborlight/tidemark/internal/tenant"
)

const (
	epoch = 1_800_000_000_000
	hour  = 3_600_000
)

// TestRandomQueriesMatchPrometheus asks the same of Prometheus's engine on its own
// storage, and of clusters of many shapes that got the points in any order.
func TestRandomQueriesMatchPrometheus(t *testing.T) {
	t.Parallel()
	for seed, shape := range []struct{ nodes, partitions, resharded int }{{1, 1, 0}, {3, 2, 0}, {6, 8, 0}, {7, 64, 0}, {5, 3, 16}} {
		t.Run(fmt.Sprintf("%+v", shape), func(t *testing.T) {
			t.Parallel()
			answered := compareRandomly(t, uint64(seed), shape.nodes, shape.partitions, shape.resharded, 600, dice.question)
			for _, path := range []query.Path{query.Fused, query.Gathered, query.Mixed, query.Raw} {
				require.Positive(t, answered[path], "no answer came by the %s path", path)
			}
		})
	}
}

// These two functions keep their input's name, which a join may have taken from a partner.
func TestNamesFromJoinsInSubqueriesMatchPrometheus(t *testing.T) {
	t.Parallel()
	compareRandomly(t, 1, 3, 8, 0, 400, func(d dice) question {
		q := d.question()
		q.expr = fmt.Sprintf("%s((%s)[5m:])", d.of("first_over_time", "last_over_time"), d.join(d.of("cpu.load", "odd", "rate(requests_total[5m])")))
		return q
	})
}

// Series that match different partners by their name or unit can be alike once the operator has dropped those.
func TestJoinsOnWhatTheyDropMatchPrometheus(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2) {
		compareRandomly(t, seed, 3, 8, 0, 100, func(d dice) question {
			q := d.question()
			side := d.of(`{__name__=~"cpu.load|odd"}`, "typed", "odd")
			matching := d.of("on (__name__, host)", "on (__name__, __unit__, host)", "ignoring (Zone)", "")
			q.expr = fmt.Sprintf("%s(%s %s %s %[2]s)", d.of("count", "group by (host)", ""), side, d.of("+", ">=", ">= bool"), matching)
			return q
		})
	}
}

// The nodes replace labels in the middle of a pipeline, where two series may come to be alike.
func TestReplacedLabelsMatchPrometheus(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2) {
		compareRandomly(t, seed, 3, 4, int(seed%2)*8, 300, func(d dice) question {
			q := d.question()
			relabelled := fmt.Sprintf(`label_replace(%s, %s, "host", %s)`,
				d.of("cpu.load", "odd", "typed", "rate(requests_total[5m])", `{__name__=~"cpu.load|odd"}`, "odd > 0", "cpu.load @ 1000", "odd and cpu.load"),
				d.of(`"x", "$1"`, `"Zone", ""`, `"code", "c$1"`, `"host", "all"`, `"host", "h1"`), d.of(`"h(.)"`, `"h([12])"`, `"h(3)"`))
			q.expr = fmt.Sprintf(d.of("count by (x, host) (%s)", "max(-%s)", "abs(%s)", "count_over_time(%s[5m:1m])", "quantile by (x) (0.5, %s)",
				"%s and on (host) odd", "%s * on (host) group_left () max by (host) (cpu.load)", "cpu.load - ignoring (x) %s", "odd or %s"), relabelled)
			return q
		})
	}
}

func TestScalarsAndRarerFunctionsMatchPrometheus(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2) {
		answered := compareRandomly(t, seed, 3, 4, int(seed%2)*8, 300, func(d dice) question {
			q := d.question()
			q.expr = fmt.Sprintf(d.of("%s", "%s", "count by (Zone, v) (%s)", "count_over_time((%s)[4m:1m])", "scalar(%s)", "sort(%s)", "odd or %s"), d.rarer())
			return q
		})
		require.Greater(t, answered[query.Fused]+answered[query.Gathered], 2*(answered[query.Mixed]+answered[query.Raw]))
	}
}

func FuzzQueriesMatchPrometheus(f *testing.F) {
	f.Add(uint64(100), uint8(4), uint8(9), uint8(1))
	f.Fuzz(func(t *testing.T, seed uint64, nodes, partitions, more uint8) {
		compareRandomly(t, seed, 1+int(nodes%6), 1+int(partitions%32), int(more%2)*40, 200, dice.question)
	})
}

func TestAnswersAcrossASpreadReshardingArePrometheuss(t *testing.T) {
	for seed := range uint64(2) {
		cluster := querytest.New(t, querytest.Config{Nodes: 4, Partitions: 16})
		cluster.AddTenant("t", func(s *tenant.Settings) { s.Partitions = 1 })
		cluster.Reshard("t", tenant.Span{From: epoch + hour/4, ShardSize: 4, Spread: hour / 6})
		cluster.Reshard("t", tenant.Span{From: epoch + hour/2, ShardSize: 16, Spread: hour / 10})
		require.NotEmpty(t, compareOn(t, cluster, dice{rand.New(rand.NewPCG(seed, 0))}, 300, dice.question))
	}
}

// compareRandomly counts the answers that were not empty, by their path.
func compareRandomly(t *testing.T, seed uint64, nodes, partitions, resharded, queries int, next func(dice) question) map[query.Path]int {
	cluster := querytest.New(t, querytest.Config{Nodes: nodes, Partitions: max(partitions, resharded), DeferAbove: int(1-seed%2) * 2})
	cluster.AddTenant("t", func(s *tenant.Settings) { s.Partitions = partitions })
	if resharded > 0 {
		cluster.Reshard("t", tenant.Span{From: epoch + hour/2, ShardSize: resharded})
	}
	return compareOn(t, cluster, dice{rand.New(rand.NewPCG(seed, 0))}, queries, next)
}

func compareOn(t *testing.T, cluster *querytest.Cluster, d dice, queries int, next func(dice) question) map[query.Path]int {
	return compareFleet(t, cluster, d.fleet(), d, queries, next)
}

func compareFleet(t *testing.T, cluster *querytest.Cluster, fleet []model.Series, d dice, queries int, next func(dice) question) map[query.Path]int {
	reference := teststorage.New(t)
	appender := reference.Appender(t.Context())
	for _, s := range fleet {
		ls := s.Labels.Prometheus()
		for _, p := range s.Points {
			_, err := appender.Append(0, ls, p.T, p.V)
			require.NoError(t, err)
		}
		for _, p := range s.Histograms {
			h := &histogram.FloatHistogram{}
			require.NoError(t, model.DecodeHistogram(p.Data, h))
			_, err := appender.AppendHistogram(0, ls, p.T, nil, h)
			require.NoError(t, err)
		}
		d.Shuffle(len(s.Points), func(i, j int) { s.Points[i], s.Points[j] = s.Points[j], s.Points[i] })
		cluster.Write("t", model.Series{Labels: s.Labels, Points: s.Points[:len(s.Points)/2]}, s)
	}
	require.NoError(t, appender.Commit())

	engine, answered := defaultEngine(), map[query.Path]int{}
	for i := range queries {
		q := next(d)
		want := q.askPrometheus(t.Context(), engine, reference)
		got, path := q.askCluster(t, cluster.Nodes[i%len(cluster.Nodes)], "t")
		require.Empty(t, difference(want, got), "%v, by the %s path", q, path)
		if got.Err == nil && len(flatten(got)) > 0 {
			answered[path]++
		}
	}
	return answered
}

type dice struct{ *rand.Rand }

func (d dice) of(choices ...string) string { return choices[d.IntN(len(choices))] }

func (d dice) fleet() (all []model.Series) {
	for host := range 6 {
		of := func(name string, more ...string) model.Labels {
			return model.FromStrings(append(more, model.MetricName, name, "host", fmt.Sprint("h", host), "Zone", fmt.Sprint("z", host%3))...)
		}
		for _, code := range []string{"200", "500"} {
			all = append(all, d.floats(of("requests_total", "code", code), true, false))
		}
		for _, le := range []string{"0.1", "1", "10", "+Inf", "bad"}[:4+host/5] {
			all = append(all, d.floats(of("latency_bucket", "le", le), true, false))
		}
		all = append(all, d.floats(of("cpu.load"), false, false), d.floats(of("odd"), false, true))
		if host < 2 {
			all = append(all, d.histograms(of("native")), d.floats(of("typed", "__unit__", "a"), false, false), d.floats(of("typed", "__unit__", "b"), false, false))
		}
	}
	return all
}

// times come at a steady or a jittered pace, with gaps, for some part of the hour.
func (d dice) times() (times []int64) {
	pace, jitter := int64(15_000*(1+d.IntN(4))), int64(1+d.IntN(2)*900)
	from, to := int64(0), int64(hour)
	if d.IntN(3) == 0 {
		from = d.Int64N(hour)
		to = from + d.Int64N(hour/2)
	}
	for at := from; at < to; at += pace {
		if d.IntN(60) == 0 {
			at += pace * d.Int64N(30)
		}
		times = append(times, epoch+at+d.Int64N(jitter))
	}
	return times
}

func (d dice) floats(l model.Labels, counter, odd bool) model.Series {
	s, level := model.Series{Labels: l}, d.Float64()*1000
	for _, t := range d.times() {
		switch {
		case !counter:
			level = d.NormFloat64()*10 + 5
		case d.IntN(40) == 0:
			level = d.Float64()
		default:
			level += d.Float64() * 20
		}
		v := level
		if odd && d.IntN(12) == 0 {
			v = []float64{math.NaN(), math.Inf(1), math.Inf(-1), 0, 1e-12, 5}[d.IntN(6)]
		}
		if d.IntN(50) == 0 {
			v = kernel.Absent()
		}
		s.Points = append(s.Points, model.Point{T: t, V: v})
	}
	return s
}

func (d dice) histograms(l model.Labels) model.Series {
	s := model.Series{Labels: l}
	h := &histogram.FloatHistogram{PositiveSpans: []histogram.Span{{Length: 3}}, PositiveBuckets: make([]float64, 3)}
	for _, t := range d.times() {
		if d.IntN(30) == 0 {
			h.Mul(0)
		}
		h.PositiveBuckets[d.IntN(3)]++
		h.Count++
		h.Sum += d.Float64()
		s.Histograms = append(s.Histograms, model.Histogram{T: t, Data: model.AppendHistogram(nil, h)})
	}
	return s
}

func (d dice) question() question {
	q := question{expr: d.vector(1 + d.IntN(3)), start: time.UnixMilli(epoch + d.Int64N(hour/1000)*1000)}
	q.end = q.start
	if d.IntN(3) > 0 {
		q.step = []time.Duration{15 * time.Second, 61 * time.Second, 7 * time.Minute}[d.IntN(3)]
		q.end = q.start.Add(time.Duration(d.Int64N(int64(30 * q.step))).Truncate(time.Millisecond))
	}
	return q
}

func (d dice) selector() string {
	matcher := d.of("", "", "", `Zone="z1"`, `host=~"h[0-2]"`, `code!="200"`, `host="none"`, `host="h1",host="h1"`)
	if d.IntN(10) == 0 {
		return `{__name__=~"` + d.of("cpu.load|odd", "requests_total|odd", "cpu.*") + `",` + matcher + "}"
	}
	return d.of("requests_total", "requests_total", "requests_total", "cpu.load", "cpu.load", "odd", "odd", "odd", "latency_bucket", "native", "typed") + "{" + matcher + "}"
}

func (d dice) leaf() string {
	offset := d.of("", "", "", " offset 90s", " offset -1m", d.of(" @ end()", " @ start() offset 1m", fmt.Sprint(" @ ", (epoch+hour/2)/1000)))
	window := d.selector() + d.of("[30s]", "[2m]", "[5m]", "[17m]") + offset
	switch d.IntN(8) {
	case 0, 1:
		return d.selector() + offset
	case 2:
		return fmt.Sprintf(d.of("quantile_over_time(0.9, %s)", "quantile_over_time(2, %s)", "predict_linear(%s, 600)", "absent_over_time(%s)"), window)
	case 3, 4:
		return d.of("rate", "rate", "increase", "delta", "irate", "idelta", "changes", "resets", "deriv") + "(" + window + ")"
	}
	return d.of("sum", "avg", "min", "max", "count", "last", "first", "present", "stddev", "mad") + "_over_time(" + window + ")"
}

// vector keeps what is sensitive to rounding, such as a comparison, away from
// sums, and rankings away from ties.
func (d dice) vector(depth int) string {
	if depth == 0 {
		return d.leaf()
	}
	inner, grouping := d.vector(depth-1), d.of("", "by (Zone)", "by (host, code)", "without (host)", "by (__name__)", "without ()")
	exact := d.of(d.selector(), "rate(requests_total[5m])", "max_over_time("+d.selector()+"[3m])", "sum_over_time(cpu.load[4m])")
	switch d.IntN(16) {
	case 0, 1, 2:
		return fmt.Sprintf("%s %s (%s)", d.of("sum", "sum", "avg", "min", "max", "count", "group"), grouping, inner)
	case 3:
		return fmt.Sprintf("%s %s (%s)", d.of("stddev", "stdvar"), grouping, exact)
	case 4:
		return fmt.Sprintf("%s %s (%d, %s)", d.of("topk", "bottomk"), grouping, d.IntN(4), d.of("cpu.load", "rate(requests_total[5m])", "max by (Zone) (cpu.load)"))
	case 5:
		return fmt.Sprintf(d.of("(%s) * 100", "1 - (%s)", "-(%s)", "abs(%s)", "clamp_min(%s, 2 * 3)", "clamp_max(%s, 5)", "clamp(%s, 1, 9)", "clamp(%s, 9, 1)", "time() + (%s)", "absent(%s)", "+(%s)"), inner)
	case 6:
		return fmt.Sprintf(d.of("%s > 5", "5 >= %s", "%s == bool 5", "%s != 0", "round(%s, 0.5)", "ceil(%s)", "%s %% 3", "2 / %s", "sqrt(%s)", "ln(%s)", "log2(%s)", "log10(%s)", "exp(%s / 1e3)"), exact)
	case 7:
		return fmt.Sprintf("(%s) %s %s (%s)", inner, d.of("+", "*"), d.of("", "", "on (host)", "ignoring (code)", "on (Zone, __name__)"), d.vector(depth-1))
	case 8:
		return fmt.Sprintf("%s %s %s %s", exact, d.of("/", "-", ">", "< bool"), d.of("", "on (host)", "ignoring (code)", "on (host, __name__)"), d.selector())
	case 9:
		return fmt.Sprintf("histogram_quantile(%s, %s)", d.of("0", "0.5", "0.99", "1.5"), d.of(
			"rate(latency_bucket[5m])", "max by (le, Zone) (latency_bucket)", "(sum by (le) (rate(latency_bucket[5m])))", "sum(rate(native[5m]))",
			"sum by (Zone) (increase(native[2m] offset 1m))", "sum without (host) (rate(native[3m]))"))
	case 10:
		function := d.of("max_over_time", "count_over_time", "absent_over_time")
		if d.IntN(3) == 0 {
			function = d.of("rate", "irate", "delta", "changes", "deriv", "avg_over_time", "first_over_time", "last_over_time")
			inner = exact
		}
		return fmt.Sprintf("%s((%s)[%s] %s)", function, inner, d.of("5m:", "3m:20s", "10s:1m"), d.of("", "", "offset 70s", "offset -20s"))
	case 11:
		return fmt.Sprintf("(%s) %s %s (%s)", inner, d.of("and", "or", "unless"), d.of("", "on (host)", "on ()", "ignoring (code, le)"), d.vector(depth-1))
	case 12:
		return d.join(d.of(exact, exact, "("+d.join(exact)+")"))
	case 13:
		return fmt.Sprintf("quantile %s (%s, %s)", grouping, d.of("0", "0.5", "0.9", "1", "-1"), inner)
	case 14:
		return fmt.Sprintf(`label_replace(%s, %s, "host", %s)`, inner,
			d.of(`"x", "$1"`, `"A", "a$1"`, `"code", ""`, `"host", "all"`, `"__name__", "n$1"`, `"", "$1"`), d.of(`"h(.)"`, `"h([12])"`, `"h"`, `"("`))
	}
	return fmt.Sprintf(d.of("timestamp(%s)", "timestamp(%s)", "(%s) + scalar(sum(cpu.load @ start()))"), inner)
}

func (d dice) scalar() string {
	one := func() string {
		return d.of("5", "NaN", "pi()", "time() % 17", "-time()", `scalar(odd{host="h1"})`, "scalar(max(cpu.load @ end()))", "scalar("+d.selector()+")", "scalar(minute())")
	}
	return d.of(one(), fmt.Sprintf("(%s %s %s)", one(), d.of("-", "/", "^", "< bool", "== bool"), one()))
}

// rarer has no sum, and so nothing that is rounded in another order.
func (d dice) rarer() string {
	exact := d.of(d.selector(), d.selector(), "rate(requests_total[5m])", "max by (Zone) (odd)", "odd @ start()", "(odd > 3)")
	grouping := d.of("", "by (Zone)", "by (__name__, v)", "without (host)", "without (v)")
	op := d.of("-", "/", "%", "atan2", ">", "<=", "!=", "> bool")
	switch d.IntN(9) {
	case 0:
		return d.of("sgn", "deg", "rad", "sin", "cos", "tan", "asin", "acos", "atan", "sinh", "cosh", "tanh", "asinh", "acosh", "atanh") + "(" + exact + d.of("", " / 10") + ")"
	case 1:
		return d.of("year", "month", "hour", "minute", "day_of_year", "day_of_month", "day_of_week", "days_in_month") + d.of("("+exact+" * 1e7)", "() and on () odd")
	case 2:
		return fmt.Sprintf("(%s %s (%s))", exact, op, d.scalar())
	case 3:
		return fmt.Sprintf("((%s) %s %s)", d.scalar(), op, exact)
	case 4:
		return fmt.Sprintf("(%s %s vector(%s))", exact, d.of("or", "or on ()", "* on () group_left ()", "unless on ()"), d.scalar())
	case 5, 6:
		return fmt.Sprintf("count_values %s (%q, %s)", grouping, d.of("v", "v", "v", "host", "Zone", "__name__", ""), d.of(exact, "round("+exact+" / 10)", "ceil(odd / 20)"))
	case 7:
		return fmt.Sprintf(`label_join(%s, %s)`, exact, d.of(`"v", "-", "host", "none", "Zone"`, `"host", "", "Zone"`, `"code", "-", "none"`, `"__name__", "_", "host", "__name__"`, `"v", "-"`, `"v", "-", ""`))
	}
	return fmt.Sprintf(d.of("limit_ratio %s (0.4, %s)", "limit_ratio %s (-0.6, %s)", "limit_ratio %s (2, %s)", "count(limitk %s (2, %s))", "limitk %s (99, %s)"), grouping, exact)
}

// join has partners that are unique, that are not, and that take turns with different labels.
func (d dice) join(many string) string {
	one := d.of("cpu.load", "odd", "topk by (host) (1, requests_total)", "topk(1, cpu.load)", "requests_total")
	op := d.of("*", "-", ">", "<= bool") + d.of(" on (host)", " on (host)", " on ()", " ignoring (code, le)")
	include := d.of("()", "(code)", "(Zone, code, none)", "(__name__)")
	if d.IntN(2) == 0 {
		return fmt.Sprintf("%s %s group_left %s %s", many, op, include, one)
	}
	return fmt.Sprintf("%s %s group_right %s %s", one, op, include, many)
}
