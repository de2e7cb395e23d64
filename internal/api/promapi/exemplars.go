package promapi

import (
	"bytes"
	"math"

	"github.com/prometheus/prometheus/promql/parser"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query"
)

// exemplars gives those of every series that a query's selectors match, as Prometheus does.
func (a api) exemplars(q *request) (*response, error) {
	q.require("query")
	search := query.Search{MinT: q.millis("start", math.MinInt64), MaxT: q.millis("end", math.MaxInt64)}
	if search.MaxT < search.MinT {
		q.fail("end", "end timestamp must not be before start time")
	}
	o := q.options()
	if q.err != nil {
		return nil, q.err
	}
	text := q.Form.Get("query")
	err := a.Engine.Parsing(q.ctx, q.tenant, &o, []string{text}, func() error {
		expr, err := query.Parse(text)
		if err == nil {
			search.Selectors = parser.ExtractSelectors(expr)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	list, err := a.Engine.Exemplars(q.ctx, q.tenant, search, o)
	if err != nil {
		return nil, err
	}
	list.Watermark = a.Watermark(q.ctx, q.tenant)
	return &response{coverage: &list.Coverage, data: func(e *encoder) { array(e, bySeries(list.Items), (*encoder).seriesExemplars) }}, nil
}

// bySeries cuts sorted exemplars into those of each series.
func bySeries(all []model.Exemplar) (groups [][]model.Exemplar) {
	start := 0
	for i := range all {
		if i+1 == len(all) || !bytes.Equal(all[i].Series, all[i+1].Series) {
			groups = append(groups, all[start:i+1])
			start = i + 1
		}
	}
	return groups
}

func (e *encoder) seriesExemplars(all []model.Exemplar) {
	e.raw(`{"seriesLabels":`)
	e.encodedLabels(all[0].Series)
	e.raw(`,"exemplars":`)
	array(e, all, (*encoder).exemplar)
	e.raw("}")
}

func (e *encoder) exemplar(x model.Exemplar) {
	e.raw(`{"labels":`)
	e.encodedLabels(x.Labels)
	e.raw(`,"value":`)
	e.number(x.V)
	e.raw(`,"timestamp":`)
	e.time(x.T)
	e.raw("}")
}
