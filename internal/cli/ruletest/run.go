package ruletest

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	common "github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"github.com/harborlight/tidemark/internal/model/link"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/rules"
)

// maxEvaluations bounds the windows of one test.
const maxEvaluations = 1_000_000

func milliseconds(d common.Duration) int64 { return time.Duration(d).Milliseconds() }

// Groups parses rule groups, and returns them in the order of evaluation: each after those whose output it reads, unless
// group_eval_order names it.
func (f *File) Groups(texts [][]byte) (groups []*rules.Group, _ error) {
	for _, i := range rules.LoadOrder(texts) {
		g, err := rules.Parse(texts[i])
		if err != nil {
			return nil, err
		}
		groups = append(groups, g)
	}
	rank := func(g *rules.Group) uint { return uint(slices.Index(f.GroupEvalOrder, g.Name)) } // The others come last.
	slices.SortStableFunc(groups, func(a, b *rules.Group) int { return cmp.Compare(rank(a), rank(b)) })
	return groups, nil
}

// A run is one test under way.
type run struct {
	*store
	test   Test
	groups []*rules.Group
	trials map[*rules.Rule]*rules.Trial
	// firing has the alerts of the latest window by their names, each as a line of text.
	firing   map[string][]string
	failures []string
}

// Run returns a message for each of a test's expectations that is not met, or for what kept it from running.
func (f *File) Run(ctx context.Context, test Test, groups []*rules.Group) (failures []string) {
	r := &run{store: newStore(), test: test, groups: groups, trials: map[*rules.Rule]*rules.Trial{}}
	if err := r.play(ctx, milliseconds(f.EvaluationInterval), milliseconds(cmp.Or(test.Interval, f.EvaluationInterval))); err != nil {
		return append(r.failures, err.Error())
	}
	for _, c := range test.Expressions {
		if err := r.checkExpression(ctx, c, f.FuzzyCompare); err != nil {
			r.failures = append(r.failures, fmt.Sprintf("%s at %v: %v", c.Expr, c.At, err))
		}
	}
	return r.failures
}

// play evaluates every group once in each interval, whatever its own is, as promtool does.
func (r *run) play(ctx context.Context, interval, sampleInterval int64) error {
	for _, input := range r.test.Input {
		if err := r.load(input.Series, input.Values, int64(r.test.Start), sampleInterval); err != nil {
			return err
		}
	}
	var end int64
	for _, c := range r.test.Alerts {
		end = max(end, milliseconds(c.At))
	}
	for _, c := range r.test.Expressions {
		end = max(end, milliseconds(c.At))
	}
	if end/interval > maxEvaluations {
		return fmt.Errorf("the last eval_time is over %d evaluations away; raise evaluation_interval", maxEvaluations)
	}
	for at := int64(0); at <= end; at += interval {
		if err := r.evaluateAll(ctx, int64(r.test.Start)+at); err != nil {
			return fmt.Errorf("at %v: %w", common.Duration(at*1e6), err)
		}
		for _, c := range r.test.Alerts {
			if milliseconds(c.At)/interval == at/interval {
				r.checkAlerts(c)
			}
		}
	}
	return nil
}

func (r *run) evaluateAll(ctx context.Context, now int64) error {
	external := rules.External{Site: link.Site{URL: r.test.ExternalURL}, Labels: r.test.ExternalLabels}
	r.firing = map[string][]string{}
	for _, g := range r.groups {
		for _, rule := range g.Rules {
			if r.trials[rule] == nil {
				r.trials[rule] = g.NewTrial(rule)
			}
			at := now - g.QueryOffset.Milliseconds()
			result, err := r.evaluate(ctx, rule.Expr.String(), at)
			if err != nil {
				return fmt.Errorf("rule %s: %w", rule.Name, err)
			}
			written, alerts, err := r.trials[rule].Step(ctx, r, external, at, result)
			if err != nil {
				return fmt.Errorf("rule %s: %w", rule.Name, err)
			}
			for _, series := range written {
				r.add(series)
			}
			for _, a := range alerts {
				if a.Firing() {
					r.firing[rule.Name] = append(r.firing[rule.Name], describeAlert(a.Labels.Prometheus(), a.Annotations.Prometheus()))
				}
			}
		}
	}
	return nil
}

func describeAlert(ls, annotations labels.Labels) string {
	return fmt.Sprintf("labels %s, annotations %s", ls.WithoutEmpty(), annotations.WithoutEmpty())
}

func (r *run) checkAlerts(c alertCase) {
	isNamed := func(rule *rules.Rule) bool { return !rule.Recording && rule.Name == c.Name }
	if c.Name == "" || (len(c.Expected) > 0 && !slices.ContainsFunc(r.groups, func(g *rules.Group) bool { return slices.ContainsFunc(g.Rules, isNamed) })) {
		r.failures = append(r.failures, fmt.Sprintf("the rule files have no alert whose name is the alertname %q", c.Name))
		return
	}
	var expected []string
	for _, a := range c.Expected {
		ls := labels.NewBuilder(labels.FromMap(a.Labels)).Set(labels.AlertName, c.Name).Labels()
		expected = append(expected, describeAlert(ls, labels.FromMap(a.Annotations)))
	}
	r.compare(fmt.Sprintf("%s at %v", c.Name, c.At), expected, r.firing[c.Name])
}

func (r *run) compare(what string, expected, got []string) {
	slices.Sort(expected)
	slices.Sort(got)
	list := func(lines []string) string { return cmp.Or(strings.Join(lines, "\n            "), "nothing") }
	if !slices.Equal(expected, got) {
		r.failures = append(r.failures, fmt.Sprintf("%s\n  expected  %s\n  got       %s", what, list(expected), list(got)))
	}
}

func describeSample(ls labels.Labels, v float64, h *histogram.FloatHistogram) string {
	if h != nil {
		h = h.Copy().Compact(0)
		h.CounterResetHint = histogram.UnknownCounterReset // Storage sets that, and a test's author need not know how.
		return fmt.Sprint(ls, " ", h.TestExpression())
	}
	return fmt.Sprint(ls, " ", strconv.FormatFloat(v, 'g', -1, 64))
}

func (r *run) checkExpression(ctx context.Context, c expressionCase, fuzzy bool) error {
	result, err := r.evaluate(ctx, c.Expr, int64(r.test.Start)+milliseconds(c.At))
	if err != nil {
		return err
	}
	var expected, got []string
	for _, sample := range c.Expected {
		ls, err := query.Parser().ParseMetric(cmp.Or(sample.Labels, "{}"))
		if err != nil {
			return fmt.Errorf("labels %q: %w", sample.Labels, err)
		}
		var h *histogram.FloatHistogram
		if sample.Histogram != "" {
			_, values, err := query.Parser().ParseSeriesDesc("{} " + sample.Histogram)
			if err != nil || len(values) != 1 || values[0].Histogram == nil {
				return fmt.Errorf("histogram must be one like {{count:1 sum:2 buckets:[1]}}, not %q", sample.Histogram)
			}
			h = values[0].Histogram
		}
		isClose := func(s promql.Sample) bool {
			return labels.Equal(s.Metric, ls) && (s.F == sample.Value || (fuzzy && math.Nextafter(sample.Value, s.F) == s.F))
		}
		if i := slices.IndexFunc(result, isClose); i >= 0 {
			sample.Value = result[i].F
		}
		expected = append(expected, describeSample(ls, sample.Value, h))
	}
	for _, s := range result {
		got = append(got, describeSample(s.Metric, s.F, s.H))
	}
	r.compare(fmt.Sprintf("%s at %v", c.Expr, c.At), expected, got)
	return nil
}
