package promapi

import (
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"

	"github.com/harborlight/tidemark/internal/api/rest"
	"github.com/harborlight/tidemark/internal/query"
)

// readFilter reads the parameters that narrow any read, which mean what they do in VictoriaMetrics. A series must
// have every extra_label, and match any of the extra_filters[]. The URL's and the body's must both hold, or a client
// could add an alternative to those that a proxy has put in the URL.
func (q *request) readFilter(engine Engine) error {
	if selector, ok := rest.SelectorOf(q.Request); ok {
		if err := q.narrow(engine, "selector", []string{selector}); err != nil {
			return err
		}
	}
	for _, label := range given(q.Form, rest.ExtraLabel) {
		name, value, ok := strings.Cut(label, "=")
		if !ok || name == "" {
			q.fail(rest.ExtraLabel, "%.200q is not of the form name=value", label)
			return q.err
		}
		if err := q.narrow(engine, rest.ExtraLabel, []string{fmt.Sprintf("{%q=%q}", name, value)}); err != nil {
			return err
		}
	}
	for _, form := range []url.Values{q.URL.Query(), q.PostForm} {
		anyOf := slices.Concat(given(form, rest.ExtraFilters), given(form, rest.ExtraFilters+"[]"))
		if err := q.narrow(engine, rest.ExtraFilters+"[]", anyOf); err != nil {
			return err
		}
	}
	return nil
}

// given leaves out a parameter's empty values, by which proxies erase a client's own.
func given(form url.Values, name string) []string {
	return slices.DeleteFunc(slices.Clone(form[name]), func(value string) bool { return value == "" })
}

// narrow has the request read only the series that match any of some selectors, if there are any.
func (q *request) narrow(engine Engine, parameter string, anyOf []string) error {
	if len(anyOf) == 0 {
		return nil
	}
	if q.filters += len(anyOf); q.filters > maxSelectors {
		q.fail(parameter, "a request may have %d filters at most", maxSelectors)
		return q.err
	}
	o := q.options()
	err := engine.Parsing(q.ctx, q.tenant, &o, anyOf, func() error {
		selectors, err := query.ParseSelectors(anyOf)
		if err == nil {
			q.filter, err = o.Filter.And(selectors)
		}
		return err
	})
	if errors.Is(err, query.ErrBadQuery) {
		q.fail(parameter, "%v", err)
		return q.err
	}
	return err
}

// withoutMatch refuses match[] for an endpoint whose selectors come from elsewhere.
func withoutMatch(serve func(*request) (*response, error)) func(*request) (*response, error) {
	return func(q *request) (*response, error) {
		if len(given(q.Form, rest.Match)) > 0 {
			q.fail(rest.Match, "this endpoint does not take it; narrow the read with %s[]", rest.ExtraFilters)
			return nil, q.err
		}
		return serve(q)
	}
}
