package kernel_test

import (
	"fmt"
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query/kernel"
)

var (
	hour      = kernel.Grid{Start: 300_000, Step: 15_000, Count: 241}
	functions = []string{
		"rate", "increase", "delta", "irate", "sum_over_time", "avg_over_time", "min_over_time", "max_over_time", "count_over_time", "last_over_time",
		"first_over_time", "ts_of_first_over_time", "ts_of_last_over_time", "deriv", "predict_linear", "stddev_over_time", "stdvar_over_time", "integral",
		"mad_over_time",
	}
	aggregations = []kernel.Aggregation{{}, {Op: "sum"}, {Op: "avg"}, {Op: "max"}, {Op: "count"}, {Op: "stddev"}, {Op: "topk", K: 3}}
)

// counter makes 65 minutes of a counter that is seldom reset, with up to jitter in its times.
func counter(random *rand.Rand, jitter int64) (t []int64, v []float64) {
	level := math.Round(random.Float64()*1e6) / 100
	for i := range int64(260) {
		level += float64(random.IntN(3000)) / 100
		if random.IntN(300) == 0 {
			level = 0
		}
		t, v = append(t, i*15_000+random.Int64N(jitter+1)), append(v, level)
	}
	return t, v
}

func argsOf(function string) []float64 {
	return map[string][]float64{"predict_linear": {3600}}[function]
}

func evaluator(function string) *kernel.WindowEvaluator {
	return kernel.NewWindowEvaluator(kernel.Window{Func: function, Range: 300_000, Args: argsOf(function)}, hour)
}

func TestWindowsMatchPrometheusToTheBit(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, name := range functions {
		for round := range 40 {
			times, values := counter(random, int64(round%2*5000))
			for i := 0; round%3 == 0 && i < len(values); i++ {
				values[i] = math.Round(values[i])
			}
			if round%5 == 0 {
				values[random.IntN(len(values))] = []float64{math.NaN(), math.Inf(1), 1e30, -3}[round/5%4]
			}
			requireAsPrometheus(t, kernel.Window{Func: name, Range: 300_000, Args: argsOf(name)}, hour, times, values)
		}
	}
}

// Most steps of a rate are filled by loops that take several windows at once, and the unusual ones are done again.
func TestRatesMatchPrometheusAtAnyScrapeInterval(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 2))
	pick := func(among ...int64) int64 { return among[random.IntN(len(among))] }
	for range 3000 {
		interval, jitter, mishaps := pick(5000, 15_000, 15_000, 17_000, 30_000, 45_000, 60_000), pick(0, 2, 40, 2000), int(pick(15, 200))
		grid := kernel.Grid{Start: 300_000, Step: 15_000, Count: 1 + random.IntN(70)}
		var times []int64
		var values []float64
		level := float64(pick(0, 1e9))
		for at := pick(0, 1, -1, 7000); at < grid.At(grid.Count); at += interval {
			level += 100 * random.Float64()
			switch random.IntN(4 * mishaps) {
			case 0:
				level = float64(pick(0, 1e6, -5))
			case 1:
				at += interval
			case 2:
				at -= interval / 2
			case 3:
				level *= 3
			}
			times, values = append(times, at+random.Int64N(jitter+1)), append(values, level)
		}
		window := kernel.Window{Func: functions[random.IntN(3)], Range: pick(30_000, 60_000, 67_001, 300_000)}
		requireAsPrometheus(t, window, grid, times, values)
	}
}

func TestCompensatedWindowsMatchPrometheusAtAnyMagnitude(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 3))
	for range 600 {
		var times []int64
		var values []float64
		scale := []float64{1, 1, 1e-320, 1e150, 1e306}[random.IntN(5)]
		for at := int64(0); at < 600_000; at += 1 + random.Int64N(int64(10_000)<<random.IntN(5)) {
			times, values = append(times, at), append(values, scale*random.NormFloat64()*[]float64{0, 1e-9, 1, 50}[random.IntN(4)])
		}
		for _, name := range []string{"stddev_over_time", "stdvar_over_time", "integral", "mad_over_time"} {
			requireAsPrometheus(t, kernel.Window{Func: name, Range: 120_000}, kernel.Grid{Start: 0, Step: 30_000, Count: 1 + random.IntN(21)}, times, values)
		}
	}
}

