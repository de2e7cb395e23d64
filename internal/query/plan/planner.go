package plan

import (
	"context"
	"math"

	"github.com/prometheus/prometheus/promql/parser"

	"github.com/harborlight/tidemark/internal/model/regex"
	"github.com/harborlight/tidemark/internal/query/pipeline"
)

// A Planner plans parts of one expression. A part that lies under thousands of others may be compiled as a piece of each,
// so the Planner remembers what is slow to find out. It must not be asked about a part that has changed since it saw it.
type Planner struct {
	ctx       context.Context
	hasNoPlan map[parser.Expr]bool
	patterns  map[*parser.Call]pattern
}

// A pattern is what planning needs to know of a call of label_replace. Each field takes parsing its regular expression.
type pattern struct {
	size              int
	canBeStage, valid bool
}

// NewPlanner returns a Planner that calls ctx.Err at each step, and finds no more plans once that fails.
func NewPlanner(ctx context.Context) *Planner {
	return &Planner{ctx: ctx, hasNoPlan: map[parser.Expr]bool{}, patterns: map[*parser.Call]pattern{}}
}

// Plan returns the plan of an expression whose value is a vector, or nil if it has none.
func (pl *Planner) Plan(expr parser.Expr) *Plan {
	if p := pl.plan(expr); p != nil && !p.isScalar {
		return p
	}
	return nil
}

func (pl *Planner) plan(expr parser.Expr) *Plan {
	p := pl.compile(expr, &Plan{})
	if p != nil && p.canRelabelOnNodes && p.regexSize <= regex.Small {
		p.pushedDown = pl.compile(expr, &Plan{relabelsOnNodes: true})
	}
	if p != nil && len(p.PushedDown().copied) > 0 {
		p.narrowed = pl.compile(expr, &Plan{relabelsOnNodes: p.pushedDown != nil, narrows: true})
	}
	return p
}

// compile fills in a plan that says only which variant it is, or returns nil.
func (pl *Planner) compile(expr parser.Expr, p *Plan) *Plan {
	p.planner = pl
	p.root = p.compile(expr)
	p.planner = nil
	if p.root == nil || len(p.leaves) == 0 {
		return nil
	}
	p.isScalar = expr.Type() == parser.ValueTypeScalar
	return p
}

func (pl *Planner) patternOf(call *parser.Call, r *pipeline.Relabel) pattern {
	known, ok := pl.patterns[call]
	if !ok {
		known.size = regex.Size(r.Pattern, math.MaxInt) // The query was checked for size before it was parsed.
		known.canBeStage = r.CanBeStage()
		if known.canBeStage {
			_, err := pipeline.NewRelabeler(r)
			known.valid = err == nil
		}
		pl.patterns[call] = known
	}
	return known
}
