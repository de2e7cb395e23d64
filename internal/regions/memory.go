package regions

import (
	"context"
	"fmt"
	"time"

	"github.com/harborlight/tidemark/internal/budget"
	"github.com/harborlight/tidemark/internal/clock"
)

// Copying goes by pages and slices whose sizes follow the node's --memory. Each is taken from the node's budget while it is worked
// on: at the first cluster from that of queries, and at the standby from that of writes.

const (
	leastPageBytes = 64 << 10
	// bytesPerPageByte is what storing a page takes: its text, its series, and their batches.
	bytesPerPageByte = 6
	memoryPoll       = 50 * time.Millisecond
)

// roundBytes is how much of points one round of a share may have, and copyBytes one page of a copy.
func (cfg *Config) roundBytes() int { return int(max(cfg.Memory.Limit()/256, leastPageBytes)) }
func (cfg *Config) copyBytes() int {
	return int(min(max(cfg.Memory.Limit()/1024, leastPageBytes), pageBytes/4))
}

// takeMemory waits until a pool has so many bytes. It asks for no more than the pool can give, so that what cannot be cut smaller gets its turn.
func takeMemory(ctx context.Context, pool *budget.Pool, by budget.Holder, bytes int64) (taken int64, give func(), _ error) {
	for {
		if n := min(bytes, max(pool.MostNow()/2, leastPageBytes)); pool.Take(by, n) {
			return n, func() { pool.Give(by, n) }, nil
		} else if !clock.Sleep(ctx, memoryPoll) {
			return 0, nil, fmt.Errorf("the node has no memory for copying just now: %w", ctx.Err())
		}
	}
}