func requireAsPrometheus(t *testing.T, w kernel.Window, g kernel.Grid, times []int64, values []float64) {
	args := parser.Expressions{&parser.MatrixSelector{VectorSelector: &parser.VectorSelector{}, Range: time.Duration(w.Range) * time.Millisecond}}
	row := make([]float64, g.Count)
	_, err := kernel.NewWindowEvaluator(w, g).Evaluate(times, values, row)
	require.NoError(t, err)
	for step, got := range row {
		var series promql.Series
		for i, at := range times {
			if at > g.At(step)-w.Range && at <= g.At(step) {
				series.Floats = append(series.Floats, promql.FPoint{T: at, F: values[i]})
			}
		}
		want := kernel.Absent()
		if out, _ := promql.FunctionCalls[w.Func]([]promql.Vector{{{F: 3600}}}[:len(w.Args)], promql.Matrix{series}, args, &promql.EvalNodeHelper{Ts: g.At(step)}); len(out) > 0 {
			want = out[0].F
		}
		if got != want && !(math.IsNaN(got) && math.IsNaN(want) && kernel.Present(got) == kernel.Present(want)) {
			t.Fatalf("%+v, step %d: want %v, got %v, of %v at %v", w, step, want, got, values, times)
		}
	}
}

// Whole rows are added several steps at once, and whatever that loses is left when they have been taken away again.
func TestASumOfRowsLosesNothing(t *testing.T) {
	const steps = 23
	random, avg := rand.New(rand.NewPCG(3, 3)), kernel.Aggregation{Op: "avg"}
	for round := range 300 {
		rows, counts := [][]float64{slices.Repeat([]float64{1}, steps)}, slices.Repeat([]float64{1}, steps)
		for range 10 {
			row, negated := make([]float64, steps), make([]float64, steps)
			for i := range row {
				row[i], negated[i] = kernel.Absent(), kernel.Absent()
				if random.IntN(100) > 0 {
					row[i] = random.NormFloat64() * math.Pow(10, float64(random.IntN(1+round%40)))
					negated[i] = -row[i]
					counts[i] += 2
				}
			}
			rows = append(rows, row, negated)
		}
		table := kernel.NewAggregator(avg, steps)
		for _, i := range random.Perm(len(rows)) {
			require.NoError(t, table.Add(nil, rows[i]))
		}
		for i, got := range merged(t, avg, steps, encode(t, table, nil))[0].Values {
			require.Equal(t, 1/counts[i], got)
		}
		require.ErrorIs(t, table.Add(nil, append([]float64{-1e200}, make([]float64, steps-1)...)), kernel.ErrNeedsEngine)
	}
}

func merged(t testing.TB, f kernel.Aggregation, steps int, encoding []byte) []kernel.Row {
	table := kernel.NewAggregator(f, steps)
	for r := codec.NewReader(encoding); r.Len() > 0; {
		require.NoError(t, table.Merge(r))
	}
	rows, err := table.Rows(t.Context())
	require.NoError(t, err)
	return rows
}

func encode(t testing.TB, table kernel.Aggregator, dst []byte) []byte {
	dst, err := table.AppendTo(t.Context(), dst)
	require.NoError(t, err)
	return dst
}

func TestASumLosesNothingBetweenNodes(t *testing.T) {
	var encoding []byte
	for _, values := range [][]float64{{1e100, 1}, {-1e100, 2}} {
		table := kernel.NewAggregator(kernel.Aggregation{Op: "sum"}, 1)
		for _, v := range values {
			require.NoError(t, table.Add(nil, []float64{v}))
		}
		encoding = encode(t, table, encoding)
	}
	require.Equal(t, []float64{3}, merged(t, kernel.Aggregation{Op: "sum"}, 1, encoding)[0].Values)
}

