package plan

import (
	"cmp"
	"context"

	"github.com/zeebo/xxh3"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model/ctxsort"
	"github.com/harborlight/tidemark/internal/query/kernel"
	"github.com/harborlight/tidemark/internal/query/pipeline"
)

// manyRows are so many rows or groups that merging them takes longer than the nodes took to make them.
const manyRows = 10_000

// merge returns the rows of a chain's results, which have so many steps.
func (c *chain) merge(e *evaluation, results []pipeline.Result, steps int) (rows []kernel.Row, err error) {
	defer func() { e.out.Gathered = e.out.Gathered || len(rows) > manyRows }()
	a := c.pipeline.Aggregation
	if a.HasGroups() {
		return e.mergeGroups(a, results, steps)
	}
	rows, err = e.mergeShare(e.ctx, a, results, steps, 0, 1)
	// The nodes' rows come in any order. Those of another source keep theirs, which may be a ranking.
	if err == nil && c.givesSeries() {
		rows, err = kernel.Sorted(e.ctx, rows)
	}
	if err != nil {
		return nil, err
	}
	return e.distinct(rows)
}

// mergeGroups divides the groups between as many cores as are worth it.
func (e *evaluation) mergeGroups(a kernel.Aggregation, results []pipeline.Result, steps int) ([]kernel.Row, error) {
	bytes := 0
	for _, result := range results {
		for _, entries := range result.Entries {
			bytes += len(entries)
		}
	}
	milliseconds := millisecondsFor(bytes/rowBytes(kernel.Grid{Count: steps}), steps)
	shares := make([][]kernel.Row, e.Coordinator.Workers(e.ctx, milliseconds))
	err := e.divide(len(shares), len(shares), milliseconds, func(ctx context.Context, share, _, _ int) (err error) {
		shares[share], err = e.mergeShare(ctx, a, results, steps, share, len(shares))
		return err
	})
	if err != nil {
		return nil, err
	}
	return ctxsort.Merge(e.ctx, shares, func(a, b kernel.Row) int { return a.Labels.Compare(b.Labels) })
}

// mergeShare merges the entries that fall to one of some shares, by the hash of their labels. Only groups can be so divided.
func (e *evaluation) mergeShare(ctx context.Context, a kernel.Aggregation, results []pipeline.Result, steps, share, shares int) ([]kernel.Row, error) {
	merger := kernel.NewAggregator(a, steps)
	defer merger.Release()
	err := eachEntry(results, func(r *codec.Reader) error {
		if next := *r; shares > 1 && xxh3.Hash(next.Bytes())%uint64(shares) != uint64(share) {
			kernel.SkipGroup(r, steps)
			return r.Err()
		}
		before := merger.Size()
		return cmp.Or(merger.Merge(r), ctx.Err(), e.Coordinator.Grow(merger.Size()-before))
	})
	if err != nil {
		return nil, err
	}
	return merger.Rows(ctx)
}

// millisecondsFor is about how long a core takes to do one simple thing with each of so many rows.
func millisecondsFor(rows, steps int) int {
	const nanosecondsPerRow, nanosecondsPerStep = 1000, 12
	return rows * (nanosecondsPerRow + nanosecondsPerStep*steps) / 1e6
}
