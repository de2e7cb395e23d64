# D66: a log that had gone back and sealed again deleted the next block

## How it showed

A second reader found it while attacking the fix of [D61](bug-d61-a-stale-leader-sets-the-pointer-back.md). A partition is recovered from a replica that had logged a list and not yet adopted it. The lost replicas had sealed one more block, and then merged and deleted a block of that list. The listing shows the block that they sealed next, and nothing later.
The leader went back to the list that it served, and took that next block for garbage, though a restore could have brought its points back. This was played in one process, at cluster version 8.

## The cause

A leader that goes back to its own list takes a new ID, and names the old one as a predecessor, so that its objects are collected. That includes what was uploaded for the next version. It did so even when `latest` or a milestone had just shown it that the log itself had gone back.
The collection holds off if it sees a later list of a predecessor. But only the listing can show it one, since `latest` names the new ID by then, and a predecessor's milestones are not followed.

## The fix

A list that takes a new ID has no predecessors if the bucket shows that some log has gone on under the old one. That was the rule already for a leader that had adopted its list.

## The test

`TestALogThatHasGoneBackAndSealsAgainKeepsTheNextBlockThoughTheListingLags` in `internal/shard` fails without the fix.

## What it cost

Nothing. With a listing that did not lag, the old ID's objects stayed before too.
