# L70: a recovery repeated the deletions of a copy of the cluster

Area: Joining, replacing and recovering

**This bug is fixed for points,** as the last section says. The others describe cluster version 8 and earlier.

## How it showed

We attacked the fix of [L62](l62-the-bucket-forgets-deletions.md). A copy of a cluster ran on the original's bucket, as for a rehearsal, and deleted one tenant's series and another whole tenant. The original was then recovered from one node. Both tenants had 0 of their 100 acknowledged points, though nobody had deleted them there.

## The cause

A copy has the original's ID, and so its folder in the bucket. Its places in the logs and its catalog's versions were ahead of the original's, so `recover` took its deletions for ones that the survivor had missed.

## The fix

Each deletion in the bucket names the node that put it, and that node's peer address. `recover` repeats it only if a survivor knows that node at that address, and the bucket has no marker of a copy. It names the tenants of the others, also in a dry run.

The marker alone would not do, since the operator is told to delete it after a rehearsal. The address alone would miss a copy on a separate network.

## The tests

`TestRecoverRepeatsNoDeletionOfACopyOfTheCluster` in `test/cluster` was seen to fail without the fix, and passes. `TestRecoverRepeatsTheDeletionsThatOnlyTheBucketKnowsOf` still requires that the cluster's own are repeated, and now also tries the marker.

## What it cost

- A deletion that only the bucket knows of is not repeated if its node has joined or moved since the survivors last heard, or while the marker of any move is there. The operator is told to make it again.
- The object has a new field, within cluster version 5.

## A copy removed the original's records

This was found by reading. The leader of a catalog removed each deletion from the bucket that its catalog lacked. So each of two clusters on one bucket removed the other's, and a recovery could miss a deletion as it did before L62.

Blocks were already safe from that, by [each node's claim](../../docs/storage.md#a-copy-of-a-cluster). The leader now removes these records only while its claim lets it delete.
`TestACopyOfTheClusterLeavesTheOriginalsDeletionsInTheBucket` in `internal/deletion` fails without that. It [now has real claims](../changed-fault-tests.md#a-copy-and-the-records-of-deletions), and no real processes.

It costs this. The records, with their selectors, stay for the first 40 s of the leader's process, and for as long as the bucket has the marker of a copy or a move. The leader lists them every five seconds meanwhile.
A recovery in that time offers them to the operator, but repeats none that its replica has already.

## What is left, and why

`TestACopyInTheSamePlaceLeavesTheOriginalsDeletionsInTheBucket` is marked as expected to fail. Take a cluster that is stopped while one node lacks a deletion, and a copy of all its disks that starts at the same addresses and paths.
The copy's node catches up, and the copy removes the record, which the original still needs. If the original had been started instead, it would have had the same disks, sent the same messages and seen the same bucket. It must remove the record, since what a tenant has deleted is not to stay in the bucket.

That argument does not cover a deletion that the original made after the copy was taken, so we tried to keep those.

## What failed

Commit 12ecbb8a numbered each process's deletions. The catalog remembered the last number of each, and its leader left alone any record beyond those. A recovery adopted the records that it had read, so that they could go.
That worked in a test of `internal/deletion`, where a copy left a later deletion alone. `TestRecoverRepeatsTheDeletionsThatOnlyTheBucketKnowsOf` still passed.

But the original then leaves the copy's records alone too, for good. That commit has `TestARehearsalThatIsLongOverCostsARecoveryNoPoints`, on real processes. A copy at the same addresses deletes one tenant's series and another whole tenant. The original then runs again, and is later recovered with `--repeat-deletions=all`.
With the attempt, both records were still in the bucket after 70 s. `recover` offered them with its usual warning and no sign of a copy, and both tenants lost points that nobody had deleted there. Without it, the original removed the records and kept every point. Each was run once.

The bug brings deleted points back, and only if the original is lost before it has run again. The attempt can destroy acknowledged points, in a recovery long after anybody remembers the rehearsal, though only if the operator chooses them. It also keeps the copy's selectors in the bucket until then. We judged that worse, and reverted it in the next commit.

No other rule can tell the two apart. Take two sets of the same disks. One runs, deletes while a node is down, and stops. The other then starts at the same addresses, and finds a record that its catalog has never had.
If it is the copy it must leave that record, and if it is the original it should remove it. Only the operator knows which set is to go on. A command by which the operator says so was not built.

## How it was attacked

The first fix could not tell a copy with the very same addresses from the original, if it had left no marker or that had been deleted. A second reader showed that such a copy still cost two tenants all their points, which is [L80](l80-a-copy-at-the-same-addresses.md). Its fix replaces the rule above: the address and the marker are now only hints to the operator, who chooses. A third reader undid this fix by itself, at its own commit, by having `recover` believe every writer. Its test failed, with 0 of 100 points for both tenants.

Another reader undid the fix of the removal, and saw its test fail. By reading, a record that stays too long is not repeated on a replica that has it, since a recovery compares terms before indexes. No real copy of a cluster was run against that fix.

## How it was closed

A deletion now also rewrites [the head](../one-head-in-the-bucket.md) of each partition before it is answered, and its tombstone stays there until the points are purged. So a recovery brings back no deleted point, even if a copy has removed the record. A partition behaves as before until the upgrade to cluster version 9 is finalized, and it has made its first head.

The head knows only of points. Without the record, the deletion's exemplars come back, and so do a deleted tenant's settings, documents and tokens, unless a head shows a later tenant of its name. That is a part of the limit [L11](l11-recover-brings-back-deletions.md), by the argument above that no rule tells such a copy from the original.

The tests are `TestARecoveryRepeatsADeletionThatOnlyTheHeadKnowsOf`, and `TestARecoveryGoesOnFromTheHeadWithItsDeletionsAndLaterPoints` on real nodes, with the records and without.
