package access

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/api/rest"
	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
)

type oneTokenCatalog struct {
	currentCatalog
	token *catalog.Token
}

func (c oneTokenCatalog) Token(string) (catalog.Token, bool) { return *c.token, true }
func (oneTokenCatalog) HasTokenLease() bool                  { return true }

func TestATokenThatOnlyALeapHasExpiredIsToldToTryAgain(t *testing.T) {
	token := &catalog.Token{Tenant: "team", Scopes: []string{"write"}, ExpiresAt: time.Now().Add(-time.Hour).UnixMilli()}
	g := NewAuthorizer("secret", oneTokenCatalog{token: token}, clock.System())
	g.OnLookupFailure = func(string, string, string) { t.Error("the token holds its tenant's watermark") }
	issued := g.sign("tm_id_secret_team")
	token.Hash = hash(issued)
	require.Equal(t, http.StatusUnauthorized, status(t.Context(), g, issued, rest.Write))
	g.Ago = func(age time.Duration) int64 { return time.Now().Add(-2*time.Hour - age).UnixMilli() }
	require.Equal(t, http.StatusServiceUnavailable, status(t.Context(), g, issued, rest.Write))
}

func TestOnlyTheWritesOfATokenThatHasLatelyExpiredAreToldToTryAgain(t *testing.T) {
	const day = 24 * time.Hour
	for _, c := range []struct {
		life, ago time.Duration
		has, need rest.Scope
		want      int
	}{
		{90 * day, time.Hour, rest.Write, rest.Write, 503}, {90 * day, 25 * time.Hour, rest.Write, rest.Write, 401},
		{day, time.Hour, rest.Write, rest.Write, 503}, {day, 3 * time.Hour, rest.Write, rest.Write, 401},
		{90 * day, time.Hour, rest.Read, rest.Write, 401}, {90 * day, time.Hour, rest.Write, rest.Read, 401},
	} {
		end := time.Now().Add(-c.ago)
		token := &catalog.Token{Tenant: "team", Scopes: []string{string(c.has)}, CreatedAt: end.Add(-c.life).UnixMilli(), ExpiresAt: end.UnixMilli()}
		g := NewAuthorizer("secret", oneTokenCatalog{token: token}, clock.System())
		g.OnLookupFailure = func(string, string, string) { t.Error("the token holds its tenant's watermark") }
		issued := g.sign("tm_id_secret_team")
		token.Hash = hash(issued)
		require.Equal(t, c.want, status(t.Context(), g, issued, c.need), c)
	}
}
