package shard

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/harborlight/tidemark/internal/blockstore"
	"github.com/harborlight/tidemark/internal/shard/block"
)

// A Proposer writes an encoded list of blocks to the partition's log, and returns once this replica has applied it.
// If TermOf gives a term, the list must be logged in that one or not at all.
type Proposer func(ctx context.Context, list []byte) error

type termKey struct{}

// TermOf returns the term to which a Proposer's context binds it, or 0.
func TermOf(ctx context.Context) uint64 {
	term, _ := ctx.Value(termKey{}).(uint64)
	return term
}

// A compaction is one attempt to publish the next version of the list.
type compaction struct {
	*Shard
	ctx     context.Context
	propose Proposer
	now     int64

	served     *history
	base       *block.List // the logged list, which next is to follow
	closed     uint64      // the last period that has ended
	tombstones tombstones  // those that are not purged
	tenants    []*tenant
	retentions []block.Retention // by tenant's number
	next       *block.List
	// objects are those that have been found in the bucket.
	objects []string
	checked bool
	// within, if set, confines what is built to some tenants, by number, and to a time for each.
	within map[uint32]timeSpan
}

// SealDue reports whether a period has ended that the log has no blocks for.
func (sh *Shard) SealDue() bool {
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	return sh.logged.Sealed+1 < sh.period.number
}

// Compact takes one step toward the blocks that the partition should have, and reports
// whether there was one to take. It is for the leader, but is safe on any replica, since the
// bucket's head, or else the log, takes only one list for each version. The time is the partition's clock.
//
// It reads only immutable data and takes no part in snapshots, so however long it runs it holds up no write.
func (sh *Shard) Compact(ctx context.Context, now int64, propose Proposer) (progress bool, err error) {
	ctx, end := sh.beginCompaction(ctx)
	defer end()
	err = untilListStays(func() error {
		progress, err = sh.compactOnce(ctx, now, propose)
		return err
	})
	return progress, err
}

func (sh *Shard) compactOnce(ctx context.Context, now int64, propose Proposer) (progress bool, err error) {
	if sh.AdoptionDue() {
		err = sh.adopt(ctx)
	}
	c, logged := sh.prepareCompaction(ctx, now, propose, (*compaction).isIdle)
	switch {
	case sh.lifetime.Err() != nil:
		return false, notOpen(sh.partition)
	case isOfV8(logged):
		err = c.convertV8()
	case logged.Version == c.served.Version:
		progress, err = c.step()
		return progress && err == nil, sh.reportDamage(err)
	case err == nil && logged.MayReplace(c.served.List):
		return true, nil // Another version has just been applied.
	case logged.HasHead():
		err = c.catchUp(err)
	default:
		// Nobody can send a block of the logged list, as when its builder has died. The served list is complete too.
		err = c.publish(nil)
	}
	return err == nil, sh.reportDamage(err)
}

func (sh *Shard) newCompaction(ctx context.Context, now int64, propose Proposer) (*compaction, *block.List) {
	return sh.prepareCompaction(ctx, now, propose, func(*compaction) bool { return false })
}

