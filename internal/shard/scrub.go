package shard

import (
	"context"
	"slices"
	"time"

	"github.com/harborlight/tidemark/internal/shard/block"
	"github.com/harborlight/tidemark/internal/shard/table"
)

// A scrubber verifies files in turn, a few pages at a time, so that damage is found while
// the other replicas can still repair it.
type scrubber struct {
	position int
	name     string
	key      []byte
}

// snapshotScrubBytes is how much of the replica's own files each snapshot verifies.
const snapshotScrubBytes = 256 << 10

// step reads about budget bytes of n tables, and returns the position of any that fails.
func (s *scrubber) step(n int, open func(i int) (*table.Table, error), budget int64) (failed int, err error) {
	for range n {
		s.position %= n
		i := s.position
		t, err := open(i)
		if err != nil {
			s.position++
			return i, err
		}
		if t.Name() != s.name {
			s.name = t.Name()
			s.key = nil
		}
		next, read, err := t.Verify(s.key, budget)
		s.key = next
		if next == nil {
			s.position++
		}
		budget -= read
		if budget <= 0 || err != nil {
			return i, err
		}
	}
	return 0, nil
}

func (c *snapshot) scrubFiles() {
	list := slices.Concat(c.next[:]...)
	_, err := c.sh.fileScrubber.step(len(list), func(i int) (*table.Table, error) { return list[i].Table, nil }, snapshotScrubBytes)
	_ = c.sh.reportDamage(err)
}

// scrubCycle is how long it takes to verify all the blocks on a replica's disk, however many there are.
const scrubCycle = 7 * 24 * time.Hour

// ScrubBlocks verifies as much of the local blocks as is due in the given time.
func (sh *Shard) ScrubBlocks(ctx context.Context, elapsed time.Duration) error {
	_, end := sh.beginCompaction(ctx)
	defer end()
	_, served := sh.lists()
	var local []*sealedBlock
	var size int64
	for _, b := range served.blocks {
		if b.bytes.IsLocal() {
			local = append(local, b)
			size += b.Size
		}
	}
	budget := 1 + int64(float64(size)*elapsed.Seconds()/scrubCycle.Seconds())
	failed, err := sh.blockScrubber.step(len(local), func(i int) (*table.Table, error) { return local[i].open() }, budget)
	if err != nil {
		return sh.reportDamage(sh.explain(served, local[failed], err))
	}
	return nil
}

// bucketScrubCycle is how long it takes to verify all of a partition's blocks in the bucket.
const bucketScrubCycle = 30 * 24 * time.Hour

// ScrubBucket verifies the blocks in the bucket whose turn comes after one time on the partition's clock, and no later than
// another. A block's turn follows from its hash, so a new leader carries on where the last left off with nothing handed over.
func (sh *Shard) ScrubBucket(ctx context.Context, from, to int64) error {
	ctx, end := sh.beginCompaction(ctx)
	defer end()
	_, served := sh.lists()
	cycle := bucketScrubCycle.Milliseconds()
	for _, b := range served.blocks {
		turn := int64(b.Hash.Lo % uint64(cycle))
		if !served.InBucket || (to+turn)/cycle <= (from+turn)/cycle {
			continue
		}
		lost, err := b.bytes.IsLost(ctx)
		if err != nil {
			return err
		}
		if !lost || sh.isBehind(served) {
			continue
		}
		objects, err := sh.presentBlocks(ctx)
		if err != nil {
			return err
		}
		sh.store.metrics.damage.Inc()
		if !sh.mend(ctx, served, b, objects) {
			sh.store.cfg.Logger.Error("a block in the bucket is missing or damaged; put it back from an earlier version of the object, or from a backup",
				"partition", sh.partition, "block", b.Name, "from", time.UnixMilli(b.MinT).UTC(), "to", time.UnixMilli(b.MaxT).UTC())
		}
	}
	return nil
}

// isBehind reports whether the log has a later list, so that one of the served blocks may rightly have been deleted.
func (sh *Shard) isBehind(served *history) bool {
	logged, _ := sh.lists()
	return logged.Version != served.Version
}

// mend puts back a block that the bucket has lost, and reports whether it could. A bucket whose objects include none of
// the served blocks may be the wrong one. That is left as it is, or a leader would take it for the right one.
func (sh *Shard) mend(ctx context.Context, served *history, b *sealedBlock, objects []string) bool {
	listed := func(m *block.Meta) bool { return slices.Contains(objects, m.Name) }
	if sh.isBehind(served) || !slices.ContainsFunc(served.Blocks, listed) || b.bytes.Mend(ctx) != nil {
		return false
	}
	sh.store.cfg.Logger.Warn("the bucket had lost a block, which has been put back from a replica's copy; "+
		"check that the bucket has no rule that expires objects", "partition", sh.partition, "block", b.Name)
	return true
}
