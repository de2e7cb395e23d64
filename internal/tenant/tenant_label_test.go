package tenant_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/tenant"
)

func TestADropRuleOnMimirsTenantLabelIsRefusedButStillRead(t *testing.T) {
	keep := func(label string) tenant.Overrides {
		return tenant.Overrides{"metric_relabel_configs": fmt.Appendf(nil, `[{"action": "keep", "source_labels": ["job", %q], "regex": ".*;a"}]`, label)}
	}
	require.NoError(t, keep("team").CheckPatterns())
	require.ErrorContains(t, keep("__meta_tenant_id").CheckPatterns(), "no label __meta_tenant_id")
	_, err := tenant.Defaults().With(keep("__meta_tenant_id"))
	require.NoError(t, err, "a catalog that has such a rule must open")
}
