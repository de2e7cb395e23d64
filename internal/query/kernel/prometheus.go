package kernel

import (
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
)

// prometheusCall is what it takes to call one of Prometheus's functions.
type prometheusCall struct {
	call    promql.FunctionCall
	scalars []promql.Vector
	args    parser.Expressions
	points  []promql.FPoint
	matrix  promql.Matrix
	helper  promql.EvalNodeHelper
}

func newPrometheusCall(w Window) *prometheusCall {
	b := &prometheusCall{call: promql.FunctionCalls[w.Func], matrix: make(promql.Matrix, 1)}
	for _, kind := range parser.Functions[w.Func].ArgTypes[:1+len(w.Args)] {
		if kind == parser.ValueTypeMatrix {
			selector := &parser.VectorSelector{Offset: time.Duration(w.Offset) * time.Millisecond}
			b.args = append(b.args, &parser.MatrixSelector{VectorSelector: selector, Range: time.Duration(w.Range) * time.Millisecond})
		} else {
			arg := w.Args[len(b.scalars)]
			b.args = append(b.args, &parser.NumberLiteral{Val: arg})
			b.scalars = append(b.scalars, promql.Vector{{F: arg}})
		}
	}
	return b
}

// callPrometheus has Prometheus's own function work out each step. The rarer functions
// thus gain from running where the data is, without being written twice.
func (s *WindowEvaluator) callPrometheus(row []float64) error {
	if err := s.spend(2); err != nil {
		return err
	}
	if s.prometheus == nil {
		s.prometheus = newPrometheusCall(s.window)
	}
	f := s.prometheus
	f.points = f.points[:0]
	for i, t := range s.t {
		f.points = append(f.points, promql.FPoint{T: t, F: s.v[i]})
	}
	for i, b := range s.bounds {
		row[i] = Absent()
		if b.lo == b.hi {
			continue
		}
		f.matrix[0].Floats, f.helper.Ts = f.points[b.lo:b.hi], s.grid.At(i)
		out, annotations := f.call(f.scalars, f.matrix, f.args, &f.helper)
		if len(annotations) > 0 {
			return ErrNeedsEngine
		}
		f.helper.Out = out[:0]
		if len(out) > 0 {
			row[i] = out[0].F
		}
	}
	return nil
}
