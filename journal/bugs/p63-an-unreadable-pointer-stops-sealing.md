# P63: an object `latest` that could never be read stopped its partition's sealing

Area: Storage, backups and imports

It came with [the second fix of D46 and D55](d46-a-lagging-listing-hides-a-later-list.md#what-failed-first). No point was lost, and no answer was wrong.

## How it showed

A second reader tried a bucket in which every read of one partition's `latest` fails with an input/output error until the object is written again, as a bad sector would in a bucket that is a folder. This was in one process, and was not seen on real nodes.
Ten saves and ten attempts to seal all failed, with an error that names the object. Queries still had every point.

By reading, merging, expiry, purges and the collection of garbage waited too, so the replicas' disks would fill, and deleted bytes stay for longer than promise D7 allows.

## The cause

Only a save writes `latest`, and it had to read it first. So nothing mended it. Simply to overwrite it would have brought D46 back, since it may be the only sign that the log has gone back.

## The fix

`latest` answers one question: whether another log has gone on under this list's ID. For an ID that a replica has chosen since it was opened, the answer is no. Such a leader does without `latest`, and replaces it at its next save, or [after 20 failures](d61-a-stale-leader-sets-the-pointer-back.md#the-fix) if the bucket gives no answer.

Any other leader gets there by taking a new ID. It does so once 20 reads in a row have failed, which by the compactor's pauses takes a minute or two if it also has a list to save and about eight minutes otherwise, and a small object that it writes can be read back. The count only spares the partition a new ID for a failure that passes. If the listing shows a later list by then, the leader goes the usual way of a log that has gone back, and salvages its blocks.

The old ID becomes a predecessor, so this log's own blocks are still deleted in their time. The objects of a predecessor's next version usually go too, as uploads that the log never accepted. Here another log may have accepted them. So from cluster version 7 the predecessor is marked as `doubted`, and they stay.

## The tests

These are in `internal/shard`. `TestSealingGoesOnThoughThePointerCanNeverBeRead` was the marked test, and passes unchanged. Its leader has chosen the ID, so four more have another leader. Each failed with its part of the fix taken out.

- `TestANewLeaderMendsAPointerThatCanNeverBeReadAndCollectsDeletedPoints`, at cluster versions 6 and 7.
- `TestALogThatHasGoneBackKeepsWhatCameLaterThoughThePointerCanNeverBeRead` has a listing that shows the later block before its list.
- `TestALogThatHasGoneBackSalvagesItsBlocksThoughThePointerCanNeverBeRead`.
- `TestALeaderKeepsItsIDWhileTheBucketCanReadNothing`.

## What it cost

Two more fields in the list, from cluster version 7. A refused or damaged `latest` used to be replaced at once, and now holds up the partition's work on blocks for those minutes. While a bucket takes writes and can read nothing, each attempt leaves an object of four bytes, which is collected afterwards.

If the last leader died after it had uploaded a block, and before the log had accepted it, and `latest` is unreadable from then on, that block stays in the bucket for good. Nothing tells it from one that has the only copy of its points. That is [D59](d59-a-block-in-doubt.md). From cluster version 8, milestones tell them apart, and the leader keeps its ID.

## What failed first

Nothing.

## How it was attacked

A second reader overwrote every `latest` of a single real node with junk, and started it. Both partitions had a new ID after 75 s, and a sound `latest` after 100 s.
They also ran `tidemark-lab verify --bucket --block-duration 5s --delete` twice with faults of the bucket, with seeds 5801 and 5802, and every promise was kept. In the second run they overwrote `latest` with junk three times, while a node failed about every 20 s. Five of eight partitions replaced it, two of them under a new ID. The other three still had the junk when the run ended, four minutes later. Each replica counts its own failed reads, and a restart sets that count back, so those times hold only under a steady leader.

By reading, a leader that is behind proposes the logged list unchanged but for its ID, and one that is stale is refused by the log. In a bucket that answers 403 for what is missing, a leader that did not choose the ID takes a new one if no list has been saved yet, and then goes on.

[The early check at version 8](../promise-check-at-version-8.md#fixes-that-had-not-run-on-real-nodes) restarted three real nodes of 755861b2 under load, and answered each read of `latest` with 500 until it was written again. Sealing went on after 77 s, `latest` was sound after 103 s, and a deleted label had left the bucket after 166 s. At 5b0c127d nothing was sealed in 12 minutes, and the label was still there after 20.

## What is left

The same reader gave each of the three remainders a marked test: [D59](d59-a-block-in-doubt.md), [D60](d60-no-salvage-after-a-new-id.md) and [D61](d61-a-stale-leader-sets-the-pointer-back.md). The first has since been narrowed, and the others fixed.
