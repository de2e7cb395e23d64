# W25: if the catalog keeps no revision, an edit still reaches back into a hold

Area: Rules and the pager

## How it was closed

Every node now writes at least cluster version 8, whose catalog keeps each revision. That ends the cases of an upgrade from 0.1.0, so the leader's memory of revisions and the refusal of edits in a hold are deleted.

We meant to settle the last case, of 4,096 removals, by the argument under "What is left". That argument assumes that the list is shortened whenever it is full. But no operation reads the list, so a replica may choose when.
It now forgets a removal only once its node's catalog has that version, and every group that was deleted by then has a state. A group that never ran is therefore never in doubt. The list is longer than 4,096 only until the partition's leader has defined that group, or the catalog has caught up.
`TestAGroupThatNeverRanPagesThoughItsPartitionFirstRemovesThousands` is the marked test, and also asserts that the list is shortened afterwards.
The sections below are from before that.

## How it shows

As [W19](w19-an-edit-reaches-back-into-a-hold.md) did: a threshold is raised in an outage, and an earlier breach never pages. A recorder that is renamed leaves [a hole](w3-a-new-recorder-leaves-a-hole.md).
It took more edits in one hold than fit in the tenant's share of the catalog. It also happened if the catalog was recovered in the same hold, and it can still happen before an upgrade is finalized.

## The cause

Superseded revisions must be bounded, or a tenant could fill the nodes by editing, so they were given up when there was no room. Release 0.1.0 cannot read them at all. A recovered catalog dropped them, since the partitions may have finished and forgotten them.

## The fix

At cluster version 4 none is given up. Posting a group gets 503 while the tenant's share has no room for it beside them. A deletion is never refused, so a rule that does harm can always be stopped, with its group.
A tenant that has no superseded revision may go over its share by one, or a full tenant could never edit. The parsed size of a tenant's deleted groups does not count against the others.

A recovered catalog now keeps the superseded revisions of the groups that it has, under their old numbers, so a partition goes on with the one that it had reached.
A group that has no state starts with its newest, since it may have been deleted in a change that was lost. No format changed.

A partition forgets a deleted group that has finished, so since [W57](w57-a-revived-catalog-forgets-a-gap.md) a recovered catalog dates such a group's revisions to the deletion. An alert that a later one added then judged no window.
The leader now takes the end of the revision before for its beginning. A group that has evaluated nothing still goes by the deletion, so that no page is repeated.
But a group that was made and deleted while its partition had no leader then judged no window at all. Such a group now begins at its making, unless the partition may have removed it.
At first any removal since the deletion counted, also that of another group or of a tenant, which lost the windows again. The partition now lists its last 4,096 removals, and from cluster version 8 keeps that list in its snapshots.
So the group is taken for finished only if the partition removes that many others before it gets to this one, or restarts in between at an earlier cluster version.

Before the upgrade is finalized the catalog keeps nothing, but the group's leader still has the old definition in memory. It now finishes the old windows by that, for up to four edits before the newest has taken over.
No other node knows of it. So it does so only for a group that records nothing and is in no circle of groups, and only if the edit has changed neither what the group reads nor which alerts it has. A new threshold is such an edit.

That memory is lost with the leader, so until then a node of this release also refuses to edit or delete a group that is held, has no leader or is catching up. It answers 503, and says to wait, to finalize, or to give up those windows by a deletion with `force=true`.
That one is never refused, since a rule that does harm may be the very cause of the hold, a group may be too slow ever to catch up, and an upgrade cannot be finalized while a node is down.
A group that waits for its own query, its writes or another group can still be changed, since that may be the cure.

## What is left

