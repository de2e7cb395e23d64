package moving

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/promqltest"
	"github.com/prometheus/prometheus/storage"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/query"
)

// parse takes rules like "name = expr", divided by semicolons. A name with a capital is an alert's, and one with a star sets the label.
func parse(t *testing.T, text string) (all []*Rule) {
	for line := range strings.SplitSeq(text, "; ") {
		if name, expr, ok := strings.Cut(line, " = "); ok {
			parsed, err := query.Parse(expr)
			require.NoError(t, err)
			r := &Rule{Name: strings.TrimSuffix(name, "*"), Recording: name == strings.ToLower(name), Expr: parsed, LacksInterval: true}
			if r.Name != name {
				r.Labels = map[string]string{"cluster": "eu"}
			}
			all = append(all, r)
		}
	}
	return all
}

// compare returns the names of the rules that differ.
func compare(t *testing.T, files, running, stored string) (named string) {
	m := Move{Files: parse(t, files), Replaced: parse(t, running), ExternalLabels: map[string]string{"cluster": "eu"}}
	m.MetricsWith = map[string][]string{"cluster": strings.Fields(stored)}
	m.Compare()
	for _, r := range m.Files {
		if len(r.Differences) > 0 {
			named += r.Name
		}
	}
	return named
}

func TestWhichRulesAreNamed(t *testing.T) {
	for _, c := range []struct{ files, running, stored, named string }{
		{files: "a = sum(x); b = sum(y); c = x; d = 0.99; A = a / b > d", stored: "x a", named: "aA"},
		{files: "a* = sum(x); b = a; A = b", stored: "x a b"},
		{files: "a = sum(x); b = a; A = b", stored: "x a b", named: "abA"},
		{files: "a = sum(x); A = a / sum(x)", stored: "x"},
		{files: "a = sum(x); A = x / sum by (job) (x)"},
		{files: "a = sum(other); A = other / a", stored: "x"},
		{files: "a = sum(x); b = sum(y)", running: "a = sum(x)", stored: "x a"},
		{files: "a = sum(x); A = a / sum(x); B = a; C = x", stored: "x a", named: "aAB"},
		{files: "a = sum(x)", running: "a* = sum(x)", stored: "x a", named: "a"},
		{files: "a* = sum(x); A = a / sum(x)", running: "a* = sum(x)", stored: "x a", named: "A"},
		{files: "a = sum(x); b = sum(y); A = a / b", running: "a = sum(x)", stored: "x b", named: "bA"},
		{files: `a = label_replace(sum(x), "cluster", "us", "", ""); b = x or b`, stored: "x a b"},
		{files: "A = rate(x[1m:]); B = rate(x[1m:15s]); a = x; C = sum_over_time(a[5m]); D = sum_over_time(x[5m])", named: "AC"},
	} {
		assert.Equal(t, c.named, compare(t, c.files, c.running, c.stored), c)
	}
}

// The oracle is Prometheus's engine, on the same series with and without the external label.
func TestEachRuleWhoseResultTheLabelChangesIsNamed(t *testing.T) {
	load := func(more string) storage.Queryable {
		return promqltest.LoadedStorage(t, fmt.Sprintf("load 1m\nx{job=\"j\"%s} 1\ny{job=\"j\"%[1]s} 2", more))
	}
	inside, sent := load(""), load(`,cluster="eu"`)
	engine := promql.NewEngine(promql.EngineOpts{Parser: query.Parser(), MaxSamples: 1e6, Timeout: time.Hour})
	evaluate := func(data storage.Queryable, expr string) (lines []string) {
		q, err := engine.NewInstantQuery(t.Context(), data, nil, expr, time.Unix(0, 0))
		require.NoError(t, err)
		vector, err := q.Exec(t.Context()).Vector()
		require.NoError(t, err, expr)
		for _, s := range vector {
			lines = append(lines, fmt.Sprint(labels.NewBuilder(s.Metric).Del("cluster").Labels(), s.F))
		}
		return slices.Sorted(slices.Values(lines))
	}
	operands := []string{
		"x", "-abs(y)", "sum(x)", "sum by (job) (x)", "sum by (job, cluster) (x)", "sum without (job) (x)", "sum without (cluster) (x)",
		"topk(1, x)", "vector(1)", "hour()", "absent(z)", "(x * on (job) y)", "(x * on (job) group_left y)",
		"(sum(x) * on () group_right y)", "(x and on () y)", "(2 * x)", "max_over_time(sum by (job) (x)[5m:1m])",
	}
	for _, op := range []string{"+", "or", "unless", "and on (job)", "/ on (job, cluster)", "* ignoring (job)", "- ignoring (cluster)"} {
		for _, left := range operands {
			for _, right := range operands {
				expr := fmt.Sprintf("%s %s (%s)", left, op, right)
				named := compare(t, "A = "+expr, "", "x y")
				if !slices.Equal(evaluate(inside, expr), evaluate(sent, expr)) {
					assert.NotEmpty(t, named, expr)
				} else if left == right || strings.Contains(op, "on (job)") {
					assert.Empty(t, named, expr)
				}
			}
		}
	}
}
