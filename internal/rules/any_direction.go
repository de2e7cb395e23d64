package rules

import (
	"slices"

	"github.com/prometheus/prometheus/promql/parser"

	"github.com/harborlight/tidemark/internal/query"
)

// lack.go finds the selectors whose missing points push an alert one way. Others can go either way: an average of the points that
// are left, or the outdated value that an offset finds in a hole. Those count too, also by way of recording rules.

// eitherWay stands for such selectors among the effects of Dependences.
const eitherWay effect = 0

// mayStart returns the selectors by which a hole in all series may start the rule's alerts.
func (j *holeJudge) mayStart() []dependence {
	return slices.Concat(j.Dependences.of(j.rule, eitherWay), j.Dependences.of(j.rule, present))
}

// walkEitherWay finds such selectors of a rule. All count if its records are read in such a way.
func (f *lackFinder) walkEitherWay(r *Rule, outer dependence, allCount bool) {
	expr, err := query.Parse(r.Expr.String())
	if err != nil || (!r.Recording && r.breachesAreFinal()) || slices.ContainsFunc(f.path, func(p *Rule) bool { return p.Key == r.Key }) {
		return
	}
	resolveDurations(expr)
	f.path = append(f.path, r)
	defer func() { f.path = f.path[:len(f.path)-1] }()
	parser.Inspect(expr, func(node parser.Node, path []parser.Node) error {
		v, ok := node.(*parser.VectorSelector)
		if !ok {
			return nil
		}
		if f.seen++; f.seen > maxSelectors {
			return nil
		}
		times, read, d := timesOf(v, path), readsOf(v)[0], outer
		kept, _ := r.influenceOf(read)
		d.offset, d.length, d.kept = d.offset-times.ahead, d.length+min(times.reach+times.ahead, longestReach), d.kept.and(kept)
		counts := allCount || times.ahead < 0 || slices.ContainsFunc(path, weighsAllPoints)
		for _, g := range f.writersOf(read.selector()) {
			written := d
			written.length, written.throughRecords = d.length+g.Interval, true
			for _, recorder := range g.RecordersOf(read.selector().name) {
				f.walkEitherWay(recorder, written, counts)
			}
		}
		if counts {
			d.selector, d.metric = selectorAgo(v, 0).String(), read.selector().name
			f.found = append(f.found, d)
		}
		return nil
	})
}

// weighsAllPoints reports whether a node is a function of a range, other than those that missing points move one way or not at all.
func weighsAllPoints(node parser.Node) bool {
	call, ok := node.(*parser.Call)
	return ok && slices.Contains(call.Func.ArgTypes, parser.ValueTypeMatrix) && !slices.Contains([]string{
		"absent_over_time", "present_over_time", "count_over_time", "sum_over_time", "min_over_time", "max_over_time", "last_over_time",
		"ts_of_last_over_time", "changes", "resets", "rate", "increase", "irate",
	}, call.Func.Name)
}
