package promapi_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"net/url"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/api/promapi"
	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/scheduler"
	"github.com/harborlight/tidemark/internal/shard"
)

// A stuckDeleter finishes the deletions of the tenant "t" only once it is closed.
type stuckDeleter chan struct{}

func (s stuckDeleter) DeleteSeries(_ context.Context, d shard.Deletion) error {
	if d.Tenant == "t" {
		<-s
	}
	return nil
}

func TestAFloodOfDeletionsWaitsAtItsNodeAndHoldsUpNoOtherTenant(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := server{start(t).Cluster, http.NewServeMux()}
		stuck := make(stuckDeleter)
		tenant := "t"
		for _, route := range promapi.Routes(promapi.Config{Engine: s.Nodes[0], Scheduler: scheduler.New(clock.System(), scheduler.Idle(1), nil), Deleter: stuck, Clock: clock.System()}) {
			s.mux.HandleFunc(route.Pattern, func(w http.ResponseWriter, r *http.Request) { route.Serve(w, r, tenant) })
		}
		remove := func() *httptest.ResponseRecorder {
			return s.call(http.MethodPost, "admin/tsdb/delete_series", url.Values{"match[]": {"up"}})
		}
		answers := make(chan *httptest.ResponseRecorder, 5)
		for range cap(answers) {
			go func() { answers <- remove() }()
		}
		synctest.Wait()
		tenant = "other"
		require.Equal(t, http.StatusNoContent, remove().Code)

		for range 3 {
			refused := <-answers
			require.Equal(t, http.StatusServiceUnavailable, refused.Code)
			require.Contains(t, refused.Body.String(), "too many deletions")
		}
		close(stuck)
		for range 2 {
			require.Equal(t, http.StatusNoContent, (<-answers).Code)
		}
	})
}
