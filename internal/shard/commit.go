package shard

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/harborlight/tidemark/internal/blockstore"
	"github.com/harborlight/tidemark/internal/bucket"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/shard/block"
	"github.com/harborlight/tidemark/internal/shard/shardpb"
)

// A log can go back, as in a recovery, but a bucket cannot. So a list of blocks that are in a bucket is committed there
// first, by a conditional write of the partition's one object blockstore.HeadName, and only then logged.
//
// Invariants:
//   - The head is replaced only by a leader that has read it, and whose log has the head's last cut. Any other head is
//     first set aside, with all its blocks (line.go).
//   - Every block that the head names is in the bucket: an object is deleted only if a list that was both the head
//     and logged has replaced it.
//   - A log takes a head's list only if it has the cut up to which that is sealed, or is itself opened from the head
//     (recover.go). So each serial number in the blocks means the same series in the log.

// A Standing is what the head records of its partition, beside the shard.
type Standing struct {
	// Generations has those of the tenants, unless they are 0. A list may outlive a tenant, once it is set aside.
	Generations map[string]uint64
	// Spans, unless it is nil, returns a tenant's layout. A recovery needs that to find the points in the blocks again.
	Spans func(tenant string) []*shardpb.Span
	// RecoveredAt is the time of the latest recovery, after which the blocks may have holes.
	RecoveredAt int64
	// Term and Index are a place in the log that the shard has applied.
	Term, Index uint64
	// Terms and Epochs are the latest ones of that log.
	Terms  []TermStart
	Epochs Epochs
}

// A TermStart says that a log's entries from Index on are of Term, until the next TermStart.
type TermStart = struct{ Term, Index uint64 }

// A Leadership is what the leaders of a node's partitions need of that node, to keep their heads.
type Leadership interface {
	// Confirm returns once the shard has applied all that its log had committed, and the deletions that the
	// generations stand for.
	Confirm(context.Context, model.Partition) (Standing, error)
	// NoteLoss logs that the partition may lack acknowledged points, so that its answers are marked.
	NoteLoss(context.Context, model.Partition) error
	// MayWriteHead fails if the node or its bucket may be a copy.
	MayWriteHead(ctx context.Context, write blockstore.HeadWrite) error
}

// soleLeadership is that of a shard which has no log but its callers.
type soleLeadership struct{}

func (soleLeadership) Confirm(context.Context, model.Partition) (Standing, error) {
	return Standing{}, nil
}
func (soleLeadership) NoteLoss(context.Context, model.Partition) error          { return errors.ErrUnsupported }
func (soleLeadership) MayWriteHead(context.Context, blockstore.HeadWrite) error { return nil }

var (
	errBucketUnusable = errors.New("the bucket cannot be used")
	errWrongBucket    = fmt.Errorf("%w: it has none of the partition's blocks; check this node's --bucket",
		errBucketUnusable)
	// errListChanged says that the work must begin again, from the list that is logged now.
	errListChanged = errors.New("the list of blocks has changed meanwhile")
	errFenced      = errors.New("the partition has been recovered without these disks")
)

// A relation is that of the bucket's head to a log.
type relation int

const (
	headIsCurrent relation = iota // it has the logged list
	headIsAhead                   // its list is yet to be logged
	headIsBehind                  // the log has all of it, as after a recovery or a move to a copy of the bucket
	headIsLost                    // it is missing or damaged
	headIsForeign                 // the log lacks one of its cuts, or its line
	headIsOfALaterLife
)

func (sh *Shard) relationOf(head *SavedList, logged *block.List) relation {
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	if head == nil {
		return headIsLost
	}
	sameLine := head.Blocks.Line.Seed == logged.Line.Seed
	switch {
	case head.Life > sh.life:
		return headIsOfALaterLife
	case head.nonce == sh.recoveredFrom && logged.Follows(head.Blocks):
		return headIsBehind
	case !sh.cuts.shares(head.cuts, head.cuts.last):
		return headIsForeign
	case bytes.Equal(head.Blocks.Encode(), logged.Encode()):
		return headIsCurrent
	case sameLine && head.Blocks.Version > logged.Version:
		return headIsAhead
	case logged.Follows(head.Blocks):
		return headIsBehind
	}
	return headIsForeign
}

// A commit is one turn of a leader at the head. It does not need the lock of compactions, so that a deletion reaches
// the bucket during a long merge.
type commit struct {
	*Shard
	ctx     context.Context
	propose Proposer
	// base is the logged list that the leader goes by.
	base *block.List
	// anyBucket lets a head be made in a bucket that has none of that list's blocks.
	anyBucket bool

	loadedHead
}

type loadedHead struct {
	// head is nil if it is missing or damaged.
	head *SavedList
	tag  bucket.Tag
	// hash is that of the bytes that came.
	hash uint64
}

// do calls then once the head is that of c.base. Otherwise it takes a step towards that, and returns errListChanged.
func (c *commit) do(then func() error) error {
	if err := c.committing.Acquire(c.ctx, 1); err != nil {
		return err
	}
	defer c.committing.Release(1)
	err := c.reconcile()
	if err == nil {
		err = then()
	}
	if err != nil && !errors.Is(err, errBucketUnusable) {
		return fmt.Errorf("%w: %w", errBucketUnusable, err)
	}
	return err
}

