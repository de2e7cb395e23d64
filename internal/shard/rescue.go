package shard

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/harborlight/tidemark/internal/blockstore"
	"github.com/harborlight/tidemark/internal/shard/block"
)

// A replica that never saw a block, which the bucket has since lost, has kept what that block was made of. It may have the only copy
// of those points. It builds them into new blocks when it comes to lead, or when the leader is about to give the lost one up.

// A rescue is a list to which this replica has added all that it has of the blocks that the bucket had lost by then.
// So it may adopt that list, and no other, without having seen those.
type rescue struct {
	list *block.List
	lost []*block.Meta
}

// excuses reports whether a block of a list need not be in the bucket.
func (r rescue) excuses(list *block.List, name string) bool {
	return slices.ContainsFunc(r.lost, func(m *block.Meta) bool { return m.Name == name }) && bytes.Equal(list.Encode(), r.list.Encode())
}

// catchUp is for a leader that has failed to adopt the logged list, which a head has committed.
func (c *compaction) catchUp(failure error) (err error) {
	// The block may rightly be gone, if the head has a later list.
	if err := c.checkHead(); err != nil {
		return err
	}
	if !errors.Is(failure, blockstore.ErrNotInBucket) {
		return cmp.Or(failure, errListChanged)
	}
	if c.objects, err = c.presentBlocks(c.ctx); err != nil {
		return err
	}
	for _, b := range c.adopting.blocks {
		if !c.isListed(b.Meta) && b.bytes.Mend(c.ctx) == nil {
			return nil
		}
	}
	return c.rescue(c.base)
}

// rescue is for a leader that cannot adopt the logged list, of which the bucket has lost a block. It needs c.objects.
// Points that are there twice afterwards are read once, as after any retry.
func (c *compaction) rescue(logged *block.List) error {
	lost := slices.DeleteFunc(slices.Clone(logged.Blocks), c.isListed)
	c.follow(logged)
	// One pass serves all. A copy for each would multiply the blocks whenever leaders with different buckets take turns.
	unseen := slices.DeleteFunc(slices.Clone(lost), func(m *block.Meta) bool { return c.served.Names(m.Name) })
	added, err := c.buildAgain(logged, unseen)
	if err != nil {
		return err
	}
	defer added.release()
	for _, built := range added.Blocks {
		// Of two points with one timestamp the earlier block's stands, so a new block takes a lost one's place in the order.
		at := slices.IndexFunc(c.next.Blocks, func(m *block.Meta) bool {
			return m.MinT <= built.MaxT && built.MinT <= m.MaxT && slices.Contains(unseen, m)
		})
		if at < 0 {
			at = len(c.next.Blocks)
		}
		c.next.Blocks = block.Insert(c.next.Blocks, at, built)
	}
	if isWhole := added.Sealed > 0; isWhole {
		isRebuilt := func(m *block.Meta) bool { return slices.Contains(unseen, m) }
		c.next.Blocks = slices.DeleteFunc(slices.Clone(c.next.Blocks), isRebuilt)
	}
	c.rescued = rescue{c.next, lost}
	return c.publish(added)
}

// follow makes c.next the version after a list that this replica does not serve. The bucket must have been listed.
func (c *compaction) follow(logged *block.List) {
	c.next = new(*logged)
	c.next.Version++
	c.checked = true
}

// buildAgain builds what this replica has of the tenants and times of some of the logged blocks. The result must be released.
// Its Sealed is the logged list's if this replica still had all that those blocks were made of, and otherwise 0.
func (c *compaction) buildAgain(logged *block.List, lost []*block.Meta) (*history, error) {
	all := &history{List: &block.List{Sealed: logged.Sealed}}
	var sources []source
	for _, b := range c.served.blocks {
		switch {
		case logged.Names(b.Name):
		case !b.LossRecord && (c.isListed(b.Meta) || b.bytes.IsLocal()):
			sources = append(sources, c.blockSource([]*block.Meta{b.Meta}))
		case slices.ContainsFunc(lost, func(m *block.Meta) bool { return m.MinT <= b.MaxT && b.MinT <= m.MaxT }):
			all.Sealed = 0
		}
	}
	for period := c.served.Sealed + 1; period <= logged.Sealed; period++ {
		sources = append(sources, &periodSource{Shard: c.Shard, period: period})
	}
	c.within = spansOf(lost)
	defer func() { c.within = nil }()
	for _, from := range sources {
		built, err := c.build("rescue", from)
		if err != nil && c.hasLost(from) {
			all.Sealed = 0
			continue
		}
		if err != nil {
			all.release()
			return nil, err
		}
		all.blocks = append(all.blocks, built.blocks...)
		all.Blocks = append(all.Blocks, built.Blocks...)
	}
	return all, nil
}

