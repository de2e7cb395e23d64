package scan

import (
	"cmp"
	"context"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/harborlight/tidemark/internal/budget"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query/raw"
	"github.com/harborlight/tidemark/internal/shard"
	"github.com/harborlight/tidemark/internal/shard/chunk"
	"github.com/harborlight/tidemark/internal/shard/pair"
	"github.com/harborlight/tidemark/internal/tenant"
)

// appendPair adds to a batch what a task wants of a pair.
func (x *execution) appendPair(ctx context.Context, dst []byte, t *Task, l model.Labels, s raw.Series) ([]byte, error) {
	if t.Kind == Windows {
		for rank, half := range s.Pair.Halves {
			s.Fill(func(points *chunk.Points) { points.Add(half, 0, half.Len()) })
			dst = raw.AppendHalf(dst, l, s.Pair.Sender(rank), s.Pair.Late(rank), s.Samples)
		}
		for sender, scrapes := range s.Pair.Lead {
			dst = raw.AppendLead(dst, l, sender, scrapes)
		}
		return dst, nil
	}
	var err error
	s.Fill(func(points *chunk.Points) {
		switch {
		case t.Kind == Instants:
			s.Pair.Instants(t.MinT, t.MaxT, points)
		case t.Adjoins:
			err = s.Pair.Timeline(ctx, t.MinT, t.MaxT, points)
		default:
			err = s.Pair.Raw(ctx, t.MinT, t.MaxT, points)
		}
	})
	if err != nil || len(s.T)+len(s.Histograms) == 0 {
		return dst, err
	}
	return raw.Append(dst, l, s.Samples), nil
}

// takesInstants reports whether the task is that of an instant selector.
func (t *Task) takesInstants() bool {
	return t.Kind == Instants || (t.Kind == Pipeline && t.Pipeline.Window.LooksBack())
}

// steps returns the task's windows, as far as a node knows them.
func (t *Task) steps() pair.Steps {
	switch {
	case t.Kind == Pipeline:
		grid, _ := t.Pipeline.InputGrid()
		return t.Pipeline.Window.Steps(grid)
	case t.Adjoins || t.Kind == Windows:
		return pair.Steps{}
	case t.Kind == Points:
		return pair.OneStep(t.MinT, t.MaxT)
	}
	return pair.AnySteps(t.MinT, t.MaxT)
}

// takesLead reports whether a task's windows of the cursor's series may follow the series' target.
func (x *execution) takesLead(t *Task, c *cursor) bool {
	takesWindows := (t.Kind == Pipeline && !t.takesInstants()) || (t.Kind == Windows && x.FollowsTargets)
	return takesWindows && (c.set.IsPair(c.index) || c.set.MayHaveAPartner(c.index))
}

// History is how far before its range a task needs the halves of pairs.
func (t *Task) History() int64 {
	excludesReports := slices.ContainsFunc(t.Matchers, func(m *labels.Matcher) bool {
		return m.Name == model.MetricName && m.Type == labels.MatchEqual && pair.ReportOf(model.FromStrings(m.Name, m.Value)) == pair.NoReport
	})
	if t.takesInstants() && excludesReports {
		return pair.History
	}
	return pair.LongHistory
}

// ReadsPoints reports whether the task's result is a batch of package raw for which a node chooses between halves.
func (t *Task) ReadsPoints() bool { return t.Kind == Points || t.Kind == Instants || t.Kind == Windows }

// AsHalves returns the task whose results ChooseHalves needs for one that ReadsPoints.
func (t *Task) AsHalves() Task {
	halves := Task{Kind: Halves, Matchers: t.Matchers, Tags: t.Tags, MinT: pair.Before(t.MinT, t.History()), MaxT: t.MaxT}
	if t.Adjoins {
		halves.MaxT = pair.After(t.MaxT, pair.LongHistory)
	}
	return halves
}

// halvesLister takes every series, since one without a replica label may be part of a pair in another partition.
func halvesLister(t *Task) func(context.Context, []byte, *cursor) ([]byte, error) {
	return func(ctx context.Context, dst []byte, c *cursor) ([]byte, error) {
		halves, from, to := c.set.Halves(c.index)
		for half := from; half < to; half++ {
			if err := halves.ReadFrom(ctx, half, t.MinT, &c.samples); err != nil {
				return dst, err
			}
			c.read += len(c.samples.T) + len(c.samples.Histograms)
			c.keepVersion()
			dst = raw.AppendHalf(dst, c.markedLabels(), halves.ID(half).Rank(), halves.Late(half), &c.samples)
		}
		return dst, nil
	}
}

// ChooseHalves makes the result of a task that ReadsPoints out of the results of its AsHalves. No node can do that near
// a resharding, since each partition has only one side of it, and would take it for the end of both halves.
// It also returns what is Work.Unwitnessed in a reply.
func (s *Server) ChooseHalves(
	ctx context.Context, of *tenant.Tenant, q Request, lease *budget.Lease, t *Task, halves [][]byte,
) (batch []byte, _ Unwitnessed, _ error) {
	q.tenant = of
	ctx, x := s.begin(ctx, &q, nil, lease)
	defer x.end()
	tell, err := x.witnessesOfFetched(ctx, t, halves)
	if err != nil {
		return nil, Unwitnessed{}, err
	}
	err = x.eachFetched(ctx, x.lease, halves, tell != nil, func(ctx context.Context, l model.Labels, s raw.Series) (err error) {
		before := len(batch)
		if s.Pair != nil && tell != nil {
			if _, err := tell(ctx, l, s.Pair); err != nil {
				return err
			}
		}
		if s.Pair != nil {
			batch, err = x.appendPair(ctx, batch, t, l, s)
		} else {
			batch = appendWithoutHistory(batch, l, s.Samples, t.MinT, t.MaxT)
		}
		return cmp.Or(err, x.Grow(int64(len(batch)-before)))
	})
	return batch, x.unwitnessed, err
}

// appendWithoutHistory adds a single sender's series to a batch, as readPoints would for a range from minT to maxT.
func appendWithoutHistory(batch []byte, l model.Labels, s *shard.Samples, minT, maxT int64) []byte {
	first, _ := slices.BinarySearch(s.T, minT)
	end := max(first, (&chunk.Points{T: s.T}).Until(maxT))
	isOutside := func(h model.Histogram) bool { return h.T < pair.Before(minT, leadIn) || h.T > maxT }
	kept := shard.Samples{T: s.T[first:end], V: s.V[first:end], Histograms: slices.DeleteFunc(s.Histograms, isOutside)}
	if len(kept.T)+len(kept.Histograms) == 0 {
		return batch
	}
	return raw.Append(batch, l, &kept)
}
