package ruler

import (
	"math"
	"slices"
)

// After a hold, all of a tenant's groups are behind at once. Their old windows get only the time that the node has to
// spare, and it may have none. So a group that is still behind when its next window comes due gets the turn among the
// current windows that it would have had in good health. It uses that for a batch of its windows, or for an early pass
// if it is far behind. A full node thus catches up in its groups' usual rhythm, and no faster than it can.

// planTurn sets the turn of a job that is about to wait among the old ones.
func (l *tenantQueue) planTurn(j *job) {
	if j.work.group == nil || j.due == immediately {
		j.turnAt = l.outlook.Limit // It has failed before it knew its window.
	} else {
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

// giveTurns makes current the old jobs whose turn has come.
func (l *tenantQueue) giveTurns() {
	if l.outlook.Limit <= l.nextTurn {
		return
	}
	l.nextTurn = math.MaxInt64
	for _, j := range slices.Clone(l.ready[old]) {
		if l.outlook.Limit <= j.turnAt {
			l.nextTurn = min(l.nextTurn, j.turnAt)
			continue
		}
		l.remove(j)
		l.makeReady(j, current)
		j.hasTurn, j.lastTurn = true, j.turnAt
	}
}
