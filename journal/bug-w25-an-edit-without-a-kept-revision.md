# W25: if the catalog keeps no revision, an edit still reaches back into a hold

**This bug is open.**

## How it shows

As [W19](bug-w19-an-edit-reaches-back-into-a-hold.md) did: a threshold is raised in an outage, and an earlier breach never pages. A recorder that is renamed leaves [a hole](bug-w3-a-new-recorder-leaves-a-hole.md). It needs an upgrade that is not finalized, a catalog that has just been recovered, or more edits in one hold than fit in the tenant's share of the catalog.

## The cause

The last release cannot read superseded revisions. And they must be bounded, or a tenant could fill the nodes by editing, so they are given up when there is no room.

## The test

`TestAnEditDuringAHoldLosesNoPageEvenIfNoRevisionIsKept`, in `internal/ruler`.

## What was tried

No fix has been built. Such an edit could be refused with 503 while its group is behind. But then a tenant could not delete a rule that does harm for as long as a hold lasts.
