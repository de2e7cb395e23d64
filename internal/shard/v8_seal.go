package shard

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"github.com/harborlight/tidemark/internal/blockstore"
	"github.com/harborlight/tidemark/internal/bucket"
	"github.com/harborlight/tidemark/internal/shard/block"
)

// Until a partition has a head, its log alone commits each list, and the leader saves that in the bucket afterwards.
// The files named v8_*.go tell from those objects whether the log has gone back. They serve each partition of a
// cluster from version 8, until that has begun its first line.

var errOvertaken = fmt.Errorf("%w: it has objects of a later list", errBucketUnusable)

// v8State is what a Shard keeps for that.
type v8State struct {
	// lacksBlocks says that Garbage has missed served blocks in the bucket, so that Compact should look for a later list there.
	lacksBlocks bool
	// ownID is the last new ID that this replica has proposed for the list, or the last after which it has found no milestone.
	ownID atomic.Uint64
	// pointerFailures counts the reads of block.LatestListPointer that have failed since one succeeded.
	pointerFailures atomic.Int64
	// milestoneFailures does the same for the searches for a later milestone.
	milestoneFailures atomic.Int64
	// milestones are those of the last list that this replica has saved with any.
	milestones atomic.Pointer[[]string]
}

// compactV8 is the rest of compactOnce. The error is that of adopting the logged list.
func (c *compaction) compactV8(logged *block.List, err error) (progress bool, _ error) {
	behind := logged.Version != c.served.Version
	switch {
	case c.hasLostPointer(logged):
		err = c.leaveInDoubt(logged)
	case behind && err == nil && logged.MayReplace(c.served.List):
		return true, nil // Another version has just been applied.
	case behind && err == nil && c.served.InBucket:
		// An earlier leader went back to a list that is older than the served one, and did not seal again.
		err = c.fork(logged.Lineage())
	case behind && logged.InBucket && err != nil && !c.lacksBlockOf(logged, err):
		return false, err
	case behind && logged.InBucket:
		err = c.sealAgain(logged)
	case behind:
		// Nobody can send a block of the logged list, as when its builder has died. The served list is complete too.
		err = c.publish(nil)
	default:
		progress, err = c.step()
		if errors.Is(err, errOvertaken) {
			progress = true
			err = c.fork(nil)
		}
		if !progress {
			return false, c.reportDamage(err)
		}
	}
	return err == nil, c.reportDamage(err)
}

// stepV8 does what only a list without a head can need. It reports whether that was the whole step. Otherwise its
// failure holds up nothing, so a partition whose bucket is unfit for a head goes on as it is.
func (c *compaction) stepV8() (bool, error) {
	if c.base.HasHead() || !c.base.InBucket {
		return false, nil
	}
	if c.lacksBlocks {
		c.lacksBlocks = false
		if err := c.checkBucket(); errors.Is(err, errOvertaken) {
			return true, err
		}
	}
	// It works on a copy, so that a failure holds up nothing else.
	salvager := *c
	salvager.next = new(*c.next)
	published, salvageErr := salvager.salvageAfterDoubt()
	if published || salvageErr != nil {
		return published, salvageErr
	}
	// No replica must be ahead of the first head, since that never goes back to its list.
	if c.next.Sealed < c.closed || len(c.tombstones) > 0 || c.awaitsSalvage() {
		return false, nil
	}
	err := c.checkBucketV8()
	if err == nil {
		err = c.checkHead()
	}
	return errors.Is(err, errOvertaken) || c.HasHead(), err
}

