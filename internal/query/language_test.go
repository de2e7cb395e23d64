package query_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/query/querytest"
)

// These tests take the language from the parser, so that they cover a function or a modifier as soon as it is accepted.

// everyModifier returns whatever the parser takes after a range, alone and in twos.
func everyModifier() []string {
	parses := func(modifier string) bool {
		expr, _ := query.Parse("x_total[1m]" + modifier)
		return expr != nil && expr.Type() == parser.ValueTypeMatrix
	}
	single := []string{fmt.Sprint(" @ ", epoch/1000+700)}
	for _, word := range slices.Sorted(slices.Values(parser.Keywords())) {
		for _, form := range []string{" %s", " %s 20s", " %s -20s", " @ %s()"} {
			if modifier := fmt.Sprintf(form, word); parses(modifier) {
				single = append(single, modifier)
			}
		}
	}
	all := append([]string{""}, single...)
	for i, first := range single {
		for _, second := range single[:i] {
			if parses(first + second) {
				all = append(all, first+second)
			}
		}
	}
	return all
}

// everyCall returns a call on the metric x_total of each function and aggregation that takes series, by its name.
func everyCall(modifier string) map[string]string {
	calls := map[string]string{"instant": "x_total" + modifier, "range": "x_total[1m]" + modifier}
	examples := map[parser.ValueType]string{
		parser.ValueTypeVector: calls["instant"], parser.ValueTypeMatrix: calls["range"],
		parser.ValueTypeScalar: "0.5", parser.ValueTypeString: `"host"`,
	}
	for name, f := range parser.Functions {
		var args []string
		for _, kind := range f.ArgTypes {
			args = append(args, examples[kind])
		}
		if slices.Contains(args, calls["instant"]) || slices.Contains(args, calls["range"]) {
			calls[name] = name + "(" + strings.Join(args, ", ") + ")"
		}
	}
	calls["info"] = "info(x_total" + modifier + ")" // Its second argument is not a vector like any other.
	for _, word := range parser.Keywords() {
		for _, parameter := range []string{"", "1, ", `"value", `} {
			text := word + " by (host) (" + parameter + "x_total" + modifier + ")"
			if _, err := query.Parse(text); err == nil {
				calls[word] = text
			}
		}
	}
	return calls
}

// eachQuestion visits an instant query and a graph of every call with every modifier.
func eachQuestion(t testing.TB, visit func(function, modifier string, q question)) {
	require.Subset(t, everyModifier(), []string{" anchored", " smoothed", " offset 20s", " @ end()", " smoothed offset -20s"})
	start := time.UnixMilli(epoch + 603_000)
	for _, modifier := range everyModifier() {
		calls := everyCall(modifier)
		for _, function := range slices.Sorted(maps.Keys(calls)) {
			visit(function, modifier, question{calls[function], start, start, 0})
			visit(function, modifier, question{calls[function], start, start.Add(70 * time.Second), 7 * time.Second})
		}
	}
}

// unevenSeries returns floats and histograms of the metric x_total, which rise by changing amounts and are reset now and then.
func unevenSeries(from int64, hint histogram.CounterResetHint, label, value string) []model.Series {
	floats := model.Series{Labels: model.FromStrings("__name__", "x_total", "host", "floats", label, value)}
	natives := model.Series{Labels: model.FromStrings("__name__", "x_total", "host", "natives", label, value)}
	for at := from; at < 1200; at += 10 {
		v := float64(at%125*(at%125) + 1)
		floats.Points = append(floats.Points, model.Point{T: epoch + at*1000, V: v})
		h := &histogram.FloatHistogram{CounterResetHint: hint, Count: v, ZeroCount: v, Sum: v}
		natives.Histograms = append(natives.Histograms, model.Histogram{T: epoch + at*1000, Data: model.AppendHistogram(nil, h)})
	}
	return []model.Series{floats, natives}
}

// oneServer is the storage of a Prometheus server that has some series.
func oneServer(t testing.TB, series []model.Series) storage.Queryable {
	var all promql.Matrix
	for _, s := range series {
		own := promql.Series{Metric: s.Labels.WithoutHalf().Prometheus()}
		for _, p := range s.Points {
			own.Floats = append(own.Floats, promql.FPoint{T: p.T, F: p.V})
		}
		for _, p := range s.Histograms {
			h := &histogram.FloatHistogram{}
			require.NoError(t, model.DecodeHistogram(p.Data, h))
			own.Histograms = append(own.Histograms, promql.HPoint{T: p.T, H: h})
		}
		all = append(all, own)
	}
	return &storage.MockQueryable{MockQuerier: &storage.MockQuerier{
		SelectMockFunction: func(sorted bool, hints *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
			var found promql.Matrix
			isOutside := func(t int64) bool { return t < hints.Start || t > hints.End }
			for _, s := range all {
				s.Floats = slices.DeleteFunc(slices.Clone(s.Floats), func(p promql.FPoint) bool { return isOutside(p.T) })
				s.Histograms = slices.DeleteFunc(slices.Clone(s.Histograms), func(p promql.HPoint) bool { return isOutside(p.T) })
				if !slices.ContainsFunc(matchers, func(m *labels.Matcher) bool { return !m.Matches(s.Metric.Get(m.Name)) }) {
					found = append(found, s)
				}
			}
			querier, _ := querytest.Queryable(func([]*labels.Matcher) promql.Matrix { return found }).Querier(0, 0)
			return querier.Select(t.Context(), sorted, hints)
		},
	}}
}

