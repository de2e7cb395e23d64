package rules

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/query/querytest"
	"github.com/harborlight/tidemark/internal/watermark"
)

// A reach is which outputs of an expression can be decided ahead of Outlook.Unseen.
type reach int

const (
	none reach = iota
	some
)

func influenceCases() map[string]reach {
	return map[string]reach{
		`x > 4`:                                          some,
		`rate(x[1m]) > 0 and y > 3`:                      some,
		`x > 4 or y > 4`:                                 some,
		`x / y > 1`:                                      some,
		`sum by (host) (x) > 8`:                          some,
		`sum without (core) (x) > 8`:                     some,
		`sum(x{host="0"}) > 8`:                           some,
		`max_over_time(sum by (host) (x)[1m:20s])`:       some,
		`topk by (host) (1, x)`:                          some,
		`count_values by (host) ("core", x)`:             some,
		`x and on (host) y > 6`:                          some,
		`x > 3 and on () hour() >= 0`:                    some,
		`x > on (host) group_left () avg by (host) (y)`:  some,
		`avg by (host) (y) < on (host) group_right () x`: some,
		`sum by (host) (x) * on (host) group_left (core) y{core="0"}`:           some,
		`label_replace(x, "service", "$1", "core", "(.*)") > 4`:                 some,
		`histogram_quantile(0.5, label_replace(x, "le", "$1", "core", "(.*)"))`: some,

		`sum by (service) (x) > 15`:                        none,
		`sum without (host) (x) > 8`:                       none,
		`topk(2, x)`:                                       none,
		`absent(x{host="0"})`:                              none,
		`absent_over_time(x{host="0"}[20s])`:               none,
		`x unless y > 4`:                                   none,
		`x unless on (host) y > 7`:                         none,
		`x and on (service) y > 7`:                         none,
		`x > 8 or on (service) y`:                          none,
		`x > scalar(avg(y))`:                               none,
		`x > on (service) group_left avg by (service) (y)`: none,
		`(sum(x{host="0"}) or vector(0)) < 1`:              none,
		`(sum(x{host="0"}) or sum(y{host="1"})) < 9`:       none,
		`x - fill(0) y`:                                    none,
		`quantile by (host) (scalar(max(y)) / 10, x)`:      none,
		`sum by (host) (label_replace(sum by (host, service) (x{core="0"}), "host", "0", "host", "2"))`: none,
		`sum by (host) (label_join(x{host=~"0|2"}, "host", "", "service"))`:                             none,
	}
}

// Whichever points are late, an output that is decided is what it is with all of them.
func TestDecidedOutputsDoNotDependOnLatePoints(t *testing.T) {
	const held, at = 400_000, 450_000
	engine := promql.NewEngine(promql.EngineOpts{MaxSamples: 1e6, Timeout: time.Minute, Parser: query.Parser()})
	for expr, want := range influenceCases() {
		g, err := Parse(fmt.Appendf(nil, "{name: g, rules: [{alert: A, expr: %q}]}", expr))
		require.NoError(t, err)
		r := g.Rules[0]
		evaluate := func(data promql.Matrix, o *watermark.Outlook) (map[string]float64, []query.LaggingSeries) {
			var lagging []query.LaggingSeries
			q, err := engine.NewInstantQuery(t.Context(), querytest.Queryable(func(matchers []*labels.Matcher) promql.Matrix {
				found := slices.DeleteFunc(slices.Clone(data), func(s promql.Series) bool { return !labels.Selector(matchers).Matches(s.Metric) })
				lagging = append(lagging, querytest.Lagging(o, found, func(labels.Labels) bool { return false })...)
				return found
			}), nil, expr, time.UnixMilli(at))
			require.NoError(t, err)
			vector, err := q.Exec(t.Context()).Vector()
			require.NoError(t, err, expr)
			values := map[string]float64{}
			for _, s := range vector {
				values[string(model.FromPrometheus(s.Metric.DropReserved(func(name string) bool { return name == "__name__" })))] = s.F
			}
			return values, lagging
		}

		decided := map[bool]int{}
		for seed := range uint64(200) {
			// With newcomers, whole hosts have never been seen. Without them, Unseen has passed and only the lagging series count.
			newcomers := seed%2 == 0
			o := watermark.Outlook{Tenant: held, Unseen: at + 1, Limit: at + 1, Troubles: []watermark.Trouble{{Span: watermark.Span{From: held + 1, To: at}}}}
			if newcomers {
				o.Unseen = held
			}
			all, arrived := lateData(rand.New(rand.NewPCG(seed, 0)), held, at, newcomers)
			truth, _ := evaluate(all, nil)
			early, lagging := evaluate(arrived, &o)
			marks := r.analysis.watermarks(&o, lagging)
			// An output that is missing matters only if it was there before, so that it would be resolved.
			before, _ := evaluate(slices.DeleteFunc(slices.Clone(all), func(s promql.Series) bool {
				return !slices.ContainsFunc(arrived, func(a promql.Series) bool { return labels.Equal(a.Metric, s.Metric) })
			}), nil)
			for _, outputs := range []map[string]float64{early, before} {
				for output := range outputs {
					if marks.of(model.Labels(output)) > at {
						decided[newcomers]++
						require.Equal(t, fmt.Sprint(truth[output]), fmt.Sprint(early[output]), "%s, seed %d: %v", expr, seed, model.Labels(output))
					}
				}
			}
		}
		require.Equal(t, want == some, decided[true] > 0, "%s is decided ahead of Unseen", expr)
	}
}

