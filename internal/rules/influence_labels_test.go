package rules

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/query/querytest"
	"github.com/harborlight/tidemark/internal/watermark"
)

// Prometheus's engine is the oracle: each output that differs when a series is left out must wait for that series.
func TestAnOutputWaitsForEverySeriesThatChangesIt(t *testing.T) {
	const held, at = 400_000, 450_000
	o := watermark.Outlook{Tenant: held, Unseen: at + 1, Limit: at + 1}
	engine := promql.NewEngine(promql.EngineOpts{MaxSamples: 1e6, Timeout: time.Minute, Parser: query.Parser()})
	evaluate := func(expr string, data promql.Matrix) (map[string]string, error) {
		q, err := engine.NewInstantQuery(t.Context(), querytest.Queryable(func(matchers []*labels.Matcher) promql.Matrix {
			return slices.DeleteFunc(slices.Clone(data), func(s promql.Series) bool { return !labels.Selector(matchers).Matches(s.Metric) })
		}), nil, expr, time.UnixMilli(at))
		require.NoError(t, err, expr)
		vector, err := q.Exec(t.Context()).Vector()
		values := map[string]string{}
		for _, s := range vector {
			values[string(model.FromPrometheus(s.Metric))] = fmt.Sprintf("%.6g", s.F)
		}
		return values, err
	}
	changed := 0
	for seed := range uint64(1500) {
		random := rand.New(rand.NewPCG(seed, 0))
		expr, data := randomExpression(random, 1+random.IntN(3)), seriesWithReservedLabels(random, at)
		r := mustParse(t, "{alert: A, expr: '"+expr+"'}").Rules[0]
		truth, err := evaluate(expr, data)
		for i := 0; i < len(data) && err == nil; i++ {
			early, err := evaluate(expr, slices.Delete(slices.Clone(data), i, i+1))
			marks := r.analysis.watermarks(&o, []query.LaggingSeries{{Labels: model.FromPrometheus(data[i].Metric), Watermark: held}})
			for _, output := range slices.AppendSeq(slices.Collect(maps.Keys(truth)), maps.Keys(early)) {
				if err == nil && truth[output] != early[output] {
					changed++
					require.EqualValues(t, held, marks.of(model.Labels(output)), "seed %d: in %s, %v changes %v", seed, expr, data[i].Metric, model.Labels(output))
				}
			}
		}
	}
	require.Greater(t, changed, 2000)
}

// randomExpression fills in a form, in which E stands for an expression, M for a metric and L for a label.
func randomExpression(random *rand.Rand, depth int) string {
	pick := func(from ...string) string { return from[random.IntN(len(from))] }
	form := pick(`M`, `M`, `rate(M[1m])`, `last_over_time(M[1m])`, `M{host="0"}`, `M{__unit__="bytes"}`)
	if depth > 0 {
		form = pick(`abs(E)`, `-E`, `E > 3`, `E > bool 3`, `E * 2`, `timestamp(E)`, `sort(E)`, `max_over_time(E[30s:10s])`,
			`sum by (L, L) (E)`, `max without (L) (E)`, `topk by (L) (20, E)`, `count_values without (L) ("L", round(E))`,
			`E + E`, `E > E`, `E and E`, `E or E`, `E unless E`, `E or on (L) E`, `E / ignoring (L) E`, `E - fill(0) E`,
			`E * on (host, le) group_left (L) E`, `E < ignoring (L) group_right (L) E`, `E > scalar(sum(E))`,
			`label_replace(E, "L", "$1", "L", "(.*)")`, `label_join(E, "L", "-", "L", "L")`, `histogram_quantile(0.5, E)`)
	}
	var text strings.Builder
	for _, c := range form {
		switch c {
		case 'E':
			text.WriteString("(" + randomExpression(random, depth-1) + ")")
		case 'M':
			text.WriteString(pick("x", "y"))
		case 'L':
			text.WriteString(pick("host", "le", "__type__", "__unit__", "__name__", model.TemporalityLabel))
		default:
			text.WriteRune(c)
		}
	}
	if _, err := query.Parse(text.String()); err != nil {
		return randomExpression(random, depth) // A join may not both match and copy a label.
	}
	return text.String()
}

func seriesWithReservedLabels(random *rand.Rand, until int64) (data promql.Matrix) {
	reserved := labels.NewBuilder(labels.EmptyLabels())
	for _, l := range [][2]string{{"__type__", "counter"}, {"__unit__", "bytes"}, {model.TemporalityLabel, model.Delta}} {
		if random.IntN(3) > 0 {
			reserved.Set(l[0], l[1])
		}
	}
	for i := range 8 {
		reserved.Set("__name__", []string{"x", "y"}[i/4]).Set("host", fmt.Sprint(i/2%2)).Set("le", []string{"1", "+Inf"}[i%2])
		s := promql.Series{Metric: reserved.Labels()}
		for t := until - 60_000; t <= until; t += 10_000 {
			s.Floats = append(s.Floats, promql.FPoint{T: t, F: 1 + 8*random.Float64()})
		}
		data = append(data, s)
	}
	return data
}

func TestRecordedSeriesThatDifferOnlyInTheirUnitMayReplaceEachOther(t *testing.T) {
	reader := mustParse(t, "{alert: A, expr: abs(recorded) > 1}").Rules[0]
	for by, want := range map[string]bool{"host": false, "host, __unit__": true, "host, __type__": true} {
		graph := NewGraph(map[uint64]Flow{1: mustParse(t, "{record: recorded, expr: 'max by ("+by+") (y)'}").Flow()})
		require.Equal(t, want, graph.mayOverwriteRecorded(reader), by)
	}
}
