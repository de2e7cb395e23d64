package plan

import (
	"github.com/prometheus/prometheus/promql"

	"github.com/harborlight/tidemark/internal/model/ctxsort"
	"github.com/harborlight/tidemark/internal/query/kernel"
	"github.com/harborlight/tidemark/internal/query/pipeline"
)

// A source gives a chain rows that the coordinator already has.
type source interface {
	encodedRows(e *evaluation) ([]kernel.EncodedRow, error)
}

// encodedRows returns the rows of a node. Those of an open chain are neither decoded nor merged,
// so a series may come in several parts that have values at different steps.
func (e *evaluation) encodedRows(n node) ([]kernel.EncodedRow, error) {
	c, ok := n.(*chain)
	if !ok || !c.varies() {
		return merged{n}.encodedRows(e)
	}
	results, err := c.run(e)
	if err != nil {
		return nil, err
	}
	return e.splitEntries(results)
}

// merged is the source that has one row for each series of a node.
type merged struct{ node }

func (m merged) encodedRows(e *evaluation) ([]kernel.EncodedRow, error) {
	rows, err := m.evaluate(e)
	if err != nil {
		return nil, err
	}
	encoded := make([]kernel.EncodedRow, len(rows))
	for i, r := range rows {
		encoded[i] = r.Encode()
		if err := e.grow(bytesPerEncodedRow + cap(encoded[i].Column)); err != nil {
			return nil, err
		}
	}
	return encoded, nil
}

// union is the operator or: all of the left side, and the right side unless it matches the left.
type union struct {
	left, right node
	on          kernel.Grouping
}

func (u *union) encodedRows(e *evaluation) ([]kernel.EncodedRow, error) {
	e.out.Gathered = e.out.Gathered || givesSeries(u.left) || givesSeries(u.right)
	left, err := e.encodedRows(u.left)
	if err != nil {
		return nil, err
	}
	right, err := e.encodedRows(u.right)
	if err != nil {
		return nil, err
	}
	unless := &pipeline.Join{Kind: pipeline.Unless, On: u.on, Partners: left}
	result, err := e.runHere(&pipeline.Pipeline{Grid: e.Grid, Stages: []pipeline.Stage{{Join: unless}}}, right)
	if err != nil {
		return nil, err
	}
	right, err = e.splitEntries([]pipeline.Result{result})
	return append(left, right...), err
}

// sample is limit_ratio, which keeps series by Prometheus's hash of their labels.
type sample struct {
	ratio float64
	of    node
}

func (s *sample) encodedRows(e *evaluation) ([]kernel.EncodedRow, error) {
	e.out.Gathered = e.out.Gathered || givesSeries(s.of)
	rows, err := e.encodedRows(s.of)
	if err != nil {
		return nil, err
	}
	var sampler promql.HashRatioSampler
	kept := rows[:0]
	for _, row := range rows {
		if err := e.ctx.Err(); err != nil {
			return nil, err
		}
		if sampler.AddRatioSample(s.ratio, &promql.Sample{Metric: row.Labels.Prometheus()}) {
			kept = append(kept, row)
		}
	}
	return kept, ctxsort.Func(e.ctx, kept, func(a, b kernel.EncodedRow) int { return a.Labels.Compare(b.Labels) })
}