// lateData returns two metrics of four hosts in two services, and what has arrived of them.
func lateData(random *rand.Rand, held, at int64, newcomers bool) (all, arrived promql.Matrix) {
	for host := range 4 {
		unseen := newcomers && random.IntN(4) == 0
		for i := range 4 {
			s := promql.Series{Metric: labels.FromStrings(
				"__name__", []string{"x", "y"}[i/2], "core", fmt.Sprint(i%2), "host", fmt.Sprint(host), "service", fmt.Sprint(host/2))}
			for t := int64(200_000); t <= at+10_000; t += 10_000 {
				s.Floats = append(s.Floats, promql.FPoint{T: t, F: 1 + 8*random.Float64()})
			}
			all = append(all, s)
			if random.IntN(8) == 0 {
				s.Floats = slices.DeleteFunc(slices.Clone(s.Floats), func(p promql.FPoint) bool { return p.T > held && random.IntN(2) == 0 })
			}
			if !unseen {
				arrived = append(arrived, s)
			}
		}
	}
	return all, arrived
}

func TestRulesThatARangeQueryCannotReplayAreNotEvaluatedEarly(t *testing.T) {
	for _, fields := range []string{
		`expr: x @ start()`, `expr: 'max_over_time(x[1m:] @ end())'`, `expr: x > step()`, `expr: info(x)`,
		`expr: x, labels: {owner: '{{ query "owner" | first | value }}'}`,
	} {
		g, err := Parse([]byte("{name: g, rules: [{alert: A, " + fields + "}]}"))
		require.NoError(t, err)
		require.True(t, g.Rules[0].analysis.opaque, fields)
	}
}

func TestDurationsThatDependOnTheStepsAreNotEvaluatedEarly(t *testing.T) {
	for expr, opaque := range map[string]bool{
		`rate(x[5m * 2] offset (1m))`:              false,
		`rate(x[max_of(4 * step(), 1m)])`:          true,
		`x offset range()`:                         true,
		`max_over_time(x[1m + range():])`:          true,
		`max_over_time(x[5m:max_of(step(), 10s)])`: true,
		`max_over_time(x[5m:] offset step())`:      true,
	} {
		assert.Equal(t, opaque, mustParse(t, "{alert: A, expr: '"+expr+"'}").Rules[0].analysis.opaque, expr)
	}
}

