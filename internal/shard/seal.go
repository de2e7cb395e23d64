package shard

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/harborlight/tidemark/internal/blockstore"
	"github.com/harborlight/tidemark/internal/bucket"
	"github.com/harborlight/tidemark/internal/shard/block"
)

// A Proposer writes an encoded list of blocks to the partition's log, and returns once this replica has applied it.
type Proposer func(ctx context.Context, list []byte) error

// A compaction is one attempt to publish the next version of the list.
type compaction struct {
	*Shard
	ctx     context.Context
	propose Proposer
	now     int64

	served     *history
	loggedID   uint64     // that of the list which next is to follow
	closed     uint64     // the last period that has ended
	tombstones tombstones // those that are not purged
	tenants    []*tenant
	retentions []block.Retention // by tenant's number
	next       *block.List
	// objects are the partition's in the bucket, once checkBucket has listed them.
	objects []string
	checked bool
	// within, if set, confines what is built to some tenants, by number, and to a time for each.
	within map[uint32]timeSpan
	// namedFor, if set, is the list whose ID and version new blocks carry in their names, in place of next's.
	namedFor *block.List
}

// SealDue reports whether a period has ended that the log has no blocks for.
func (sh *Shard) SealDue() bool {
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	return sh.logged.Sealed+1 < sh.period.number
}

// Compact takes one step toward the blocks that the partition should have, and reports
// whether there was one to take. It is for the leader, but is safe on any replica, since the
// log accepts only one list for each version. The time is the partition's clock.
//
// It reads only immutable data and takes no part in snapshots, so however long it runs it holds up no write.
func (sh *Shard) Compact(ctx context.Context, now int64, propose Proposer) (progress bool, err error) {
	ctx, end := sh.beginCompaction(ctx)
	defer end()
	if sh.AdoptionDue() {
		err = sh.adopt(ctx)
	}
	c, logged := sh.newCompaction(ctx, now, propose)
	behind := logged.Version != c.served.Version
	switch {
	case sh.lifetime.Err() != nil:
		return false, notOpen(sh.partition)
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
			return false, sh.reportDamage(err)
		}
	}
	return err == nil, sh.reportDamage(err)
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

func (sh *Shard) newCompaction(ctx context.Context, now int64, propose Proposer) (*compaction, *block.List) {
	sh.mu.RLock()
	logged := sh.logged
	c := &compaction{
		Shard: sh, ctx: ctx, propose: propose, now: now,
		loggedID: logged.ID, served: sh.served, closed: sh.period.number - 1, tombstones: sh.tombstones().after(sh.served.Purged), tenants: sh.tenantsByNumber,
	}
	sh.mu.RUnlock()
	// This comes after the inputs are chosen, so that it covers every change of retention that preceded their points.
	confirmed := sh.store.cfg.ConfirmRetention(ctx)
	for _, t := range c.tenants {
		retention := sh.store.cfg.Retention(t.name)
		c.retentions = append(c.retentions, block.Retention{Duration: retention, Cutoff: sh.cutoff(retention, 0)})
	}
	if !confirmed {
		for i := range c.retentions {
			c.retentions[i].Cutoff = math.MinInt64
		}
	}
	c.next = new(*c.served.List)
	c.next.ID = logged.ID
	c.next.Predecessors = logged.Predecessors
	c.next.Version = logged.Version + 1
	if logged.Version == 0 {
		c.next.ID = rand.Uint64()
		c.next.InBucket = sh.store.cfg.Blocks.HasBucket()
	}
	return c, logged
}

