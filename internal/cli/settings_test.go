package cli

import (
	"encoding/json"
	"log/slog"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/config"
	"github.com/prometheus/prometheus/model/labels"
	prometheus "github.com/prometheus/prometheus/model/relabel"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/internal/tenant/relabel"
)

func TestRulesCopiedFromAPrometheusFileDropTheSameSeries(t *testing.T) {
	for _, field := range []string{
		"", "regex:", "regex: ~", `regex: ""`, "regex: 404", "regex: 1.10", "regex: 1.0", "regex: 010", "regex: True",
		"regex: 2027-01-08", "regex: .inf", "regex: *one", "<<: {regex: 1.10}", "modulus: 0\n  replacement: 1",
		"separator:\n  regex: 404404", "separator: 0\n  regex: 4040404",
	} {
		for _, sources := range []string{"[v]", "[v, v]"} {
			file := "metric_relabel_configs:\n- {action: drop, source_labels: [none], regex: &one 1.0}\n" +
				"- action: drop\n  source_labels: " + sources + "\n  " + field
			loaded, err := config.Load("scrape_configs:\n- job_name: j\n  "+strings.ReplaceAll(file, "\n", "\n  "), slog.Default())
			require.NoError(t, err)
			theirs := loaded.ScrapeConfigs[0].MetricRelabelConfigs
			judge := relabel.Judge{Rules: dropRulesIn(t, file), Memo: new(relabel.Memo)}
			for _, value := range []string{"", "404", "1.10", "1.1", "1.0", "1", "010", "8", "True", "true", "2027-01-08", "+inf"} {
				series := labels.FromStrings("__name__", "m", "v", value).WithoutEmpty()
				drops, err := judge.Drops(t.Context(), model.FromPrometheus(series))
				require.NoError(t, err)
				assert.Equal(t, !prometheus.ProcessBuilder(labels.NewBuilder(series), theirs...), drops, "%s by %q", series, field)
			}
		}
	}
}

func dropRulesIn(t *testing.T, file string) *relabel.Rules {
	changes, err := parseSettingsFile([]byte(file))
	require.NoError(t, err)
	body, err := json.Marshal(changes)
	require.NoError(t, err)
	var settings tenant.Settings
	require.NoError(t, json.Unmarshal(body, &settings))
	rules, err := settings.MetricRelabelConfigs.Compile("")
	require.NoError(t, err)
	return rules
}

func TestASettingsFileIsReadWholeOrItsFaultIsNamed(t *testing.T) {
	for _, file := range []string{"\ufeffa: 1\r\nb: null\r\n", "\ufeff{\r\n\t\"a\": 1, \"b\": null\r\n}", "---\na: 1\n---\nb: null\n---\n"} {
		changes, err := parseSettingsFile([]byte(file))
		require.NoError(t, err, file)
		require.Equal(t, tenant.Overrides{"a": []byte("1"), "b": []byte("null")}, changes, file)
	}
	for _, file := range []string{"max_series: .inf", "external_labels: {1: a}", "max_series: 1\n---\nmax_series: 2"} {
		name, _, _ := strings.Cut(file, ":")
		_, err := parseSettingsFile([]byte(file))
		require.ErrorContains(t, err, name)
	}
}
