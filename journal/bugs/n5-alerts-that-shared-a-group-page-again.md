# N5: alerts that shared a group paged as firing after they had resolved

Area: Rules and the pager

## How it showed

2,300 hosts went down, with a group each, and the last 300 shared one. All recovered. The 300 then paged as firing, and the shared incident was never resolved.

## The cause

Which alerts share a group was worked out afresh in each plan. When ended alerts were forgotten there was room, and the 300 got groups of their own. Those had no records, so they were flushed as of when they had been due.

## The fix

The shared group's record lists the alerts that were in it for lack of room, and they stay there until they end. A group that has records also keeps its place when there are too many. We did not infer the list from the times of flushes: alerts that simply lack the grouping labels are in the same group, and others would have been drawn in and lost.

## The tests

`TestAlertsThatSharedAGroupDoNotPageOnceTheyHaveEnded` and `TestAnAlertThatStillFiresStaysInTheSharedGroup`, in `internal/pager/plan`. Both failed on the code from before the fix. The case on a real node was run again, and nothing paged after the recovery.

## What it cost

Eight bytes for each such alert and integration. The field needs cluster version 3, so the bug stays until an upgrade is finalized.

## What failed first

Nothing.

## How it was attacked

The second test frees room while the alert still fires, and checks that a later spell gets a group of its own.

A second reader ran the case that showed the bug again, and it passed. The configuration was also changed in four ways while alerts shared a group, with room and without. Nothing that had ended paged as firing, and the shared group was resolved each time.
