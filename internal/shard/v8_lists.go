package shard

import (
	"context"
	"errors"
	"io/fs"
	"math/rand/v2"

	"github.com/harborlight/tidemark/internal/bucket"
	"github.com/harborlight/tidemark/internal/shard/block"
)

// Up to cluster version 8, the log alone committed a list of blocks that were in a bucket. A partition that still has
// such a list is read like any other. Its leader makes that the first head before it seals, merges or deletes anything.

func isOfV8(list *block.List) bool { return list.InBucket && !list.HasHead() }

// convertV8 takes one step towards that head.
func (c *compaction) convertV8() error {
	if c.base.MayReplace(c.served.List) {
		return c.checkHead()
	}
	// A leader of that version went back to an older list, and did not seal again. This replica has dropped its own files
	// of the periods between, so the head must begin with its list.
	if !c.served.InBucket {
		if err := c.upload(c.served); err != nil {
			return err
		}
	}
	c.next.ID, c.next.Predecessors, c.next.InBucket = rand.Uint64(), c.base.Lineage(), true
	return c.proposeAndAdopt(c.proposeNext)
}

// laterListV8 returns the names of the last milestone after a list, and of the list that was saved with that. They show that
// the log has gone back, even while a listing lags.
func (sh *Shard) laterListV8(ctx context.Context, list *block.List) ([]string, error) {
	milestone, later, err := block.FollowMilestones(list.ObjectName(), func(name string) (bool, error) {
		_, err := sh.blocks.ReadRecord(ctx, name)
		if errors.Is(err, fs.ErrNotExist) {
			return false, nil
		} else if errors.Is(err, bucket.ErrDamaged) {
			return true, nil
		}
		return err == nil, err
	})
	if milestone == "" {
		return nil, err
	}
	return []string{milestone, later}, err
}

// writeMilestonesV8 tells a disk from before the first head that its log has gone back, if an earlier release is started on it.
func (sh *Shard) writeMilestonesV8(ctx context.Context, list *block.List) error {
	for _, name := range list.Milestones() {
		if err := sh.blocks.WriteRecord(ctx, name, nil); err != nil {
			return err
		}
	}
	return nil
}