// In each case the series that have arrived give another answer than all of them do.
func TestASeriesThatHasNeverBeenSeenKeepsAnAlertUndecided(t *testing.T) {
	const held, at = 400_000, 450_000
	series := func(from, to int64, v float64, ls ...string) promql.Series {
		s := promql.Series{Metric: labels.FromStrings(ls...)}
		for t := from; t <= to; t += 10_000 {
			s.Floats = append(s.Floats, promql.FPoint{T: t, F: v})
		}
		return s
	}
	replaced := series(205_000, 445_000, 1, "__name__", "limit", "service", "a", "instance", "old")
	replaced.Floats[len(replaced.Floats)-1].F = math.Float64frombits(value.StaleNaN)
	ended := promql.Series{Metric: labels.FromStrings("__name__", "recorded", "service", "a", "instance", "old"), Floats: replaced.Floats}
	returned := series(205_000, 465_000, 1, "__name__", "recorded", "service", "a", "instance", "old")
	copy(returned.Floats, replaced.Floats)
	for name, c := range map[string]struct {
		expr            string
		arrived, unseen promql.Matrix
		output          model.Labels
	}{
		"a join's partner has been replaced": {
			expr:    `x > on (service) group_left limit`,
			arrived: promql.Matrix{series(200_000, at, 5, "__name__", "x", "service", "a", "host", "h"), replaced},
			unseen:  promql.Matrix{series(448_000, at, 1, "__name__", "limit", "service", "a", "instance", "new")},
			output:  model.FromStrings("service", "a", "host", "h"),
		},
		"a recorded partner has been replaced": {
			expr:    `x > on (service) group_left recorded`,
			arrived: promql.Matrix{series(200_000, at, 5, "__name__", "x", "service", "a", "host", "h"), ended},
			unseen:  promql.Matrix{series(445_000, at, 1, "__name__", "recorded", "service", "a", "instance", "new")},
			output:  model.FromStrings("service", "a", "host", "h"),
		},
		"a recorded partner was replaced for a while": {
			expr:    `x > on (service) group_left recorded`,
			arrived: promql.Matrix{series(200_000, at, 5, "__name__", "x", "service", "a", "host", "h"), returned},
			unseen:  promql.Matrix{series(445_000, at, 1, "__name__", "recorded", "service", "a", "instance", "new")},
			output:  model.FromStrings("service", "a", "host", "h"),
		},
		"a recorded series was replaced by one that differs in a label which the rule drops": {
			expr:    `label_replace(recorded, "instance", "", "instance", ".*") > 0`,
			arrived: promql.Matrix{returned},
			unseen:  promql.Matrix{series(445_000, 450_000, 1, "__name__", "recorded", "service", "a", "instance", "new")},
			output:  model.FromStrings("service", "a"),
		},
		"a recorded histogram lacks a bucket": {
			expr: `histogram_quantile(0.99, recorded) > 1`,
			arrived: promql.Matrix{
				series(410_000, at, 100, "__name__", "recorded", "host", "h", "le", "10"),
				series(410_000, at, 100, "__name__", "recorded", "host", "h", "le", "+Inf"),
			},
			unseen: promql.Matrix{series(410_000, at, 100, "__name__", "recorded", "host", "h", "le", "0.5")},
			output: model.FromStrings("host", "h"),
		},
	} {
		g := mustParse(t, "{alert: A, expr: '"+c.expr+"'}")
		pass := EarlyPass{
			State: &rulestate.Group{Last: held}, Graph: NewGraph(map[uint64]Flow{1: mustParse(t, "{record: recorded, expr: y}").Flow()}),
			Outlook: watermark.Outlook{Tenant: held, Unseen: held, Limit: at + 1, Troubles: []watermark.Trouble{{Span: watermark.Span{From: held + 1, To: at}}}},
		}
		require.NotEqual(t, len(evaluateOn(t, c.expr, at, c.arrived)), len(evaluateOn(t, c.expr, at, slices.Concat(c.arrived, c.unseen))), name)
		if o, early := pass.outlookFor(g.Rules[0]); early {
			lagging := querytest.Lagging(&o, c.arrived, func(ls labels.Labels) bool { return ls.Get("__name__") == "recorded" })
			assert.LessOrEqual(t, g.Rules[0].analysis.watermarks(&o, lagging).of(c.output), int64(at), name)
		}
	}
}

