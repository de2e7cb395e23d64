package backup

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/client"
	"github.com/harborlight/tidemark/internal/tenant"
)

func TestANodeThatTakesNoNotesDoesNotStopARestore(t *testing.T) {
	older := httptest.NewServer(http.NotFoundHandler())
	defer older.Close()
	r := &restore{to: client.Cluster{URL: older.URL}}
	require.NoError(t, r.restoreNotes(t.Context(), &tenant.Tenant{ID: "a", Expiring: true}, tenant.Settings{}))
	require.Empty(t, r.done.LeftOut)
	require.NoError(t, r.restoreNotes(t.Context(), &tenant.Tenant{ID: "a", Rejections: tenant.Rejections{{}}}, tenant.Settings{}))
	require.Len(t, r.done.LeftOut, 1)
}
