package query

import (
	"context"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"

	"github.com/harborlight/tidemark/internal/query/raw"
	"github.com/harborlight/tidemark/internal/query/scan"
)

// A Selection is the points, in a range, of the series that one selector matches.
type Selection struct {
	Matchers   []*labels.Matcher
	MinT, MaxT int64 // inclusive
	// Adjoins says that the range is one part of a copy. Each scrape of a pair is then in just one of the parts.
	Adjoins bool
}

// A PointsConsumer takes the series of each Selection, sorted by their labels. They may have some points from before the
// range. It runs on one of the node's cores, so it must not wait for anything, and must call Err of its context now and
// then. It tells grow of the memory that it keeps. A read that starts again calls it again.
type PointsConsumer func(ctx context.Context, selected [][]storage.Series, grow func(bytes int64) error) error

// Points reads stored points as one query, within the same limits as any other.
func (e *Engine) Points(ctx context.Context, tenant string, selections []Selection, o Options, consume PointsConsumer) (Coverage, error) {
	// A series is decoded whole and then encoded again, in buffers that double as they grow.
	const bytesPerSeries, growthOfOneSeries = 128, 12
	const manySeries = 5000
	tasks := make([]scan.Task, len(selections))
	for i, s := range selections {
		tasks[i] = scan.Task{Kind: scan.Points, Matchers: s.Matchers, MinT: s.MinT, MaxT: s.MaxT, Adjoins: s.Adjoins}
	}
	coverage, _, err := e.run(ctx, tenant, o, func(ctx context.Context, r *read) error {
		results, err := r.fetch(ctx, tasks)
		if err != nil {
			return err
		}
		// Sorting the series cannot pause, so small queries must not have to wait for it if there are many.
		turns := 0
		if r.stats.Series > manySeries {
			turns = scan.UninterruptedTurns
		}
		return r.onCore(ctx, turns, func(ctx context.Context) error {
			selected := make([][]storage.Series, len(results))
			for i, batches := range results {
				size := raw.Measure(batches, nil)
				labelBytes := min(size.Bytes, size.Series*size.LongestLabels)
				err := r.lease.Grow(int64(bytesPerSeries*size.Series + labelBytes + growthOfOneSeries*size.LongestPart))
				if err != nil {
					return err
				}
				selected[i], err = raw.Join(batches)
				if err != nil {
					return failure{ErrUnavailable, err}
				}
				if err := ctx.Err(); err != nil {
					return err
				}
			}
			return consume(ctx, selected, r.lease.Grow)
		})
	})
	return coverage, err
}
