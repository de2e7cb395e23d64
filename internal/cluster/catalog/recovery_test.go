package catalog

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/tenant"
)

func TestALossOfTheCatalogConcernsEveryNameAndOutlastsASnapshot(t *testing.T) {
	s := stateWithGroups(t, 1)
	require.NoError(t, s.apply(Change{OpenRecovery: &OpenRecovery{Loss: tenant.Loss{At: 5000}}}))
	require.NoError(t, s.apply(Change{Configure: &Configure{Tenant: "later"}}))
	saved, err := s.encode()
	require.NoError(t, err)
	reopened, err := decodeState(saved)
	require.NoError(t, err)
	for _, each := range []*state{s, reopened} {
		require.Greater(t, len(each.tenants), 1)
		for id, known := range each.tenants {
			require.Equal(t, []tenant.Loss{{At: 5000}}, known.Losses, id)
		}
	}
	c := &Catalog{state: s}
	require.EqualValues(t, 5000, c.ForgottenAt())
	accept := tenant.Overrides{"loss_accepted_until": json.RawMessage("5")}
	require.NoError(t, s.apply(Change{Configure: &Configure{Tenant: tenant.Template, Overrides: accept}}))
	require.Zero(t, c.ForgottenAt())
}

func TestBlocksThatAreGivenUpAddUpUntilTheLossIsAccepted(t *testing.T) {
	s := stateWithGroups(t, 1)
	configure := func(id string, o tenant.Overrides) {
		require.NoError(t, s.apply(Change{Configure: &Configure{Tenant: id, Overrides: o}}))
	}
	giveUp := func(loss tenant.Loss) []tenant.Loss {
		require.NoError(t, s.apply(Change{OpenRecovery: &OpenRecovery{loss, []string{"hit", "deleted"}}}))
		return s.tenants["hit"].Losses
	}
	configure("hit", nil)
	configure("spared", nil)
	giveUp(tenant.Loss{At: 5000, From: 10, To: 20})
	require.Equal(t, []tenant.Loss{{At: 6000, From: 10, To: 40}}, giveUp(tenant.Loss{At: 6000, From: 30, To: 40}))
	configure("hit", tenant.Overrides{"loss_accepted_until": json.RawMessage("6")})
	require.Equal(t, []tenant.Loss{{At: 7000, From: 50, To: 60}}, giveUp(tenant.Loss{At: 7000, From: 50, To: 60}))
	require.Empty(t, s.tenants["spared"].Losses)
}
