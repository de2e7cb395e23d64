package access

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/api/inbox"
	"github.com/harborlight/tidemark/internal/api/rest"
	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
)

type unreachableCatalog struct{ Catalog }

func (unreachableCatalog) Token(string) (catalog.Token, bool) { return catalog.Token{}, false }
func (unreachableCatalog) Sync(context.Context) error         { return context.DeadlineExceeded }

func TestOnlyAWriteThatWillBeRetriedIsReportedAsTurnedAway(t *testing.T) {
	reports := 0
	g := NewGuard("secret", unreachableCatalog{}, clock.System())
	g.TurnedAway = func(string) { reports++ }
	status := func(token string, need rest.Scope) int {
		r := httptest.NewRequest("POST", "/", nil)
		r.Header.Set("Authorization", "Bearer "+token)
		_, denial := g.Admit(r, need)
		return denial.Status
	}
	require.Equal(t, http.StatusUnauthorized, status("a guess", rest.Write))
	require.Equal(t, http.StatusServiceUnavailable, status("tm_new_token", rest.Read))
	require.Zero(t, reports)
	require.Equal(t, http.StatusServiceUnavailable, status("tm_new_token", rest.Write))
	require.Equal(t, 1, reports)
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

func TestHeartbeatsWaitForAWriteWhoseTokenIsLookedUp(t *testing.T) {
	slow := slowCatalog{syncing: make(chan struct{})}
	g := NewGuard("secret", slow, clock.System())
	in, err := inbox.Listen("127.0.0.1:0")
	require.NoError(t, err)
	server := &http.Server{Handler: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { g.Admit(r, rest.Write) })}
	inbox.Equip(server)
	go server.Serve(in)
	defer server.Close()

	conn, err := net.Dial("tcp", in.Addr().String())
	require.NoError(t, err)
	defer conn.Close()
	_, err = io.WriteString(conn, "POST / HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer tm_new_token\r\nContent-Length: 1\r\n\r\nx")
	require.NoError(t, err)
	<-slow.syncing
	briefly, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	require.False(t, in.CatchUp(briefly))
	slow.syncing <- struct{}{}
	require.True(t, in.CatchUp(t.Context()))
}
