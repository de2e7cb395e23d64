package plan

import (
	"math"

	"github.com/prometheus/prometheus/promql/parser"

	"github.com/harborlight/tidemark/internal/query/kernel"
	"github.com/harborlight/tidemark/internal/query/pipeline"
)

// In a plan, a scalar is one row that has no labels, and a value at every step. So vector changes nothing,
// and an operator between a vector and a scalar is a join in which that row is every series' partner.

// ofTime is a scalar that follows from the time of each step.
type ofTime func(t int64) float64

func (f ofTime) evaluate(e *evaluation) ([]kernel.Row, error) {
	if err := e.grow(8 * e.Grid.Count); err != nil {
		return nil, err
	}
	values := make([]float64, e.Grid.Count)
	for i := range values {
		values[i] = f(e.Grid.At(i))
	}
	return []kernel.Row{{Values: values}}, nil
}

func number(v float64) node { return ofTime(func(int64) float64 { return v }) }

// withoutArguments returns the node of a function that is called so, or nil.
func withoutArguments(name string) node {
	switch op := (kernel.Op{Func: name}); {
	case name == "pi":
		return number(math.Pi)
	case name == "time":
		return ofTime(func(t int64) float64 { return float64(t) / 1000 })
	case op.Valid(): // A part of the date.
		return apply(ofTime(func(t int64) float64 { return float64(t / 1000) }), op)
	}
	return nil
}

// scalarOf is the function scalar: a step's only value, or else NaN.
type scalarOf struct{ vector node }

func (s scalarOf) evaluate(e *evaluation) ([]kernel.Row, error) {
	rows, err := s.vector.evaluate(e)
	if err != nil {
		return nil, err
	}
	if err := e.grow(9 * e.Grid.Count); err != nil {
		return nil, err
	}
	values, seen := make([]float64, e.Grid.Count), make([]bool, e.Grid.Count)
	kernel.Fill(values, math.NaN())
	for _, row := range rows {
		if err := e.ctx.Err(); err != nil {
			return nil, err
		}
		for i, v := range row.Values {
			if !kernel.Present(v) {
				continue
			}
			if seen[i] {
				v = math.NaN()
			}
			values[i], seen[i] = v, true
		}
	}
	return []kernel.Row{{Values: values}}, nil
}

// mirrored has each comparison with its sides swapped.
var mirrored = map[string]string{"<": ">", "<=": ">=", ">": "<", ">=": "<=", "==": "==", "!=": "!="}

// withScalar returns a node for an operator with a scalar that must be evaluated first, or nil.
func (p *Plan) withScalar(vector, scalar parser.Expr, op kernel.Op) node {
	rows, partner := p.compile(vector), p.compile(scalar)
	if rows == nil || partner == nil {
		return nil
	}
	j := pipeline.Join{Kind: pipeline.ManyToOne, Op: kernel.Op{Func: op.Func, Bool: op.Bool}}
	if opposite, compares := mirrored[op.Func]; op.Swap && compares {
		j.Op.Func = opposite // A comparison keeps the vector's value, and a join that of its left side.
	} else if op.Swap {
		j.Kind = pipeline.OneToMany
	}
	return join(rows, j, partner)
}