func TestEveryFunctionAndModifierGivesAPairTheAnswerOfOneServer(t *testing.T) {
	simulate(t, func(w world) {
		a, b := unevenSeries(0, 0, model.HalfLabel, "a"), unevenSeries(4, 0, model.HalfLabel, "b")
		w.Write("t", slices.Concat(a, b)...)
		server, engine := oneServer(w, a), defaultEngine()
		if preferred, _ := halvesByRank(); preferred == "b" {
			server = oneServer(w, b)
		}
		eachQuestion(w, func(_, _ string, q question) {
			got, _ := q.askCluster(w, w.Nodes[0], "t")
			assert.Empty(w, difference(q.askPrometheus(w.Context(), engine, server), got), q)
		})
	})
}

// halvesByRank returns the names a and b, with the one that tenant t prefers first.
func halvesByRank() (preferred, other string) {
	rank := func(half string) uint64 {
		return model.NewHasher(1, "t").ID(model.FromStrings("__name__", "x_total", model.HalfLabel, half)).Rank()
	}
	if rank("a") < rank("b") {
		return "a", "b"
	}
	return "b", "a"
}

func TestEveryFunctionAndModifierCountsADeltaOnce(t *testing.T) {
	simulate(t, func(w world) {
		deltas := unevenSeries(0, histogram.GaugeType, model.TemporalityLabel, model.Delta)
		w.Write("t", deltas...)
		server, engine := oneServer(w, deltas), defaultEngine()
		meanings := map[string]string{
			"increase": "sum_over_time(x_total[1m]%s)", "rate": "sum_over_time(x_total[1m]%s) / 60", "irate": "last_over_time(x_total[1m]%s) / 10",
		}
		onlyTimes := strings.NewReplacer(" anchored", "", " smoothed", "")
		eachQuestion(w, func(function, modifier string, q question) {
			got, _ := q.askCluster(w, w.Nodes[0], "t")
			want := q.askPrometheus(w.Context(), engine, server)
			if meaning, ok := meanings[function]; ok && want.Err == nil {
				meant := q
				meant.expr = fmt.Sprintf(meaning, onlyTimes.Replace(modifier))
				want = meant.askPrometheus(w.Context(), engine, server)
			}
			assert.Empty(w, difference(want, got), q)
		})
	})
}

// lacking returns a series less its points between two times after the epoch.
func lacking(from, to int64, s model.Series) model.Series {
	s.Points = slices.DeleteFunc(s.Points, func(p model.Point) bool { return p.T >= epoch+from*1000 && p.T <= epoch+to*1000 })
	return s
}

// Each half misses scrapes within the other's lookback, but never in the same window.
func TestAnAnchoredRangeTakesTheHalfThatIsWholeBetweenItsAnchors(t *testing.T) {
	simulate(t, func(w world) {
		w.Write("t", lacking(400, 400, lacking(700, 800, scraped("n", "h", "a", 0, 1500))),
			lacking(504, 504, lacking(904, 1004, scraped("n", "h", "b", 4, 1204))))
		for at := int64(300); at < 1400; at += 3 {
			w.requireValue(`increase(n[1m] anchored)`, at, 60, 0)
			w.requireValue(`increase(n[10s] anchored)`, at, 10, 0)
			w.requireValue(`changes(n[1m] anchored)`, at, 6, 0)
			w.requireValue(`rate(n[20s] smoothed)`, at, 1, 1e-9)
		}
	})
}

func TestNoBurstFallsBetweenTwoAnchoredRangesAtATakeover(t *testing.T) {
	simulate(t, func(w world) {
		const first, bursts = 370, 200
		preferred, other := halvesByRank()
		for burst := int64(first); burst < first+bursts; burst++ {
			host := fmt.Sprint(burst)
			for _, s := range []model.Series{lacking(410, 500, scraped("n", host, preferred, 0, 700)), scraped("n", host, other, 4, 704)} {
				for i, p := range s.Points {
					s.Points[i].V = float64(min(max(p.T-epoch-burst*1000, 0), 1))
				}
				w.Write("t", s)
			}
		}
		for phase := range 30 {
			for _, function := range []string{"increase", "changes", "delta"} {
				w.requireValue(fmt.Sprintf(`sum(max_over_time(%s(n[30s] anchored offset %ds)[10m:30s]))`, function, phase), 690, bursts, 0)
			}
		}
	})
}
