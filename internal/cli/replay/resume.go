package replay

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query"
)

// lookback is how long a point stays current.
const lookback = 5 * time.Minute

// leftOpen returns the stored series that a rule's first window must end unless it gives them. They are the rule's own, and those of
// an earlier text of it: series that had a point in the window before, and that nobody has gone on with.
func (r *Replay) leftOpen(ctx context.Context, rec Member, first int64) ([]model.Labels, error) {
	series, err := rec.Rule.LeftOpen(ctx, unwarned{r}, first)
	if err != nil {
		return nil, err
	}
	// hasPoints finds the series that have one from the first window on, up to a time.
	hasPoints := func(until int64) (func(model.Labels) bool, error) {
		counts, err := r.stored(ctx, fmt.Sprintf("count_over_time(%s[%dms])", rec.Rule.Selector(), until-first+1), grid{first: until, last: until})
		found := map[place]bool{}
		for _, s := range counts[until] {
			found[r.placeOf(s.Metric, 0)] = true
		}
		return func(ls model.Labels) bool { return found[r.placeOf(ls.Prometheus(), 0)] }, err
	}
	if !r.Namesakes[rec.Rule.Name] {
		open, err := rec.Rule.OpenBefore(ctx, unwarned{r}, first)
		if err != nil {
			return nil, err
		}
		goesOn, err := hasPoints(min(first+lookback.Milliseconds(), r.Watermark))
		if err != nil {
			return nil, err
		}
		series = append(series, slices.DeleteFunc(open[first-rec.Group.Interval.Milliseconds()], goesOn)...)
	}
	if len(series) == 0 {
		return nil, nil
	}
	isTaken, err := hasPoints(first)
	return slices.DeleteFunc(series, isTaken), err
}

// endsOf returns the stale markers of the open series that a rule's result lacks.
func endsOf(rec Member, open []model.Labels, at int64, result promql.Vector) []model.Series {
	trial := rec.Group.NewTrial(rec.Rule)
	trial.Resume(open)
	batch, _ := trial.Record(at, result) // The rule's own trial fails alike.
	return slices.DeleteFunc(batch, func(s model.Series) bool { return len(s.Points) == 0 || !value.IsStaleNaN(s.Points[0].V) })
}

// unwarned answers queries whose results are not recorded, so that their warnings are no news.
type unwarned struct{ *Replay }

func (r unwarned) Query(ctx context.Context, expr *query.Prepared, at int64) (parser.Value, error) {
	all, err := r.stored(ctx, expr.String(), grid{first: at, last: at})
	if errors.Is(err, errNotCarriedOut) {
		return promql.Vector{}, nil // If the rule fails in its own windows too, those say so.
	}
	return all[at], err
}
