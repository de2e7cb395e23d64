package rules

import (
	"slices"

	"github.com/prometheus/prometheus/promql/parser"

	"github.com/harborlight/tidemark/internal/query"
)

// lack.go finds the selectors whose missing points push an alert one way. Others can go either way: an average of the points that
// are left, or the outdated value that an offset finds in a hole. A restore leaves a hole in all series, so those count too.

// lackingOfRestore returns the selectors by which the time that a restored tenant lacks may start the rule's alerts.
func (j *holeJudge) lackingOfRestore() []dependence {
	if j.eitherWay == nil {
		j.eitherWay = append(j.rule.readsEitherWay(), j.Dependences.of(j.rule, present)...)
	}
	return j.eitherWay
}

// readsEitherWay returns the times of such selectors. It is never nil.
func (r *Rule) readsEitherWay() []dependence {
	found := []dependence{}
	expr, err := query.Parse(r.Expr.String())
	if err != nil || r.breachesAreFinal() {
		return found
	}
	resolveDurations(expr)
	parser.Inspect(expr, func(node parser.Node, path []parser.Node) error {
		if v, ok := node.(*parser.VectorSelector); ok {
			if times := timesOf(v, path); times.ahead < 0 || slices.ContainsFunc(path, weighsAllPoints) {
				found = append(found, dependence{offset: -times.ahead, length: times.reach + times.ahead})
			}
		}
		return nil
	})
	return found
}

// weighsAllPoints reports whether a node is a function of a range, other than those that missing points move one way or not at all.
func weighsAllPoints(node parser.Node) bool {
	call, ok := node.(*parser.Call)
	return ok && slices.Contains(call.Func.ArgTypes, parser.ValueTypeMatrix) && !slices.Contains([]string{
		"absent_over_time", "present_over_time", "count_over_time", "sum_over_time", "min_over_time", "max_over_time", "last_over_time",
		"ts_of_last_over_time", "changes", "resets", "rate", "increase", "irate",
	}, call.Func.Name)
}
