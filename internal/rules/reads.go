package rules

import (
	"slices"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/query/plan"
)

// A Read is some series that an expression reads, and for which times.
type Read struct {
	Matchers []*labels.Matcher
	// position is where its selector, or its call of info, starts in the expression.
	position int
	// hasDefault is as the function of that name.
	hasDefault bool
	readTimes
}

type readTimes struct {
	// back and ahead are how far its range and offsets reach from the evaluation time.
	// Each range counts for an hour at most.
	back, ahead time.Duration
	// reach is back with the whole of its ranges.
	reach time.Duration
	// fixed is the latest time that it reads by an @ with a number, or 0.
	fixed int64
}

// From returns the earliest time that the windows from next on read.
func (t readTimes) From(next int64) int64 { return t.RangesFrom(next) - lookback.Milliseconds() }

// RangesFrom is From without the lookback.
func (t readTimes) RangesFrom(next int64) int64 {
	if t.fixed != 0 {
		next = min(next, t.fixed)
	}
	return next - t.reach.Milliseconds()
}

// SeenUntil returns the last time at which a selector sees what the group has written in a window.
func (g *Group) SeenUntil(window int64) int64 {
	return window + min(g.Interval, lookback).Milliseconds() - 1
}

// Reads returns what the rule's expression reads. It parses the expression again, since a rule keeps only some matchers.
func (r *Rule) Reads() []Read {
	reads, _ := readsOfText(r.Expr.String()) // It was parsed with its group.
	return reads
}

// MayBeSeenBy reports whether a read may select a series that the rule writes.
func (r *Rule) MayBeSeenBy(read Read) bool {
	if !read.selector().sees(r.Name, r.Recording) {
		return false
	}
	return !r.Recording || !slices.ContainsFunc(read.Matchers, func(m *labels.Matcher) bool {
		// A series that names a host may get any of that host's tags.
		mayVary := slices.ContainsFunc(r.recordedLabels, func(name string) bool { return name == anyLabel || name == m.Name || name == "host" })
		return m.Name != model.MetricNameLabel && (r.Labels.Has(m.Name) || !mayVary) && !m.Matches(r.Labels.Get(m.Name))
	})
}

func readsOfText(text string) ([]Read, error) {
	expr, err := query.Parse(text)
	if err != nil {
		return nil, err
	}
	resolveDurations(expr)
	return readsOf(expr), nil
}

// readsOf is the one function that says which series and times an expression reads. The order of rules, retention, the
// list of unused metrics and replays all go by it. An expression's written selectors are not enough, since info implies one.
func readsOf(expr parser.Expr) (reads []Read) {
	type lookup struct {
		call  *parser.Call
		times readTimes
	}
	seen := map[lookup]bool{}
	addInfo := func(call *parser.Call, times readTimes) {
		if !seen[lookup{call, times}] {
			seen[lookup{call, times}] = true
			reads = append(reads, Read{infoMatchers(call), int(call.PosRange.Start), false, times})
		}
	}
	parser.Inspect(expr, func(node parser.Node, path []parser.Node) error {
		// info reads at the time of its first argument's selectors if they agree, and otherwise at its own.
		if call := asInfo(node); call != nil {
			addInfo(call, timesOf(&parser.VectorSelector{}, path))
		}
		v, ok := node.(*parser.VectorSelector)
		if !ok || choosesInfoLabels(v, path) {
			return nil
		}
		times := timesOf(v, path)
		reads = append(reads, Read{v.LabelMatchers, int(v.PosRange.Start), hasDefault(v, path), times})
		for _, outer := range path {
			if call := asInfo(outer); call != nil {
				addInfo(call, times)
			}
		}
		return nil
	})
	return reads
}

func asInfo(node parser.Node) *parser.Call {
	if call, ok := node.(*parser.Call); ok && call.Func.Name == "info" {
		return call
	}
	return nil
}

// choosesInfoLabels reports whether a selector is the second argument of info, which only looks like a selector.
func choosesInfoLabels(v *parser.VectorSelector, path []parser.Node) bool {
	if len(path) == 0 {
		return false
	}
	call := asInfo(path[len(path)-1])
	return call != nil && len(call.Args) > 1 && call.Args[1] == v
}

