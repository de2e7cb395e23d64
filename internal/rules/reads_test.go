package rules

import (
	"context"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/promqltest"
	"github.com/prometheus/prometheus/storage"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/query"
)

func admitsMetric(metric string) func([]*labels.Matcher) bool {
	return func(matchers []*labels.Matcher) bool {
		return !slices.ContainsFunc(matchers, func(m *labels.Matcher) bool { return m.Name == "__name__" && !m.Matches(metric) })
	}
}

// The oracle is what Prometheus's engine asks of its storage.
func TestReadsCoverWhatTheEngineSelectsForInfo(t *testing.T) {
	stored := promqltest.LoadedStorage(t, `load 1m
		x{job="j", instance="i"} 1x700
		target_info{job="j", instance="i", env="prod"} 1x700
		build_info{job="j", instance="i", version="1"} 1x700`)
	querier, err := stored.Querier(0, math.MaxInt64)
	require.NoError(t, err)
	defer querier.Close()
	engine := promql.NewEngine(promql.EngineOpts{Parser: query.Parser(), MaxSamples: 1e6, Timeout: time.Hour, EnableAtModifier: true, EnableNegativeOffset: true})
	at := time.Unix(36000, 0)
	for _, expr := range []string{
		`info(x)`, `info(x offset 2h, {env=~".+"})`, `info(x @ 600)`, `info(x offset -1h)`, `info(x offset 1h + x offset 2h)`,
		`count_over_time(info(x offset 1h)[3h:1m] offset 1h)`, `info(max_over_time(x[5m:1m] offset 3h))`,
		`info(x, {__name__="build_info"})`, `info(x, {__name__!="target_info"})`, `info(info(x offset 1h), {__name__=~"b.*"})`,
	} {
		reads, err := readsOfText(expr)
		require.NoError(t, err)
		require.False(t, slices.ContainsFunc(reads, func(r Read) bool { return admitsMetric("other")(r.Matchers) }), expr)
		lookups := 0
		spy := &storage.MockQuerier{SelectMockFunction: func(sorted bool, hints *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
			isLookup := slices.ContainsFunc(matchers, func(m *labels.Matcher) bool { return m.Name == "instance" })
			for _, metric := range []string{"target_info", "build_info"} {
				if isLookup && admitsMetric(metric)(matchers) {
					lookups++
					assert.True(t, slices.ContainsFunc(reads, func(r Read) bool {
						return admitsMetric(metric)(r.Matchers) && r.From(at.UnixMilli()) <= hints.Start && hints.End <= at.Add(r.ahead).UnixMilli()
					}), "%s of %s", metric, expr)
				}
			}
			return querier.Select(context.Background(), sorted, hints, matchers...)
		}}
		q, err := engine.NewInstantQuery(t.Context(), &storage.MockQueryable{MockQuerier: spy}, nil, expr, at)
		require.NoError(t, err)
		require.NoError(t, q.Exec(t.Context()).Err, expr)
		require.Positive(t, lookups, expr)
	}
}

func TestWhatATemplatesQueryReads(t *testing.T) {
	const none, unknown = -1, 0
	for template, reach := range map[string]time.Duration{
		`{{ query "count_over_time(d[3h])" | first | value }}`:                                        3 * time.Hour,
		`{{ with printf "max_over_time(d{a='%s'}[2h])" $labels.a | query }}{{ . }}{{ end }}`:          2 * time.Hour,
		`{{ range query (printf "%s{a=%q} offset %dh" "d" $labels.a 4) }}{{ . }}{{ end }}`:            4 * time.Hour,
		`{{ $q := print "d{a='" $labels.a "'} offset 1h" }}{{ if 0 }}{{ else }}{{ query $q }}{{end}}`: time.Hour,
		`{{ define "t" }}{{ (query "d offset 1h" | first).Value }}{{ end }}{{ template "t" }}`:        time.Hour,
		`{{ with printf "d%s offset 1h" $labels.a }}{{ query . }}{{ end }}`:                           time.Hour,
		`{{ query $labels.a }}`:                      unknown,
		`{{ query (printf "e_%s" $labels.a) }}`:      none,
		`the query d is slow on {{ $labels.query }}`: none,
	} {
		text := fmt.Appendf(nil, `{name: g, rules: [{alert: A, expr: x, annotations: {a: %q}}]}`, template)
		g, err := Parse(text)
		require.NoError(t, err)
		selectors, isUnknown, err := ReadsOf(g.Flow().Encode(), text)
		require.NoError(t, err)
		assert.Equal(t, reach == unknown, isUnknown, template)
		assert.Equal(t, reach > 0, slices.ContainsFunc(selectors, admitsMetric("d")), template)
		want := -(reach + lookback).Milliseconds()
		if reach == none {
			want = math.MaxInt64
		}
		assert.Equal(t, want, g.NeedsFrom(0, admitsMetric("d")), template)
	}
}

func TestAFlowThatWasStoredWithoutWhatInfoReadsIsNotTrusted(t *testing.T) {
	old := mustParse(t, `{alert: A, expr: x}`).Flow().Encode()
	selectors, _, err := ReadsOf(old, []byte(`{name: g, rules: [{alert: A, expr: "info (x)"}]}`))
	require.NoError(t, err)
	require.True(t, slices.ContainsFunc(selectors, admitsMetric("target_info")))
}

func TestInfoDependsOnEachOfSeveralRecorders(t *testing.T) {
	groups := map[uint64]*Group{
		1: mustParse(t, `{record: target_info, expr: pod, labels: {env: prod}}`),
		2: mustParse(t, `{record: target_info, expr: vm, labels: {env: dev}}`),
		3: mustParse(t, `{alert: ByInfo, expr: 'info(x{env="other"})'}`),
	}
	graph := NewGraph(map[uint64]Flow{1: groups[1].Flow(), 2: groups[2].Flow(), 3: groups[3].Flow()})
	graph.TellApart(func(id uint64) *Shares {
		var shares Shares
		shares.Add(groups[id])
		return &shares
	})
	require.Len(t, graph.Dependencies(3), 2)
}
