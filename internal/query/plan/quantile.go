package plan

import (
	"context"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query/kernel"
)

// quantile is the aggregation of that name. It needs every value, so all rows come here.
type quantile struct {
	q  float64
	by kernel.Grouping
	of node
}

func (q *quantile) evaluate(e *evaluation) ([]kernel.Row, error) {
	// Choosing among the values takes about so many times as long as a pipeline takes over them.
	const effort = 4
	encoded, err := e.encodedRows(q.of)
	if err != nil {
		return nil, err
	}
	e.out.Gathered = e.out.Gathered || givesSeries(q.of)
	steps := e.Grid.Count
	milliseconds := millisecondsFor(len(encoded), steps)
	decoded, err := e.decode(encoded, milliseconds)
	if err != nil {
		return nil, err
	}
	groups := map[string][][]float64{}
	for i, r := range encoded {
		key := string(q.by.Append(nil, r.Labels))
		if err := e.grow(len(key)); err != nil {
			return nil, err
		}
		groups[key] = append(groups[key], decoded[i])
	}
	err = e.divide(steps, e.Coordinator.Workers(e.ctx, effort*milliseconds), effort*milliseconds, func(ctx context.Context, _, from, to int) error {
		var buffer []float64
		for _, members := range groups {
			for step := from; step < to; step++ {
				if err := ctx.Err(); err != nil {
					return err
				}
				members[0][step], buffer = kernel.QuantileAt(q.q, members, step, buffer)
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	rows := make([]kernel.Row, 0, len(groups))
	for key, members := range groups {
		rows = append(rows, kernel.Row{Labels: model.Labels(key), Values: members[0]})
	}
	return kernel.Sorted(e.ctx, rows)
}

// decode returns the values of some rows.
func (e *evaluation) decode(rows []kernel.EncodedRow, milliseconds int) ([][]float64, error) {
	if err := e.grow(len(rows) * rowBytes(e.Grid)); err != nil {
		return nil, err
	}
	values := make([][]float64, len(rows))
	return values, e.divide(len(rows), e.Coordinator.Workers(e.ctx, milliseconds), milliseconds, func(ctx context.Context, _, from, to int) error {
		for i := from; i < to; i++ {
			if err := ctx.Err(); err != nil {
				return err
			}
			values[i] = make([]float64, e.Grid.Count)
			rows[i].Decode(values[i])
		}
		return nil
	})
}
