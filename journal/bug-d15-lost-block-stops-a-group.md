# D15: a lost block stopped the alerts that share a group with a rule that reads it

**Part of this bug is open.** No page is lost by it, but some are late.

## How it showed

A recording rule read seven days, in which the bucket had lost a block. An alert in the same group read nothing of it, and did not fire until the block was [given up](../docs/storage.md#giving-up-a-lost-block) or left the rule's range.
Since [W19's fix](bug-w19-an-edit-reaches-back-into-a-hold.md) it did not even help to take the rule out, because the old definition had to finish its windows first.

## The cause

A group evaluates each window as a whole, and waited while any of its answers was incomplete.

## The fix

- While a window waits for a block that no replica can read, the group runs early passes, as in a hold. So do the groups that wait for it. Those already give each rule its own progress, and know which read one that waits.
- A replica now says whether the block is lost or only out of reach. If all say that it is lost, a recording rule that no rule reads fails, and the window goes on.
- So does a rule that has since been taken out, or an alert whose expression has changed. A recording rule with a new expression records by that. Every other rule is still judged by its old definition, so W19 stays fixed.
  While the bucket is only down, even a deleted rule is waited for, and pages.
- Totals and joins of the group's own recorded series are evaluated early too, for the windows that are behind the tenant's watermark (`internal/ruler/rules/recorded_ahead.go`). Nothing is remembered about how far the recorders have got.
  Before and after the total's query, another compares each window's stored points with what the recorder's expression gives, by their number and their time. The total goes only as far as both agree.
  So a deletion, a series that was left out or a write that failed makes it wait for its group, as it did before.

Failing every rule that needs the block would have been simpler. But its breaches would never page, though the block may be put back.

## What is left

While an alert, or a recording rule that another reads, needs the block, the rules that cannot be evaluated early wait with it. Those are the readers of `ALERTS`, and groups with a `limit`.
So does a total whose recorder is in another group, comes after it, shares its name or reads another rule, and any total of a group that has been made or edited since its last window. `TidemarkAlertsDelayed` says so.
They page once the block is back or given up, or the rule is taken out. `TestAReaderOfAlertsPagesThoughAnotherAlertWaitsForALostBlock` is marked as expected to fail.

Mending all of that needs windows that commit without the rule that waits. This design has not been built:

1. When a window meets `ErrLost`, work out the rules that wait: that one, and all that read its series or its `ALERTS`, however indirectly. The graph already knows those.
2. A new operation of the rule state gives them a next window of their own. From then on the group is two lanes, each with its `Next`, and `Advance` names its lane. Each lane runs ordinary windows, so `limit`, `ALERTS` and gaps need nothing new, and each recorder writes just before it is read.
3. `alert.progress` reports both, and `Graph.Waits` takes the slow lane's only for a group that reads one of its rules.
4. The slow lane is dropped when it has caught up. A superseded revision stays until both have passed its end, so each lane needs its own revision.

Step 4 is the hard one, since edits, rewinds and recording ahead all take a group to have one `Next`. One more case needs care: a fast rule must not overwrite what a slow one that comes before it has yet to read, so such a recorder goes into the slow lane too.

## The tests

`TestOneLostBlockStopsNoAlertThatDoesNotNeedIt`, a slow test in `test/cluster`, is the first case of [S5](bug-s5-one-lost-block.md) as it was written, and was marked as expected to fail.
`TestTakingOutTheRuleThatNeedsALostBlockFreesItsGroup`, beside it, passes on real nodes. The program from before the fix fails it at its first step, since it does not say that a block is lost. `internal/ruler/lost_block_test.go` has the other cases. All of those fail when the ruler ignores why an answer is incomplete,
but for the one that a deleted rule still pages after an outage of the bucket.

`TestATotalOfRecordedSeriesPagesThoughAnotherAlertWaitsForALostBlock` was marked too. `TestTotalsBesideALostBlockPageAsTheyWouldWithoutTheLoss` plays eight expressions on random hosts with the loss and without, and demands the same pages. It passed for 60 seeds, and CI runs four.
Without the comparison, it and three other tests fail. `TestATotalBesideALostBlockDoesNotPageForADeletionWithinAPass` fails without the second comparison. The test of [W87](bug-w87-an-early-total-reads-an-older-view.md) needs the first, which is for a write that lands late, and the fresh views between the queries.
`TestATotalPagesWhileAnotherAlertOfItsGroupWaitsForALostBlock` passes on three real nodes. Without the early totals it was still waiting for its page when it was stopped, after almost four minutes.

## What it cost

A new field in a scan's reply and one in a group's progress, which older nodes ignore. A recording rule that no rule reads has a hole for as long as the block is lost, also if it is then put back, or if every node's bucket folder is empty for a while.
A breach of the rule that was taken out or changed does not page. The readers of a recording rule that was taken out or changed are suspended for those windows, with the error that speaks of `max_series`.

While a group waits for a block, each pass runs a total's recorders twice more, over all the windows that wait. If that hits a query limit, or a recorded series is deleted, the total stops where it is. An alert that has fired early then resolves only when the group goes on.

## What failed first

Totals and joins of the group's own recorded series were first evaluated early without the comparison, in commit 50dcbd6e. A recorder's early pass noted how far it had written
every point, and the next pass evaluated its readers that far. That passed the marked test, and seven other troubles beside the lost block. It was taken out again, because a second reader found that **it paged falsely.**

A total was always 10. One of its recorded series was deleted while the group waited. The recorder's note still said that those windows were whole, so `sum(each) < 5` fired from 110 s to 240 s, in spite of a `for` of a minute.
Without that change it does not fire, since the group's own windows record the series again just before they read it. `TestATotalBesideALostBlockDoesNotPageForADeletion` guards that.
The page that the change saved was only late, so the false one is worse.

On three real nodes it also did nothing for a group that needed the block from its first window: a total that breached twice in 70 s did not fire. That is still so.

## How it was attacked

A second reader saw the tests fail without the fix, and found that it made false pages: an old threshold judged what a new expression recorded ([W31](bug-w31-an-old-threshold-judges-a-new-expression.md)),
and readers took a recorder's hole for data ([W32](bug-w32-the-hole-of-a-lost-block-pages.md)). Both were shown with a simulated lost block, and not on real nodes.
The early totals paged falsely in two more ways, both in simulation and both fixed: for a hole that a recorder reads ([W86](bug-w86-an-early-total-pages-for-its-recorders-hole.md)), and from a replica that is behind ([W87](bug-w87-an-early-total-reads-an-older-view.md)).
Edits, restarts and `for` were only read beyond the tests above. The comparison counts points, so by reading it is deceived if one recorded series is missing while the input of another is deleted, in the same windows.
