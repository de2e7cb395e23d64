// Package ui serves the web UI, which "make build" compiles from web/ into
// static/built. A program built without it serves a page that says so.
//
// The files hold no data, so they are public. The pages get their data from the
// HTTP API, with their user's token.
package ui

import (
	"bytes"
	"cmp"
	"embed"
	"io/fs"
	"mime"
	"net/http"
	"path"
	"strconv"
	"strings"
	"sync"

	"github.com/klauspost/compress/gzip"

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
	index := newFile(files, "static/built/index.html")
	if _, err := fs.Stat(files, index.name); err != nil {
		index = newFile(files, "static/unbuilt.html")
	}
	assets := map[string]*file{}
	names, _ := fs.Glob(files, "static/built/assets/*") // The pattern is valid.
	for _, name := range names {
		assets[path.Base(name)] = newFile(files, name)
	}
	asset := func(w http.ResponseWriter, r *http.Request, _ string) {
		f, ok := assets[r.PathValue("name")]
		if !ok {
			http.NotFound(w, r)
			return
		}
		// An asset's name holds the hash of its content.
		f.serve(w, r, "max-age=31536000, immutable")
	}
	page := func(w http.ResponseWriter, r *http.Request, _ string) { index.serve(w, r, "no-cache") }

	all := []rest.Route{{Pattern: "GET /assets/{name}", Scope: rest.Public, Serve: asset}}
	// The pages are named one by one, so that a mistyped call of the API gets 404 and not HTML.
	for _, path := range []string{
		"/{$}", "/graph", "/dashboards", "/alerts", "/rule", "/silences", "/receivers", "/cluster", "/tenant",
		"/manage", "/history", "/queries", "/cost", "/budgets", "/start", "/hosts", "/tenants",
		"/signed-in",
	} {
		all = append(all, rest.Route{Pattern: "GET " + path, Scope: rest.Public, Serve: page})
	}
	return all
}

// A file is read and compressed only once, when it is first asked for. Anyone may ask for it, so an answer must cost the
// node no more than sending it does.
type file struct {
	name           string
	plain, gzipped func() []byte
}

func newFile(files fs.FS, name string) *file {
	f := &file{name: name}
	f.plain = sync.OnceValue(func() []byte {
		content, _ := fs.ReadFile(files, name) // It is part of the program.
		return content
	})
	f.gzipped = sync.OnceValue(func() []byte {
		var out bytes.Buffer
		w := gzip.NewWriter(&out)
		_, _ = w.Write(f.plain()) // Writing to a buffer cannot fail.
		_ = w.Close()
		return out.Bytes()
	})
	return f
}

// serve ignores a Range header, with which a small request could ask for thousands of parts.
func (f *file) serve(w http.ResponseWriter, r *http.Request, caching string) {
	h := w.Header()
	h.Set("Cache-Control", caching)
	h.Set("Content-Security-Policy", policy)
	h.Set("Referrer-Policy", "no-referrer")
	h.Set("X-Content-Type-Options", "nosniff")
	h.Set("Vary", "Accept-Encoding")
	content := f.plain()
	h.Set("Content-Type", cmp.Or(mime.TypeByExtension(path.Ext(f.name)), http.DetectContentType(content)))
	if acceptsGzip(r) && len(f.gzipped()) < len(content) {
		content = f.gzipped()
		h.Set("Content-Encoding", "gzip")
	}
	h.Set("Content-Length", strconv.Itoa(len(content)))
	_, _ = w.Write(content) // If the client has gone, there is nobody to tell.
}

func acceptsGzip(r *http.Request) bool {
	for coding := range strings.SplitSeq(r.Header.Get("Accept-Encoding"), ",") {
		if name, parameter, _ := strings.Cut(coding, ";"); strings.TrimSpace(name) == "gzip" {
			weight, err := strconv.ParseFloat(strings.TrimPrefix(strings.TrimSpace(parameter), "q="), 64)
			return err != nil || weight > 0
		}
	}
	return false
}
