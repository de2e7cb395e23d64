package shard

import (
	"errors"
	"slices"

	"github.com/harborlight/tidemark/internal/shard/block"
	"github.com/harborlight/tidemark/internal/shard/diskindex"
	"github.com/harborlight/tidemark/internal/shard/seriestable"
)

// purge rewrites one block without its deleted points or, if none has any, records that in the
// list. Every period that has ended must be sealed. It reports whether it proposed a list.
func (c *compaction) purge() (proposed bool, _ error) {
	pending := c.tombstones.after(c.next.Purged)
	if len(pending) == 0 {
		return false, nil
	}
	blocks := slices.Clone(c.next.Blocks)
	// One damaged block must not keep the others from being purged.
	var failures []error
	for i, m := range blocks {
		dirty, err := c.hasDeleted(m)
		if err == nil && !dirty {
			// This saves searching the block again at each later step.
			clean := *m
			clean.Purged = c.closed
			blocks[i] = &clean
			continue
		}
		var built *history
		if err == nil {
			built, err = c.rebuild([]*block.Meta{m})
		}
		if err == nil {
			defer built.release()
			c.next.Blocks = block.Replace(blocks, []*block.Meta{m}, built.Blocks)
			return true, c.publish(built)
		}
		failures = append(failures, err)
		if errors.Is(err, errBucketUnusable) || c.ctx.Err() != nil {
			break
		}
	}
	if len(failures) > 0 {
		return false, errors.Join(failures...)
	}
	c.next.Blocks = blocks
	c.next.Purged = pending[len(pending)-1].period
	return true, c.publish(nil)
}

// hasDeleted reports whether a block may have points that a tombstone covers. It reads only the block's index.
func (c *compaction) hasDeleted(m *block.Meta) (bool, error) {
	source := c.blockSource([]*block.Meta{m})
	var search diskindex.Search
	for _, stone := range c.tombstones.after(m.Purged) {
		if !m.Overlaps(stone.tenant, stone.MinT, stone.MaxT) {
			continue
		}
		for _, selector := range stone.matchers {
			q := diskindex.Query{Tenant: stone.tenant, During: seriestable.Between(stone.MinT, stone.MaxT), Matchers: slices.Clone(selector)}
			index, err := source.open(c.ctx, 0)
			if err == nil {
				err = search.Find(c.ctx, index, q, func(diskindex.Series) error { return errFound })
			}
			if errors.Is(err, errFound) {
				return true, nil
			}
			if err != nil {
				return false, c.explain(c.served, source.inputs[0], err)
			}
		}
	}
	return false, nil
}

var errFound = errors.New("found a series")

// purgedTombstones returns those that the served blocks no longer need. The snapshot drops them, with the files that they cover.
func (c *snapshot) purgedTombstones() tombstones {
	return c.tombstones[:len(c.tombstones)-len(c.tombstones.after(c.served.Purged))]
}

// namesPurged reports whether an index file may list series whose tombstone this snapshot drops.
func (c *snapshot) namesPurged(f *file) bool {
	return slices.ContainsFunc(c.purgedTombstones().after(f.period-1), func(t *tombstone) bool {
		return f.overlaps(t.tenant, t.MinT, t.MaxT)
	})
}
