package query_test

import (
	"fmt"
	"testing"
)

// From the second time on, the nodes have each series with only the labels that the query needs.
func TestQueriesThatAreAskedAgainMatchPrometheus(t *testing.T) {
	t.Parallel()
	var expr string
	asked := 0
	compareRandomly(t, 1, 1, 4, 0, 450, func(d dice) question {
		if asked++; asked%3 == 1 {
			many := d.of("latency_bucket", `{host=~".+"}`, `{__name__!="native",host=~".+"}`)
			inner := fmt.Sprintf(d.of(
				"%s", "%s > 3", "-%s", "rate(%s[5m])", "last_over_time(%s[2m])", "max_over_time(%s[4m:1m])", "limit_ratio(0.5, %s)",
				`label_replace(%s, "Zone", "$1", "host", "h([12])")`, "%s and on (host) odd", "%s * scalar(sum(odd))",
			), many)
			call := d.of("count %s (%s)", "max %s (%s)", "sum %s (%s)", `count_values %s ("v", round(%s))`)
			expr = fmt.Sprintf(call, d.of("", "by (Zone)", "by (le, __name__)", "by (__unit__)", "without (host)"), inner)
		}
		q := d.question()
		q.expr = expr
		return q
	})
}
