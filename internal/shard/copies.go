package shard

import (
	"math"

	"github.com/harborlight/tidemark/internal/shard/index"
)

// IndexOf returns a view of the index that has a tenant's series in memory. It must be closed.
func (sh *Shard) IndexOf(tenant string) (v index.View, ok bool) {
	sh.reading(func() {
		if t := sh.tenants[tenant]; t != nil {
			v, ok = t.index.View(), true
		}
	})
	return v, ok
}

// OldestWrittenSince is the From of ChangesSince for a copy, which drops its expired points by itself.
func (sh *Shard) OldestWrittenSince(tenant string, since int64) int64 {
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	t := sh.tenants[tenant]
	if t == nil || since <= sh.restoredAt {
		return math.MinInt64
	}
	return t.late.oldestSince(since)
}
