package shard

import (
	"context"
	"slices"

	"golang.org/x/sync/semaphore"

	"github.com/harborlight/tidemark/internal/shard/seriestable"
)

// The leader names the series that a deletion empties, as far as it has them in memory or in its index files. But replicas
// evict at different times, so another may still hold a forgotten series that the leader has only in a block. Each replica
// therefore matches the forgotten series that the leader has not named. That may take long, so it is not done as the log
// is applied, but by the first search or snapshot that follows.

// unmatched are the series that were forgotten when a deletion was applied, and of which it would leave nothing.
type unmatched struct {
	stone  *tombstone
	series []placedKey
	// matching guards the rest. Once isMatched, series has only those that the deletion names.
	matching  *semaphore.Weighted
	isMatched bool
}

type placedKey struct {
	slot uint32
	key  seriestable.Key
}

// unmatchedSeries needs no lock.
func (sh *Shard) unmatchedSeries() []*unmatched {
	if all := sh.unmatched.Load(); all != nil {
		return *all
	}
	return nil
}

// noteUnmatched needs the lock.
func (sh *Shard) noteUnmatched(stone *tombstone, series []placedKey) {
	if len(series) > 0 {
		u := &unmatched{stone: stone, series: series, matching: semaphore.NewWeighted(1)}
		sh.unmatched.Store(new(append(slices.Clip(sh.unmatchedSeries()), u)))
	}
}

// emptyMatching empties those of the series that the deletion names, unless that has been done.
func (sh *Shard) emptyMatching(ctx context.Context, u *unmatched) error {
	if err := u.matching.Acquire(ctx, 1); err != nil {
		return err
	}
	defer u.matching.Release(1)
	if u.isMatched {
		return nil
	}
	named, err := sh.findSerials(ctx, &u.stone.Deletion, false)
	if err != nil {
		return err
	}
	u.isMatched, u.series = true, slices.DeleteFunc(u.series, func(s placedKey) bool {
		_, found := slices.BinarySearch(named, s.key.Serial())
		return !found
	})
	sh.changing(func() {
		for _, s := range u.series {
			if !sh.closed && sh.table.HasKey(s.slot, s.key) {
				sh.table.Edit(s.slot, emptyTrail)
			}
		}
		sh.unmatched.Store(new(slices.DeleteFunc(slices.Clone(sh.unmatchedSeries()), func(other *unmatched) bool { return other == u })))
	})
	return nil
}

// emptyTrail makes a series one that no search finds, and that the next snapshot evicts without a trace.
func emptyTrail(trail *seriestable.Trail) {
	trail.Forget()
	trail.Lifetime, trail.At = seriestable.EmptyLifetime(), 0
}

// finishDeletions must precede a search of memory.
func (f *finder) finishDeletions(ctx context.Context) error {
	for i := 0; i < len(f.shards) && !f.sel.forDeletion; i++ {
		for _, u := range f.shards[i].unmatchedSeries() {
			if u.stone.Tenant != f.sel.Tenant {
				continue
			}
			if err := f.shards[i].emptyMatching(ctx, u); err != nil {
				return err
			}
		}
	}
	return nil
}

// finishDeletions empties the captured series too. They would otherwise go to an index file that their tombstone does not cover.
func (c *snapshot) finishDeletions(ctx context.Context) error {
	emptied := map[placedKey]bool{}
	for _, u := range c.unmatched {
		c.writingFor = u.stone.Tenant
		if err := c.sh.emptyMatching(ctx, u); err != nil {
			return err
		}
		for _, s := range u.series {
			emptied[s] = true
		}
	}
	for i := 0; i < len(c.series) && len(emptied) > 0; i++ {
		if m := &c.series[i]; emptied[placedKey{m.slot, m.Key}] {
			emptyTrail(&m.Trail)
		}
	}
	return nil
}