func (c *commit) reconcile() (err error) {
	if err := c.store.cfg.Blocks.CheckFit(c.ctx); err != nil {
		return err
	}
	if c.loadedHead, err = c.loadHead(c.ctx); err != nil || c.relationOf(c.head, c.base) == headIsCurrent {
		return err
	}
	// To a leader that is merely stale the head looks as it does to a log that has gone back. So the log is asked
	// after the head was read.
	if _, err := c.confirm(); err != nil {
		return err
	}
	switch c.relationOf(c.head, c.base) {
	case headIsCurrent:
		return nil
	case headIsAhead:
		err = c.logHead()
	case headIsBehind:
		if err = c.blocks.ConfirmSameBucket(c.ctx); err == nil {
			err = c.writeHead(c.base)
		}
	case headIsLost, headIsForeign:
		err = c.beginLine()
	case headIsOfALaterLife:
		err = cmp.Or(c.noteLoss(), fmt.Errorf("%w; stop these nodes, or if they are to go on instead, "+
			"rename the partition's object %s to %s", errFenced, blockstore.HeadName, c.head.Blocks.AsideName()))
	}
	return cmp.Or(err, errListChanged)
}

func (sh *Shard) loadHead(ctx context.Context) (loadedHead, error) {
	data, tag, err := sh.blocks.LoadRecord(ctx, blockstore.HeadName)
	loaded := loadedHead{tag: tag, hash: xxh3.Hash(data)}
	if isGone(err) {
		return loaded, nil
	} else if err != nil {
		return loaded, err
	}
	head, err := DecodeSavedList(data)
	if err != nil {
		return loaded, fmt.Errorf("reading the partition's head: %v", err) // This is no damage to the replica.
	}
	loaded.head = &head
	return loaded, nil
}

// confirm fails unless c.base is still the log's latest list.
func (c *commit) confirm() (Standing, error) {
	standing, err := c.store.cfg.Leadership.Confirm(c.ctx, c.partition)
	if logged, _ := c.lists(); err == nil && logged != c.base {
		err = errListChanged
	}
	// A replica that is refilled from a snapshot catches up in another Shard.
	if c.lifetime.Err() != nil {
		err = notOpen(c.partition)
	}
	return standing, err
}

func (c *commit) mayWrite() error {
	return c.store.cfg.Leadership.MayWriteHead(c.ctx, c.kindOfWrite(c.head))
}

// kindOfWrite says what it means for this log to replace a head, which is nil if it is lost.
func (sh *Shard) kindOfWrite(head *SavedList) blockstore.HeadWrite {
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	switch {
	case sh.life > cmp.Or(head, &SavedList{}).Life:
		return blockstore.Fencing
	case head != nil && !sh.cuts.shares(head.cuts, head.cuts.last):
		return blockstore.Usurping
	}
	return blockstore.Continuing
}

// writeHead replaces the head that was loaded. The list's blocks must be in the bucket.
func (c *commit) writeHead(list *block.List) error {
	if err := c.mayWrite(); err != nil {
		return err
	}
	standing, err := c.confirm()
	if err != nil {
		return err
	}
	if c.head, err = c.newHeadFor(list, standing); err != nil {
		return err
	}
	return c.blocks.SwapRecord(c.ctx, blockstore.HeadName, c.head.State, c.tag)
}

func (c *commit) logHead() error {
	if err := c.blocks.ConfirmRecord(c.ctx, blockstore.HeadName, c.head.State); err != nil {
		return err
	}
	return c.propose(c.ctx, c.head.Blocks.Encode())
}

// publish makes a list the head, and then logs it.
func (c *commit) publish(next *block.List) error {
	return c.do(func() error {
		if err := c.writeHead(next); err != nil {
			return err
		}
		return c.logHead()
	})
}

// noteLoss does so once, since an operator may accept the loss while the head still cannot be replaced.
func (c *commit) noteLoss() error {
	if c.notedLoss {
		return nil
	}
	// The head of some other bucket says nothing of this log.
	if err := c.blocks.ConfirmSameBucket(c.ctx); err != nil {
		return err
	}
	err := c.store.cfg.Leadership.NoteLoss(c.ctx, c.partition)
	c.notedLoss = err == nil
	return err
}

// HasHead reports whether a head in the bucket commits the shard's lists.
func (sh *Shard) HasHead() bool {
	logged, _ := sh.lists()
	return logged.HasHead()
}

// SaveHead brings the head, if the shard has one, up to date with the log's deletions and recoveries.
// It is for the leader.
func (sh *Shard) SaveHead(ctx context.Context, propose Proposer) error {
	return untilListStays(func() error {
		logged, _ := sh.lists()
		if !logged.HasHead() {
			return nil
		}
		c := &commit{Shard: sh, ctx: ctx, propose: propose, base: logged}
		return c.do(func() error {
			if !sh.hasNewsFor(c.head) {
				return nil
			}
			return c.writeHead(logged)
		})
	})
}

func (sh *Shard) hasNewsFor(head *SavedList) bool {
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	return head.Life != sh.life || len(sh.tombstones().after(head.cuts.last)) > 0
}

// untilListStays repeats some work a few times, while it ends in errListChanged.
func untilListStays(work func() error) (err error) {
	const attempts = 4
	for range attempts {
		if err = work(); !errors.Is(err, errListChanged) {
			break
		}
	}
	return err
}
