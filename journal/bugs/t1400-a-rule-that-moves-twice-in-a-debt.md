# T1400: a rule that moves twice while it owes its windows ends its series at another time

Area: Rules and the pager

## What happened

If a recording rule that owes its windows moves to another group with new labels, and then on with its old ones, its series can overlap or leave a gap for up to one interval.

## How it showed

A run of `TestFaultsOfRecordersOnlyDelayPages` with 24 seeds found it, in one of them. A series ended at 520 s with the faults, and at 517 s without them, which is when its successor began. The pages were the same.

## The cause

By reading, `estate.findStored` asks which of the metric's series exist in the old group's last window. The group before that one may not have marked its own yet. The heir's series then seem to be a neighbour's, and not new.

## What was tried first

Nothing was built. The handover could wait for the earlier ones of its metric, but a deleted group that fails would then hold its neighbours.

## The fix

A handover that must tell new series from stored ones first waits for each group that changed its rules of the metric before the last window. It waits in a lane of its own. The worry about a deleted group that fails was wrong: the metric's readers wait for that group anyway, and no other rule is in the lane. A revision waits only for those that ended before its own last window, so no two wait for each other.

The other design was to answer a second move with 409 until the first has ended. But a rule is moved most often while it owes, in order to mend it. And a client that deletes first would be left with a gap.

## The tests

`TestASeriesEndsAtTheSameTimeIfItsRuleMovesTwiceInADebt` in `internal/ruler` is the marked test, unchanged but for its mark.
