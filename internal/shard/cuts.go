package shard

import (
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/harborlight/tidemark/internal/shard/shardpb"
)

// A lineage is what tells a shard's log from the others that have had the same bucket. It follows from the log.
type lineage struct {
	// life rises with each recovery.
	life uint64
	cuts cuts
	// recoveredFrom is the nonce of the last head that a recovery went on from.
	recoveredFrom uint64
}

// cuts has a mark for each of a log's latest cuts. A mark is a hash of the one before it and of what made the cut. So
// two logs that have the same mark for a period are the same up to its end, and number their series alike that far.
// A log has marks from its first list that has a head. The slice never changes.
type cuts struct {
	// last is the period of the last mark.
	last  uint64
	marks []uint64
}

// rememberedCuts lets a log know its own head in a copy of the bucket that is some days old.
const rememberedCuts = 256

// firstCuts returns the marks with which a log begins, for the periods from sealed to closed.
func firstCuts(seed, sealed, closed uint64) cuts {
	return cuts{last: closed, marks: slices.Repeat([]uint64{seed}, int(closed-sealed)+1)}
}

// from leaves out the marks before a period.
func (c cuts) from(period uint64) cuts {
	kept := min(uint64(len(c.marks)), c.last+1-period)
	return cuts{c.last, c.marks[uint64(len(c.marks))-kept:]}
}

func (c cuts) mark(period uint64) (mark uint64, known bool) {
	if period > c.last || c.last-period >= uint64(len(c.marks)) {
		return 0, false
	}
	return c.from(period).marks[0], true
}

// shares reports whether another log has the same cut at the end of a period.
func (c cuts) shares(other cuts, period uint64) bool {
	own, known := c.mark(period)
	others, knownToOther := other.mark(period)
	return known && knownToOther && own == others
}

// partingAfter returns the marks with a number added to those after a period.
func (c cuts) partingAfter(period, difference uint64) cuts {
	c.marks = slices.Clone(c.marks)
	later := c.from(period + 1).marks
	for i := range later {
		later[i] += difference
	}
	return c
}

// markCut adds the mark of the open period, which is about to end. It needs the lock.
func (sh *Shard) markCut(nonce uint64) {
	previous, hasMarks := sh.cuts.mark(sh.cuts.last)
	if !hasMarks {
		return
	}
	// The deletion of a tenant has no random number, so there the rest must tell two logs apart.
	mark := xxh3.Hash(fmt.Appendln(nil, previous, nonce, sh.life, sh.clock.Load(), sh.serial, sh.period.points))
	period := sh.period.number
	kept := sh.cuts.from(min(sh.logged.Sealed, period-min(period, rememberedCuts)))
	sh.cuts = cuts{period, append(slices.Clip(kept.marks), mark)}
}

func cutsOf(h *shardpb.Header) cuts { return cuts{h.OpenPeriod.GetNumber() - 1, h.CutMarks} }
