package shard

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/harborlight/tidemark/internal/bucket"
	"github.com/harborlight/tidemark/internal/shard/block"
	"github.com/harborlight/tidemark/internal/shard/chunk"
)

// A partition that goes on from an old replica may list blocks that the lost replicas have since merged or purged, and deleted
// from the bucket. Their points are in the blocks of the last list that those replicas saved. That list cannot simply be
// adopted: it also has series and tenants that came later, under numbers which this log gives to others. So the points are
// copied into new blocks. That must happen as the list gets its new ID, since until then all its numbers mean the same in both.
// A list that has left its ID in doubt records how far they did, and is salvaged once the later list shows.

// salvage publishes the served list under a new ID, with new blocks in place of those that a later list has replaced and
// the bucket lacks. It reports false if there are none, or if their points are lost. If the log has gone back, there must be no
// predecessors: the later blocks are then no garbage, since they have points that only a restore brings back.
func (c *compaction) salvage(predecessors []block.Predecessor) (published bool, _ error) {
	later, gone, err := c.findReplaced(c.served.List, true)
	if err != nil || len(gone) == 0 {
		return false, err
	}
	logged, err := c.confirmLatest()
	if err != nil {
		return false, err
	}
	next := *c.served.List
	next.ID = rand.Uint64()
	next.Version = c.next.Version
	next.Predecessors = predecessors
	c.next = &next
	if slices.Equal(predecessors, logged.Lineage()) {
		// Under the logged ID the new blocks are collected in their time, whether or not the log accepts the new one.
		c.namedFor = &block.List{ID: logged.ID, Version: next.Version}
	}
	return c.copyFrom(later, c.served.List, gone)
}

// salvageAfterDoubt is salvage for a list that got its new ID before the bucket showed a later one.
func (c *compaction) salvageAfterDoubt() (published bool, _ error) {
	for _, shared := range c.served.LeftInDoubt() {
		later, gone, err := c.findReplaced(shared, false)
		if err != nil {
			return false, err
		}
		if len(gone) > 0 {
			if c.next.IsOvertaken(c.objects) {
				return false, errOvertaken
			}
			return c.copyFrom(later, shared, gone)
		}
	}
	return false, nil
}

// copyFrom publishes c.next with new blocks in place of those that are gone. Shared is the last list that both logs had.
func (c *compaction) copyFrom(later, shared *block.List, gone []*block.Meta) (published bool, _ error) {
	source, inputs := c.salvageSource(later, shared, gone)
	defer inputs.release()
	c.checked = true // It may have none of the served blocks, but the later list shows that this is the partition's bucket.
	built, err := c.build("salvage", source)
	if err != nil {
		for _, b := range inputs.blocks {
			if lost, _ := b.bytes.IsLost(c.ctx); lost {
				return false, c.ctx.Err() // Waiting for it would stop all sealing.
			}
		}
		return false, err
	}
	defer built.release()
	c.next.Blocks = block.Replace(c.next.Blocks, gone, built.Blocks)
	return true, c.publish(built)
}

// confirmLatest returns the logged list, unless the log has a later one that this replica had yet to apply. To a leader that is merely
// stale the bucket looks as it does after a recovery, and what it uploaded under an ID that the log refuses would never be deleted.
func (c *compaction) confirmLatest() (*block.List, error) {
	// The log takes no version twice, so this entry changes nothing.
	logged, _ := c.lists()
	if err := c.propose(c.ctx, logged.Encode()); err != nil {
		return nil, err
	}
	if logged, _ = c.lists(); logged.Version+1 != c.next.Version {
		return nil, errors.New("the list of blocks has changed meanwhile")
	}
	return logged, nil
}

