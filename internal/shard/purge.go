package shard

import (
	"cmp"
	"errors"
	"math"
	"slices"

	"github.com/harborlight/tidemark/internal/shard/block"
	"github.com/harborlight/tidemark/internal/shard/diskindex"
	"github.com/harborlight/tidemark/internal/shard/seriestable"
)

// purge rewrites the blocks of one window that have deleted points or, if none has any, records that in the
// list. Every period that has ended must be sealed. It reports whether it proposed a list.
//
// Those blocks are merged as they are rewritten, which costs nothing more, and leaves fewer for the next deletion.
// The blocks that have waited longest go first, so that each deletion is finished however many come after it.
func (c *compaction) purge() (proposed bool, _ error) {
	if len(c.tombstones) == 0 {
		return false, nil
	}
	runs := c.policy.Runs(c.next.Blocks, c.now)
	slices.SortStableFunc(runs, func(a, b block.Run) int { return cmp.Compare(purgedThrough(a.Blocks), purgedThrough(b.Blocks)) })
	c.next.Blocks = slices.Clone(c.next.Blocks)
	// One damaged block must not keep the others from being purged.
	var failures []error
	for _, run := range runs {
		dirty, err := c.findDirty(run.Blocks)
		failures = append(failures, err)
		for _, inputs := range c.purgePlans(dirty) {
			built, err := c.rebuild(inputs)
			if err == nil {
				defer built.release()
				return true, c.replace(inputs, built)
			}
			failures = append(failures, err)
			if errors.Is(err, errBucketUnusable) || c.ctx.Err() != nil {
				return false, errors.Join(failures...)
			}
		}
	}
	// What has been found clean is recorded even so, or each tenant's later deletions would seem to wait for another's lost block.
	marked := !slices.EqualFunc(c.next.Blocks, c.served.Blocks, func(a, b *block.Meta) bool { return a.Purged == b.Purged })
	if err := errors.Join(failures...); err != nil && !marked {
		return false, err
	}
	return true, c.replace(nil, nil)
}

// findDirty returns those of some blocks that may have deleted points. It marks the others as purged in c.next,
// which saves searching them again at each later step.
func (c *compaction) findDirty(blocks []*block.Meta) (dirty []*block.Meta, failures error) {
	for _, m := range blocks {
		switch found, err := c.hasDeleted(m); {
		case err != nil:
			failures = errors.Join(failures, err)
		case found:
			dirty = append(dirty, m)
		default:
			clean := *m
			clean.Purged = c.closed
			c.next.Blocks[slices.Index(c.next.Blocks, m)] = &clean
		}
	}
	return dirty, failures
}

// purgePlans returns the ways to rewrite some blocks, the best first: all as one, or else any that can be read.
func (c *compaction) purgePlans(dirty []*block.Meta) (plans [][]*block.Meta) {
	if len(dirty) > 1 {
		plans = append(plans, block.WithConflicts(c.next.Blocks, dirty))
	}
	return slices.AppendSeq(plans, slices.Chunk(dirty, 1))
}

// purgedThrough returns the last period whose deleted points are gone from all of some blocks.
func purgedThrough(blocks []*block.Meta) uint64 {
	through := uint64(math.MaxUint64)
	for _, m := range blocks {
		through = min(through, m.Purged)
	}
	return through
}

// replace publishes c.next with what has been built in place of its inputs, if there are any, and with the
// deletions that this finishes. Every period that has ended must be sealed.
func (c *compaction) replace(inputs []*block.Meta, built *history) error {
	if built != nil {
		c.next.Blocks = block.Replace(c.next.Blocks, inputs, built.Blocks)
	}
	through := purgedThrough(c.next.Blocks)
	for _, stone := range c.tombstones {
		if stone.period <= through {
			c.next.Purged = stone.period
		}
	}
	return c.publish(built)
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
