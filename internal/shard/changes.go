package shard

import (
	"math"
	"time"

	"github.com/harborlight/tidemark/internal/shard/block"
)

// Nearly all points are written within seconds of their timestamps, so the older part of an answer can be kept and used
// again. Whoever does that must know whether it is still true. A shard therefore remembers when each tenant last wrote
// late, and by about how much. It goes by the partition's clock, which follows from the log and never runs back. So a
// time that one replica has told can be put to any other: whatever the first had not yet applied is dated then or later.

// leastLateness is how old a point must be for its write to be remembered.
const leastLateness = int64(time.Minute / time.Millisecond)

// lateChanges holds at i the second in which a tenant last wrote or deleted a point that was older than leastLateness<<i.
type lateChanges [8]uint32

// note records a change, at the time now, to points that are no older than minT.
func (c *lateChanges) note(now, minT int64) {
	for i := 0; i < len(c) && minT < now-leastLateness<<i; i++ {
		c[i] = seconds(now)
	}
}

func (t *tenant) noteChange(now, minT int64, period uint64) {
	t.late.note(now, minT)
	if minT < now-leastLateness<<(len(t.late)-1) {
		t.backfilledIn = period
	}
	t.written = max(t.written+1, uint64(now)<<16)
}

// A merge that began before a retention was raised drops points that readers have seen since, and no replica but the one
// that merged knows by which retention. So whatever may have dropped a tenant's expired points counts as a change of them all.

// noteExpiry is for a shard that has just replaced the blocks of a list. It needs the lock.
func (sh *Shard) noteExpiry(before *block.List) {
	sh.noteList(before)
	sh.noteExpiryOfBackfills(before.Sealed)
	gained := map[uint32]int64{}
	for sign, list := range map[int64]*block.List{-1: before, 1: sh.served.List} {
		for _, b := range list.Blocks {
			for _, share := range b.Tenants {
				gained[share.Tenant] += sign * int64(share.Points)
			}
		}
	}
	for _, t := range sh.tenantsByNumber {
		if gained[t.number] < 0 {
			t.expiredAt = sh.clock.Load()
		}
	}
}

// noteExpiryOfBackfills is for a shard that may have rewritten the periods after one. It needs the lock.
func (sh *Shard) noteExpiryOfBackfills(sealed uint64) {
	for _, t := range sh.tenantsByNumber {
		if t.backfilledIn > sealed {
			t.rewrites.noteAll()
			t.expiredAt = sh.clock.Load()
		}
	}
}

// Written returns a number that rises whenever a tenant's points change. It goes by the partition's clock, so replicas
// agree on it unless one has been restored since the last change.
func (sh *Shard) Written(tenant string) uint64 {
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	if t := sh.tenants[tenant]; t != nil {
		return max(t.written, 1)
	}
	return 1
}

// oldestSince returns a timestamp that no change at the given time or later has reached below.
func (c *lateChanges) oldestSince(since int64) int64 {
	for i, at := range c {
		if at < seconds(since) {
			return since - leastLateness<<i
		}
	}
	return math.MinInt64
}

// Changes says which of a tenant's points have stayed as they were since some time on a partition's clock.
type Changes struct {
	// From is a timestamp before which no point has been written or deleted since that time.
	From int64
	// Until is the time about which to ask next. Every change that From does not cover is dated then or later.
	Until int64
}

// NoChanges returns the Changes of no partitions at all.
func NoChanges() Changes { return Changes{From: math.MaxInt64, Until: math.MaxInt64} }

// Union returns what is true of the partitions of both.
func (c Changes) Union(other Changes) Changes {
	return Changes{From: min(c.From, other.From), Until: min(c.Until, other.Until)}
}

// ChangesSince reports on a tenant's writes and deletions. Points that expire are a change only once they are dropped.
func (sh *Shard) ChangesSince(tenant string, since int64) Changes {
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	changes := Changes{From: math.MinInt64, Until: sh.clock.Load()}
	if sh.closed || since <= sh.restoredAt {
		return changes
	}
	var late lateChanges
	if t := sh.tenants[tenant]; t != nil {
		if since <= t.expiredAt {
			return changes
		}
		late = t.late
	}
	changes.From = late.oldestSince(since)
	return changes
}

// Advance tells the shard the time on the partition's clock, which it would otherwise learn only from writes.
// Like Append, it follows the log.
func (sh *Shard) Advance(now int64) {
	sh.mu.Lock()
	defer sh.mu.Unlock()
	sh.advance(now)
}
