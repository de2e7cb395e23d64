package plan

import (
	"time"

	"github.com/prometheus/prometheus/promql/parser"
)

// Margins says how far a selector reads outside its own times, which are its range if it has one, and else one instant.
// An instant selector looks back for its point. The modifier anchored has a range look back for the point before it, and
// smoothed also looks ahead for the point after it, or after the instant.
func Margins(selector *parser.VectorSelector, hasRange bool, lookback time.Duration) (before, after time.Duration) {
	if !hasRange || selector.Anchored || selector.Smoothed {
		before = lookback
	}
	if selector.Smoothed {
		after = lookback
	}
	return before, after
}