// spread aggregates values in a random order on a few nodes, and merges the nodes' tables.
func spread(t *testing.T, random *rand.Rand, op string, values []float64) float64 {
	aggregation := kernel.Aggregation{Op: op}
	tables := make([]kernel.Aggregator, 1+random.IntN(4))
	for i := range tables {
		tables[i] = kernel.NewAggregator(aggregation, 1)
	}
	for _, i := range random.Perm(len(values)) {
		require.NoError(t, tables[random.IntN(len(tables))].Add(nil, values[i:i+1]))
	}
	var encoding []byte
	for _, table := range tables {
		encoding = encode(t, table, encoding)
	}
	return merged(t, aggregation, 1, encoding)[0].Values[0]
}

func TestAggregationsDoNotDependOnOrderOrPlacement(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 2))
	for round := range 600 {
		var values []float64
		exact := new(big.Float).SetPrec(4096)
		for range 1 + random.IntN(12) {
			v := []float64{random.NormFloat64(), 1, -1, 0}[random.IntN(4)]
			v = math.Ldexp(v, []int{0, random.IntN(800) - 400, -53 * random.IntN(4)}[round%3])
			values = append(values, v)
			if random.IntN(2) == 0 {
				values = append(values, -v)
			} else {
				exact.Add(exact, big.NewFloat(v))
			}
		}
		for _, op := range []string{"sum", "avg", "stddev", "min", "max"} {
			want := spread(t, random, op, values)
			if op == "sum" {
				want, _ = exact.Float64()
			}
			for range 5 {
				got := spread(t, random, op, values)
				require.Equal(t, math.Float64bits(want), math.Float64bits(got), "%s of %v: want %v, got %v", op, values, want, got)
			}
		}
	}
}

func TestEqualValuesDoNotDeviate(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 3))
	for range 100 {
		require.Zero(t, spread(t, random, "stdvar", slices.Repeat([]float64{random.Float64() * 1e9}, 1+random.IntN(300))))
	}
}

func TestTiesGoToTheSameSeriesInAnyOrder(t *testing.T) {
	aggregation := kernel.Aggregation{Op: "topk", K: 2}
	for range 20 {
		tables := []kernel.Aggregator{kernel.NewAggregator(aggregation, 1), kernel.NewAggregator(aggregation, 1)}
		for i, host := range rand.Perm(9) {
			require.NoError(t, tables[i%2].Add(model.FromStrings("host", fmt.Sprint(host)), []float64{1}))
		}
		rows := merged(t, aggregation, 1, encode(t, tables[0], encode(t, tables[1], nil)))
		require.Equal(t, `{host="0"} {host="1"}`, fmt.Sprint(rows[0].Labels, " ", rows[1].Labels))
	}
}

func TestASeriesCostsNoAllocation(t *testing.T) {
	times, values := counter(rand.New(rand.NewPCG(1, 1)), 100)
	labels, row := model.FromStrings("host", "a", "region", "b"), make([]float64, hour.Count)
	table := kernel.NewAggregator(kernel.Aggregation{Op: "sum", Grouping: kernel.Grouping{Labels: []string{"region"}}}, hour.Count)
	for _, name := range functions {
		window := evaluator(name)
		require.Zero(t, testing.AllocsPerRun(10, func() {
			_, _ = window.Evaluate(times, values, row)
			_ = kernel.Op{Func: "*", Arg: 8}.Apply(t.Context(), hour, row)
			_ = table.Add(labels, row)
		}), name)
	}
}