// infoMatchers returns the matchers on the names of the metrics that a call of info reads, as Prometheus chooses them.
func infoMatchers(call *parser.Call) (onName []*labels.Matcher) {
	if v, ok := call.Args[len(call.Args)-1].(*parser.VectorSelector); ok && len(call.Args) > 1 {
		onName = slices.DeleteFunc(slices.Clone(v.LabelMatchers), func(m *labels.Matcher) bool { return m.Name != model.MetricNameLabel })
	}
	isPositive := func(m *labels.Matcher) bool { return m.Type == labels.MatchEqual || m.Type == labels.MatchRegexp }
	switch {
	case len(onName) == 0:
		return []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, model.MetricNameLabel, "target_info")}
	case slices.ContainsFunc(onName, isPositive):
		return onName
	default:
		return append(onName, labels.MustNewMatcher(labels.MatchRegexp, model.MetricNameLabel, ".+_info"))
	}
}

func timesOf(v *parser.VectorSelector, path []parser.Node) readTimes {
	offset := v.OriginalOffset
	var ranges, whole time.Duration
	for _, outer := range path {
		var length time.Duration
		switch outer := outer.(type) {
		case *parser.SubqueryExpr:
			offset += outer.OriginalOffset
			length = outer.Range
		case *parser.MatrixSelector:
			length = outer.Range
		}
		ranges += min(length, time.Hour)
		whole = min(whole+min(length, longestReach), longestReach)
	}
	anchored := anchoredOffset(v, path)
	return readTimes{
		back: max(offset, anchored) + ranges, ahead: marginAfter(v) - min(offset, anchored),
		reach: min(max(offset, anchored), longestReach) + whole, fixed: fixedTime(v, path),
	}
}

// selector keeps the matchers that tell which rules' output the read can see.
func (r Read) selector() selector {
	s := selector{position: r.position, hasDefault: r.hasDefault, readTimes: r.readTimes}
	isName := func(m *labels.Matcher) bool {
		return m.Name == model.MetricNameLabel && m.Type == labels.MatchEqual && m.Value != ""
	}
	namesMetric := slices.ContainsFunc(r.Matchers, isName)
	for _, m := range r.Matchers {
		switch {
		case isName(m):
			s.name = m.Value
		case m.Name == model.MetricNameLabel, m.Name == model.AlertNameLabel, m.Type == labels.MatchEqual && !namesMetric:
			s.matchers = append(s.matchers, m)
		}
	}
	return s
}

// inspect returns readsOf as a rule keeps it, and how far past its evaluation time the expression reads.
func inspect(expr parser.Expr) (reads []selector, ahead time.Duration) {
	for _, r := range readsOf(expr) {
		reads, ahead = append(reads, r.selector()), max(ahead, r.ahead)
	}
	return reads, ahead
}

// resolveDurations works out the ranges and offsets that are written as expressions, which the parser leaves at zero.
// It changes the expression as the engine does for an instant query. The time is one before any window, so that
// "@ start()" pins nothing.
func resolveDurations(expr parser.Expr) {
	// A duration that is not valid fails the rule in each window, where the tenant sees the error.
	_, _ = promql.PreprocessExpr(expr, time.Time{}, time.Time{}, 0)
}

// marginAfter returns how far a selector reads past its own times. Whoever asks how far back a rule reads allows for the lookback anyway.
func marginAfter(v *parser.VectorSelector) time.Duration {
	_, after := plan.Margins(v, false, lookback)
	return after
}

// anchoredOffset adds up a selector's offsets as far out as the first "@ start()" or "@ end()".
// Those are the evaluation time itself, whatever the offsets of the subqueries around them.
func anchoredOffset(v *parser.VectorSelector, path []parser.Node) time.Duration {
	offset := v.OriginalOffset
	anchor := v.StartOrEnd
	for _, outer := range slices.Backward(path) {
		if sub, ok := outer.(*parser.SubqueryExpr); ok && anchor == 0 {
			anchor = sub.StartOrEnd
			offset += sub.OriginalOffset
		}
	}
	return offset
}

// pinned returns the latest time that an expression reads by an @ with a number, or 0.
func pinned(expr parser.Expr) (latest int64) {
	parser.Inspect(expr, func(node parser.Node, path []parser.Node) error {
		if v, ok := node.(*parser.VectorSelector); ok {
			latest = max(latest, fixedTime(v, path))
		}
		return nil
	})
	return latest
}

// fixedTime is pinned for one selector.
func fixedTime(v *parser.VectorSelector, path []parser.Node) int64 {
	at := v.Timestamp
	offset := v.OriginalOffset
	for _, outer := range slices.Backward(path) {
		if sub, ok := outer.(*parser.SubqueryExpr); ok && at == nil {
			at = sub.Timestamp
			offset += sub.OriginalOffset
		}
	}
	if at == nil {
		return 0
	}
	return *at + (marginAfter(v) - offset).Milliseconds()
}
