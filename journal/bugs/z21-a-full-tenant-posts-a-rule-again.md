# Z21: a full tenant's rule that was deleted and posted again paged by its old definition

Area: Old copies of the catalog, and late calls

## How it showed

As [Z20](z20-rule-deleted-and-posted-again.md) did, for a tenant that was at its share of the catalog. The leader of a group's partition was split from the catalog, and the group's deletion got 503.
A new definition under the same name got 202 at once. The sender was shut down, and the old definition paged.

## The cause

Z20's fix finds the old group's partition by its superseded revision, and the catalog gave those up when the tenant had no room. [W25](w25-an-edit-without-a-kept-revision.md) had the same root, but another harm.

## The fix

It is that of W25. From cluster version 4 the catalog gives up no revision, and always keeps that of a deletion. So the new definition is either refused for lack of room, or waits for the old group's leader as in Z20.

## The test

`TestARuleThatIsPostedAgainByAFullTenantPagesNobody`, among the slow tests of `test/cluster`, is the first case. It paged with the program from before the fix, and passed in two runs with it.

## What it cost

Nothing beyond what W25's fix did.

## What failed first

The test's first form paged for another reason, since it made the rule before the first point. A run with room to spare showed the mistake.

## How it was attacked

A second reader ran the test with the program from before the fix, which paged, and with the fix. Their other attacks were on [W25](w25-an-edit-without-a-kept-revision.md), whose fix this is.
