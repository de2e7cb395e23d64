package rules

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/query/querytest"
)

func randomCondition(rng *rand.Rand, depth int) string {
	pick := func(choices ...string) string { return choices[rng.IntN(len(choices))] }
	if depth > 0 && rng.IntN(3) > 0 {
		return fmt.Sprintf("(%s) %s %s (%s)", randomCondition(rng, depth-1), pick("and", "or", "unless"), pick("", "", "on (zone)", "ignoring (host)", "on ()"), randomCondition(rng, depth-1))
	}
	read := pick("holed", "holed", "whole") + pick("[10m]", "[5m * 2]", "[10m]", "[10m:1m]")
	if rng.IntN(8) == 0 {
		return "absent_over_time(" + read + ")"
	}
	value := pick("max", "min", "count", "avg", "sum") + "_over_time(" + read + ")"
	value = pick("", "", "max by (zone)", "min by (zone)", "-") + "(" + value + ")"
	sides := []any{value, pick(">", ">=", "<", "<=", "==", "> bool"), rng.IntN(10)}
	if rng.IntN(3) == 0 {
		slices.Reverse(sides)
	}
	return fmt.Sprintf("%v %v %v", sides...)
}

// Each series has a point a minute, and ends in the last. Those of holed from the second to the seventh were not stored, and some of its series have no others.
func TestTheTrueResultLiesWithinItsBounds(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	engine := promql.NewEngine(promql.EngineOpts{MaxSamples: 1e6, Timeout: time.Hour, Parser: query.Parser()})
	evaluate := func(text string, data promql.Matrix) (found []string) {
		q, err := engine.NewInstantQuery(t.Context(), querytest.Queryable(func(matchers []*labels.Matcher) promql.Matrix {
			return slices.DeleteFunc(slices.Clone(data), func(s promql.Series) bool { return !labels.Selector(matchers).Matches(s.Metric) })
		}), nil, text, time.UnixMilli(10*60_000))
		require.NoError(t, err, text)
		defer q.Close()
		vector, err := q.Exec(t.Context()).Vector()
		require.NoError(t, err, text)
		for _, s := range vector {
			found = append(found, s.Metric.String())
		}
		return found
	}
	var certain, ruledOut, never int
	for range 3000 {
		var truth, stored promql.Matrix
		for i := range 8 {
			s := promql.Series{Metric: labels.FromStrings("__name__", []string{"holed", "whole"}[i/4], "host", fmt.Sprint(i%4), "zone", fmt.Sprint(i%2))}
			for minute := range int64(10) {
				s.Floats = append(s.Floats, promql.FPoint{T: (minute + 1) * 60_000, F: float64(rng.IntN(10))})
			}
			if i < 4 && rng.IntN(4) == 0 {
				s.Floats = s.Floats[1:7]
				truth = append(truth, s)
				continue
			}
			truth = append(truth, s)
			if i < 4 {
				s.Floats = slices.Concat(s.Floats[:1], s.Floats[7:])
			}
			stored = append(stored, s)
		}
		text := randomCondition(rng, 2)
		expr, err := query.Parse(text)
		require.NoError(t, err, text)
		resolveDurations(expr)
		reads, _ := inspect(expr)
		flaws := make([]flaw, len(reads))
		for i, s := range reads {
			flaws[i] = map[string]flaw{"holed": lacksPoints}[s.name]
		}
		b, err := boundsOf(text, flaws)
		require.NoError(t, err)
		want := evaluate(text, truth)
		if !slices.Contains(flaws, lacksPoints) {
			continue
		}
		if b.least != nil {
			least := evaluate(b.least.String(), stored)
			assert.Subset(t, want, least, "%s is not certain of %s", b.least, text)
			certain += len(least)
		}
		if b.most != nil {
			assert.Subset(t, evaluate(b.most.String(), stored), want, "%s lacks some of %s", b.most, text)
			ruledOut++
		}
		if b.never != nil {
			for _, series := range evaluate(b.never.String(), stored) {
				assert.NotContains(t, want, series, "%s rules out some of %s", b.never, text)
				never++
			}
		}
	}
	assert.Greater(t, certain, 300)
	assert.Greater(t, ruledOut, 300)
	assert.Greater(t, never, 300)
}
