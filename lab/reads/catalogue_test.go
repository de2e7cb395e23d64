package reads

import (
	"math"
	"testing"

	"github.com/prometheus/prometheus/promql/parser"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const someEnd = 1_800_000_000_000

func TestTheCatalogueHasEveryFunctionAndOperator(t *testing.T) {
	entries, err := readCatalogue()
	require.NoError(t, err)
	used, names := map[string]bool{}, map[string]bool{}
	for _, q := range newCluster(dataSets[0], 1, 0.01, someEnd).queries(entries) {
		require.False(t, names[q.name], "%s is there twice", q.name)
		names[q.name] = true
		if q.List != "" {
			continue
		}
		expr, err := promQL.ParseExpr(q.Expr)
		require.NoError(t, err, q.name)
		parser.Inspect(expr, func(node parser.Node, _ []parser.Node) error {
			switch n := node.(type) {
			case *parser.Call:
				used[n.Func.Name] = true
			case *parser.AggregateExpr:
				used[n.Op.String()] = true
			case *parser.BinaryExpr:
				used[n.Op.String()] = true
				if n.VectorMatching != nil {
					used[n.VectorMatching.Card.String()] = true
				}
			}
			return nil
		})
	}
	for name := range parser.Functions {
		assert.True(t, used[name], "catalogue.yaml lacks the function %s", name)
	}
	for item, name := range parser.ItemTypeStr {
		// These three count as operators, but join no two sides.
		if name != "@" && name != "=~" && name != "!~" && (item.IsAggregator() || item.IsOperator()) {
			assert.True(t, used[name], "catalogue.yaml lacks the operator %s", name)
		}
	}
	for _, join := range []string{"one-to-one", "many-to-one", "one-to-many", "many-to-many"} {
		assert.True(t, used[join], "catalogue.yaml lacks a join that is %s", join)
	}
}

func TestASeedGivesItsOwnDataOnAnyDay(t *testing.T) {
	describe := func(seed uint64, end int64) (pod string, sum float64) {
		c := newCluster(dataSets[0], seed, 0.01, end)
		for _, s := range c.series() {
			if name := s.labels.Get("__name__"); name == "container_memory_rss" || name == "http_requests_total" {
				for _, p := range s.appendPoints(nil, view{}, end-minute, end) {
					sum += p.f + float64(end-p.t)
				}
			}
		}
		return c.variables().Replace("$pod"), sum
	}
	pod, sum := describe(1, someEnd)
	laterPod, laterSum := describe(1, someEnd+day+7*minute)
	otherPod, otherSum := describe(2, someEnd)
	require.Equal(t, pod, laterPod)
	require.Equal(t, sum, laterSum)
	require.NotEqual(t, pod, otherPod)
	require.NotEqual(t, sum, otherSum)
}

func TestEveryKindOfWrongAnswerIsSeen(t *testing.T) {
	a, b := row{`{a="1"}`, []int64{1000, 2000}, []float64{1, math.NaN()}}, row{`{a="2"}`, []int64{1000}, []float64{math.Inf(1)}}
	want := answer{Rows: []row{a, b}}
	differs := func(q query, rows ...row) bool { return difference(q, answer{Rows: rows}, want) != "" }
	require.False(t, differs(query{}, b, row{a.Name, a.Times, []float64{1 + 1e-15, math.NaN()}}))
	for what, rows := range map[string][]row{
		"a series missing":  {a},
		"a series twice":    {a, b, b},
		"another label":     {a, {`{a="3"}`, b.Times, b.Values}},
		"a point missing":   {{a.Name, a.Times[:1], a.Values[:1]}, b},
		"another time":      {a, {b.Name, []int64{1001}, b.Values}},
		"another value":     {{a.Name, a.Times, []float64{1 + 1e-9, math.NaN()}}, b},
		"a number for NaN":  {{a.Name, a.Times, []float64{1, 0}}, b},
		"a number for +Inf": {a, {b.Name, b.Times, []float64{1e300}}},
	} {
		require.True(t, differs(query{}, rows...), what)
	}
	require.True(t, differs(query{entry: entry{Expr: "sort(x)"}}, b, a))
	require.False(t, differs(query{entry: entry{AnyChoice: true}}, a, row{`{a="3"}`, b.Times, b.Values}))
	require.True(t, differs(query{entry: entry{AnyChoice: true}}, a))
}
