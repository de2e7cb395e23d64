package shard

import (
	"context"
	"encoding/binary"
	"hash/crc32"
	"math"

	"github.com/harborlight/tidemark/internal/shard/shardpb"
)

// ServedVersion is the version of the list of blocks that reads use.
func (sh *Shard) ServedVersion() uint64 {
	_, served := sh.lists()
	return served.Version
}

// SaveList writes the served list to the bucket, if its blocks are there, so that they can be read when every
// replica is lost. The object is the state of a snapshot that has the tenants, the tombstones and the
// blocks, and no files or series of its own. Store.Open reads it like any other.
func (sh *Shard) SaveList(ctx context.Context) error {
	sh.mu.RLock()
	served := sh.served
	h := &shardpb.Header{Clock: sh.clock.Load(), Serial: sh.serial, OpenPeriod: &shardpb.Period{Number: sh.period.number}}
	for _, t := range sh.tenantsByNumber {
		h.Tenants = append(h.Tenants, &shardpb.Tenant{Name: []byte(t.name), Newest: t.newest, SealedSeriesMaxTime: math.MaxInt64})
	}
	stones := sh.tombstones().after(served.Purged)
	sh.mu.RUnlock()
	if !served.InBucket {
		return nil
	}
	h.ServedBlocks = served.Encode()
	h.Tombstones = stones.toProto()
	state := appendHeader(nil, h)
	return sh.blocks.WriteRecord(ctx, served.ObjectName(), binary.LittleEndian.AppendUint32(state, crc32.ChecksumIEEE(state)))
}
