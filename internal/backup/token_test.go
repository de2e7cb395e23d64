package backup

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/client"
	"github.com/harborlight/tidemark/internal/model"
)

func TestTheTokenIsNotSentToAnotherProgramAtANodesAddress(t *testing.T) {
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

func TestAMemberThatIsNotReadyIsStillBackedUp(t *testing.T) {
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("X-Tidemark-Node", "a")
		w.WriteHeader(http.StatusServiceUnavailable)
	}))
	defer node.Close()
	check := func(members ...string) error {
		return source{sources: &sources{members: members}, node: client.Cluster{URL: node.URL, Token: "secret"}}.checkMember(t.Context())
	}
	require.NoError(t, check("b", "a"))
	require.Error(t, check("b"))
}

func TestAProgramThatRedirectsToAMemberIsNone(t *testing.T) {
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.Header().Set("X-Tidemark-Node", "a") }))
	defer node.Close()
	other := httptest.NewServer(http.RedirectHandler(node.URL, http.StatusFound))
	defer other.Close()
	from := source{sources: &sources{members: []string{"a"}}, node: client.Cluster{URL: other.URL, Token: "secret"}}
	require.Error(t, from.checkMember(t.Context()))
}
