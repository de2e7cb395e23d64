package plan

import (
	"context"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/promql/parser"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/query/kernel"
)

// A countingContext counts a Planner's steps, and ends after so many.
type countingContext struct {
	context.Context
	steps, most int
}

func (c *countingContext) Err() error {
	if c.steps++; c.steps > c.most {
		return context.DeadlineExceeded
	}
	return nil
}

func TestFindingSubplansTakesAFewStepsForEachLevelAndCanBeStopped(t *testing.T) {
	const levels = 1000
	subplansWithin := func(steps int) (found int) {
		expr, err := parser.NewParser(parser.Options{}).ParseExpr(strings.Repeat("-", levels) + `(sort(m) + label_replace(m, "a", "b", "c", "d"))`)
		require.NoError(t, err)
		planner := NewPlanner(&countingContext{Context: t.Context(), most: steps})
		FindSubplans(&expr, kernel.Grid{Step: 1, Count: 1}, planner.Plan, func(*parser.Expr, *Plan, kernel.Grid) { found++ })
		return found
	}
	require.Equal(t, 1, subplansWithin(2*levels))
	require.Zero(t, subplansWithin(levels/2))
}
