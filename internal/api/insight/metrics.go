package insight

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/zeebo/xxh3"

	"github.com/harborlight/tidemark/internal/api/rest"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/model/regex"
	"github.com/harborlight/tidemark/internal/partition/dashboard"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/rules"
)

// maxUsersNamed bounds the rule groups, and the dashboards, that are named for one metric.
const maxUsersNamed = 20

// A Metric is one of a tenant's, and all that uses it.
type Metric struct {
	Name string `json:"metricName"`
	// Queries counts the selectors that have asked for it, and LastQuery is the time of the last, in Unix seconds.
	Queries   int64 `json:"queryRequestsCount"`
	LastQuery int64 `json:"lastQueryRequestTimestamp"`
	// Series counts the active ones. It is left out unless the metric is among the tenant's thousand largest.
	Series int `json:"seriesCount,omitempty"`
	// RuleGroups and Dashboards name what dropping the metric would break.
	RuleGroups []string `json:"ruleGroups,omitempty"`
	Dashboards []string `json:"dashboards,omitempty"`
}

// Uses is 0 only if nothing uses the metric.
func (m *Metric) Uses() int64 { return m.Queries + int64(len(m.RuleGroups)+len(m.Dashboards)) }

// Metrics is the answer of GET /api/v1/status/metric_names_stats.
type Metrics struct {
	Status string `json:"status"`
	// Since is the time from which no query has been missed, in Unix seconds: the latest start of a node.
	Since int64 `json:"statsCollectedSince"`
	Total int   `json:"statsCollectedRecordsTotal"`
	// Records has the least used first, and among those the largest.
	Records  []*Metric `json:"records"`
	Warnings []string  `json:"warnings,omitempty"`
}

// A Survey finds out what uses each of a tenant's metrics.
type Survey struct {
	Uses       *Uses
	Engine     *query.Engine
	RuleGroups func(tenant string) []*catalog.RuleGroup
	// Sync brings this node's copy of the catalog up to date.
	Sync       func(context.Context) error
	Dashboards *dashboard.Service
}

// Routes returns the endpoint. Its answer is in VictoriaMetrics's format.
func (s Survey) Routes() []rest.Route {
	return []rest.Route{{Pattern: "GET /api/v1/status/metric_names_stats", Scope: rest.Read, Serve: s.serve}}
}

func (s Survey) serve(w http.ResponseWriter, r *http.Request, id string) {
	limit, badLimit := strconv.Atoi(cmp.Or(r.FormValue("limit"), "1000"))
	mostUses, badUses := strconv.ParseInt(cmp.Or(r.FormValue("le"), "-1"), 10, 64)
	if cmp.Or(badLimit, badUses) != nil || limit < 1 {
		rest.Fail(w, http.StatusBadRequest, "limit must be a whole number above 0, and le the most uses that a listed metric may have")
		return
	}
	f, err := s.survey(r.Context(), id)
	if errors.Is(err, query.ErrLimit) {
		rest.Fail(w, http.StatusUnprocessableEntity, "%v", err)
		return
	} else if err != nil {
		rest.Fail(w, http.StatusServiceUnavailable, "%v", err)
		return
	}
	part := r.FormValue("match_pattern")
	f.Records = slices.DeleteFunc(f.Records, func(m *Metric) bool {
		return (mostUses >= 0 && m.Uses() > mostUses) || !strings.Contains(m.Name, part)
	})
	slices.SortStableFunc(f.Records, func(a, b *Metric) int {
		return cmp.Or(cmp.Compare(a.Uses(), b.Uses()), cmp.Compare(b.Series, a.Series))
	})
	if len(f.Records) > limit {
		f.Records, f.Warnings = f.Records[:limit], append(f.Warnings, "results truncated due to limit")
	}
	rest.JSON(w, http.StatusOK, f.Metrics)
}

// findings are an answer in the making.
type findings struct {
	Metrics
	byName   map[string]*Metric
	matching regex.Allowance
}

func (f *findings) warnUnless(ok bool, why string) {
	if warning := "incomplete: " + why; !ok && !slices.Contains(f.Warnings, warning) {
		f.Warnings = append(f.Warnings, warning)
	}
}

func (s Survey) survey(ctx context.Context, id string) (*findings, error) {
	if err := s.Sync(ctx); err != nil {
		return nil, err
	}
	f, err := s.listMetrics(ctx, id)
	if err != nil {
		return nil, err
	}
	// The rest counts as one of the tenant's queries, so that it has their limits.
	const workingBytes = 8 << 20
	err = s.Engine.Admit(ctx, id, query.Options{}, workingBytes, func(ctx context.Context) {
		ofNodes, warnings := askAll[usesOfTenant](ctx, s.Uses.cfg, methodUses, s.Uses.cfg.ownerOf(id))
		f.Warnings = append(f.Warnings, warnings...)
		for _, uses := range ofNodes {
			f.addQueries(uses)
		}
		for _, g := range s.RuleGroups(id) {
			f.addGroup(g)
		}
		f.warnUnless(s.addDashboards(ctx, id, f), "the dashboards could not all be read")
	})
	return f, err
}

