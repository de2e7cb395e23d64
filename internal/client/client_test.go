package client

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAnUnknownAuthorityIsNotBlamedOnTheURL(t *testing.T) {
	server := httptest.NewTLSServer(http.NotFoundHandler())
	defer server.Close()
	_, err := Cluster{URL: server.URL}.Do(t.Context(), http.MethodGet, "/", nil)
	require.ErrorContains(t, err, "SSL_CERT_FILE")
	require.NotContains(t, err.Error(), "--url")
}
