package shard

import (
	"time"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/shard/block"
)

// A period is the stretch of the log between two cuts. Replicas take their snapshots at
// different entries, so their files differ. But no head or chunk file mixes periods, and so
// all replicas agree on which of their points a block of some periods replaces.
type period struct {
	number    uint64 // from 1
	openedAt  int64  // the clock at its first point
	points    uint64
	newSeries uint64
	// backfilledPoints counts the points that were older than backfillAge when they came.
	backfilledPoints uint64
	backfilledAt     int64
}

const (
	// maxPeriodPoints bounds a replica's own files, and the work of sealing them, to about 256 MB a period.
	maxPeriodPoints = 128 << 20

	// A period that is largely backfill is cut as soon as the backfill pauses, so that old points do not wait for the hour.
	backfillAge       = 3 * time.Hour
	backfillPause     = 15 * time.Second
	minBackfillPoints = 1000
)

// count notes some points of one series, which end at maxT.
func (p *period) count(points uint64, maxT, now int64) {
	p.points += points
	if p.openedAt == 0 {
		p.openedAt = now
	}
	if maxT < now-backfillAge.Milliseconds() {
		p.backfilledPoints += points
		p.backfilledAt = now
	}
}

// full reports whether a period has as much as should be sealed at once. Sealing goes through all the series in memory,
// so a shard that is growing to millions waits each time until they have doubled.
func (p *period) full(seriesInMemory int, mostNewSeries uint64) bool {
	return p.points >= maxPeriodPoints || p.newSeries >= max(mostNewSeries, uint64(seriesInMemory)/2)
}

// CutDue returns the open period, and reports whether it should end. The time is that by which writes are dated.
func (sh *Shard) CutDue(now int64) (number uint64, due bool) {
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	p := &sh.period
	backfilled := p.backfilledPoints >= max(minBackfillPoints, p.points/4) && now-p.backfilledAt >= backfillPause.Milliseconds()
	expired := p.openedAt != 0 && (sh.policy.CutBetween(p.openedAt, now) || (0 < now && now < p.openedAt)) // The clock may have been set back.
	return p.number, expired || backfilled || p.full(sh.table.Len(), sh.policy.MostNewSeries())
}

// Cut ends a period, unless it has ended already. Like Append, it follows the log.
func (sh *Shard) Cut(number uint64) { sh.CutWithNonce(number, 0) }

// CutWithNonce is Cut with a random number, which tells this cut from that of any other log.
func (sh *Shard) CutWithNonce(number, nonce uint64) {
	sh.mu.Lock()
	defer sh.mu.Unlock()
	if !sh.closed && number == sh.period.number {
		sh.cut(nonce)
	}
}

// cut needs the lock.
func (sh *Shard) cut(nonce uint64) {
	sh.markCut(nonce)
	sh.period = period{number: sh.period.number + 1}
	for _, t := range sh.tenants {
		t.earlierMaxT = t.newest
	}
	sh.replaceHead()
}

func policyOf(p model.Partition, cfg *Config) block.Policy {
	// The multiplier is odd, so that neighbouring partitions get phases that are far apart and none repeats.
	return block.Policy{Duration: cfg.BlockDuration, Memory: cfg.Memory, Phase: float64(uint16(p)*40503) / (1 << 16)}
}
