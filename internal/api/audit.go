package api

import (
	"log/slog"
	"net/http"
	"time"

	"github.com/harborlight/tidemark/internal/api/access"
	"github.com/harborlight/tidemark/internal/api/rest"
)

// serveAudited serves a change, and logs who made it. One that was refused for good has changed nothing, and is not
// logged. One that got a 503 is, since it may take effect all the same.
func serveAudited(w http.ResponseWriter, r *http.Request, route rest.Route, caller access.Caller, logger *slog.Logger) {
	recorder := &statusRecorder{ResponseWriter: w, status: http.StatusOK}
	r, details := rest.WithDetails(r)
	r.Body = watchedBody{r.Body, r.Context()}
	route.Serve(recorder, r, caller.Tenant)
	if recorder.status/100 == 4 {
		return
	}
	fields := []any{"by", caller.Name(), "from", r.RemoteAddr, "method", r.Method, "path", r.URL.Path, "status", recorder.status}
	if route.Scope != rest.Admin {
		fields = append(fields, "tenant", caller.Tenant)
	}
	if forwarded := r.Header.Get("X-Forwarded-For"); forwarded != "" {
		fields = append(fields, "forwarded_for", forwarded)
	}
	// It bypasses the logger's level, so that no --log-level can hide a change.
	record := slog.NewRecord(time.Now(), slog.LevelInfo, "audit", 0)
	record.Add(append(fields, *details...)...)
	_ = logger.Handler().Handle(r.Context(), record) // There is nowhere else to report a log that fails.
}

type statusRecorder struct {
	http.ResponseWriter
	status int
}

func (s *statusRecorder) WriteHeader(status int) {
	s.status = status
	s.ResponseWriter.WriteHeader(status)
}

// Unwrap lets an http.ResponseController reach the connection.
func (s *statusRecorder) Unwrap() http.ResponseWriter { return s.ResponseWriter }
