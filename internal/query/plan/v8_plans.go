package plan

import (
	"slices"

	"github.com/prometheus/prometheus/promql/parser"
)

// RunsOnV8 reports whether nodes of the last release can do their part of the plan.
func (p *Plan) RunsOnV8() bool {
	return !slices.ContainsFunc(p.PushedDown().leaves, func(c *chain) bool { return !c.pipeline.RunsOnV8() })
}

// V8Plan is Plan, but returns only a plan that RunsOnV8.
func (pl *Planner) V8Plan(expr parser.Expr) *Plan {
	if p := pl.Plan(expr); p != nil && p.RunsOnV8() {
		return p
	}
	return nil
}
