package scan

import (
	"context"
	"math"

	"github.com/harborlight/tidemark/internal/budget"
	"github.com/harborlight/tidemark/internal/query/raw"
	"github.com/harborlight/tidemark/internal/shard"
	"github.com/harborlight/tidemark/internal/shard/pair"
	"github.com/harborlight/tidemark/internal/tenant"
)

// A Seam is the part of a task's range that lies near a resharding. Each partition has only one side of it, and would
// take the resharding for the end of both halves of a pair. So the coordinator fetches the halves, and merges them itself.
type Seam struct {
	MinT, MaxT int64
	// Halves is the task that fetches them.
	Halves Task
	// from and to are the range of the whole task.
	from, to int64
}

// Seam returns that of a task which reads points, if it has one.
func (t *Task) Seam(l tenant.Layout) (s Seam, ok bool) {
	s = Seam{MinT: math.MaxInt64, MaxT: math.MinInt64, from: t.MinT, to: t.MaxT}
	for _, span := range l.Spans[1:] {
		from, to := max(t.MinT, span.From-pair.Reach), min(t.MaxT, span.From-1+pair.History)
		if from <= to {
			s.MinT, s.MaxT = min(s.MinT, from), max(s.MaxT, to)
		}
	}
	s.Halves = Task{Kind: Halves, Matchers: t.Matchers}
	s.Halves.MinT, s.Halves.MaxT = pair.Widen(s.MinT, s.MaxT, pair.History)
	return s, s.MinT <= s.MaxT && (t.Kind == Points || t.Kind == Pipeline)
}

// appendHalves takes every series, since one without a replica label may be part of a pair in another partition.
func appendHalves(ctx context.Context, dst []byte, c *cursor) ([]byte, error) {
	halves, from, to := c.set.Halves(c.index)
	for half := from; half < to; half++ {
		if err := halves.Read(ctx, half, &c.samples); err != nil {
			return dst, err
		}
		c.read += len(c.samples.T) + len(c.samples.Histograms)
		dst = raw.AppendHalf(dst, c.labels(), halves.ID(half).Rank(), &c.samples)
	}
	return dst, nil
}

// MergeSeam returns a batch with the points that pairs have in a seam, given the results of its task.
func (s *Server) MergeSeam(ctx context.Context, q Request, lease *budget.Lease, seam Seam, halves [][]byte) (merged []byte, err error) {
	ctx, x := s.begin(ctx, &q, nil, lease)
	defer x.end()
	err = x.turn(ctx, func(ctx context.Context) (err error) {
		merged, err = raw.MergeHalves(ctx, halves, s.cfg.Clock.Now().UnixMilli(), x.Grow, func(m *shard.PairMerger, into *shard.Samples) {
			m.Merge(seam.MinT, seam.MaxT, into)
			x.withholdJunctions(into)
			into.Halves = m.HalvesAround(into.Junctions, seam.from, seam.to)
		})
		return err
	})
	return merged, err
}

// MendSeam puts what MergeSeam has returned in the place of what the nodes made of those pairs.
func (s *Server) MendSeam(ctx context.Context, q Request, lease *budget.Lease, seam Seam, points, merged [][]byte) (mended [][]byte, err error) {
	ctx, x := s.begin(ctx, &q, nil, lease)
	defer x.end()
	err = x.turn(ctx, func(ctx context.Context) (err error) {
		mended, err = raw.Replace(ctx, points, merged, seam.MinT, seam.MaxT, x.Grow)
		return err
	})
	return mended, err
}
