package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/tenant"
)

func TestTheLogRefusesAChangeWhoseCallerIsGone(t *testing.T) {
	s := testState(t, configure("a", `{}`), Change{Grant: &Token{ID: "admin"}})
	by := func(c tenant.Caller) error {
		return s.applyAttempt(attempt{Change: configure("a", `{"max_series": 5}`), By: &c})
	}
	require.NoError(t, by(tenant.Caller{Token: "admin", Tenant: "a"}))

	require.NoError(t, s.apply(Change{Revoke: "admin"}))
	require.EqualError(t, by(tenant.Caller{Token: "admin"}), tenant.ErrRevoked.Error())

	require.NoError(t, s.apply(Change{DeleteTenant: "a"}))
	deletion := s.Version
	require.NoError(t, s.apply(Change{FinishDeletion: &FinishDeletion{Tenant: "a", Version: deletion}}))
	require.EqualError(t, by(tenant.Caller{Tenant: "a"}), tenant.ErrDeleted.Error(), "it made the tenant again")
	require.NoError(t, by(tenant.Caller{Tenant: "a", Generation: deletion}))
	require.EqualError(t, by(tenant.Caller{Tenant: "a"}), tenant.ErrDeleted.Error(), "it changed the later tenant")
}

// A group is made while its partition has no leader, and a tenant without rules is deleted meanwhile. When the partition is
// back, the deletion gets into its log before the group's definition.
func TestAGroupStartsThoughAnotherTenantsDeletionOvertakesIt(t *testing.T) {
	s := testState(t, configure("a", `{}`), configure("other", `{}`), put("n", "g", "text", 1), Change{DeleteTenant: "other"})
	deletion := s.Version
	check := func() {
		restarted, err := New(Config{}, s.Snapshot)
		require.NoError(t, err)
		for _, c := range []*Catalog{{state: s}, restarted} {
			require.GreaterOrEqual(t, c.RulesVersion(), deletion, "the partition would refuse the group, as from an old catalog")
		}
	}
	check()
	require.NoError(t, s.apply(Change{FinishDeletion: &FinishDeletion{Tenant: "other", Version: deletion}}))
	require.NoError(t, s.apply(configure("other", `{}`)))
	check()
}
