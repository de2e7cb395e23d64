package moving

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/promqltest"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// adapt has a tenant in which x, a, b and ours are stored with the external label, and mixed with and without.
func adapt(t *testing.T, list string, continued ...Continued) ([]*Rule, Origin) {
	into := Tenant{
		ExternalLabels: map[string]string{"cluster": "eu"}, Continued: continued, IsRecorded: func(metric string) bool { return metric == "ours" },
		Stored: func(_ []string, m *labels.Matcher) ([]string, error) {
			if m.Type == labels.MatchEqual {
				return strings.Fields("x a b ours mixed"), nil
			}
			return []string{"mixed", "other"}, nil
		},
	}
	written := "{name: g, rules: [" + list + "]}"
	text, err := into.Adapt([]byte(written))
	require.NoError(t, err)
	_, all, err := ParseGroup(text)
	require.NoError(t, err)
	require.Equal(t, written, string(OriginOf(text).Written))
	return all, OriginOf(text)
}

func TestWhichMetricsAreContinued(t *testing.T) {
	for list, want := range map[string]string{
		`{record: a, expr: sum(x)}, {record: new, expr: sum(x)}`:                      "a",
		`{record: b, expr: a * 2}, {record: a, expr: sum(x)}`:                         "ba",
		`{record: a, expr: x}, {alert: b, expr: sum(x)}`:                              "",
		`{record: mixed, expr: sum(x)}, {record: ours, expr: sum(x)}`:                 "",
		`{record: a, expr: sum(x), labels: {cluster: ""}}, {record: b, expr: sum(b)}`: "",
		`{record: a, expr: sum(x)}, {record: a, expr: max(x), labels: {cluster: eu}}`: "",
	} {
		_, origin := adapt(t, list)
		got := ""
		for _, c := range origin.Continued {
			got += c.Metric
		}
		assert.Equal(t, want, got, list)
	}
}

// The oracle is Prometheus's engine on the series as they are inside Prometheus, where none has the label.
func TestAReaderOfContinuedMetricsGivesWhatItGaveInPrometheus(t *testing.T) {
	const series = "load 1m\nx{job=\"j\"%s} 1\na{job=\"j\"%[1]s} 2\nb{job=\"j\"%[1]s} 3\nother{job=\"j\"} 4"
	inside, sent := promqltest.LoadedStorage(t, fmt.Sprintf(series, "")), promqltest.LoadedStorage(t, fmt.Sprintf(series, `,cluster="eu"`))
	recorded := []string{"a", "-abs(b)", "avg_over_time(a[1h])", "(a / b)", "sum(a)", "sum without (job) (a)", "topk(1, b)", "(a or on () vector(0))",
		"(a * on (job) group_left x)", "max_over_time((a / sum by (job) (x))[5m:1m])"}
	for _, op := range []string{"+", "or", "unless", "and on (job)", "/ on (job, cluster)", "- ignoring (cluster)"} {
		for i, left := range recorded {
			others := []string{"other", "sum by (job) (x)", "vector(1)", "absent(z)", "cpu.load"}
			if i < 4 {
				others = append(others, "x")
			}
			for _, right := range slices.Concat(recorded, others) {
				for _, expr := range []string{fmt.Sprintf("%s %s (%s)", left, op, right), fmt.Sprintf("%s %s (%s)", right, op, left)} {
					all, _ := adapt(t, fmt.Sprintf("{alert: A, expr: %q}, {record: new, expr: %[1]q}", expr), Continued{"a", "cluster", "eu"}, Continued{"b", "cluster", "eu"})
					want := evaluate(t, inside, expr)
					assert.Equal(t, want, evaluate(t, sent, all[0].Expr.String(), "cluster"), expr)
					if right != "x" {
						assert.Equal(t, want, evaluate(t, sent, all[1].Expr.String()), "a new metric gains no label from %s", expr)
					}
				}
			}
		}
	}
}
