// Package ui serves the web UI, which "make build" compiles from web/ into
// static/built. A program built without it serves a page that says so.
//
// The files hold no data, so they are public. The pages get their data from the
// HTTP API, with their user's token.
package ui

import (
	"embed"
	"io/fs"
	"net/http"

	"github.com/harborlight/tidemark/internal/api/rest"
)

//go:embed static
var static embed.FS

// policy lets a page load only this node's own files, and makes the browser
// refuse to turn any string, such as a label, into markup or script.
const policy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; font-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

// Routes returns the pages and their assets.
func Routes() []rest.Route { return routes(static) }

func routes(files fs.FS) []rest.Route {
	index := "static/built/index.html"
	if !isFile(files, index) {
		index = "static/unbuilt.html"
	}
	asset := func(w http.ResponseWriter, r *http.Request, _ string) {
		// An asset's name holds the hash of its content.
		serve(w, r, files, "static/built/assets/"+r.PathValue("name"), "max-age=31536000, immutable")
	}
	page := func(w http.ResponseWriter, r *http.Request, _ string) { serve(w, r, files, index, "no-cache") }

	all := []rest.Route{{Pattern: "GET /assets/{name}", Scope: rest.Public, Serve: asset}}
	// The pages are named one by one, so that a mistyped call of the API gets 404 and not HTML.
	for _, path := range []string{"/{$}", "/graph", "/dashboards", "/alerts", "/rule", "/silences", "/receivers", "/cluster", "/tenant"} {
		all = append(all, rest.Route{Pattern: "GET " + path, Scope: rest.Public, Serve: page})
	}
	return all
}

func serve(w http.ResponseWriter, r *http.Request, files fs.FS, name, caching string) {
	if !isFile(files, name) {
		http.NotFound(w, r)
		return
	}
	w.Header().Set("Cache-Control", caching)
	w.Header().Set("Content-Security-Policy", policy)
	w.Header().Set("Referrer-Policy", "no-referrer")
	w.Header().Set("X-Content-Type-Options", "nosniff")
	http.ServeFileFS(w, r, files, name)
}

func isFile(files fs.FS, name string) bool {
	info, err := fs.Stat(files, name)
	return err == nil && !info.IsDir()
}
