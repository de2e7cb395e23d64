package backup

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/client"
	"github.com/harborlight/tidemark/internal/knownbug"
	"github.com/harborlight/tidemark/internal/model"
)

func TestTheTokenIsNotSentToAnotherProgramAtANodesAddress(t *testing.T) {
	if knownbug.Open(t, "A52", "the other program got the token") {
		return
	}
	var gotToken atomic.Bool
	other := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		gotToken.CompareAndSwap(false, r.Header.Get("Authorization") != "")
		w.WriteHeader(http.StatusNotFound)
	}))
	defer other.Close()
	named := httptest.NewServer(http.NotFoundHandler())
	defer named.Close()
	s := &sources{named: client.Cluster{URL: named.URL, Token: "secret"}}
	_, err := s.copy(t.Context(), 0, []string{other.URL}, func(ctx context.Context, from source, p model.Partition) (Archive, error) {
		_, _, err := from.openArchive(ctx, p)
		return Archive{}, err
	})
	require.Error(t, err)
	require.False(t, gotToken.Load(), "the other program got the token")
}
