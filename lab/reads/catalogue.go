package reads

import (
	_ "embed"
	"fmt"
	"net/url"
	"strconv"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"
)

//go:embed catalogue.yaml
var catalogueText string

// An entry is one question of the catalogue, whose first lines explain the fields.
type entry struct {
	Name, Expr, MetricsQL, List, Only, Set string
	Span, Step                             time.Duration
	AnyChoice                              bool `yaml:"any_choice"`
}

// A query is an entry as it is asked of one data set, in one form.
type query struct {
	entry
	name             string
	start, end, step int64 // step is 0 for a rule or a listing
}

func readCatalogue() ([]entry, error) {
	var entries []entry
	decoder := yaml.NewDecoder(strings.NewReader(catalogueText))
	decoder.KnownFields(true)
	if err := decoder.Decode(&entries); err != nil {
		return nil, fmt.Errorf("catalogue.yaml: %w", err)
	}
	return entries, nil
}

func (c *cluster) queries(entries []entry) (queries []query) {
	variables := c.variables()
	for _, e := range entries {
		if (e.Set != "" || c.only != "") && e.Set != c.name {
			continue
		}
		e.Expr, e.MetricsQL = variables.Replace(e.Expr), variables.Replace(e.MetricsQL)
		start, step := c.end-hour, 15*second
		if e.Span != 0 {
			start, step = c.end-e.Span.Milliseconds(), e.Step.Milliseconds()
		}
		add := func(form string, start, step int64) {
			queries = append(queries, query{e, c.name + "/" + e.Name + "/" + form, start, c.end, step})
		}
		if e.List != "" {
			add("list", start, 0)
			continue
		}
		if e.Only != "rule" {
			add("panel", start, step)
		}
		if e.Only != "panel" {
			add("rule", c.end, 0)
		}
	}
	return queries
}

// request returns the path and the parameters that ask the query, with the given expression.
func (q query) request(expr string) (string, url.Values) {
	seconds := func(ms int64) []string { return []string{strconv.FormatInt(ms/second, 10)} }
	switch {
	case q.List != "":
		params := url.Values{"start": seconds(q.start), "end": seconds(q.end)}
		if expr != "" {
			params.Set("match[]", expr)
		}
		return "/api/v1/" + q.List, params
	case q.step == 0:
		return "/api/v1/query", url.Values{"query": {expr}, "time": seconds(q.end)}
	}
	return "/api/v1/query_range", url.Values{"query": {expr}, "start": seconds(q.start), "end": seconds(q.end), "step": seconds(q.step)}
}
