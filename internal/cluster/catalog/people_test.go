package catalog

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/tenant"
)

func TestTheLogRefusesTheChangesOfEveryRightThatHasEnded(t *testing.T) {
	ann := &tenant.SignIn{Subject: "Ann", Email: "ann@example.com", IssuedAt: 5}
	for name, c := range map[string]struct {
		caller tenant.Caller
		end    Change
		want   error
	}{
		"a revoked maker":    {tenant.Caller{Token: "made", Strict: true}, Change{Revoke: "maker"}, tenant.ErrSuspended},
		"a person's token":   {tenant.Caller{Token: "made", Strict: true}, Change{RevokePeople: RevokedPeople{"ann": 5}}, tenant.ErrSuspended},
		"a recovery":         {tenant.Caller{Token: "made", Strict: true}, Change{OpenRecovery: &OpenRecovery{Loss: tenant.Loss{At: 1}}}, tenant.ErrSuspended},
		"a person":           {tenant.Caller{SignIn: ann}, Change{RevokePeople: RevokedPeople{"ann@example.com": 5}}, tenant.ErrRevoked},
		"a restored person":  {tenant.Caller{SignIn: ann}, Change{AdoptSenders: &AdoptSenders{People: RevokedPeople{"ann": 5}}}, tenant.ErrRevoked},
		"a later sign-in":    {tenant.Caller{SignIn: ann}, Change{RevokePeople: RevokedPeople{"ann": 4}}, nil},
		"version 11's entry": {tenant.Caller{Token: "made"}, Change{Revoke: "maker"}, nil},
	} {
		s := testState(t, Change{Grant: &Token{ID: "maker", MadeBy: PersonAsMaker(ann.Subject, ann.Email)}}, Change{Grant: &Token{ID: "made", MadeBy: "maker"}})
		entry, err := json.Marshal(attempt{Change: configure("a", `{}`), By: &c.caller})
		require.NoError(t, err)
		late, err := decodeEntry(entry)
		require.NoError(t, err)
		require.NoError(t, s.apply(c.end))
		if err := s.applyAttempt(late); c.want == nil {
			require.NoError(t, err, name)
		} else {
			require.EqualError(t, err, c.want.Error(), name)
		}
	}
}

func TestARecoveryRepeatsThePeopleThatALaterCatalogHasRevoked(t *testing.T) {
	s := testState(t,
		Change{Grant: &Token{ID: "before", CreatedAt: 1, MadeBy: PersonAsMaker("Ann", "")}},
		Change{Grant: &Token{ID: "after", CreatedAt: 9, MadeBy: PersonAsMaker("Ann", "")}},
		Change{Grant: &Token{ID: "another's", CreatedAt: 1, MadeBy: PersonAsMaker("Ann Lee", "")}})
	revived := s.WithRevocations(Snapshot{RevokedPeople: RevokedPeople{"ann": 5}})
	require.True(t, revived.RevokedPeople.Ends(tenant.SignIn{Subject: "ANN", IssuedAt: 5}))
	for id, token := range revived.Tokens {
		require.Equal(t, id == "before", token.Suspended, id)
	}
}
