# Z20: a rule that was deleted and posted again went on paging by its old definition

Area: Old copies of the catalog, and late calls

## How it showed

The leader of a group's partition was split from the catalog. The group's deletion got 503, and a new definition under the same name then got 202. The sender was shut down, and the old definition paged.

## The cause

The fix of [Z12](z12-old-rule.md) waits only for the groups that a request itself edits or deletes. The deletion had been made in spite of its 503, so the group counted as new, and nothing was waited for. The deletion of a namespace likewise passed over a group whose own deletion had got 503.

## The fix

The catalog keeps a superseded revision until its leader has finished with it, since [W19](w19-an-edit-reaches-back-into-a-hold.md). A request now also waits for the partitions of such revisions of the names that it covers. Waiting for every new group would have refused those whose partition has no majority, although they have nothing that could page.

## The tests

`TestARuleThatIsDeletedAndPostedAgainPagesNobody` is the first case. It paged without the fix, and passed three times with it. No test covers the deletion of a namespace.

## What it cost

A group that is posted soon after its deletion takes one more round trip, and gets 503 if the old group's partition has no majority.

## What failed first

Nothing: the first version passed.

## How it was attacked

Only by reading. A tenant that is at its share of the catalog's room keeps no superseded revisions, so for it the gap remains.

A second reader reproduced that on real nodes, and it is [Z21](z21-a-full-tenant-posts-a-rule-again.md), which has been fixed since. With 800 other groups and room to spare, the new definition was refused until the split healed, and nothing paged.
