package client

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestARequestGoesOnToItsRoleAndKeepsTLSHoweverTheURLIsSpelled(t *testing.T) {
	type serve = func(http.Handler) *httptest.Server
	for name, c := range map[string]struct {
		named, intake serve
		goesOn        bool
	}{
		"without TLS":  {httptest.NewServer, httptest.NewServer, true},
		"with TLS":     {httptest.NewTLSServer, httptest.NewTLSServer, true},
		"out from TLS": {httptest.NewTLSServer, httptest.NewServer, false},
	} {
		t.Run(name, func(t *testing.T) {
			intake := c.intake(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				w.Header().Set("X-Tidemark-Node", "2")
				_, _ = io.WriteString(w, r.RequestURI)
			}))
			defer intake.Close()
			named := c.named(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if strings.HasSuffix(r.URL.Path, "/admin/nodes") {
					_ = json.NewEncoder(w).Encode([]member{{ID: "2", URL: intake.URL, State: "up", Roles: []string{"intake"}}})
					return
				}
				w.Header().Set(LacksRoleHeader, "intake")
				w.WriteHeader(http.StatusServiceUnavailable)
			}))
			defer named.Close()
			for _, spelling := range []string{named.URL, strings.ToUpper(named.URL), named.URL + "/zürich"} {
				cluster := Cluster{URL: spelling, Transport: named.Client().Transport}.WithAllRoles()
				answer, err := cluster.Send(t.Context(), http.MethodPost, "/write?a=b", []byte("points"))
				if !c.goesOn {
					require.Equal(t, http.StatusServiceUnavailable, StatusOf(err), spelling)
				} else if assert.NoError(t, err, spelling) {
					require.Equal(t, "/write?a=b", string(answer), spelling)
				}
			}
		})
	}
}
