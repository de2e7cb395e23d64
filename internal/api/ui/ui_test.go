package ui

import (
	"bytes"
	"compress/gzip"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/api"
	"github.com/harborlight/tidemark/internal/api/access"
	"github.com/harborlight/tidemark/internal/clock"
)

// get calls, without a token, a node that asks for one.
func get(files fs.FS, path string) *httptest.ResponseRecorder {
	w := httptest.NewRecorder()
	api.Handler(routes(files), access.NewAuthorizer("secret", nil, clock.System()), nil).ServeHTTP(w, httptest.NewRequest("GET", path, nil))
	return w
}

func TestOnlyPagesAndAssetsAreServed(t *testing.T) {
	files := fstest.MapFS{
		"static/built/index.html":      {Data: []byte("page")},
		"static/built/assets/app-1.js": {Data: []byte("script")},
	}
	for path, body := range map[string]string{"/": "page", "/alerts?tenant=a": "page", "/assets/app-1.js": "script"} {
		w := get(files, path)
		require.Equal(t, body, w.Body.String(), path)
		require.Contains(t, w.Header().Get("Content-Security-Policy"), "default-src 'none'", path)
		require.Equal(t, body == "page", w.Header().Get("Cache-Control") == "no-cache", path)
	}
	for _, path := range []string{"/api/v1/quarry", "/admin/", "/assets/", "/assets/app-0.js", "/assets/..%2Findex.html"} {
		w := get(files, path)
		require.Equal(t, http.StatusNotFound, w.Code, path)
		require.Empty(t, w.Header().Get("Cache-Control"), path)
	}
}

func TestAProgramWithoutTheUISaysHowToGetIt(t *testing.T) {
	page, err := static.ReadFile("static/unbuilt.html")
	require.NoError(t, err)
	require.Contains(t, get(fstest.MapFS{"static/unbuilt.html": {Data: page}}, "/").Body.String(), "make build")
}

// Anyone may ask for an asset, so compressing it for each request would let a stranger take all the processors.
func TestAnAssetIsCompressedOnlyOnce(t *testing.T) {
	script := []byte(strings.Repeat("let a = 1;\n", 50_000))
	files := fstest.MapFS{"static/built/assets/app-1.js": {Data: script}}
	handler := api.Handler(routes(files), access.NewAuthorizer("secret", nil, clock.System()), nil)
	load := func(encodings string) *httptest.ResponseRecorder {
		w, r := httptest.NewRecorder(), httptest.NewRequest("GET", "/assets/app-1.js", nil)
		r.Header.Set("Accept-Encoding", encodings)
		handler.ServeHTTP(w, r)
		require.Contains(t, w.Header().Get("Content-Type"), "javascript")
		return w
	}
	first := load("br, gzip;q=0.8")
	require.Equal(t, "gzip", first.Header().Get("Content-Encoding"))
	files["static/built/assets/app-1.js"].Data = []byte(strings.Repeat("read again", 1000))
	require.Equal(t, first.Body.Bytes(), load("gzip").Body.Bytes())

	unzipped, err := gzip.NewReader(first.Body)
	require.NoError(t, err)
	content, err := io.ReadAll(unzipped)
	require.NoError(t, err)
	require.Equal(t, script, content)
	for _, encodings := range []string{"", "identity", "gzip;q=0", "zstd"} {
		require.True(t, bytes.Equal(script, load(encodings).Body.Bytes()), encodings)
	}
}
