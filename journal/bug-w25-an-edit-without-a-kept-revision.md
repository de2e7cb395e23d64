# W25: if the catalog keeps no revision, an edit still reaches back into a hold

**Part of this bug is open.**

## How it shows

As [W19](bug-w19-an-edit-reaches-back-into-a-hold.md) did: a threshold is raised in an outage, and an earlier breach never pages. A recorder that is renamed leaves [a hole](bug-w3-a-new-recorder-leaves-a-hole.md).
It took more edits in one hold than fit in the tenant's share of the catalog. It can still happen before an upgrade is finalized, or to a deleted group's newest alerts if the catalog is recovered in the same hold.

## The cause

Superseded revisions must be bounded, or a tenant could fill the nodes by editing, so they were given up when there was no room. Release 0.1.0 cannot read them at all. A recovered catalog dropped them, since the partitions may have finished and forgotten them.

## The fix

At cluster version 4 none is given up. Posting a group gets 503 while the tenant's share has no room for it beside them. A deletion is never refused, so a rule that does harm can always be stopped, with its group.
A tenant that has no superseded revision may go over its share by one, or a full tenant could never edit. The parsed size of a tenant's deleted groups does not count against the others.

A recovered catalog now keeps the superseded revisions of the groups that it has, under their old numbers, so a partition goes on with the one that it had reached.
A group that has no state starts with its newest, since it may have been deleted in a change that was lost. No format changed.

## What is left

Before an upgrade is finalized, the catalog must stay readable by the last release. An edit could be refused while its group is behind, but that could not cover the lateness, by which every group always is. It was not built, since finalizing ends the fault.
Nor could any fix be whole then: a node of release 0.1.0 may take the edit and lead the group, and it goes by the newest definition at once.
A partition forgets a group that has finished, so one without a state may have all its windows left or none, and to evaluate them again would repeat old pages.
So since [W57](bug-w57-a-revived-catalog-forgets-a-gap.md) a recovered catalog dates a deleted group's revisions to the deletion. One that still has a state goes on. But by the code, an alert that a revision adds which it had not yet begun judges no window.
`TestAnEditDuringAHoldLosesNoPageEvenIfNoRevisionIsKept`, in `internal/ruler`, is still marked as expected to fail.

## The tests

`TestAnEditForWhoseRevisionThereIsNoRoomIsRefusedUntilOthersAreFinished` and `TestAFullTenantEditsOneGroupAtATimeAndItsDeletionsCostNoOtherTenantItsRoom`, in `internal/cluster/catalog`, fail if an entry's `keep_all` is ignored.
The ruler's tests of W19 show what a kept revision is good for.
`TestARecoveredCatalogKeepsItsRevisions` fails without the second fix. In the ruler, `TestAnEditDuringAHoldLosesNoPageThoughTheCatalogIsRecovered` shows the page that this saves, with a simulated catalog,
and `TestARecoveredCatalogHasNoFinishedRevisionEvaluatedAgain` fails if a group without a state starts with its oldest revision.

## What it cost

A new field in the catalog's entries, at cluster version 4. A tenant near its share edits one group in each lateness, and in a hold only one until that ends. Taking one rule out of a group is an edit, and is refused too.
Deleted groups that have windows left stay in their leaders' memory, however large they are, though other tenants may already use the room that they had.

## What failed first

Nothing.

## How it was attacked

A second reader saw both tests fail when `keep_all` is ignored. `TestEditsThatFillTheCatalogInAHoldLoseNoPageAndTheCommandWaitsForRoom` holds a tenant on three real nodes, and raises its threshold until an edit is refused.
The earlier breach pages, with its true start and end. They also found that a large `tidemark rules apply` now stopped halfway with no fault at all, which is [W34](bug-w34-a-large-apply-stops-halfway.md).

A second reader checked the recovery by reading, for a partition that is before, at or beyond the revisions of the recovered copy, and for a second recovery, and found no fault. It was not run on real nodes.
