package catalog

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/release"
	"github.com/harborlight/tidemark/internal/tenant"
)

func TestOnlyTenantsFromAfterTheUpgradeGetTheNewLabels(t *testing.T) {
	last, this := release.Range{Oldest: release.V8, Newest: release.V8}, release.Supported()
	s := foundedBy(t, last, last, last)
	labelled := func(id string) [2]bool {
		return [2]bool{s.tenants[id].Settings.OTLPScopeLabels, s.tenants[id].Settings.InfluxBucketLabel}
	}
	applyAll(t, s, Change{Configure: &Configure{Tenant: "old"}})
	require.Equal(t, [2]bool{false, false}, labelled("old"))

	for _, confirmed := range []release.Version{release.V8, release.V9} {
		applyAll(t, s, running(1, this, confirmed), running(2, this, confirmed), running(3, this, confirmed))
		applyAll(t, s, Change{Finalize: release.V9})
	}
	applyAll(t, s, Change{Configure: &Configure{Tenant: "new"}})
	saved, err := json.Marshal(s.Snapshot)
	require.NoError(t, err)
	s, err = decodeState(saved)
	require.NoError(t, err)
	require.Equal(t, [2]bool{false, false}, labelled("old"))
	require.Equal(t, [2]bool{true, true}, labelled("new"))

	ask := Configure{Tenant: "old", Overrides: tenant.Overrides{"otlp_scope_labels": []byte("true")}}
	applyAll(t, s, Change{Configure: &ask})
	require.Equal(t, [2]bool{true, false}, labelled("old"))
}

func TestFinalizingLeavesEachTenantItsOTLPLabels(t *testing.T) {
	last, this := release.Range{Oldest: release.V9, Newest: release.V9}, release.Supported()
	s := foundedBy(t, last, last, last)
	applyAll(t, s, Change{Configure: &Configure{Tenant: "old"}})
	before := s.tenants["old"].Settings
	require.True(t, before.OTLPScopeLabels && !before.OTLPExactLabels)

	for _, confirmed := range []release.Version{release.V9, release.V10} {
		applyAll(t, s, running(1, this, confirmed), running(2, this, confirmed), running(3, this, confirmed))
		applyAll(t, s, Change{Finalize: release.V10})
	}
	applyAll(t, s, Change{Configure: &Configure{Tenant: "new"}})
	saved, err := json.Marshal(s.Snapshot)
	require.NoError(t, err)
	s, err = decodeState(saved)
	require.NoError(t, err)
	require.Equal(t, before, s.tenants["old"].Settings)

	for _, value := range []string{"true", "null"} {
		applyAll(t, s, Change{Configure: &Configure{Tenant: tenant.Template, Overrides: tenant.Overrides{"otlp_exact_labels": []byte(value)}}})
		require.Equal(t, value == "true", s.tenants["old"].Settings.OTLPExactLabels)
		require.True(t, s.tenants["new"].Settings.OTLPExactLabels)
	}
}