// lacksBlockOf reports whether the logged list could not be adopted because the bucket lacks one of its blocks. Some buckets refuse
// to read what is missing, and then the listing must lack the block too. It may still be there, if the listing lags. So the
// logged list must have replaced none of the served blocks, which a stale leader may delete at any moment.
func (c *compaction) lacksBlockOf(logged *block.List, failure error) bool {
	if !bucket.MayHideAbsence(failure) {
		return errors.Is(failure, blockstore.ErrNotInBucket)
	}
	if slices.ContainsFunc(c.served.Blocks, func(m *block.Meta) bool { return !logged.Names(m.Name) }) {
		return false
	}
	if _, missing := c.blocks.ReadRecord(c.ctx, logged.NewName()); !bucket.MayHideAbsence(missing) {
		return false
	}
	objects, err := c.listBucket(c.ctx)
	return err == nil && slices.ContainsFunc(logged.Blocks, func(m *block.Meta) bool { return !c.served.Names(m.Name) && !slices.Contains(objects, m.Name) })
}

// fork proposes the served list under a new ID. A leader that is merely stale is refused by the log. Otherwise
// the partition has gone on from an old copy, and the bucket has later blocks, which may be all that is left
// of their points. Under the old ID they would look like garbage, and so they would if that were among the predecessors.
func (c *compaction) fork(predecessors []block.Predecessor) error {
	if published, err := c.salvage(predecessors); published || err != nil {
		return err
	}
	next := *c.served.List
	next.Version = c.next.Version
	next.ID = rand.Uint64()
	next.Predecessors = predecessors
	c.next = &next
	return c.publish(nil)
}

// sealAgain goes back to the served list, when the logged one names a block that this node's bucket lacks. An
// earlier leader may have had another bucket. This replica has kept its own files of those periods for that reason.
// The list gets a new ID, as in fork, since it may be this node that has the wrong bucket.
func (c *compaction) sealAgain(logged *block.List) error {
	c.next.ID = rand.Uint64()
	c.next.Predecessors = logged.Lineage()
	c.next.InBucket = true
	if !c.served.InBucket {
		return c.publish(c.served)
	}
	// Every block of the served list may have been replaced.
	if err := c.checkBucketV8(); err != nil && !errors.Is(err, errWrongBucket) {
		return err
	}
	// A list that is later than the logged one shows that the log itself has gone back.
	if _, wentBack := logged.LatestSuccessor(c.objects); wentBack {
		if published, err := c.salvage(nil); published || err != nil {
			return err
		}
	}
	if !slices.ContainsFunc(c.served.Blocks, func(m *block.Meta) bool { return !c.isListed(m) }) {
		return c.publish(nil)
	}
	err := c.rescueV8(logged)
	if errors.Is(err, errWrongBucket) && c.served.ID != logged.ID {
		// The log may have left the served list's ID in doubt, and a later list of that ID has replaced every block.
		if published, err := c.salvage(logged.Lineage()); published || err != nil {
			return err
		}
	}
	return err
}

// checkBucketV8 saves building a block that could not be uploaded. It also keeps a node that
// has been given the wrong bucket from sealing points into a place where no other looks.
func (c *compaction) checkBucketV8() error {
	if !c.next.InBucket || c.checked {
		return nil
	}
	objects, err := c.listBucket(c.ctx)
	if err != nil {
		return fmt.Errorf("%w: %v", errBucketUnusable, err)
	}
	c.objects = objects
	if c.next.IsOvertaken(objects) {
		return errOvertaken
	}
	if c.served.InBucket && len(c.served.Blocks) > 0 && !slices.ContainsFunc(c.served.Blocks, c.isListed) {
		return errWrongBucket
	}
	c.checked = true
	return nil
}

// publishV8 makes the new blocks safe, if there are any, and then proposes c.next.
func (c *compaction) publishV8(built *history) error {
	// Blocks may expire even if the bucket has lost them.
	if err := c.checkBucketV8(); err != nil && (built != nil || !errors.Is(err, errWrongBucket)) {
		return err
	}
	if err := c.upload(built); err != nil {
		return err
	}
	// A leader that changes the ID may be the one with the wrong bucket.
	if c.checked && c.next.ID == c.served.ID {
		c.next.Predecessors = c.next.UncollectedPredecessors(c.objects)
	}
	if c.next.ID != c.base.ID {
		c.ownID.Store(c.next.ID)
		// If the log has gone back, the old ID's objects must stay. Under the new one, only the listing could show that again.
		if (&block.List{ID: c.base.ID, Version: c.next.Version}).IsOvertaken(c.objects) {
			c.next.Predecessors = nil
		}
	}
	return c.proposeAndAdopt(c.proposeNext)
}

