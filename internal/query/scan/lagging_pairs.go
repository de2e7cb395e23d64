package scan

import (
	"context"
	"slices"

	"github.com/harborlight/tidemark/internal/shard"
	"github.com/harborlight/tidemark/internal/shard/pair"
	"github.com/harborlight/tidemark/internal/watermark"
)

// The report of a failed scrape, such as an up of 0, may yet give way to another half's success. So it cannot make up for
// a half that is late, whether or not any of that half's points of the series have come.

// failedScrapes returns a test of whether a half's point of series i reports a failed scrape. It is nil if none can.
// The test may look at the buffer, which must then have the points of the half of that rank.
func failedScrapes(ctx context.Context, set *shard.Set, i int, buffer *shard.Samples) (func(rank int, t int64) bool, error) {
	if !set.HasPairs() || !(set.IsPair(i) || set.ID(i).IsHalf()) {
		return nil, nil
	}
	switch pair.ReportOf(set.Labels(i, nil)) {
	case pair.NoReport:
		return nil, nil
	case pair.UpReport:
		return func(_ int, t int64) bool {
			at, ok := slices.BinarySearch(buffer.T, t)
			return ok && buffer.V[at] == 0
		}, nil
	}
	p, err := set.ReadPair(ctx, i, &shard.Samples{Room: buffer.Room})
	return p.FailedAt, err
}

// unbrokenUntil returns the time up to which a half has measured without a gap, since the tenant's watermark.
func unbrokenUntil(o watermark.Outlook, e watermark.Evidence, failed func(i int) bool) int64 {
	// With this outlook no gap is given up, so the watermark stops at the first.
	o.Unseen = o.Tenant
	// A stale marker is no measurement. Nothing is taken on trust from how the half was written, either: one that was
	// imported, or has left memory, would pass for the output of a rule.
	measured := watermark.Evidence{At: e.At, Lag: e.Lag, Delta: e.Delta, IsStale: func(int) bool { return false }}
	for i, t := range e.Times {
		if !e.IsStale(i) && !failed(i) {
			measured.Times = append(measured.Times, t)
		}
	}
	mark, _ := o.Series(measured)
	return mark
}

// unseenHalf returns the time up to which no half that has yet to send the series could overrule one half's failed scrapes.
// Such a half is taken to exist only if the target appeared too shortly before a trouble for its first point to get through.
func unseenHalf(o *watermark.Outlook, e watermark.Evidence, failed func(i int) bool) int64 {
	// The halves discover a target at different moments, and each first scrapes it within an interval of that.
	const scrapesToAppear = 2
	mark, first := o.Limit, 0
	for i, t := range e.Times {
		if e.IsStale(i) {
			first = i + 1
		}
		// A failure is shown until the half's next point.
		if isPast := i+1 < len(e.Times) && e.Times[i+1] <= o.Tenant; isPast || !failed(i) {
			continue
		}
		isNewAt := func(from int64) bool {
			return first+scrapesToAppear >= len(e.Times) || e.Times[first+scrapesToAppear] >= from
		}
		if isNewAt(o.Tenant) {
			mark = min(mark, max(t-1, o.Unseen))
		}
		for _, trouble := range o.Troubles {
			goesOn := trouble.To >= o.Limit && !trouble.NoHoles && !trouble.Retried
			if (trouble.Strangers || goesOn) && isNewAt(trouble.From) {
				mark = min(mark, max(t-1, trouble.From-1))
			}
		}
	}
	return mark
}
