package replay

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/prometheus/prometheus/promql"

	"github.com/harborlight/tidemark/internal/model"
)

// A rule that records deltas adds up one interval of them in each window. But the stored points beside a gap may be those of a
// group whose windows had other times. The first window of the gap must then add up all since the last stored point, and the last
// must stop where the next stored point begins. Otherwise some deltas would be left out, or counted twice.

// A seam says how much earlier than its own interval the deltas of a window begin, and how much earlier they end.
type seam struct{ before, short int64 }

// joinSeams takes the values that a part lacks, and returns them with those beside a seam put right.
func (r *Replay) joinSeams(ctx context.Context, rec Member, part grid, given results, values []model.Series) ([]model.Series, error) {
	if rec.Rule.Expr.SumsOver() == 0 || !given.haveDeltas() {
		return values, nil
	}
	seams, err := r.findSeams(ctx, rec, part)
	if err != nil {
		return nil, err
	}
	values = slices.DeleteFunc(values, func(s model.Series) bool {
		return len(s.Points) > 0 && seams[r.placeOf(s.Labels.Prometheus(), s.Points[0].T)] != seam{}
	})
	windows := map[seam]grid{}
	for p, s := range seams {
		g, seen := windows[s]
		if !seen {
			g = grid{p.at, p.at, part.step}
		}
		windows[s] = grid{min(g.first, p.at), max(g.last, p.at), g.step}
	}
	for s, g := range windows {
		sums, err := r.evaluateOver(ctx, rec, grid{g.first - s.short, g.last - s.short, g.step}, g.step+s.before-s.short)
		if err != nil {
			return nil, err
		}
		for end, result := range sums {
			at := end + s.short
			batch, err := rec.Group.NewTrial(rec.Rule).Record(at, result)
			if err != nil {
				return nil, err
			}
			values = append(values, slices.DeleteFunc(batch, func(v model.Series) bool { return seams[r.placeOf(v.Labels.Prometheus(), at)] != s })...)
		}
	}
	slices.SortStableFunc(values, func(a, b model.Series) int { return cmp.Compare(timeOf(a), timeOf(b)) })
	return values, nil
}

func timeOf(s model.Series) int64 {
	if len(s.Points) == 0 {
		return s.Histograms[0].T
	}
	return s.Points[0].T
}

func isDelta(s promql.Sample) bool { return s.Metric.Has(model.TemporalityLabel) }

func (all results) haveDeltas() bool {
	for _, vector := range all {
		if slices.ContainsFunc(vector, isDelta) {
			return true
		}
	}
	return false
}

// findSeams returns the empty windows of a part that lie beside a stored delta which is not in step with them.
func (r *Replay) findSeams(ctx context.Context, rec Member, part grid) (map[place]seam, error) {
	end := part.last + part.step
	stored, err := r.stored(ctx, fmt.Sprintf("%s[%dms]", rec.Rule.Selector(), end-part.first+2*part.step), grid{first: end, last: end})
	// lags has, for each window with points, how long before its end the first and the last of those are.
	type lag struct{ first, last int64 }
	lags := map[place]lag{}
	for t, vector := range stored {
		behind := (end - t) % part.step
		for _, s := range slices.DeleteFunc(vector, func(s promql.Sample) bool { return !isDelta(s) }) {
			p := r.placeOf(s.Metric, t+behind)
			l, seen := lags[p]
			if !seen {
				l = lag{behind, behind}
			}
			lags[p] = lag{max(l.first, behind), min(l.last, behind)}
		}
	}
	seams := map[place]seam{}
	for p := range lags {
		for _, at := range []int64{p.at - part.step, p.at + part.step} {
			s := seam{before: lags[place{p.labels, at - part.step}].last, short: lags[place{p.labels, at + part.step}].first}
			if _, isFull := lags[place{p.labels, at}]; !isFull && s != (seam{}) && part.first <= at && at <= part.last {
				seams[place{p.labels, at}] = s
			}
		}
	}
	return seams, err
}
