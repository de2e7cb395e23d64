package shard

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"slices"

	"github.com/harborlight/tidemark/internal/bucket"
	"github.com/harborlight/tidemark/internal/shard/block"
)

// A log that has gone back must leave its list's ID before it publishes anything, or it would take the later blocks for garbage. While
// the listing lags, only the pointer and the milestones tell it so. One that cannot be read is therefore never taken for absent. A replica
// does without the pointer only if the milestones have answered, or under an ID that it has chosen since it was opened.

var errPointerUnreadable = errors.New("cannot read the partition's object " + block.LatestListPointer + ", or a milestone, which shows whether the bucket has a later list of blocks")

// maxPointerFailures is how many reads in a row must fail before a leader takes a new ID, which takes the compactor one to eight minutes.
// It only spares the partition a new ID for a failure that passes. No block's safety depends on it.
const maxPointerFailures = 20

// listBucket returns the names of the partition's objects in the bucket. A listing may lag, so it does not show that an object
// is absent. The blocks of the served and the logged list that it lacks are looked for by reading them, and so is the list that
// was saved last. A block that cannot be read is left out, but it fails if it cannot tell whether there is a later list.
func (sh *Shard) listBucket(ctx context.Context) ([]string, error) {
	objects, err := sh.blocks.Objects(ctx)
	if err != nil {
		return nil, err
	}
	logged, _ := sh.lists()
	reached, sure, milestoneErr := sh.followMilestones(ctx, logged, objects)
	objects = append(objects, slices.DeleteFunc(slices.Clone(reached), func(name string) bool { return slices.Contains(objects, name) })...)
	latest, err := sh.unlistedList(ctx, objects)
	objects = append(objects, latest...)
	if err = cmp.Or(milestoneErr, err); err != nil && !sure && !sh.ownsID(logged) {
		// A later list in the listing leads to a new ID too. Only the last is sure to have its blocks, so the pointer is tried first.
		if _, later := logged.LatestSuccessor(objects); !later || !sh.hasWaitedForPointer() {
			return nil, err
		}
	}
	objects = append(objects, sh.unlistedSuccessor(ctx, objects)...)
	if _, later := logged.LatestSuccessor(objects); sure && len(reached) == 0 && !later {
		sh.ownID.Store(logged.ID)
	}
	return append(objects, sh.unlistedBlocks(ctx, objects)...), ctx.Err()
}

// unlistedList returns the name of the list that was saved last, unless that is among the listed objects or the bucket says that it is missing.
func (sh *Shard) unlistedList(ctx context.Context, listed []string) ([]string, error) {
	pointer, err := sh.blocks.ReadRecord(ctx, block.LatestListPointer)
	// There is none until a list has been saved.
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		sh.pointerFailures.Add(1)
		return nil, fmt.Errorf("%w: %w", errPointerUnreadable, err)
	}
	sh.pointerFailures.Store(0)
	names := block.LatestLists([]string{string(pointer)})
	if len(names) == 0 || slices.Contains(listed, names[0]) {
		return nil, nil
	}
	if _, err := sh.blocks.ReadRecord(ctx, names[0]); errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return names, nil
}

// unlistedSuccessor returns the name of the list after the logged one, if that can be read and no later list is among the listed objects.
// A stale leader may have set the pointer back, but cannot have removed that list.
func (sh *Shard) unlistedSuccessor(ctx context.Context, listed []string) []string {
	logged, _ := sh.lists()
	if _, later := logged.LatestSuccessor(listed); later || sh.ownsID(logged) {
		return nil
	}
	name := (&block.List{ID: logged.ID, Version: logged.Version + 1}).ObjectName()
	if _, err := sh.blocks.ReadRecord(ctx, name); err != nil {
		return nil
	}
	return []string{name}
}

// mayReplacePointer reports whether a leader may write a pointer that it has failed to read. One that got no answer may be cut off,
// and have lost its place meanwhile, so it first tries again for as long as any other leader would.
func (sh *Shard) mayReplacePointer(list *block.List, failure error) bool {
	answered := errors.Is(failure, bucket.ErrRefused) || errors.Is(failure, fs.ErrPermission) || errors.Is(failure, bucket.ErrDamaged)
	return sh.ownsID(list) && (answered || sh.pointerFailures.Load() >= maxPointerFailures)
}

func (sh *Shard) hasWaitedForPointer() bool {
	return max(sh.pointerFailures.Load(), sh.milestoneFailures.Load()) >= maxPointerFailures
}

// ownsID reports whether no other log can have gone on with a list's ID, since this replica has chosen it, or has found no later
// milestone. A log goes back only while its replicas are closed.
func (sh *Shard) ownsID(list *block.List) bool {
	return list.Version == 0 || list.ID == sh.ownID.Load()
}

// hasLostPointer reports whether the pointer or a milestone keeps failing while the bucket can read other objects, and the listing shows no later list.
func (c *compaction) hasLostPointer(logged *block.List) bool {
	if !c.hasWaitedForPointer() || c.ownsID(logged) {
		return false
	}
	// A record is read back as it is written. Under this name it is garbage at once.
	if c.blocks.WriteRecord(c.ctx, logged.NewName(), nil) != nil {
		return false
	}
	_, err := c.listBucket(c.ctx)
	return errors.Is(err, errPointerUnreadable)
}

// leaveInDoubt proposes the logged list under a new ID, which is right whether or not the log has gone back.
// What this log has put under the old ID is still collected, and whatever came after it is not.
func (c *compaction) leaveInDoubt(logged *block.List) error {
	c.follow(logged)
	c.next.ID = rand.Uint64()
	c.next.Predecessors = logged.Lineage()
	left := &c.next.Predecessors[len(logged.Predecessors)]
	left.Doubted, left.Serial = true, logged.Serial
	if err := c.publish(nil); err != nil {
		return err
	}
	c.store.cfg.Logger.Warn("the object that names a partition's latest list of blocks cannot be read, so the list has a new ID "+
		"and the object will be replaced; check the bucket's health", "partition", c.partition, "object", block.LatestListPointer)
	return nil
}
