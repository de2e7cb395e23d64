package access

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/api/conntrack"
	"github.com/harborlight/tidemark/internal/api/rest"
	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
)

type unreachableCatalog struct{ Catalog }

func (unreachableCatalog) HasTokenLease() bool                { return true }
func (unreachableCatalog) Token(string) (catalog.Token, bool) { return catalog.Token{}, false }
func (unreachableCatalog) Revoked(string) bool                { return false }
func (unreachableCatalog) Sync(context.Context) error         { return context.DeadlineExceeded }

func (unreachableCatalog) MayLackSendersTokens() bool { return false }

func (unreachableCatalog) Cluster() catalog.Cluster { return catalog.Cluster{ID: 7} }

func status(ctx context.Context, g *Authorizer, token string, need rest.Scope) int {
	r := httptest.NewRequestWithContext(ctx, "POST", "/", nil)
	r.Header.Set("Authorization", "Bearer "+token)
	_, denial := g.Authorize(r, need)
	return denial.Status
}

func TestOnlyAWriteWithAnIssuedTokenIsReportedAsALookupFailure(t *testing.T) {
	var held []string
	g := NewAuthorizer("secret", unreachableCatalog{}, clock.System())
	g.OnLookupFailure = func(tenant, _, _ string) { held = append(held, tenant) }
	issued := g.sign("tm_id_secret_team_a")
	require.Equal(t, http.StatusUnauthorized, status(t.Context(), g, "a guess", rest.Write))
	require.Equal(t, http.StatusServiceUnavailable, status(t.Context(), g, issued, rest.Read))
	for _, madeUp := range []string{"tm_", "tm_x_x", "tm_x_x_x_x", strings.Replace(issued, "team_a", "team_b", 1)} {
		require.Equal(t, http.StatusServiceUnavailable, status(t.Context(), g, madeUp, rest.Write))
	}
	require.Empty(t, held)
	require.Equal(t, http.StatusServiceUnavailable, status(t.Context(), g, issued, rest.Write))
	require.Equal(t, []string{"team_a"}, held)
}

type currentCatalog struct{ unreachableCatalog }

func (currentCatalog) Sync(ctx context.Context) error { return ctx.Err() }

func TestARevokedTokenHoldsNothingByHangingUp(t *testing.T) {
	g := NewAuthorizer("secret", currentCatalog{}, clock.System())
	gone, hangUp := context.WithCancel(t.Context())
	hangUp()
	require.Equal(t, http.StatusUnauthorized, status(gone, g, g.sign("tm_id_secret_team"), rest.Write))
}

// A slowCatalog tells of each Sync, and ends it when told to.
type slowCatalog struct {
	unreachableCatalog
	syncing chan struct{}
}

func (c slowCatalog) Sync(context.Context) error {
	c.syncing <- struct{}{}
	<-c.syncing
	return nil
}

func TestHeartbeatsWaitForAWriteWhoseTokenIsLookedUpUnlessItIsMadeUp(t *testing.T) {
	slow := slowCatalog{syncing: make(chan struct{})}
	g := NewAuthorizer("secret", slow, clock.System())
	in, err := conntrack.Listen("127.0.0.1:0", conntrack.LimitsFor(1<<30, func() int64 { return 1 << 30 }, func() int { return 0 }))
	require.NoError(t, err)
	server := &http.Server{Handler: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { g.Authorize(r, rest.Write) })}
	conntrack.ConfigureServer(server)
	go server.Serve(in)
	defer server.Close()

	send := func(token string) {
		conn, err := net.Dial("tcp", in.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { _ = conn.Close() })
		_, err = io.WriteString(conn, "POST / HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer "+token+"\r\nContent-Length: 1\r\n\r\nx")
		require.NoError(t, err)
		<-slow.syncing
	}
	send("tm_x_x")
	require.True(t, in.CatchUp(t.Context()))
	slow.syncing <- struct{}{}

	send(g.sign("tm_id_secret_team"))
	briefly, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	require.False(t, in.CatchUp(briefly))
	slow.syncing <- struct{}{}
	require.True(t, in.CatchUp(t.Context()))
}
