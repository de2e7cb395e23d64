package rest

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"slices"
)

// The parameters by which a client, or a proxy in front of it, narrows a request to some series.
const (
	Match      = "match[]"
	ExtraLabel = "extra_label"
	// ExtraFilters may also be given with [] after it.
	ExtraFilters = "extra_filters"
)

const labelPolicy = "X-Prom-Label-Policy"

// CheckNarrowing returns an error if a request is narrowed in a way that its route would ignore. Whoever relies on that
// to restrict access would otherwise give away all of the tenant's data.
func CheckNarrowing(route Route, r *http.Request) error {
	if r.Header.Get(labelPolicy) != "" {
		return fmt.Errorf("the header %s is not supported; narrow reads with %s[]", labelPolicy, ExtraFilters)
	}
	// A parameter that cannot be decoded may be one of them.
	parameters, err := url.ParseQuery(r.URL.RawQuery)
	if err != nil {
		return fmt.Errorf("reading the parameters: %w", err)
	}
	for _, name := range []string{Match, ExtraLabel, ExtraFilters, ExtraFilters + "[]"} {
		isHonoured := route.TakesFilters || (name == Match && route.TakesMatch)
		if !isHonoured && slices.ContainsFunc(parameters[name], func(value string) bool { return value != "" }) {
			return fmt.Errorf("%s cannot be narrowed by %s", r.URL.Path, name)
		}
	}
	return nil
}

type selectorKey struct{}

// WithSelector returns a request that may read only the series which a selector matches.
func WithSelector(r *http.Request, selector string) *http.Request {
	return r.WithContext(context.WithValue(r.Context(), selectorKey{}, selector))
}

// SelectorOf returns the selector that binds a request, if one does.
func SelectorOf(r *http.Request) (selector string, ok bool) {
	selector, ok = r.Context().Value(selectorKey{}).(string)
	return selector, ok
}
