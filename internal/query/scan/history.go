package scan

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/harborlight/tidemark/internal/shard"
	"github.com/harborlight/tidemark/internal/watermark"
)

// readHistory reads a series from watermark.History before its tenant's watermark.
//
// After a long hold, or with short blocks, part of that may be only in a bucket that is down, though the query needs none
// of it. If no hole is awaited, all that matters is whether the series has fallen silent, and its later points show that.
func readHistory(ctx context.Context, set *shard.Set, i int, o *watermark.Outlook, into *shard.Samples) error {
	from := o.Tenant - watermark.History
	whole := set.ReadFrom(ctx, i, from, into)
	awaitsHoles := func(t watermark.Trouble) bool { return !t.NoHoles || t.FreshHoles }
	if _, unreadable := errors.AsType[*shard.Unreadable](whole); !unreadable || slices.ContainsFunc(o.Troubles, awaitsHoles) {
		return whole
	}
	for back := (o.Limit - from) / 2; back >= time.Second.Milliseconds(); back /= 2 {
		if set.ReadFrom(ctx, i, o.Limit-back, into) == nil && len(into.T)+len(into.Histograms) > 0 {
			return nil
		}
	}
	return whole
}