Until the upgrade is finalized: an edit or a deletion that is sent to a node of 0.1.0, and one that is not refused. The last reaches back by one lateness if the group is on time, unless it is an edit whose leader finishes those windows from memory. [An attempt at that failed](#what-failed-first). No fix can be whole while a node of release 0.1.0 may lead.
Take two histories in which a series was at 9 in a hold. The threshold was 5 in one and 20 in the other, and both are edited to 10. The edit goes to a node of release 0.1.0, which takes it, and the catalog overwrites the definition, as every replica must while one of them is of that release.
The group's partition is led by such a node too. It now has the same catalog, rule state and points in both histories, and owes a page in only the first. Nothing in this release runs on that path.
While all nodes are new, they could keep the revisions in a file that 0.1.0 ignores. We did not build that: the operator can then finalize, which ends the fault.
`TestAnEditDuringAHoldLosesNoPageEvenIfNoRevisionIsKeptAndTheLeaderRestarts`, in `internal/ruler`, is marked as expected to fail. Its edit goes straight to the catalog, as one through a node of 0.1.0 does.
`TestADeletionDuringAHoldLosesNoPageEvenIfNoRevisionIsKept` is marked too, and goes the same way.

At any version, a deleted group that never ran still loses its windows if the catalog is revived and its partition has forgotten one of the removals since. That takes over 4,096 of them, or a snapshot from before cluster version 8.
No fix is possible in bounded room, or in the old snapshot. In one history the forgotten removal was this group's, whose pages must not be repeated. In the other it was another's, and the pages are owed. The catalog and the rule state are the same in both.
`TestAGroupThatNeverRanPagesThoughItsPartitionHasForgottenARemoval` is marked for both cases.

## The tests

`TestAnEditForWhoseRevisionThereIsNoRoomIsRefusedUntilOthersAreFinished` and `TestAFullTenantEditsOneGroupAtATimeAndItsDeletionsCostNoOtherTenantItsRoom`, in `internal/cluster/catalog`, fail if an entry's `keep_all` is ignored.
The ruler's tests of W19 show what a kept revision is good for.
`TestARecoveredCatalogKeepsItsRevisions` fails without the second fix. In the ruler, `TestAnEditDuringAHoldLosesNoPageThoughTheCatalogIsRecovered` shows the page that this saves, with a simulated catalog,
and `TestARecoveredCatalogHasNoFinishedRevisionEvaluatedAgain` fails if a group without a state starts with its oldest revision.
`TestAnAlertThatADeletedGroupGotInAHoldPagesThoughTheCatalogIsRevived` fails without the third fix, and `TestAnEditDuringAHoldLosesNoPageEvenIfNoRevisionIsKept` without the leader's memory.
`TestAHeldGroupCannotBeEditedUntilTheUpgradeIsFinalized`, in `internal/api/rulesapi`, fails without the refusal. By hand, a node on a folder of 0.1.0 took an edit, refused one while a request hung, and took one once it was finalized.
`TestAHeldGroupIsDeletedOnlyByForceUntilTheUpgradeIsFinalized` fails if deletions are not refused. By hand, on such a folder, a group was deleted while a request with a breach hung. The program of 755861b2 answered 202, and never paged. This one answered 503, paged, and took the deletion after the hold.
`TestGroupsThatReadEachOthersAlertsGoOnAfterAnEditOfWhichNoRevisionIsKept` fails if that is used in a circle, where both groups then wait for good.
`TestAGroupThatNeverRanPagesThoughItIsDeletedAndTheCatalogIsRevived` and its neighbour for a later revision miss their pages if the partition is not asked what it has removed.
`TestAGroupThatNeverRanPagesThoughItsPartitionFirstRemovesAnother` misses its page without the list, and `TestNoRemovedGroupPassesForOneThatNeverRan`, in `internal/partition/rulestate`, guards the other side.

## What it cost

A new field in the catalog's entries, at cluster version 4. A tenant near its share edits one group in each lateness, and in a hold only one until that ends. Taking one rule out of a group is an edit, and is refused too.
Deleted groups that have windows left stay in their leaders' memory, however large they are, though other tenants may already use the room that they had.
Until an upgrade from 0.1.0 is finalized, an edit or a deletion asks the catalog and the group's replicas first, and gets 503 while the group is over five seconds late, as it can be in a rolling restart. `tidemark rules apply` then stops. One such group keeps its whole namespace from being deleted. Neither the command nor the UI can force a deletion, so that takes a request by hand.
Before the upgrade is finalized, a new threshold now waits for the old windows, as it does afterwards. The readers of that group's `ALERTS` wait with it, which is for one lateness if nothing is held.
A partition that a recovery starts again empty has removed nothing either. It repeats the pages of a deleted group whose first revision the revived catalog still has. It already did so for every group that exists. We prefer that to a lost page. It is [W91](w91-a-reset-partition-repeats-old-pages.md).

## What failed first

For the changes that are not refused, we had each wait until its group had evaluated every window from before the call. It then reaches back into none, whatever those wait for. The commit is "rulesapi: try having a change wait for the windows before its call, until the upgrade is finalized", and the next takes it back.
We ran it on one real node with a folder of 0.1.0, the default lateness and no hold. A change then took 8 to 12 s for a group with an interval of 10 s, and 16 s for one of 1 s, where it had taken under 0.1 s. With the latter, a client with the common timeout of 10 s got none of its three tries through.
A node cannot answer first and make the change later, since by promise R1 a group that got 202 is returned at any node. And a group that cannot finish its query never gets that far, so the edit that would cure it would wait for good.

## How it was attacked

A second reader saw both tests fail when `keep_all` is ignored. `TestEditsThatFillTheCatalogInAHoldLoseNoPageAndTheCommandWaitsForRoom` holds a tenant on three real nodes, and raises its threshold until an edit is refused.
The earlier breach pages, with its true start and end. They also found that a large `tidemark rules apply` now stopped halfway with no fault at all, which is [W34](w34-a-large-apply-stops-halfway.md).

A second reader checked the recovery by reading, for a partition that is before, at or beyond the revisions of the recovered copy, and for a second recovery, and found no fault. It was not run on real nodes.

Another attacked the last two fixes, in the simulated world only. They saw the tests of each fail without it, and found that endless edits held a reader of `ALERTS`, which is [W82](w82-endless-edits-hold-a-reader.md).
They read the leader's memory against a recovery, a deletion and a finalization between two edits, and found no other fault. The two histories are sound, but show nothing for a cluster whose nodes are all new, for which finalizing is the only cure.

A third saw both tests for a group that never ran fail without its fix. They wrote a test for the pages that a reset partition repeats, which is now [W91](w91-a-reset-partition-repeats-old-pages.md), and agree that the fix should stay.

A fourth read the list of removals and the refusal, and marked the tests of a deletion and of a forgotten removal. The refusal stops no write, query or alert, which is what an upgrade promises, and an edit could already get 503.
But a group that is too slow ever to catch up counts as catching up, so the edit that would cure it is refused until the upgrade is finalized. It can still be deleted, now by force, and sent again, and the refusal says so. They ran no node of 0.1.0.

A fifth attacked the refusal of deletions, on one real node with a folder of 0.1.0, and found no fault. `tidemark rules apply` deleted a group that was on time. While an upload hung it stopped at the deletion with the refusal.
The namespace got 503 too, a missing group 404, and a forced deletion 202. A tenant whose groups were held could still be deleted. An upload that is cut off goes on holding for its retry, and the refusal lasts as long. They ran no node of 0.1.0.
