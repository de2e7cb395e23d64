package rest

import (
	"context"
	"net/http"
)

type detailsKey struct{}

// WithDetails returns a request that collects what its handler passes to Describe.
func WithDetails(r *http.Request) (*http.Request, *[]any) {
	details := new([]any)
	return r.WithContext(context.WithValue(r.Context(), detailsKey{}, details)), details
}

// Describe adds alternating names and values to the line that a change gets in the audit log. It is for what the
// path does not tell, and never for a secret.
func Describe(r *http.Request, namesAndValues ...any) {
	if details, ok := r.Context().Value(detailsKey{}).(*[]any); ok {
		*details = append(*details, namesAndValues...)
	}
}