func TestARecordedSeriesThatHasComeBackDelaysOnlyRulesInWhichAnotherCouldTakeItsPlace(t *testing.T) {
	const held, gap, at = 400_000, 450_000, 900_000
	returned := promql.Series{Metric: labels.FromStrings("__name__", "recorded", "host", "h")}
	for when := int64(200_000); when <= at; when += 10_000 {
		p := promql.FPoint{T: when, F: 1}
		if when == gap {
			p.F = math.Float64frombits(value.StaleNaN)
		}
		returned.Floats = append(returned.Floats, p)
	}
	const byHost = `{record: recorded, expr: max by (host) (y)}`
	for _, c := range []struct {
		expr, recorders string
		want            int64
	}{
		{`recorded > 0`, byHost, at},
		{`avg_over_time(recorded[1m]) > x`, byHost, at},
		{`recorded > 0`, `{record: recorded, expr: 100 * abs(sum by (host) (y) / sum by (host) (z)), labels: {team: a}}`, at},
		{`x > on (host) group_left recorded`, byHost, gap - 1},
		{`{__name__=~"recorded|other"} > 0`, byHost, gap - 1},
		// The replacement may differ only in a label that the alert overwrites.
		{`recorded > 0`, `{record: recorded, expr: y}`, gap - 1},
		{`recorded > 0`, `{record: recorded, expr: 'max by (host, severity) (y)'}`, gap - 1},
		{`recorded > 0`, `{record: recorded, expr: 'max by (host, alertname) (y)'}`, gap - 1},
		{`recorded > 0`, `{record: recorded, expr: max without (cpu) (y)}`, gap - 1},
		{`recorded > 0`, `{record: recorded, expr: 'topk by (host) (1, y)'}`, gap - 1},
		{`recorded > 0`, `{record: recorded, expr: 'count_values by (host) ("severity", y)'}`, gap - 1},
		{`recorded > 0`, `{record: recorded, expr: max by (host) (y) * on (host) group_left (severity) z}`, gap - 1},
		{`recorded > 0`, `{record: recorded, expr: 'label_join(max by (host) (y), "severity", "", "host")'}`, gap - 1},
		{`recorded > 0`, byHost + `, {record: recorded, expr: max by (host) (z), labels: {severity: low}}`, gap - 1},
	} {
		g := mustParse(t, "{alert: A, expr: '"+c.expr+"', labels: {severity: page}}")
		flow, err := DecodeFlow(mustParse(t, c.recorders).Flow().Encode())
		require.NoError(t, err)
		pass := EarlyPass{
			State: &rulestate.Group{Last: held}, Graph: NewGraph(map[uint64]Flow{1: flow}),
			Outlook: watermark.Outlook{Tenant: held, Unseen: at, Limit: at},
		}
		o, early := pass.outlookFor(g.Rules[0])
		require.True(t, early, c)
		lagging := querytest.Lagging(&o, promql.Matrix{returned}, func(labels.Labels) bool { return true })
		assert.Equal(t, c.want, g.Rules[0].analysis.watermarks(&o, lagging).of(model.FromStrings("host", "h")), c)
	}
}

func evaluateOn(t *testing.T, expr string, at int64, data promql.Matrix) promql.Vector {
	engine := promql.NewEngine(promql.EngineOpts{MaxSamples: 1e6, Timeout: time.Minute, Parser: query.Parser(), EnableAtModifier: true, EnableNegativeOffset: true})
	q, err := engine.NewInstantQuery(t.Context(), querytest.Queryable(func(matchers []*labels.Matcher) promql.Matrix {
		return slices.DeleteFunc(slices.Clone(data), func(s promql.Series) bool { return !labels.Selector(matchers).Matches(s.Metric) })
	}), nil, expr, time.UnixMilli(at))
	require.NoError(t, err)
	vector, err := q.Exec(t.Context()).Vector()
	require.NoError(t, err, expr)
	return vector
}
