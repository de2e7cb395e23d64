# W19: an edit during a hold applied to the windows before it, and could lose their pages

Area: Rules and the pager

The same change fixed [W18](w18-a-rule-moved-in-a-hold-overlaps.md) and [W21](w21-a-new-group-records-the-past.md).

## How it showed

A host breached for a minute in an outage. Before that ended, the alert's group was renamed, or its threshold was raised. The breach never paged, though it would have without the hold. A threshold that was lowered paged for the past in the same way.

## The cause

The catalog had only a group's newest definition. The windows that were still to be made up were evaluated by that, and those of a deleted group not at all. W2, W3, W11 and W12 were other faces of this, each with a fix of its own.

## The fix

An edit or a deletion now takes effect at the time when it was made. The catalog keeps the superseded revision with that time. The group evaluates the windows before it by that revision, and then moves on to the next. Its leader has the catalog forget a revision once the group and its readers have passed it.

- The graph of which group reads which has all of a group's revisions. That can only make a reader wait for more.
- An edit that only adds alerts applies at once. After any other, early passes go on for the rules that it leaves alone.
- A deleted rule's firing alerts are resolved at once, since a hold can last for days.
- A deleted group that has finished says so in the rule state, so its readers do not depend on the catalog.

The rule state could not have kept the definitions. In a typical hold a partition has no leader, and would learn neither when an edit was made nor of one that another has replaced. Readers would not know of a deleted group either.

## The tests

`TestAnEditDuringAHoldLosesNoPageFromBeforeIt` is the case that showed the bug, and was marked as expected to fail. It, `TestAThresholdThatIsLoweredDuringAHoldDoesNotPageForThePast` and `TestADeletedRulesAlertsResolveAtOnceAndItsWindowsStillPage`, in `internal/ruler`, fail if the catalog keeps no revision.
`TestEachRevisionOfAGroupEvaluatesItsOwnWindowsAfterACrash` runs on a real node, and failed on the program from before the fix. `TestSupersededRevisionsStayWithinTheRoomAndCostNoChange` covers the bound.

## What it cost

A new list and a new change in the catalog, and a new field in the rule state, at cluster version 3. Each edit takes one more change of the catalog, which a node shares among a tenant's groups.

An edit shows in a group's results one lateness later than it did. A rule that is changed or relabelled in a hold pages only after the hold, however long that is, where it used to be evaluated early. So do the readers of a metric that moves. A group that is behind because it is slow must work off its backlog by the slow definition, even if it is split or deleted.

Where the catalog keeps no revision, the old ways remain, with the earlier fixes. That is [W25](w25-an-edit-without-a-kept-revision.md).

## What failed first

The [random edits](../edits-and-holds.md) got a second workload, which found three faults in the first version, in 10 of about 100 histories.

- A rule that was moved twice within seconds, or relabelled and then moved, handed its series to the last group and not the next. They were counted twice for a window.
- A reader's early pass saw the new group's points before the old group had written its own, took the gap for final, and lost a page. Such a reader now waits. `TestAnEarlyPassDoesNotTakeAnUnfinishedHandoverForAGap` fails without that.
- When a rule moved to a running group that had already moved on, its old series ended at another time than in a hold.

## How it was attacked

After those fixes, 80 histories of the new workload and 160 of the old agreed with holds and without. A recorder that catches up long before its reader would have been forgotten too soon, and `TestARealAbsencePagesThoughItsRecorderIsRenamedInTheSameHold` fails if the leader does not wait for the readers.

A second reader broke it twice, in the ruler's simulated world. A long offset could not be taken back, which is [W28](w28-a-long-offset-cannot-be-taken-back.md). A renamed group's last resolution ended its successor's alert, which was [W27](w27-a-renamed-group-resolves-its-successor.md).
These held there: a rule that is removed and put back in a hold; a group that is edited, deleted and then held for 45 minutes, whose alert did not page again and whose revisions were forgotten; and an edit or deletion that is dated a minute back, as its leader sees one that it hears of late.

On three real nodes, 500 groups were applied six times, with one kill, and were deleted, first by namespace and then with their tenant. Each definition that was looked for showed within 9 s, a sampled series changed once for each edit, and no group was left running.
Applying 500 edits took 4 to 8 s, and making the groups took 2 s. The test of Z12, whose leader is cut from the catalog, passes with both fixes.

By reading, the kept revisions are bounded by the tenant's room, and go with their tenant. An edit no longer freed a group that waits for a lost block, which has been [mended](d15-lost-block-stops-a-group.md).