// hasLost reports whether a source is a block of which nobody has a good copy, so that waiting for it would stop the rescue for good.
func (c *compaction) hasLost(from source) bool {
	blocks, isBlock := from.(*blockSource)
	if !isBlock {
		return false
	}
	good, err := blocks.inputs[0].bytes.HasGoodCopy(c.ctx, true)
	return !good && err == nil
}

// rescueForLeader is the replica's blockstore.Rescuer. It changes nothing here: the replica
// keeps its files until it has seen the new blocks in a list, as it does for any others.
func (sh *Shard) rescueForLeader(ctx context.Context, name string, encoded []byte) ([]byte, error) {
	// This comes before the lock, so that two replicas which both take themselves for the leader do not wait for each other.
	if _, served := sh.lists(); served.Names(name) {
		return nil, nil
	}
	logged, err := block.DecodeList(encoded)
	if err != nil {
		return nil, err
	}
	ctx, end := sh.beginCompaction(ctx)
	defer end()
	c, own := sh.newCompaction(ctx, sh.clock.Load(), nil)
	i := slices.IndexFunc(logged.Blocks, func(m *block.Meta) bool { return m.Name == name })
	switch {
	case sh.lifetime.Err() != nil:
		return nil, notOpen(sh.partition)
	case i < 0 || own.ID != logged.ID || own.Version != logged.Version:
		return nil, errors.New("its log has another list of blocks than the leader's")
	case !logged.InBucket:
		return nil, errors.New("it has kept its own files of that time, and seals them again when it leads; restart the leader")
	}
	if c.objects, err = c.presentBlocks(ctx); err != nil {
		return nil, err
	}
	c.follow(logged)
	built, err := c.buildAgain(logged, logged.Blocks[i:i+1])
	if err != nil {
		return nil, sh.reportDamage(err)
	}
	defer built.release()
	for _, b := range built.blocks {
		if err := b.bytes.Upload(ctx); err != nil {
			return nil, err
		}
	}
	return built.Encode(), nil
}

// rescuedByOthers has every other replica save what it has of a served block's points, and returns the blocks that they have built.
func (c *compaction) rescuedByOthers(name string) (rescued []*block.Meta, _ error) {
	answers, err := c.blocks.AskToRescue(c.ctx, name, c.served.Encode())
	if err != nil {
		return nil, err
	}
	for _, answer := range answers {
		built, err := block.DecodeList(answer)
		if err != nil {
			return nil, err
		}
		// Of two points with one timestamp the earlier block's stands. A replica that has all the points has the first of the two.
		// That decides only among blocks whose periods are not recorded.
		at := len(rescued)
		if built.Sealed > 0 {
			at = 0
		}
		rescued = slices.Insert(rescued, at, built.Blocks...)
	}
	// A replica with another bucket has uploaded them where no other looks.
	h := c.acquire(&block.List{Blocks: rescued})
	defer h.release()
	for _, b := range h.blocks {
		if err := b.bytes.ConfirmUpload(c.ctx); err != nil {
			return nil, fmt.Errorf("another replica has the block's points, and has saved them where the leader cannot see them: %w", err)
		}
	}
	return rescued, nil
}

type timeSpan struct{ minT, maxT int64 }

// spansOf returns, by tenant's number, the time that some blocks cover.
func spansOf(blocks []*block.Meta) map[uint32]timeSpan {
	spans := map[uint32]timeSpan{}
	for _, m := range blocks {
		for _, share := range m.Tenants {
			span, seen := spans[share.Tenant]
			if !seen {
				span = timeSpan{math.MaxInt64, math.MinInt64}
			}
			spans[share.Tenant] = timeSpan{min(span.minT, m.MinT), max(span.maxT, m.MaxT)}
		}
	}
	return spans
}
