package catalog

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/tenant"
)

func TestTheLastReleaseIsSentNoneOfATeamsOwnControls(t *testing.T) {
	var shown tenant.Overrides
	text, _ := json.Marshal(tenant.Defaults())
	require.NoError(t, json.Unmarshal(text, &shown))
	sentBack, err := Configure{Overrides: shown}.withoutSettingsOfV9(tenant.Defaults())
	require.NoError(t, err)
	for name, value := range map[string]string{
		"max_series_per_metric": `1`, "metric_relabel_configs": `[{"action": "drop", "source_labels": ["a"]}]`, "usage_series": `true`,
		"own_limits": `{"max_series": 1}`, "blocked_queries": `["up"]`, "retention_rules": `[{"match": "up", "hours": 1}]`,
	} {
		require.NotContains(t, sentBack.Overrides, name)
		_, err := Configure{Overrides: tenant.Overrides{name: []byte(value)}}.withoutSettingsOfV9(tenant.Defaults())
		require.ErrorContains(t, err, name+" cannot be set until the upgrade is finalized")
	}
	for _, c := range []Change{
		{Configure: &Configure{ByTenant: true}}, {GrantOwn: &Token{}}, {Grant: &Token{Selector: "up"}}, {Grant: &Token{Scopes: []string{"manage"}}},
	} {
		require.True(t, c.isSelfService())
	}
	require.False(t, (&Change{Grant: &Token{Scopes: []string{"read"}}}).isSelfService())
}
