# D15: a lost block stopped the alerts that share a group with a rule that reads it

Area: Storage, backups and imports

## How it was closed

From cluster version 9 the rule that needs the block stays behind in [a lane](../owed-windows.md) with its readers, and the others go on. Both marked tests pass unchanged.
The sections below are from before that.

## How it showed

A recording rule read seven days, in which the bucket had lost a block. An alert in the same group read nothing of it, and did not fire until the block was [given up](../../docs/storage.md#giving-up-a-lost-block) or left the rule's range.
Since [W19's fix](w19-an-edit-reaches-back-into-a-hold.md) it did not even help to take the rule out, because the old definition had to finish its windows first.

## The cause

A group evaluates each window as a whole, and waited while any of its answers was incomplete.

## The fix

- While a window waits for a block that no replica can read, the group runs early passes, as in a hold. So do the groups that wait for it. Those already give each rule its own progress, and know which read one that waits.
- A replica now says whether the block is lost or only out of reach. If all say that it is lost, a recording rule that no rule reads fails, and the window goes on.
- So does a rule that has since been taken out, or an alert whose expression has changed. A recording rule with a new expression records by that. Every other rule is still judged by its old definition, so W19 stays fixed.
  While the bucket is only down, even a deleted rule is waited for, and pages.

Failing every rule that needs the block would have been simpler. But its breaches would never page, though the block may be put back.

## What is left

While an alert, or a recording rule that another reads, needs the block, the rules that cannot be evaluated early wait with it: totals of recorded series, readers of `ALERTS`, and groups with a `limit`. `TidemarkAlertsDelayed` says so.
They page once the block is back or given up, or the rule is taken out. `TestATotalOfRecordedSeriesPagesThoughAnotherAlertWaitsForALostBlock` and `TestAReaderOfAlertsPagesThoughAnotherAlertWaitsForALostBlock` are marked as expected to fail.

Mending all of that needs windows that commit without the rule that waits. This design has not been built:

1. When a window meets `ErrLost`, work out the rules that wait: that one, and all that read its series or its `ALERTS`, however indirectly. The graph already knows those.
2. A new operation of the rule state gives them a next window of their own. From then on the group is two lanes, each with its `Next`, and `Advance` names its lane. Each lane runs ordinary windows, so `limit`, `ALERTS` and gaps need nothing new, and each recorder writes just before it is read.
3. `alert.progress` reports both, and `Graph.Waits` takes the slow lane's only for a group that reads one of its rules.
4. The slow lane is dropped when it has caught up. A superseded revision stays until both have passed its end, so each lane needs its own revision.

Step 4 is the hard one, since edits, rewinds and recording ahead all take a group to have one `Next`. One more case needs care: a fast rule must not overwrite what a slow one that comes before it has yet to read, so such a recorder goes into the slow lane too.

## The tests

`TestOneLostBlockStopsNoAlertThatDoesNotNeedIt`, a slow test in `test/cluster`, is the first case of [S5](s5-one-lost-block.md) as it was written, and was marked as expected to fail.
`TestTakingOutTheRuleThatNeedsALostBlockFreesItsGroup`, beside it, passes on real nodes. The program from before the fix fails it at its first step, since it does not say that a block is lost. `internal/ruler/lost_block_test.go` has the other cases. All of those fail when the ruler ignores why an answer is incomplete,
but for the one that a deleted rule still pages after an outage of the bucket.

The five tests whose names begin with `TestATotalBesideALostBlockDoesNotPage` guard against the false pages of the attempts below.

## What it cost

A new field in a scan's reply and one in a group's progress, which older nodes ignore. A recording rule that no rule reads has a hole for as long as the block is lost, also if it is then put back, or if every node's bucket folder is empty for a while.
A breach of the rule that was taken out or changed does not page. The readers of a recording rule that was taken out or changed are suspended for those windows, with the error that speaks of `max_series`.

## What failed first

Totals and joins of the group's own recorded series have twice been evaluated early, and both times that was taken out again.

The first attempt is commit 50dcbd6e. A recorder's early pass noted how far it had written
every point, and the next pass evaluated its readers that far. That passed the marked test, and seven other troubles beside the lost block. It was taken out again, because a second reader found that **it paged falsely.**

A total was always 10. One of its recorded series was deleted while the group waited. The recorder's note still said that those windows were whole, so `sum(each) < 5` fired from 110 s to 240 s, in spite of a `for` of a minute.
Without that change it does not fire, since the group's own windows record the series again just before they read it. `TestATotalBesideALostBlockDoesNotPageForADeletion` guards that.
The page that the change saved was only late, so the false one is worse.

On three real nodes it also did nothing for a group that needed the block from its first window: a total that breached twice in 70 s did not fire.

The second attempt, commit c601bca2, remembered nothing. Before and after the total's query, another compared the number of each window's stored points with what the recorder's expression gave, and the total went only as far as both agreed.
That passed the marked test, the first attempt's deletion, 60 seeds of random hosts, and a test on three real nodes. Second readers then found **four false pages** in it, all in simulation:

| Bug | The total paged for | What was done |
|---|---|---|
| [W86](w86-an-early-total-pages-for-its-recorders-hole.md) | A hole that its recorder read | The recorders' gaps were checked too, in c5ba726e |
| [W87](w87-an-early-total-reads-an-older-view.md) | A replica that was behind | A new view was taken between the queries, in the same commit |
| [W94](w94-two-deletions-even-out.md) | Two deletions that left the numbers equal | Series and values were compared, in 2a727018 |
| [W95](w95-a-late-write-hides-a-deletion.md) | A deletion that a late write undid between the comparisons | No comparison can see that, so the attempt was taken out, in 32c8e12a |

A view is only a lower bound, so no query can vouch for what another has read. A third attempt would have to give the total the very points that were checked, or use the two lanes above.

## How it was attacked

A second reader saw the tests fail without the fix, and found that it made false pages: an old threshold judged what a new expression recorded ([W31](w31-an-old-threshold-judges-a-new-expression.md)),
and readers took a recorder's hole for data ([W32](w32-the-hole-of-a-lost-block-pages.md)). Both were shown with a simulated lost block, and not on real nodes.
The attacks on the early totals are told above. Edits, restarts and `for` were not attacked further, since that code is gone.