func (s Survey) listMetrics(ctx context.Context, id string) (*findings, error) {
	names, err := s.Engine.LabelValues(ctx, id, model.MetricName, query.Search{MinT: math.MinInt64, MaxT: math.MaxInt64}, query.Options{})
	if err != nil {
		return nil, err
	}
	const largest = 1000
	sizes, err := s.Engine.Cardinality(ctx, id, largest, query.Options{})
	if err != nil {
		return nil, err
	}
	f := &findings{Metrics: Metrics{Status: "success", Total: len(names.Items), Records: []*Metric{}}, byName: map[string]*Metric{}}
	f.warnUnless(names.Complete && sizes.Complete, "some partitions do not answer, so metrics may be missing")
	for _, name := range names.Items {
		f.byName[name] = &Metric{Name: name}
		f.Records = append(f.Records, f.byName[name])
	}
	for _, size := range sizes.SeriesByMetric {
		if m := f.byName[size.Name]; m != nil {
			m.Series = size.Count
		}
	}
	return f, nil
}

const tooManyPatterns = "there are too many names or patterns to follow, so a metric may be used more than it says"

// each visits the metrics that a selector asks for. One that says nothing of the metric asks for all.
func (f *findings) each(selector []*labels.Matcher, visit func(*Metric)) {
	name, patterns := askedFor(selector)
	if name != "" {
		if m := f.byName[name]; m != nil {
			visit(m)
		}
		return
	}
	matchers := regex.AppendMatchers(nil, patterns)
	for _, m := range f.Records {
		accepted, known := true, true
		for i := 0; i < len(matchers) && accepted; i++ {
			accepted, known = f.matching.Accepts(&matchers[i], m.Name)
		}
		if f.warnUnless(known, tooManyPatterns); !known {
			return
		}
		if accepted {
			visit(m)
		}
	}
}

func (f *findings) addQueries(uses usesOfTenant) {
	add := func(m *Metric, u use) { m.Queries, m.LastQuery = m.Queries+u.Count, max(m.LastQuery, u.Last) }
	f.Since = max(f.Since, uses.Since)
	f.warnUnless(!uses.Overflowed, tooManyPatterns)
	for _, m := range f.Records {
		add(m, uses.Names[xxh3.HashString(m.Name)])
	}
	for text, u := range uses.Patterns {
		f.eachOfText(text, func(m *Metric) { add(m, u) })
	}
}

// eachOfText is each for a selector that has yet to be parsed.
func (f *findings) eachOfText(selector string, visit func(*Metric)) {
	selectors, err := query.ParseSelectors([]string{selector})
	if f.warnUnless(err == nil, tooManyPatterns); err == nil {
		f.each(selectors[0], visit)
	}
}

func addUser(users *[]string, name string) {
	if len(*users) < maxUsersNamed && !slices.Contains(*users, name) {
		*users = append(*users, name)
	}
}

func (f *findings) addGroup(g *catalog.RuleGroup) {
	name := g.Namespace + "/" + g.Name
	reads, unknown, err := rules.ReadsOf(g.Flow.Bytes(), g.YAML.Bytes())
	f.warnUnless(err == nil, "the rule group "+name+" cannot be parsed, so it may use any metric")
	f.warnUnless(!unknown, "a template of the rule group "+name+" makes up its query as it runs, so it may use any metric")
	for _, selector := range reads {
		f.each(selector, func(m *Metric) { addUser(&m.RuleGroups, name) })
	}
}

// word matches what may be a metric's name in JSON, or an escape, whose letters are no part of one.
var word = regexp.MustCompile(`\\u....|\\.|[\w:.]+`)

// addDashboards reports whether it could read them all. Their queries have variables and may not parse, so a dashboard
// is taken to use each metric whose name is a word of it, or fits one of its patterns.
func (s Survey) addDashboards(ctx context.Context, id string, f *findings) (complete bool) {
	unusual := slices.DeleteFunc(slices.Clone(f.Records), func(m *Metric) bool { return word.FindString(m.Name) == m.Name })
	all, complete, err := s.Dashboards.Read(ctx, id, "")
	for _, listed := range all {
		found, current, err := s.Dashboards.Read(ctx, id, listed.Id)
		if err != nil || !current || len(found) == 0 {
			return false
		}
		document, err := dashboard.JSON(found[0])
		text := string(document)
		complete = complete && err == nil
		for _, name := range word.FindAllString(text, -1) {
			if m := f.byName[name]; m != nil {
				addUser(&m.Dashboards, listed.Id)
			}
		}
		patterns, unknown := namePatterns(document)
		f.warnUnless(!unknown, "the dashboard "+listed.Id+" takes a metric's name from a variable, so it may use any metric")
		for _, pattern := range patterns {
			f.eachOfText(fmt.Sprintf(`{__name__=~%q, __name__!=""}`, pattern), func(m *Metric) { addUser(&m.Dashboards, listed.Id) })
		}
		for _, m := range unusual {
			if ctx.Err() == nil && strings.Contains(text, m.Name) {
				addUser(&m.Dashboards, listed.Id)
			}
		}
	}
	return complete && err == nil
}
