# T1400: a rule that moves twice while it owes its windows ends its series at another time

Area: Rules and the pager

Harm: Wrong answers

**This bug is open.**

## Known issue

If a recording rule that owes its windows moves to another group with new labels, and then on with its old ones, its series can overlap or leave a gap for up to one interval.

## How it showed

A run of `TestFaultsOfRecordersOnlyDelayPages` with 24 seeds found it, in one of them. A series ended at 520 s with the faults, and at 517 s without them, which is when its successor began. The pages were the same.

## The cause

By reading, `estate.findStored` asks which of the metric's series exist in the old group's last window. The group before that one may not have marked its own yet. The heir's series then seem to be a neighbour's, and not new.

## What has been tried

Nothing was built. The handover could wait for the earlier ones of its metric, but a deleted group that fails would then hold its neighbours.

## The test

`TestASeriesEndsAtTheSameTimeIfItsRuleMovesTwiceInADebt` in `internal/ruler` is marked.
