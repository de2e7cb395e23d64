# Z21: a full tenant's rule that is deleted and posted again pages by its old definition

**This bug is open.**

## How it shows

As [Z20](bug-z20-rule-deleted-and-posted-again.md) did, for a tenant that is at its share of the catalog. The leader of a group's partition is split from the catalog, and the group's deletion gets 503.
A new definition under the same name gets 202 at once. The sender is shut down, and the old definition pages.

## The cause

Z20's fix finds the old group's partition by its superseded revision, and the catalog gives those up when the tenant has no room. [W25](bug-w25-an-edit-without-a-kept-revision.md) has the same root, but another harm: it needs a hold, and no split.

## The test

`TestARuleThatIsPostedAgainByAFullTenantPagesNobody`, among the slow tests of `test/cluster`. With only 800 groups to fill the catalog, it passes.
Its first form paged for another reason, since it made the rule before the first point. That run with room to spare showed the mistake.

## What was tried

No fix has been built. Every new group could wait for all its tenant's partitions, but then one partition without a majority would refuse them all.
The plan is for the catalog to keep, for each tenant, the partitions of the revisions that it has given up, which takes little room.
