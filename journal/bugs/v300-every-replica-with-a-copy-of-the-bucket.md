# V300: replicas that all have a copy of the bucket seal into the copy

Area: Storage, backups and imports

Fix: none

Harm: Lost data

Cause: Old disks and copied buckets

**This is a limit that has no fix.**

## Known issue

If a copy of the bucket is mounted at the bucket's own address on all of a partition's replicas, what they seal is only in the copy. So it is if the others are down for longer than the disks have room. Reads through the original are marked.

## Two histories

1. Every replica restarts and seals into its bucket. They must drop their own files, or the disks fill.
2. The same, but a copy of the bucket was mounted at its address meanwhile, and the operator will delete that.

Every node reads the same objects at the same address in both, for as long as the mount lasts. With a replica that is down, the two stay alike until it returns, and the files are kept until the room is used up.

`TestWhatEveryReplicaSealedIntoACopyOfTheBucketOutlastsTheCopy` is marked as expected to fail.

## Whether it has a fix

The second reader of [D27](d27-majority-with-a-copy-of-the-bucket.md#whether-it-has-a-fix) named these cases as having none.

Another second reader agreed, for a mount that lasts longer than the disks have room. Until then, keeping the files is right in both histories, as it was for D27.
But there a returning replica ends the wait and tells them apart. Here nothing ever does, so every healthy cluster would keep its disks full, and that only moves the three hours for which it keeps its files now.
