package scan

import (
	"context"
	"errors"
	"time"

	"github.com/harborlight/tidemark/internal/shard"
	"github.com/harborlight/tidemark/internal/watermark"
)

// readHistory reads a series from watermark.History before its tenant's watermark.
//
// With short blocks, part of that may be only in a bucket that is down, though the query needs none of it. A series that
// has points up to the watermark is then judged by those that can be read, as one that has just begun would be.
func readHistory(ctx context.Context, set *shard.Set, i int, mark int64, into *shard.Samples) error {
	whole := set.ReadFrom(ctx, i, mark-watermark.History, into)
	if _, unreadable := errors.AsType[*shard.Unreadable](whole); !unreadable {
		return whole
	}
	for back := int64(watermark.History / 2); back >= time.Second.Milliseconds(); back /= 2 {
		if set.ReadFrom(ctx, i, mark-back, into) != nil {
			continue
		}
		if (len(into.T) > 0 && into.T[0] <= mark) || (len(into.Histograms) > 0 && into.Histograms[0].T <= mark) {
			return nil
		}
		break
	}
	return whole
}
