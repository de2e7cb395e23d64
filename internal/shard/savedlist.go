package shard

import (
	"context"
	"encoding/binary"
	"hash/crc32"
	"math"
	"slices"

	"github.com/harborlight/tidemark/internal/shard/block"
	"github.com/harborlight/tidemark/internal/shard/shardpb"
)

// ServedVersion is the version of the list of blocks that reads use.
func (sh *Shard) ServedVersion() uint64 {
	_, served := sh.lists()
	return served.Version
}

// HasBlocksInBucket reports whether reads use any block that is in the bucket.
func (sh *Shard) HasBlocksInBucket() bool {
	_, served := sh.lists()
	return served.InBucket && len(served.Blocks) > 0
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
	h := &shardpb.Header{Clock: sh.clock.Load(), Serial: sh.serial, OpenPeriod: &shardpb.Period{Number: sh.period.number}}
	for _, t := range sh.tenantsByNumber {
		saved := &shardpb.Tenant{Name: []byte(t.name), Newest: t.newest, SealedSeriesMaxTime: math.MaxInt64}
		if generations != nil {
			saved.Generation = new(generations[t.name])
		}
		h.Tenants = append(h.Tenants, saved)
	}
	stones := sh.tombstones().after(served.Purged)
	sh.mu.RUnlock()
	if !served.InBucket {
		return nil
	}
	h.ServedBlocks, h.RecoveredAt = served.Encode(), recoveredAt
	h.Tombstones = stones.toProto()
	state := appendHeader(nil, h)
	if err := sh.blocks.WriteRecord(ctx, served.ObjectName(), binary.LittleEndian.AppendUint32(state, crc32.ChecksumIEEE(state))); err != nil {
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

// A SavedList is what SaveList has written.
type SavedList struct {
	State  []byte
	Blocks *block.List
	// Tenants names those that have points in the blocks.
	Tenants []string
	// Clock is the partition's at that time.
	Clock int64
	// RecoveredAt is the time of the partition's latest recovery, or 0 if the list records none.
	RecoveredAt int64
	// Generations has those that were recorded, by tenant.
	Generations map[string]uint64
}

// DecodeSavedList reads an object that SaveList has written.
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
	for number, t := range h.Tenants {
		if slices.ContainsFunc(list.Blocks.Blocks, func(m *block.Meta) bool { return m.Overlaps(uint32(number), math.MinInt64, math.MaxInt64) }) {
			list.Tenants = append(list.Tenants, string(t.Name))
		}
		if t.Generation != nil {
			list.Generations[string(t.Name)] = *t.Generation
		}
	}
	return list, nil
}
