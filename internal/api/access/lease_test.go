package access

import (
	"errors"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/api/rest"
	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
)

// A lapsedCatalog has no token lease. It has one token, or else knows that it was revoked.
type lapsedCatalog struct {
	unreachableCatalog
	token catalog.Token
}

func (c *lapsedCatalog) Token(string) (catalog.Token, bool) { return c.token, c.token.ID != "" }
func (c *lapsedCatalog) Revoked(string) bool                { return c.token.ID == "" }
func (*lapsedCatalog) HasTokenLease() bool                  { return false }
func (*lapsedCatalog) CheckTokenLease() error               { return errors.New("no lease") }

func TestWithoutTheTokenLeaseASenderIsAwaitedUnlessItsTokenIsKnownToBeRevoked(t *testing.T) {
	var held []string
	c := &lapsedCatalog{}
	g := NewAuthorizer("secret", c, clock.System())
	g.OnLookupFailure = func(tenant, _, _ string) { held = append(held, tenant) }
	issued := g.sign("tm_id_secret_team")
	c.token = catalog.Token{ID: "id", Hash: hash(issued), Tenant: "team", Scopes: []string{"write"}}
	for _, need := range []rest.Scope{rest.Read, rest.Rules, rest.Write} {
		require.Equal(t, http.StatusServiceUnavailable, status(t.Context(), g, issued, need))
	}
	require.Equal(t, http.StatusUnauthorized, status(t.Context(), g, "tm_id_guess", rest.Write))
	c.token = catalog.Token{}
	require.Equal(t, http.StatusUnauthorized, status(t.Context(), g, issued, rest.Write))
	const unsigned = "tm_id_secret"
	c.token = catalog.Token{ID: "id", Hash: hash(unsigned), Tenant: "imported", Scopes: []string{"write"}}
	require.Equal(t, http.StatusServiceUnavailable, status(t.Context(), g, unsigned, rest.Write))
	require.Equal(t, []string{"team", "imported"}, held)
}
