package rules

import (
	"fmt"
	"math/rand/v2"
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

// randomLabelling draws an expression that does all that PromQL can do to labels. A form has a % for each operand.
func randomLabelling(random *rand.Rand, depth int) string {
	forms := []string{
		"x", "y", "none", `x{job="j"}`, `x{cluster=~".*"}`, `y{cluster!="us"}`, `{__name__="y",region=""}`, "vector(1)", "hour()", "rate(x[5m])",
		"absent(none)", `absent(none{job="j"})`, "absent((none))", "absent_over_time(none[5m])", "absent(x)",
	}
	if depth > 0 {
		forms = []string{
			"sum(%)", "sum by (job) (%)", "max by (job, cluster) (%)", "sum without (host) (%)", "count without (cluster, host) (%)",
			"quantile(scalar(%) / 100, %)", `count_values("v", %)`, "-%", "2 * %", "% > 1", "hour(%)", "absent(%)", "vector(scalar(%))",
			"max_over_time(%[5m:1m])", "absent_over_time(%[5m:1m])", `label_replace(%, "to", "<$1>", "cluster", "(.*)")`,
			`label_join(%, "to", "-", "job", "region")`, "% + %", "% or %", "% unless %", "% and on () %", "% or on (job) %",
			"% / on (job, cluster) %", "% * ignoring (host) group_left () %", "% - ignoring (cluster, host) %",
			"% * on (job) group_right (cluster) %", "% + fill (0) %",
		}
	}
	parts := strings.Split(forms[random.IntN(len(forms))], "%")
	for i := range parts[1:] {
		parts[i] += "(" + randomLabelling(random, random.IntN(depth)) + ")"
	}
	return strings.Join(parts, "")
}

// The oracle is Prometheus's engine on the series as they are inside one server. The group reads them as they were sent,
// beside those of another server.
func TestAGroupWithExternalLabelsGivesWhatItsPrometheusSends(t *testing.T) {
	seriesWith := func(more string, step int) string {
		return fmt.Sprintf(`
			x{job="j",host="a"%s} 1+%dx10
			x{job="j",host="b"%[1]s} 2+%[2]dx10
			x{job="k"%[1]s} 3x10
			y{job="j"%[1]s} 4x10`, more, step)
	}
	inside := promqltest.LoadedStorage(t, "load 1m"+seriesWith("", 1))
	sent := promqltest.LoadedStorage(t, "load 1m"+seriesWith(`,cluster="e$1",region="west"`, 1)+seriesWith(`,cluster="us",region="west"`, 7))
	engine := promql.NewEngine(promql.EngineOpts{
		Parser: query.Parser(), MaxSamples: 1e6, Timeout: time.Hour, NoStepSubqueryIntervalFn: func(int64) int64 { return 1 },
	})
	evaluate := func(data storage.Queryable, expr string, add labels.Labels) (lines []string) {
		q, err := engine.NewInstantQuery(t.Context(), data, nil, expr, time.Unix(600, 0))
		require.NoError(t, err, expr)
		vector, err := q.Exec(t.Context()).Vector()
		if err != nil {
			return []string{"fails"}
		}
		for _, s := range vector {
			b := labels.NewBuilder(s.Metric)
			add.Range(func(l labels.Label) { b.Set(l.Name, l.Value) })
			lines = append(lines, fmt.Sprintf("%s %.6g", b.Labels(), s.F))
		}
		return slices.Sorted(slices.Values(lines))
	}
	random, withResults := rand.New(rand.NewPCG(1, 7)), 0
	for range 3000 {
		expr := randomLabelling(random, 3)
		g, err := Parse(fmt.Appendf(nil, "{name: g, external_labels: {cluster: e$1, region: west}, rules: [{record: r, expr: %q}]}", expr))
		require.NoError(t, err, expr)
		want := evaluate(inside, expr, g.ExternalLabels)
		require.Equal(t, want, evaluate(sent, g.Rules[0].Expr.String(), labels.EmptyLabels()), "%s\nbecame %s", expr, g.Rules[0].Expr)
		withResults += min(len(want), 1)
	}
	assert.Greater(t, withResults, 1500)
}

func TestWhatAGroupWithExternalLabelsRefuses(t *testing.T) {
	for text, want := range map[string]string{
		`{cluster: eu}, rules: [{alert: A, expr: 'x{cluster="logs"}'}]`:                        `it selects cluster="logs"`,
		`{cluster: eu}, rules: [{alert: A, expr: 'label_replace(x, "cluster", "a", "", "")'}]`: `it sets the label "cluster"`,
		`{cluster: eu}, rules: [{alert: A, expr: 'count_values("cluster", x)'}]`:               `it sets the label "cluster"`,
		`{cluster: eu}, rules: [{record: a, expr: x, labels: {cluster: us}}]`:                  `it sets the label cluster`,
		`{cluster: eu}, rules: [{record: a, expr: info(x)}]`:                                   `join with target_info`,
		`{__replica__: a}, rules: []`:                                                          `do not show __replica__`,
		`{cluster: "{{ $value }}"}, rules: []`:                                                 `cannot be a template`,
		`{cluster: ` + strings.Repeat("a", maxExternalLabelBytes) + `}, rules: []`:             `bytes at most`,
	} {
		_, err := Parse([]byte("{name: g, external_labels: " + text + "}"))
		assert.ErrorContains(t, err, want)
	}
}
