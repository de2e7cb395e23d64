package cli

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/api/adminapi"
	"github.com/harborlight/tidemark/internal/api/rest"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/tenant"
)

// runAt runs a command line against a server, and returns what it prints.
func runAt(t *testing.T, server http.Handler, line string) string {
	listening := httptest.NewServer(server)
	defer listening.Close()
	return (&script{}).run(t, line+" --url "+listening.URL)
}

func TestARedirectThatDropsAChangeIsNoSuccess(t *testing.T) {
	for status, followed := range map[int]bool{http.StatusMovedPermanently: false, http.StatusFound: false, http.StatusPermanentRedirect: true} {
		deleted := make(chan struct{}, 1)
		node := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodDelete {
				deleted <- struct{}{}
			}
		}))
		t.Cleanup(node.Close)
		out := runAt(t, http.RedirectHandler(node.URL+"/admin/tenants/a", status), "tenant delete a --yes")
		require.Equal(t, followed, len(deleted) == 1, out)
		require.Equal(t, followed, strings.Contains(out, "a is deleted"), out)
	}
}

func TestDeletingAGroupWithADotInItsPathLeavesTheNamespace(t *testing.T) {
	deleted := make(chan string, 1)
	node := http.NewServeMux()
	for _, pattern := range []string{"/{namespace}", "/{namespace}/{group}"} {
		node.HandleFunc("DELETE "+rulesPath+pattern, func(_ http.ResponseWriter, r *http.Request) {
			deleted <- r.PathValue("namespace") + " " + r.PathValue("group")
		})
	}
	for _, names := range []string{"hosts .", ". hosts", "hosts .."} {
		out := runAt(t, node, "rules delete "+names)
		require.Len(t, deleted, 1, out)
		require.Equal(t, names, <-deleted)
	}
}

// The tenant does not exist, and the node finds the catalog again only after the command has asked for it.
func TestADeletionThatCouldNotLookItsTenantUpIsNoSuccess(t *testing.T) {
	for lookUp, succeeds := range map[int]bool{http.StatusServiceUnavailable: false, http.StatusForbidden: true} {
		node := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodGet {
				w.WriteHeader(lookUp)
			}
		})
		for _, line := range []string{"tenant delete typo --yes", "delete --tenant typo up --yes"} {
			out := runAt(t, node, line)
			require.Equal(t, succeeds, strings.Contains(out, " deleted."), out)
		}
	}
}

func TestApplyWaitsForRoomButForNothingElse(t *testing.T) {
	t.Chdir(t.TempDir())
	require.NoError(t, os.WriteFile("n.yml", []byte(`groups: [{name: g, rules: [{alert: A, expr: up}]}]`), 0o600))
	for refusal, succeeds := range map[error]bool{catalog.ErrRevisionsKept: true, catalog.ErrUnavailable: false} {
		var posts atomic.Int32
		node := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodPost && posts.Add(1) < 3 {
				http.Error(w, refusal.Error(), http.StatusServiceUnavailable)
			} else {
				_, _ = w.Write([]byte("{}"))
			}
		})
		out := runAt(t, node, "rules apply n.yml")
		require.Equal(t, succeeds, strings.Contains(out, "created"), out)
	}
}

func TestAnEmptyBoundDoesNotWidenADeletion(t *testing.T) {
	node := http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { t.Errorf("it sent %s", r.URL) })
	for _, flag := range []string{"--start=", "--end="} {
		require.Contains(t, runAt(t, node, "delete up --yes "+flag), "exit 2")
	}
}

func TestThePreviewOfADeletionSaysIfItIsIncomplete(t *testing.T) {
	node := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.FormValue("partial_response") == "false" {
			http.Error(w, "incomplete: partition 3", http.StatusServiceUnavailable)
			return
		}
		fmt.Fprint(w, `{"data":[],"warnings":["incomplete: partition 3"]}`)
	})
	require.Contains(t, runAt(t, node, "delete up"), "incomplete: partition 3")
}

func TestApplyDecidesNothingByStaleSettings(t *testing.T) {
	t.Chdir(t.TempDir())
	require.NoError(t, os.WriteFile("settings.yml", []byte(`lateness_seconds: 20`), 0o600))
	var reads atomic.Int32
	node := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		present := adminapi.Tenant{ID: "a", Settings: tenant.Defaults(), Overridden: []string{"lateness_seconds"}}
		switch {
		case r.URL.Path == "/api/v1/status/caller" || r.Method == http.MethodPut:
			fmt.Fprint(w, "{}")
		case r.URL.Path == "/api/v1/dashboards":
			fmt.Fprint(w, "{}")
		case r.URL.Path != "/api/v1/status/tenant":
			w.WriteHeader(http.StatusForbidden)
		case reads.Add(1) == 1:
			w.Header().Set("X-Tidemark-Stale", "true")
			present.LatenessSeconds = 20
			rest.JSON(w, http.StatusOK, present)
		default:
			rest.JSON(w, http.StatusOK, present)
		}
	})
	require.Contains(t, runAt(t, node, "apply ."), "updated")
}
