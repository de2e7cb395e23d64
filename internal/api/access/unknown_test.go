package access

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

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
