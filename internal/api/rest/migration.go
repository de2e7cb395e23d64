package rest

import (
	"net/http"
	"strings"
)

// MayBeOfB60e70b reports whether a request with a body looks as that program's do, which have no header of their own.
func MayBeOfB60e70b(r *http.Request) bool {
	return !IsVerbatim(r) && r.Header.Get("Content-Type") == "" && strings.HasPrefix(r.UserAgent(), "Go-http-client/")
}
