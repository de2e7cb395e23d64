package rules

import (
	"slices"

	"github.com/prometheus/prometheus/promql/parser"
)

// subjectOf returns the argument from which a call's result is made, or nil. The others are its parameters.
func subjectOf(call *parser.Call) parser.Expr {
	if len(call.Args) == 0 {
		return nil
	}
	hasSeries := func(arg parser.Expr) bool {
		return arg.Type() == parser.ValueTypeVector || arg.Type() == parser.ValueTypeMatrix
	}
	return call.Args[max(slices.IndexFunc(call.Args, hasSeries), 0)]
}

// ofSubject returns the effects on a function's subject that have an effect on its result. A test sees to it that this is
// stated for every function of the parser.
func (e effect) ofSubject(function string) (_ effect, isStated bool) {
	switch function {
	case "absent", "absent_over_time":
		return e.negated(), true
	case "count_over_time", "timestamp", "ts_of_last_over_time":
		return e&presence | e.gives(low, sparse), true
	// These show how their subject has moved. A gap moves one that is computed, such as a count, there and back again.
	case "changes", "resets", "rate", "increase", "delta", "irate", "idelta":
		return e&presence | e.gives(low, sparse) | e.gives(values, values), true
	case "stddev_over_time", "stdvar_over_time", "mad_over_time", "deriv", "predict_linear", "double_exponential_smoothing":
		return e&presence | e.gives(values, values), true
	case "sum_over_time", "max_over_time", "integral":
		return e | e.gives(low, sparse), true
	case "min_over_time":
		return e | e.gives(high, sparse), true
	case "ts_of_first_over_time":
		return e&presence | e.gives(high, sparse), true
	case "abs":
		return e&presence | e.gives(high, values) | e&low, true
	// These rise and fall with their subject.
	case "avg_over_time", "first_over_time", "last_over_time", "quantile_over_time", "histogram_count", "histogram_sum",
		"label_replace", "label_join", "info", "clamp", "clamp_min", "clamp_max", "round", "ceil", "floor", "scalar", "vector",
		"sort", "sort_desc", "sort_by_label", "sort_by_label_desc", "min_of", "max_of", "sgn", "sqrt", "exp", "ln", "log2", "log10",
		"deg", "rad", "asin", "atan", "sinh", "tanh", "asinh", "acosh", "atanh":
		return e, true
	// Missing points push these in no one direction.
	case "present_over_time", "ts_of_min_over_time", "ts_of_max_over_time", "start_timestamp", "sin", "cos", "tan", "acos", "cosh",
		"histogram_avg", "histogram_fraction", "histogram_quantile", "histogram_quantiles", "histogram_stddev", "histogram_stdvar",
		"minute", "hour", "day_of_week", "day_of_month", "day_of_year", "days_in_month", "month", "year":
		return e & presence, true
	}
	return e & presence, false
}