// findReplaced returns the last list that was saved under the shared one's ID, and the served blocks that it has replaced
// and the bucket lacks. A listing that lags still shows deleted blocks, so it is not believed if this is the last chance to salvage them.
func (c *compaction) findReplaced(shared *block.List, lastChance bool) (later *block.List, gone []*block.Meta, err error) {
	if !c.served.InBucket {
		return nil, nil, nil
	}
	c.objects, err = c.listBucket(c.ctx)
	if err != nil {
		return nil, nil, fmt.Errorf("%w: %v", errBucketUnusable, err)
	}
	name, found := shared.LatestSuccessor(c.objects)
	if !found {
		return nil, nil, nil
	}
	if gone = slices.DeleteFunc(slices.Clone(c.served.Blocks), isLossRecord); lastChance {
		gone = c.notSeenInBucket(gone)
	} else {
		gone = slices.DeleteFunc(gone, c.isListed)
	}
	if len(gone) == 0 {
		return nil, nil, nil
	}
	data, err := c.blocks.ReadRecord(c.ctx, name)
	if err != nil && !errors.Is(err, bucket.ErrDamaged) {
		return nil, nil, fmt.Errorf("%w: %v", errBucketUnusable, err)
	}
	saved, err := DecodeSavedList(data)
	if err != nil || !saved.Blocks.MayReplace(shared) {
		return nil, nil, nil // The blocks stay listed, so answers that need them stay incomplete.
	}
	return saved.Blocks, slices.DeleteFunc(gone, func(m *block.Meta) bool { return !saved.Blocks.HasReplaced(m.Name) }), nil
}

// notSeenInBucket reads from each of some blocks, and returns those that it has not found.
func (c *compaction) notSeenInBucket(blocks []*block.Meta) (unseen []*block.Meta) {
	for i, m := range blocks {
		has, err := c.blocks.HasObject(c.ctx, m.Ref)
		if err != nil {
			return append(unseen, blocks[i:]...) // If reads hang, each would take its whole timeout.
		}
		if !has {
			unseen = append(unseen, m)
		}
	}
	return unseen
}

var errAwaitsSalvage = errors.New("deletions are kept for a block that the bucket lacks, whose points may yet be salvaged; give it up if it is lost")

// awaitsSalvage reports whether c.next has a block from before a doubt that is not to be found. A later list may yet show, whose
// blocks have that one's points and deleted ones too, so no deletion may be forgotten.
func (c *compaction) awaitsSalvage() bool {
	earlier := slices.DeleteFunc(slices.Clone(c.next.Blocks), func(m *block.Meta) bool { return m.LossRecord || c.next.HasBuilt(m) })
	return len(c.next.LeftInDoubt()) > 0 && len(c.notSeenInBucket(earlier)) > 0
}

// A salvageSource reads from a later list's blocks what some of the served blocks can have held.
type salvageSource struct {
	*blockSource
	// spans has, by tenant's number, the time that those blocks cover.
	spans map[uint32]timeSpan
	// serial is the highest that stands for the same series in both logs.
	serial uint64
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

// salvageSource also returns the blocks that it reads, which must be released.
func (c *compaction) salvageSource(later, shared *block.List, gone []*block.Meta) (*salvageSource, *history) {
	spans := spansOf(gone)
	var inputs block.List
	for _, m := range later.Blocks {
		overlaps := func(s block.Share) bool {
			span, wanted := spans[s.Tenant]
			return wanted && m.Overlaps(s.Tenant, span.minT, span.maxT)
		}
		if !m.LossRecord && slices.ContainsFunc(m.Tenants, overlaps) {
			// After the last period that both have sealed, the two logs may have different deletions under the same numbers.
			input := *m
			input.Purged = min(m.Purged, shared.Sealed)
			inputs.Blocks = append(inputs.Blocks, &input)
		}
	}
	h := c.acquire(&inputs)
	return &salvageSource{blockSource: c.sourceOf(h.blocks, gone), spans: spans, serial: shared.Serial}, h
}

func (s *salvageSource) list(ctx context.Context, t *tenant, into *seriesList) error {
	if _, wanted := s.spans[t.number]; !wanted {
		return nil
	}
	return s.blockSource.list(ctx, t, into)
}

func (s *salvageSource) read(ctx context.Context, t *tenant, series *listedSeries, minT, maxT int64, into *chunk.Points) error {
	span := s.spans[t.number]
	minT, maxT = max(minT, span.minT), min(maxT, span.maxT)
	if series.Key.Serial() > s.serial || minT > maxT {
		return nil
	}
	if err := s.blockSource.read(ctx, t, series, minT, maxT, into); err != nil {
		return err
	}
	into.Normalize()
	into.Clip(minT, maxT)
	return nil
}