// step does the most urgent thing that is to be done. It reports false if there is nothing.
func (c *compaction) step() (bool, error) {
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
	if published {
		return true, salvageErr
	}
	if left := block.Unexpired(c.next.Blocks, c.retentions); len(left) < len(c.next.Blocks) {
		c.next.Blocks = left
		return true, c.publish(nil)
	}
	if slices.ContainsFunc(c.next.Blocks, c.tombstones.haveEmptied) {
		c.next.Blocks = slices.DeleteFunc(slices.Clone(c.next.Blocks), c.tombstones.haveEmptied)
		return true, c.publish(nil)
	}
	if c.next.Sealed < c.closed {
		return true, c.seal()
	}
	// Merging comes before purging, of which there is always more to do while deletions keep coming.
	// One damaged block must not keep the other windows from being merged.
	failures := []error{salvageErr}
	for _, inputs := range c.policy.Plan(slices.DeleteFunc(slices.Clone(c.next.Blocks), isLossRecord), c.now, c.retentions) {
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
	proposed, err := c.purge()
	if proposed {
		return true, err
	}
	err = errors.Join(append(failures, err)...)
	if err == nil && !c.next.InBucket && c.store.cfg.Blocks.HasBucket() {
		// The cluster has been given a bucket. Every period that has ended is sealed and purged in this
		// list, so no replica is ahead of it, and all will be able to adopt the next.
		c.next.InBucket = true
		return true, c.publish(c.served)
	}
	return false, err
}

// rebuild builds the blocks that may take the place of some of the served ones.
func (c *compaction) rebuild(inputs []*block.Meta) (*history, error) {
	if i := slices.IndexFunc(inputs, isLossRecord); i >= 0 {
		return nil, fmt.Errorf("%s records a loss, and cannot be rewritten; give it up", inputs[i].Name)
	}
	built, err := c.build("merge", c.blockSource(inputs))
	if err != nil {
		return nil, err
	}
	for _, output := range built.Blocks {
		for _, input := range inputs {
			output.NewSeries += input.NewSeries
		}
	}
	return built, nil
}

// seal builds the blocks of the oldest period that has none.
func (c *compaction) seal() error {
	if c.next.Version == 1 && c.next.InBucket {
		// The log accepts the list's ID first. What is uploaded under an ID that it never accepts would never be deleted.
		if err := c.publish(nil); err != nil {
			return err
		}
		var logged *block.List
		if c, logged = c.newCompaction(c.ctx, c.now, c.propose); logged.Version != c.served.Version || c.next.Sealed == c.closed {
			return nil // Another leader has come first.
		}
	}
	c.next.Sealed++
	built, err := c.build("seal", &periodSource{Shard: c.Shard, period: c.next.Sealed})
	if err != nil {
		return err
	}
	defer built.release()
	c.next.Blocks = slices.Concat(c.next.Blocks, built.Blocks)
	return c.publish(built)
}

var (
	errBucketUnusable = errors.New("the bucket cannot be used")
	errWrongBucket    = fmt.Errorf("%w: it has none of the partition's blocks; check this node's --bucket", errBucketUnusable)
	errOvertaken      = fmt.Errorf("%w: it has objects of a later list", errBucketUnusable)
)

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
	if err := c.checkBucket(); err != nil && !errors.Is(err, errWrongBucket) {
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
	err := c.rescue(logged)
	if errors.Is(err, errWrongBucket) && c.served.ID != logged.ID {
		// The log may have left the served list's ID in doubt, and a later list of that ID has replaced every block.
		if published, err := c.salvage(logged.Lineage()); published || err != nil {
			return err
		}
	}
	return err
}

// checkBucket saves building a block that could not be uploaded. It also keeps a node that
// has been given the wrong bucket from sealing points into a place where no other looks.
func (c *compaction) checkBucket() error {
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

func (c *compaction) isListed(m *block.Meta) bool { return slices.Contains(c.objects, m.Name) }

// publish makes the new blocks safe, if there are any, and then proposes c.next.
func (c *compaction) publish(built *history) error {
	// Blocks may expire even if the bucket has lost them.
	if err := c.checkBucket(); err != nil && (built != nil || !errors.Is(err, errWrongBucket)) {
		return err
	}
	if built != nil && c.next.InBucket {
		for _, b := range built.blocks {
			// While blocks move to a new bucket, a second upload could replace a copy that another leader has checked.
			if c.isListed(b.Meta) && b.bytes.IsUploaded(c.ctx) {
				continue
			}
			if err := b.bytes.Upload(c.ctx); err != nil {
				return err
			}
		}
	}
	// A leader that changes the ID may be the one with the wrong bucket.
	if c.checked && c.next.ID == c.served.ID {
		c.next.Predecessors = c.next.UncollectedPredecessors(c.objects)
	}
	if c.next.ID != c.loggedID {
		c.ownID.Store(c.next.ID)
		// If the log has gone back, the old ID's objects must stay. Under the new one, only the listing could show that again.
		if (&block.List{ID: c.loggedID, Version: c.next.Version}).IsOvertaken(c.objects) {
			c.next.Predecessors = nil
		}
	}
	// If the outcome is unknown the entry may still be applied, and the other replicas will ask for these blocks.
	proposed := c.acquire(c.next)
	c.adopting.release()
	c.adopting = proposed
	if err := c.propose(c.ctx, c.next.Encode()); err != nil {
		return err
	}
	// A copy that must be kept is no reason to seal or merge less often.
	if err := c.adopt(c.ctx); !errors.Is(err, blockstore.ErrDisputed) {
		return err
	}
	return nil
}

// Garbage lists the partition's objects in the bucket that neither the served list nor any later one names.
// It first puts back any of the list's blocks that are missing, since a replica is most likely to have them while they are new.
// If one stays missing it fails, and returns what is garbage all the same.
func (sh *Shard) Garbage(ctx context.Context) ([]string, error) {
	ctx, end := sh.beginCompaction(ctx)
	defer end()
	_, served := sh.lists()
	if !served.InBucket {
		return nil, nil
	}
	objects, err := sh.listBucket(ctx)
	if err != nil {
		return nil, err
	}
	for _, b := range served.blocks {
		if !slices.Contains(objects, b.Name) && sh.mend(ctx, served, b, objects) {
			objects = append(objects, b.Name)
		}
	}
	garbage, err := served.Garbage(objects)
	sh.lacksBlocks = err != nil
	// If the log has gone back and found that out late, the later list may name blocks of versions that this one has reached.
	logged, _ := sh.lists()
	if _, later := logged.LatestSuccessor(objects); later {
		return nil, err
	}
	return garbage, err
}

// DeleteGarbage deletes one of the objects that Garbage has listed, unless a leader has since gone back to a list that names it.
func (sh *Shard) DeleteGarbage(ctx context.Context, name string) error {
	if logged, served := sh.lists(); logged.Names(name) || served.Names(name) {
		return nil
	}
	return sh.blocks.DeleteObject(ctx, name)
}