// prepareCompaction returns a compaction that drops no expired point if dropsNothing says so.
func (sh *Shard) prepareCompaction(ctx context.Context, now int64, propose Proposer, dropsNothing func(*compaction) bool) (*compaction, *block.List) {
	sh.mu.RLock()
	logged := sh.logged
	c := &compaction{
		Shard: sh, ctx: ctx, propose: propose, now: now,
		base: logged, served: sh.served, closed: sh.period.number - 1,
		tombstones: sh.tombstones().after(sh.served.Purged), tenants: sh.tenantsByNumber,
	}
	sh.mu.RUnlock()
	c.tombstones = c.tombstones.withReplicaLabels(sh.store.cfg.ReplicaLabel)
	c.readRetentions()
	// This comes after the inputs are chosen, so that it covers every change of retention that preceded their points.
	// It takes a round of the catalog's log, which a compaction that has nothing to do can spare.
	if !dropsNothing(c) && sh.store.cfg.ConfirmRetention(ctx) {
		c.readRetentions()
		c.askConsent()
	} else {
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

func (c *compaction) readRetentions() {
	c.retentions = c.retentions[:0]
	for _, t := range c.tenants {
		retention := c.store.cfg.Retention(t.name)
		c.retentions = append(c.retentions, block.Retention{Duration: retention, Cutoff: c.cutoff(retention, 0)})
	}
}

// isIdle reports whether there is nothing to seal, purge, expire or merge. Were it wrong, expired points would only stay longer.
func (c *compaction) isIdle() bool {
	if c.base.Version != c.served.Version || c.served.Sealed < c.closed || len(c.tombstones) > 0 {
		return false
	}
	blocks := c.served.Blocks
	return len(block.Unexpired(blocks, c.retentions)) == len(blocks) && len(c.merges(blocks)) == 0
}

func (c *compaction) merges(blocks []*block.Meta) [][]*block.Meta {
	return c.policy.Plan(slices.DeleteFunc(slices.Clone(blocks), isLossRecord), c.now, c.retentions)
}

// step does the most urgent thing that is to be done. It reports false if there is nothing.
func (c *compaction) step() (bool, error) {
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
	var failures []error
	for _, inputs := range c.merges(c.next.Blocks) {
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
		return true, c.moveToBucket()
	}
	return false, err
}

// moveToBucket is for a cluster that has been given a bucket. Every period that has ended must be sealed and purged in
// the list, so that no replica is ahead of it, and all will be able to adopt the next.
func (c *compaction) moveToBucket() (err error) {
	if err := c.store.cfg.Blocks.CheckFit(c.ctx); err != nil {
		return err
	}
	if c.objects, err = c.findInBucket(c.ctx, c.served.Blocks); err != nil {
		return err
	}
	if err := c.upload(c.served); err != nil {
		return err
	}
	return c.checkHead()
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
		return c.checkHead()
	}
	return c.sealBehind(c.newEarlierBlocks())
}

// sealBehind leaves out the points that have lost to a value in the earlier blocks, if those are given.
func (c *compaction) sealBehind(earlier *earlierBlocks) error {
	c.next.Sealed++
	built, err := c.build("seal", &periodSource{Shard: c.Shard, period: c.next.Sealed, earlier: earlier})
	if err != nil {
		return err
	}
	defer built.release()
	c.next.Blocks = slices.Concat(c.next.Blocks, built.Blocks)
	return c.publish(built)
}

func (c *compaction) isListed(m *block.Meta) bool { return slices.Contains(c.objects, m.Name) }

func (c *compaction) newCommit() *commit {
	// Blocks may expire even if the bucket has lost them, and the head too.
	return &commit{Shard: c.Shard, ctx: c.ctx, propose: c.propose, base: c.base, anyBucket: len(c.next.Blocks) == 0}
}

// checkHead fails unless the head has the logged list, and this node may replace it. It makes the first head.
func (c *compaction) checkHead() error {
	commit := c.newCommit()
	return commit.do(commit.mayWrite)
}

// checkBucket saves building a block that could not be published.
func (c *compaction) checkBucket() error {
	if !c.next.InBucket || c.checked {
		return nil
	}
	return c.checkHead()
}

// publish makes the new blocks safe, if there are any, and then has c.next committed.
func (c *compaction) publish(built *history) error {
	if !c.next.InBucket {
		return c.proposeAndAdopt(c.proposeNext)
	}
	if err := c.upload(built); err != nil {
		return err
	}
	return c.proposeAndAdopt(func() error { return c.newCommit().publish(c.next) })
}

func (c *compaction) upload(built *history) error {
	for _, b := range cmp.Or(built, &history{}).blocks {
		// While blocks move to a new bucket, a second upload could replace a copy that another leader has checked.
		if c.isListed(b.Meta) && b.bytes.IsUploaded(c.ctx) {
			continue
		}
		if err := b.bytes.Upload(c.ctx); err != nil {
			return err
		}
	}
	return nil
}

func (c *compaction) proposeNext() error { return c.propose(c.ctx, c.next.Encode()) }

func (c *compaction) proposeAndAdopt(propose func() error) error {
	// If the outcome is unknown the entry may still be applied, and the other replicas will ask for these blocks.
	proposed := c.acquire(c.next)
	c.adopting.release()
	c.adopting = proposed
	if err := propose(); err != nil {
		return err
	}
	// A copy that must be kept is no reason to seal or merge less often.
	if err := c.adopt(c.ctx); !errors.Is(err, blockstore.ErrDisputed) {
		return err
	}
	return nil
}
