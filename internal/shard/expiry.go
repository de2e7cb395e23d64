package shard

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/harborlight/tidemark/internal/shard/block"
)

// consentTimeout bounds one round of asking Config.MayExpire, however many tenants it is for.
const consentTimeout = 5 * time.Second

// withConsent takes the cutoff out of the retention of each tenant that has expired points, in blocks or in some chunk
// files, and may not lose them just now.
func (sh *Shard) withConsent(ctx context.Context, nameOf func(number int) string, retentions []block.Retention, chunks []file) {
	if sh.store.cfg.MayExpire == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, consentTimeout)
	defer cancel()
	_, served := sh.lists()
	for number := range retentions {
		r := &retentions[number]
		if r.Cutoff == math.MinInt64 {
			continue
		}
		inBlock := func(m *block.Meta) bool { return m.Overlaps(uint32(number), math.MinInt64, r.Cutoff-1) }
		inFile := func(f file) bool { return f.overlaps(uint32(number), math.MinInt64, r.Cutoff-1) }
		hasExpired := slices.ContainsFunc(served.Blocks, inBlock) || slices.ContainsFunc(chunks, inFile)
		if hasExpired && !sh.store.cfg.MayExpire(ctx, nameOf(number), r.Duration) {
			r.Cutoff = math.MinInt64
		}
	}
}

// askConsent is withConsent for the blocks that a compaction may drop whole.
func (c *compaction) askConsent() {
	c.withConsent(c.ctx, func(number int) string { return c.tenants[number].name }, c.retentions, nil)
}

// cutoffFor returns the time before which the points of some series may be left out of new blocks.
func (c *compaction) cutoffFor(t *tenant, list *seriesList) int64 {
	r, mayExpire := &c.retentions[t.number], c.store.cfg.MayExpire
	hasExpired := slices.ContainsFunc(list.series, func(s listedSeries) bool {
		first, last := s.Lifetime.Bounds()
		return first <= last && first < r.Cutoff
	})
	if hasExpired && mayExpire != nil && !mayExpire(c.ctx, t.name, r.Duration) {
		r.Cutoff = math.MinInt64
	}
	return r.Cutoff
}
