package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/tenant"
)

// An intake answers 503 to a request with a bad point if its tenant's revision has changed meanwhile.
func TestAReshardingThatSettlesIsNoChangeOfSettings(t *testing.T) {
	span := tenant.Span{From: 100, ShardSize: 4}
	s := testState(t, configure("a", `{"partitions": 2}`), configure("a", `{"partitions": 4}`), Change{Reshard: &Reshard{Tenant: "a", Span: span}})
	before := s.tenants["a"]

	span.Settled = 300
	require.NoError(t, s.apply(Change{Reshard: &Reshard{Tenant: "a", Span: span}}))
	after := s.tenants["a"]
	require.Equal(t, before.Settings, after.Settings)
	require.Equal(t, before.Revision, after.Revision, "the settings seem to have changed")
}

func TestATenantKeepsItsRevisionUntilItsSettingsChange(t *testing.T) {
	s := testState(t, configure("a", `{"retention_days": 30}`))
	before := s.tenants["a"].Revision
	for name, change := range map[string]Change{
		"the same settings again":            configure("a", `{"retention_days": 30}`),
		"a default for which it has its own": configure(tenant.Template, `{"retention_days": 7}`),
		"a count of its stored bytes":        {SetStored: &SetStored{Tenant: "a", Bytes: 100}},
	} {
		require.NoError(t, s.apply(change))
		require.Equal(t, before, s.tenants["a"].Revision, name)
	}
	require.NoError(t, s.apply(configure(tenant.Template, `{"max_series": 7}`)))
	require.Equal(t, s.Version, s.tenants["a"].Revision)
}
