package plan

import (
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query/kernel"
	"github.com/harborlight/tidemark/internal/query/pipeline"
)

// labelReplace is label_replace or label_join of rows that have been merged.
type labelReplace struct {
	*pipeline.Relabel
	in node
}

func (r *labelReplace) evaluate(e *evaluation) ([]kernel.Row, error) {
	rows, err := r.in.evaluate(e)
	if err != nil {
		return nil, err
	}
	relabeler, err := pipeline.NewRelabeler(r.Relabel)
	if err != nil {
		return nil, err
	}
	for i, row := range rows {
		rows[i].Labels, _, err = relabeler.Apply(e.ctx, nil, row.Labels, e.grow)
		if err != nil {
			return nil, err
		}
	}
	return e.distinct(rows)
}

// relabel returns a node for label_replace or label_join of n, which may be nil.
func (p *Plan) relabel(n node, call *parser.Call, r *pipeline.Relabel) node {
	if n == nil {
		return nil
	}
	pattern := p.planner.patternOf(call, r)
	if c, ok := n.(*chain); ok && c.open() && c.selector != nil && pattern.canBeStage {
		p.canRelabelOnNodes = true
		// A node that selects nothing compiles no pattern, but one that is not valid must fail the query all the same.
		if p.relabelsOnNodes && pattern.valid {
			c.pipeline.Stages = append(c.pipeline.Stages, pipeline.Stage{Relabel: r})
			return c
		}
	}
	p.regexSize += pattern.size
	return &labelReplace{r, n}
}

func dropName(l model.Labels) model.Labels {
	if !kernel.HasMetric(l) {
		return l
	}
	_, rest := kernel.SplitMetric(l, nil, nil)
	return rest
}
