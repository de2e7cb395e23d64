package promapi

import (
	"net/http/httptest"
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

func TestEachOfSeveralTenantsWarningsNamesItsTenantAndNoHiddenMetric(t *testing.T) {
	own := query.TenantWarnings{Late: "late: hidden_total", Rejection: &tenant.Rejection{Metrics: []string{"hidden_total"}}}
	r := response{coverage: &query.Coverage{Complete: true, ByTenant: map[string]query.TenantWarnings{"a": own, "b": own}}, data: func(e *encoder) { e.raw("[]") }}
	r.nameNoOtherSeries()
	w := httptest.NewRecorder()
	write(&stream{w: w}, &r)
	require.Regexp(t, `"late: [^"]*\(tenant a\)","rejected: [^"]*\(tenant a\)","late: [^"]*\(tenant b\)","rejected: `, w.Body.String())
	require.NotContains(t, w.Body.String(), "hidden")
}
