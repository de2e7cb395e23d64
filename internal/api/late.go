package api

import (
	"context"
	"errors"
	"io"
	"net/http"

	"github.com/harborlight/tidemark/internal/api/access"
	"github.com/harborlight/tidemark/internal/api/conntrack"
	"github.com/harborlight/tidemark/internal/api/rest"
	"github.com/harborlight/tidemark/internal/tenant"
)

// awaited reports whether the client of a change still waits for it, and answers the request if not. A request can lie in
// the socket of a paused node while its client gives up, succeeds elsewhere, and goes on to changes that this one would
// undo. The end of a connection shows only behind the body, so the request's context may also end once that is read.
func awaited(w http.ResponseWriter, r *http.Request) bool {
	conntrack.CancelIfGone(r.Context())
	if r.Context().Err() != nil {
		rest.Fail(w, http.StatusServiceUnavailable, "the client closed its connection before this node read the request, so nothing was changed")
		return false
	}
	return true
}

// A watchedBody ends its request's context if the client has hung up behind it.
type watchedBody struct {
	io.ReadCloser
	ctx context.Context
}

func (b watchedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if err == io.EOF {
		conntrack.CancelIfGone(b.ctx)
	}
	return n, err
}

// guardAnswer judges the caller of a read again as its answer begins. The handler may have brought this node's copy of
// the catalog up to date, and found there what belongs to a later tenant of the name.
func guardAnswer(w http.ResponseWriter, r *http.Request) http.ResponseWriter {
	if tenant.CallerOf(r.Context()) == nil {
		return w
	}
	return &guardedAnswer{ResponseWriter: w, ctx: r.Context()}
}

type guardedAnswer struct {
	http.ResponseWriter
	ctx     context.Context
	begun   bool
	refusal error
}

func (g *guardedAnswer) begin() {
	if g.begun {
		return
	}
	g.begun = true
	if err := tenant.CheckCaller(g.ctx); errors.Is(err, tenant.ErrSuspended) {
		g.refuse(&access.Denial{Status: http.StatusServiceUnavailable, Reason: err.Error()})
	} else if err != nil {
		g.refuse(&access.Denial{Status: http.StatusUnauthorized, Reason: err.Error()})
	}
}

// refuse answers, and discards what the handler goes on to write.
func (g *guardedAnswer) refuse(denial *access.Denial) {
	g.refusal = errors.New(denial.Reason)
	for _, name := range []string{"Content-Length", "Content-Encoding", "ETag", "Link"} {
		g.Header().Del(name)
	}
	failDenied(g.ResponseWriter, denial)
}

func (g *guardedAnswer) WriteHeader(status int) {
	if g.begin(); g.refusal == nil {
		g.ResponseWriter.WriteHeader(status)
	}
}

func (g *guardedAnswer) Write(b []byte) (int, error) {
	if g.begin(); g.refusal != nil {
		return 0, g.refusal
	}
	return g.ResponseWriter.Write(b)
}

// Unwrap lets an http.ResponseController reach the connection.
func (g *guardedAnswer) Unwrap() http.ResponseWriter { return g.ResponseWriter }
