package shard

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"slices"

	"github.com/harborlight/tidemark/internal/blockstore"
	"github.com/harborlight/tidemark/internal/bucket"
	"github.com/harborlight/tidemark/internal/shard/block"
)

// beginLine makes the logged list the head, where the bucket has none that this log may simply replace: at first, if
// the head is lost, or if the log has gone back. This is the one list that is logged before it is the head, so that
// only one leader's is. It gets a new ID, since objects that this log knows nothing of may have the old one.
func (c *commit) beginLine() error {
	if wentBackUnawares := c.kindOfWrite(c.head) == blockstore.Usurping; wentBackUnawares {
		if err := c.noteLoss(); err != nil {
			return err
		}
	}
	objects, err := c.blocks.Objects(c.ctx)
	if err != nil {
		return err
	}
	if isOfV8(c.base) {
		later, err := c.laterListV8(c.ctx, c.base)
		if err != nil {
			return err
		}
		objects = append(objects, later...)
	}
	// Without a head, only the listing can show that the log has gone back. So the log is asked after that too.
	standing, err := c.confirm()
	if err != nil {
		return err
	}
	wentBack := c.head != nil || c.base.HasSuccessor(objects) || c.base.LacksSetAside(objects)
	c.anyBucket = c.anyBucket || wentBack
	if err := c.checkBucketForLine(); err != nil {
		return err
	}
	next := c.base.BeginLine(objects)
	fromV8 := !wentBack && isOfV8(c.base)
	if fromV8 {
		next.ID, next.Predecessors = c.base.ID, c.base.Predecessors
	} else if wentBack {
		if err := c.setAside(next, objects); err != nil {
			return err
		}
	}
	// The leader of a later term may have gone on with the logged line meanwhile, and this would take the place of its next list.
	if err := c.propose(context.WithValue(c.ctx, termKey{}, standing.Term), next.Encode()); err != nil {
		return err
	}
	if c.base, _ = c.lists(); c.base.Line.Seed != next.Line.Seed {
		return errListChanged
	}
	if fromV8 {
		if err := c.writeMilestonesV8(c.ctx, next); err != nil {
			return err
		}
	}
	return c.writeHead(c.base)
}

// checkBucketForLine fails unless this is the cluster's bucket, and it works, and the head is still as it was loaded.
func (c *commit) checkBucketForLine() error {
	if len(c.base.Blocks) > 0 && !c.anyBucket {
		if found, err := c.findInBucket(c.ctx, c.base.Blocks); len(found) == 0 {
			return cmp.Or(err, errWrongBucket)
		}
	}
	if err := c.mayWrite(); err != nil {
		return err
	}
	if err := c.blocks.ConfirmSameBucket(c.ctx); err != nil {
		return err
	}
	// Damage on the way here is either different each time, or would have hit the probe too.
	again, err := c.loadHead(c.ctx)
	if err == nil && (again.tag != c.tag || again.hash != c.hash) {
		return errListChanged
	}
	return err
}

// setAside keeps what another log has sealed for a restore, and makes next independent of that log's deletions.
func (c *commit) setAside(next *block.List, objects []string) error {
	// Only the objects of a list's own ID and of its predecessors are ever garbage.
	next.Predecessors = nil
	names := slices.Concat(objects, next.Line.SetAside)
	if c.head != nil {
		name := c.head.Blocks.AsideName()
		if err := c.writeAside(name); err != nil {
			return err
		}
		names = slices.Concat(names, c.head.Blocks.Line.SetAside, []string{name})
	}
	next.Line.SetAside = block.LatestLists(names)
	others, err := c.readSavedLists(next.Line.SetAside)
	if err != nil {
		return err
	}
	// A list that another has absorbed may be back by a late write, without its blocks.
	next.Line.SetAside = slices.DeleteFunc(next.Line.SetAside, func(name string) bool {
		return slices.ContainsFunc(others, func(l *block.List) bool { return l.HasAbsorbed(name) })
	})
	if err := c.renameReplaced(next, others); err != nil {
		return err
	}
	if c.head == nil || len(next.Blocks) < len(c.base.Blocks) || c.kindOfWrite(c.head) == blockstore.Continuing {
		// No mark stands for this yet, or an operator may have accepted one that did not.
		if err := c.store.cfg.Leadership.NoteLoss(c.ctx, c.partition); err != nil {
			return err
		}
	}
	c.store.cfg.Logger.Warn("the bucket has points that this partition's log lacks, which are set aside; "+
		"bring them back with tidemark restore --from-bucket", "partition", c.partition, "lists", next.Line.SetAside)
	return nil
}

// writeAside copies the head. The write is conditional, so that one which comes late cannot undo a Release.
func (c *commit) writeAside(name string) error {
	_, tag, err := c.blocks.LoadRecord(c.ctx, name)
	if err != nil && !isGone(err) {
		return err
	}
	if _, err := c.confirm(); err != nil {
		return err
	}
	return c.blocks.SwapRecord(c.ctx, name, c.head.State, tag)
}

func isGone(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, bucket.ErrDamaged)
}

// readSavedLists leaves out those that are gone or damaged.
func (c *commit) readSavedLists(names []string) (lists []*block.List, _ error) {
	for _, name := range names {
		data, err := c.blocks.ReadRecord(c.ctx, name)
		if err != nil && !isGone(err) {
			return nil, err
		}
		if saved, err := DecodeSavedList(data); err == nil {
			lists = append(lists, saved.Blocks)
		}
	}
	return lists, nil
}

// renameReplaced deals with the blocks of next that other lists have replaced, and whose objects are therefore deleted
// or may be at any time. Each is uploaded under a new name if it has a good copy. Otherwise it is left out, since
// those lists have its points.
func (c *commit) renameReplaced(next *block.List, others []*block.List) error {
	all := c.acquire(c.base)
	defer all.release()
	namedFor := next
	if c.head != nil {
		// If the head's line goes on after all, it collects these.
		namedFor = &block.List{ID: c.head.Blocks.ID, Version: c.head.Blocks.Version + 1}
	}
	next.Blocks = nil
	for _, b := range all.blocks {
		if !slices.ContainsFunc(others, func(l *block.List) bool { return l.HasReplaced(b.Name) }) {
			next.Blocks = append(next.Blocks, b.Meta)
			continue
		}
		if good, err := b.bytes.HasGoodCopy(c.ctx, true); err != nil {
			return err
		} else if !good {
			continue
		}
		renamed := *b.Meta
		renamed.Name = namedFor.NewName()
		if err := b.bytes.UploadAs(c.ctx, renamed.Name); err != nil {
			return err
		}
		next.Blocks = append(next.Blocks, &renamed)
	}
	return nil
}

// findInBucket returns the names of those of some blocks that the bucket has. A listing could lag.
func (sh *Shard) findInBucket(ctx context.Context, blocks []*block.Meta) (found []string, _ error) {
	for _, m := range blocks {
		if slices.Contains(found, m.Name) {
			continue
		}
		if has, err := sh.blocks.HasObject(ctx, m.Ref); err != nil {
			return nil, err
		} else if has {
			found = append(found, m.Name)
		}
	}
	return found, nil
}
