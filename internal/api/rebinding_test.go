package api

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestWhichNamesAreAStrangers(t *testing.T) {
	handler := RefuseStrangersNames(http.NotFoundHandler(), "Metrics.example.org", "10.0.0.1")
	for host, isRefused := range map[string]bool{
		"metrics.example.org": false, "node-1.example.org:9400": false, "tidemark": false, "dev": false, "tidemark.monitoring": false,
		"t.svc.cluster.local": false, "10.0.0.2:9400": false, "[::1]:9400": false, "localhost": false,
		"example.com": true, "a.EXAMPLE.com.:9400": true, "example.org.example.net": true, "a.example.co.uk": true,
	} {
		r, w := httptest.NewRequest("GET", "/api/v1/labels", nil), httptest.NewRecorder()
		r.Host = host
		r.Header.Set("Accept-Language", "en")
		handler.ServeHTTP(w, r)
		assert.Equal(t, isRefused, w.Code == http.StatusForbidden, host)
	}
}
