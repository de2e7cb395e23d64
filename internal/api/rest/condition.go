package rest

import (
	"net/http"
	"strings"
)

// IfMatch returns the ETag that a request expects to replace, without its quotes. That is empty if the request expects
// that nothing is stored, and nil if it has no condition.
func IfMatch(r *http.Request) *string {
	if r.Header.Get("If-None-Match") == "*" {
		return new("")
	}
	etag := r.Header.Get("If-Match")
	if etag == "" {
		return nil
	}
	// A proxy that compresses the answer marks its ETag as weak.
	etag = strings.Trim(strings.TrimPrefix(etag, "W/"), `"`)
	return new(strings.ToValidUTF8(etag, "?"))
}
