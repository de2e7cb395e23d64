package promapi

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/tenant"
)

func TestWarningsNameNoMetricToATokenWithASelector(t *testing.T) {
	stored := tenant.Rejection{From: 1, Until: 2, Metrics: []string{"hidden_total"}}
	r := response{warnings: []string{truncated, "late: the metric growing fastest is hidden_total"}, coverage: &query.Coverage{Rejection: &stored}}
	r.nameNoOtherSeries()
	require.Equal(t, truncated, r.warnings[0])
	require.Regexp(t, "^late: ", r.warnings[1])
	require.NotContains(t, r.warnings[1]+r.coverage.Rejection.Warning(), "hidden")
	require.Equal(t, []string{"hidden_total"}, stored.Metrics)
}
