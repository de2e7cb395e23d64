package pipeline

import (
	"slices"
	"strings"

	"github.com/harborlight/tidemark/internal/query/kernel"
)

// These are what a node of the last release can run.
var (
	v8Windows = append(strings.Fields(`rate increase delta irate idelta changes resets deriv predict_linear
		sum_over_time avg_over_time min_over_time max_over_time count_over_time last_over_time first_over_time present_over_time
		stddev_over_time stdvar_over_time quantile_over_time mad_over_time`), kernel.Latest, kernel.Timestamp)
	v8Ops          = strings.Fields("+ - * / % ^ atan2 == != < <= > >= clamp_min clamp_max exists round negate abs ceil floor sqrt exp ln log2 log10")
	v8Aggregations = append(strings.Fields("sum avg count group max min stdvar stddev topk bottomk"), "")
)

// RunsOnV8 reports whether a node of the last release can run the pipeline.
func (p *Pipeline) RunsOnV8() bool {
	if p.Histograms && !p.isRate() {
		return false
	}
	return slices.Contains(v8Windows, p.Window.Func) && slices.Contains(v8Aggregations, p.Aggregation.Op) && !slices.ContainsFunc(p.Stages, isNewerThanV8)
}

func isNewerThanV8(s Stage) bool {
	switch {
	case s.Subquery != nil:
		return !slices.Contains(v8Windows, s.Subquery.Window.Func)
	case s.Relabel != nil:
		return len(s.Relabel.Joined) > 0
	}
	return s.Join == nil && !slices.Contains(v8Ops, s.Op.Func)
}
