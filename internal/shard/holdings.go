package shard

import (
	"maps"
	"slices"

	"github.com/harborlight/tidemark/internal/budget"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/shard/head"
)

// This file tells the node's budget what the series in memory cost. It reads that off the shards, and keeps no account of
// writes, so the answer is the same on a leader, on a follower and after a restart.

// headBytesPerSeries is what a series takes in a head by the time that a snapshot is worth taking.
const headBytesPerSeries = head.SeriesBytes + firstPointsBytes

func (s *Store) openShards() []*Shard {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return slices.DeleteFunc(slices.Clone(s.shards), func(sh *Shard) bool { return sh == nil })
}

// Owed is how much more memory the series will take, if all are written to, before Shard.Unsaved asks for a snapshot.
func (s *Store) Owed() (bytes int64) {
	for _, sh := range s.openShards() {
		sh.mu.RLock()
		owed := int64(sh.table.Len()) * headBytesPerSeries
		for _, g := range sh.heads {
			owed -= g.Bytes()
		}
		sh.mu.RUnlock()
		bytes += max(0, owed)
	}
	return bytes
}

// KeepSpare says whether the node has room to keep the memory of old heads for new ones. That is at most a third of what
// the heads take, and is given back at once if there is no room.
func (s *Store) KeepSpare(roomy bool) { s.headPool.KeepSpare(roomy) }

// Holdings says what each tenant's series take, with their part of Owed.
func (s *Store) Holdings() map[string]budget.Holding {
	s.mu.RLock()
	indexes := maps.Clone(s.indexes)
	s.mu.RUnlock()
	holdings := make(map[string]budget.Holding, len(indexes))
	for name, ix := range indexes {
		holdings[name] = budget.Holding{Bytes: ix.Bytes()}
	}
	for _, sh := range s.openShards() {
		sh.addHoldings(holdings)
	}
	return holdings
}

// Sizes says what each shard's series take, with their parts of Owed and of the indexes. Any replica needs about that much.
func (s *Store) Sizes() map[model.Partition]int64 {
	s.mu.RLock()
	indexes := maps.Clone(s.indexes)
	s.mu.RUnlock()
	bytesEach := make(map[string]int64, len(indexes))
	for name, ix := range indexes {
		bytesEach[name] = ix.BytesEach()
	}
	sizes := map[model.Partition]int64{}
	for _, sh := range s.openShards() {
		sh.reading(func() {
			bytes := sh.table.Bytes() + int64(sh.table.Len())*headBytesPerSeries
			for _, t := range sh.tenantsByNumber {
				bytes += int64(t.known) * bytesEach[t.name]
			}
			sizes[sh.partition] = bytes
		})
	}
	return sizes
}

// addHoldings divides the series table between the tenants by their series. No tenant's surplus is over the
// shard's, since only that brings on the snapshot which frees it.
func (sh *Shard) addHoldings(holdings map[string]budget.Holding) {
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	add := func(t *tenant, bytes, surplus int64) {
		h := holdings[t.name]
		holdings[t.name] = budget.Holding{Bytes: h.Bytes + bytes + surplus, Surplus: h.Surplus + surplus}
	}
	perSeries := sh.table.Bytes()/int64(max(1, sh.table.Len())) + headBytesPerSeries
	for _, t := range sh.tenantsByNumber {
		add(t, int64(t.known)*perSeries, 0)
	}
	for _, g := range sh.heads {
		surplus := sh.surplus(g)
		for number, bytes := range g.bytes {
			t := sh.tenantsByNumber[number]
			add(t, 0, min(surplus, max(0, bytes-int64(t.known)*firstPointsBytes)))
		}
	}
}

// surplus is the memory of a head's points, less the first few of each series. It needs the lock.
func (sh *Shard) surplus(g *periodHead) int64 {
	return max(0, g.PointBytes()-int64(sh.table.Len())*firstPointsBytes)
}
