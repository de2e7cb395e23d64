package shard

import (
	"encoding/binary"
	"hash/crc32"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/harborlight/tidemark/internal/shard/block"
	"github.com/harborlight/tidemark/internal/shard/shardpb"
)

// ServedVersion is the version of the list of blocks that reads use.
func (sh *Shard) ServedVersion() uint64 {
	_, served := sh.lists()
	return served.Version
}

// HasBlocks reports whether the partition has any sealed block, even if that has yet to reach the bucket.
func (sh *Shard) HasBlocks() bool {
	logged, served := sh.lists()
	return len(logged.Blocks)+len(served.Blocks) > 0
}

// savedHeader needs the lock. It records no generations if the Standing's are nil.
func (sh *Shard) savedHeader(list *block.List, s Standing) *shardpb.Header {
	h := &shardpb.Header{
		Clock: sh.clock.Load(), Serial: sh.serial, OpenPeriod: &shardpb.Period{Number: sh.period.number},
		ServedBlocks: list.Encode(), Tombstones: sh.tombstones().after(list.Purged).toProto(),
		RecoveredAt: s.RecoveredAt,
	}
	for _, t := range sh.tenantsByNumber {
		saved := &shardpb.Tenant{Name: []byte(t.name), Newest: t.newest, SealedSeriesMaxTime: math.MaxInt64}
		if s.Generations != nil {
			saved.Generation = new(s.Generations[t.name])
		}
		h.Tenants = append(h.Tenants, saved)
	}
	return h
}

func encodeSaved(h *shardpb.Header) []byte {
	state := appendHeader(nil, h)
	return binary.LittleEndian.AppendUint32(state, crc32.ChecksumIEEE(state))
}

// newHeadFor returns the head that commits a list.
func (sh *Shard) newHeadFor(list *block.List, s Standing) (*SavedList, error) {
	sh.mu.RLock()
	h, closed := sh.savedHeader(list, s), sh.closed
	h.Life, h.CutMarks = sh.life, sh.cuts.from(list.Sealed).marks
	sh.mu.RUnlock()
	if closed {
		return nil, notOpen(sh.partition)
	}
	if s.Spans != nil {
		for _, t := range h.Tenants {
			t.Spans = s.Spans(string(t.Name))
		}
	}
	// A store's tag is a hash of the content, so no two heads may be alike.
	h.HeadNonce = 1 + rand.Uint64N(math.MaxUint64)
	h.AppliedTerm, h.AppliedIndex, h.Epochs = s.Term, s.Index, s.Epochs
	for _, start := range s.Terms {
		h.Terms, h.TermStarts = append(h.Terms, start.Term), append(h.TermStarts, start.Index)
	}
	head, err := DecodeSavedList(encodeSaved(h))
	return &head, err
}

// A SavedList is a list of blocks as the bucket has it: the head, one that was set aside, or one of version 8. It is
// the state of a snapshot with the tenants, the tombstones and the blocks, and no files or series of its own.
// Store.Open reads it like any other.
type SavedList struct {
	// Name is that of the object, if whoever has read it says so.
	Name   string
	State  []byte
	Blocks *block.List
	// Tenants names those that have points in the blocks, and have not been released from the list.
	Tenants []string
	// Clock is the partition's at that time.
	Clock int64
	// RecoveredAt is the time of the partition's latest recovery, or 0 if the list records none.
	RecoveredAt int64
	// FollowsEmptyList is not saved. From cluster version 10 a recovery sets it, so that a log without a list takes this one.
	FollowsEmptyList bool
	// Generations has those that were recorded, by tenant.
	Generations map[string]uint64
	// Spans has the layouts that were recorded, of Tenants.
	Spans map[string][]*shardpb.Span
	// Life is that of a head's log, and Term and Index a place in that log up to which the head has every deletion.
	Life, Term, Index uint64

	header     *shardpb.Header
	nonce      uint64
	cuts       cuts
	tombstones tombstones
}

// DecodeSavedList reads such an object.
func DecodeSavedList(state []byte) (SavedList, error) {
	h, _, err := decodeState(state)
	if err != nil {
		return SavedList{}, err
	}
	list := SavedList{State: state, Clock: h.Clock, RecoveredAt: h.RecoveredAt, Generations: map[string]uint64{}}
	list.Blocks, err = block.DecodeList(h.ServedBlocks)
	if err != nil {
		return SavedList{}, err
	}
	list.Life, list.Term, list.Index = h.Life, h.AppliedTerm, h.AppliedIndex
	list.header, list.nonce, list.cuts = h, h.HeadNonce, cutsOf(h)
	if list.tombstones, err = tombstonesOf(h); err != nil {
		return SavedList{}, err
	}
	list.Spans = map[string][]*shardpb.Span{}
	for number, t := range h.Tenants {
		if t.GetGeneration() == released {
			continue
		}
		if slices.ContainsFunc(list.Blocks.Blocks, func(m *block.Meta) bool { return m.Overlaps(uint32(number), math.MinInt64, math.MaxInt64) }) {
			list.Tenants = append(list.Tenants, string(t.Name))
			list.Spans[string(t.Name)] = t.Spans
		}
		if t.Generation != nil {
			list.Generations[string(t.Name)] = *t.Generation
		}
	}
	return list, nil
}

// WithoutFollowed leaves out the lists whose place a head has taken, and that merely were not deleted in time.
func WithoutFollowed(lists []SavedList) []SavedList {
	return slices.DeleteFunc(slices.Clone(lists), func(l SavedList) bool {
		return slices.ContainsFunc(lists, func(other SavedList) bool {
			isLater := other.Blocks.Version > l.Blocks.Version || other.Blocks.HasAbsorbed(l.Blocks.AsideName())
			return other.Blocks.HasHead() && isLater && other.Blocks.Follows(l.Blocks)
		})
	})
}