// rescueV8 is for a leader that can neither adopt the logged list nor go back to its own, of which a block has since been replaced.
func (c *compaction) rescueV8(logged *block.List) error {
	hasAny := slices.ContainsFunc(slices.Concat(logged.Blocks, c.served.Blocks), c.isListed)
	if !hasAny && !slices.Contains(c.objects, logged.ObjectName()) {
		return errWrongBucket
	}
	if logged.HasSuccessor(c.objects) || !logged.MayReplace(c.served.List) {
		return fmt.Errorf("%w: it lacks blocks of both the latest list and this replica's", errBucketUnusable)
	}
	return c.rescue(logged)
}

func (sh *Shard) garbageV8(ctx context.Context, served *history) ([]string, error) {
	objects, err := sh.listBucket(ctx)
	if err != nil {
		return nil, err
	}
	objects = sh.mendAll(ctx, served, objects)
	garbage, err := served.Garbage(objects)
	sh.lacksBlocks = err != nil
	// If the log has gone back and found that out late, the later list may name blocks of versions that this one has reached.
	logged, _ := sh.lists()
	if _, later := logged.LatestSuccessor(objects); later {
		return nil, err
	}
	return garbage, err
}

// confirmUploadsV8 also asks the other replicas, since they may be refilled from this one's snapshot, and no majority
// has read the list from its own buckets.
func (sh *Shard) confirmUploadsV8(ctx context.Context, unseen []*sealedBlock) error {
	if err := sh.store.cfg.ConfirmBucket(ctx, sh.partition); err != nil {
		return err
	}
	if err := lookInBucket(ctx, unseen); err != nil {
		return err
	}
	for _, b := range unseen {
		if err := b.bytes.ConfirmWitnessed(ctx); err != nil {
			return err
		}
	}
	return nil
}

// SaveList writes the served list to the bucket, if its blocks are there, so that they can be read when every
// replica is lost. The object is the state of a snapshot that has the tenants, the tombstones and the
// blocks, and no files or series of its own. Store.Open reads it like any other.
//
// A list may outlive a tenant, since one from before a reset is never replaced. So unless generations is nil, the list
// records each tenant's from it. The shard must have applied the deletions that those stand for.
func (sh *Shard) SaveList(ctx context.Context, generations map[string]uint64) error {
	return sh.SaveRecoveredList(ctx, generations, 0)
}

// SaveRecoveredList is SaveList with the time of the partition's latest recovery.
func (sh *Shard) SaveRecoveredList(ctx context.Context, generations map[string]uint64, recoveredAt int64) error {
	sh.mu.RLock()
	served := sh.served
	h := sh.savedHeader(served.List, Standing{Generations: generations, RecoveredAt: recoveredAt})
	sh.mu.RUnlock()
	if !served.InBucket || served.HasHead() {
		return nil
	}
	if err := sh.blocks.WriteRecord(ctx, served.ObjectName(), encodeSaved(h)); err != nil {
		return err
	}
	// While the listing lags, the pointer tells a log that has gone back that it must take a new ID.
	latest, err := sh.unlistedList(ctx, nil)
	_, later := served.LatestSuccessor(latest)
	isLast := !later && (err == nil || sh.mayReplacePointer(served.List, err))
	if err := sh.writeMilestones(ctx, served.List, isLast); err != nil {
		return err
	}
	if !isLast {
		return err
	}
	return sh.blocks.WriteRecord(ctx, block.LatestListPointer, []byte(served.ObjectName()))
}