func FuzzMerge(f *testing.F) {
	for i, aggregation := range aggregations {
		table := kernel.NewAggregator(aggregation, 6)
		require.NoError(f, table.Add(model.FromStrings("a", "b"), []float64{1, 2, 2, 2, kernel.Absent(), 3}))
		f.Add(uint8(i), encode(f, table, nil))
	}
	f.Fuzz(func(t *testing.T, kind uint8, encoding []byte) {
		table := kernel.NewAggregator(aggregations[int(kind)%len(aggregations)], 6)
		for r := codec.NewReader(encoding); r.Len() > 0; {
			if table.Merge(r) != nil {
				return
			}
		}
		rows, err := table.Rows(t.Context())
		require.NoError(t, err)
		for _, row := range rows {
			require.Len(t, row.Values, 6)
		}
	})
}

// BenchmarkSeries takes one series through a five-minute window and into a sum, at 241 steps.
func BenchmarkSeries(b *testing.B) {
	for _, name := range []string{kernel.Latest, "rate", "avg_over_time", "max_over_time", "stddev_over_time"} {
		for _, c := range []struct{ jitter, perTarget int64 }{{40, 1}, {40, 4}, {2000, 1}} {
			b.Run(fmt.Sprintf("func=%s/%+v", name, c), func(b *testing.B) {
				random, row := rand.New(rand.NewPCG(1, 1)), make([]float64, hour.Count)
				var times [256][]int64
				var values [256][]float64
				for i := range times {
					times[i], values[i] = counter(random, c.jitter)
					for j := range times[i] {
						times[i][j] += int64(i) * 58
					}
					copy(times[i], times[i-i%int(c.perTarget)])
				}
				window, table := evaluator(name), kernel.NewAggregator(kernel.Aggregation{Op: "sum"}, hour.Count)
				for i := uint8(0); b.Loop(); i++ {
					_, _ = window.Evaluate(times[i], values[i], row)
					_ = table.Add(nil, row)
				}
			})
		}
	}
}

// BenchmarkAggregation adds one row of 241 steps to a group.
func BenchmarkAggregation(b *testing.B) {
	for _, op := range []string{"sum", "max", "stddev"} {
		b.Run("op="+op, func(b *testing.B) {
			random := rand.New(rand.NewPCG(1, 1))
			var rows [256][]float64
			for i := range rows {
				for range hour.Count {
					rows[i] = append(rows[i], random.ExpFloat64())
				}
			}
			table := kernel.NewAggregator(kernel.Aggregation{Op: op}, hour.Count)
			for i := uint8(0); b.Loop(); i++ {
				_ = table.Add(nil, rows[i])
			}
		})
	}
}

func FuzzMetrics(f *testing.F) {
	f.Add(kernel.Metrics{model.FromStrings("__name__", "up")}.AppendTo(nil))
	f.Fuzz(func(_ *testing.T, encoding []byte) {
		var metrics kernel.Metrics
		metrics.Read(codec.NewReader(encoding))
		for _, metric := range metrics {
			metric.Get(model.MetricName)
		}
	})
}

// BenchmarkMerge does what a coordinator does for a sum of 400 groups that six nodes have parts of.
func BenchmarkMerge(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 1))
	sum := kernel.Aggregation{Op: "sum", Grouping: kernel.Grouping{Labels: []string{"service"}}}
	var encoding []byte
	for range 6 {
		node := kernel.NewAggregator(sum, hour.Count)
		row := make([]float64, hour.Count)
		for i := range 1200 {
			for step := range row {
				row[step] = random.ExpFloat64() / 3
			}
			_ = node.Add(model.FromStrings("service", fmt.Sprint(i%400)), row)
		}
		encoding, _ = node.AppendTo(b.Context(), encoding)
	}
	for b.Loop() {
		merged := kernel.NewAggregator(sum, hour.Count)
		for r := codec.NewReader(encoding); r.Len() > 0; {
			_ = merged.Merge(r)
		}
		_, _ = merged.Rows(b.Context())
	}
}
