package cli

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// E346. promtool passes this file.
func TestRulesTestAgreesWithPromtoolOnRepeatedSeriesAndTheAgeOfAlerts(t *testing.T) {
	dir := t.TempDir()
	for name, text := range map[string]string{
		"rules.yml": `groups: [{name: g, rules: [{alert: Failing, expr: status != 200}, {alert: Slow, expr: status != 200, for: 2m1ms}]}]`,
		"test.yml": `rule_files: [rules.yml]
tests:
  - input_series: [{series: status, values: 200x5}, {series: status, values: _ _ 500x3}]
    alert_rule_test:
      - {alertname: Failing, eval_time: 2m, exp_alerts: [{}]}
      - {alertname: Slow, eval_time: 4m, exp_alerts: []}
      - {alertname: Slow, eval_time: 5m, exp_alerts: [{}]}
    promql_expr_test:
      - {expr: status, eval_time: 1m, exp_samples: []}
      - {expr: time() - max(ALERTS_FOR_STATE), eval_time: 5m, exp_samples: [{labels: "{}", value: 180}]}
  - input_series: [{series: status, values: 500x5}]
    promql_expr_test:
      - {expr: max(ALERTS_FOR_STATE), eval_time: 5m, exp_samples: [{labels: "{}", value: 0}]}
`,
	} {
		require.NoError(t, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o644))
	}
	require.Contains(t, new(script).run(t, "rules test "+filepath.Join(dir, "test.yml")), "2 tests passed")
}
