package ruler

import (
	"container/heap"
	"math"
	"slices"
)

// After a hold, all of a tenant's groups are behind at once. Their old windows get only the time that the node has to
// spare, and it may have none. So a group that is still behind when its next window comes due gets the turn among the
// current windows that it would have had in good health. It uses that for a batch of its windows, or for an early pass
// if it is far behind. A full node thus catches up in its groups' usual rhythm, and no faster than it can.
//
// During a hold the same goes for an early pass that has waited for a whole interval, since no other way leads to a page.

// planTurn sets the turn of a job that is about to wait in a later tier.
func (l *tenantQueue) planTurn(j *job) {
	switch {
	case j.work.group == nil || j.due == immediately:
		j.turnAt = l.outlook.Limit // It has failed before it knew its window.
	case j.tier == early:
		j.turnAt = l.outlook.Limit + j.work.group.Interval.Milliseconds()
	default:
		// The last steps of the limit may have passed a window that no early pass has seen.
		from := max(l.outlook.Limit-2*watermarkStep.Milliseconds(), j.due)
		interval := j.work.group.Interval.Milliseconds()
		j.turnAt = j.due + (from-j.due+interval-1)/interval*interval
		if j.turnAt == j.lastTurn {
			j.turnAt += interval
		}
	}
	l.nextTurn = min(l.nextTurn, j.turnAt)
}

// giveTurns makes current the jobs whose turn has come.
func (l *tenantQueue) giveTurns() {
	if l.outlook.Limit <= l.nextTurn {
		return
	}
	l.nextTurn = math.MaxInt64
	for _, j := range slices.Concat(l.ready[early], l.ready[old]) {
		if l.outlook.Limit <= j.turnAt {
			l.nextTurn = min(l.nextTurn, j.turnAt)
			continue
		}
		l.remove(j)
		j.tier, j.heap = current, &l.ready[current]
		j.hasTurn, j.lastTurn = true, j.turnAt
		heap.Push(j.heap, j)
	}
}

// readySince orders jobs. A turn goes by its own time: a held group's due stands still, and the same would always be first.
func (j *job) readySince() int64 {
	if j.hasTurn {
		return j.turnAt
	}
	return j.due
}
