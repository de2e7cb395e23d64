# V300: replicas that all have a copy of the bucket seal into the copy

Area: Storage, backups and imports

Fix: none

Harm: Lost data

Cause: Old disks and recoveries

**This is a limit that has no fix.**

## Known issue

If a clone of the bucket's whole volume, whose objects keep their times of birth, is mounted at the bucket's own address on all of a partition's replicas, what they seal is only in the copy. So it is if the others are down for longer than the disks have room. Reads through the original are marked.

## Two histories

1. Every replica restarts and seals into its bucket. They must drop their own files, or the disks fill.
2. The same, but a copy of the bucket was mounted at its address meanwhile, and the operator will delete that.

Every node reads the same objects at the same address in both, for as long as the mount lasts. With a replica that is down, the two stay alike until it returns, and the files are kept until the room is used up.

`TestNothingIsSealedIntoACloneOfTheBucketsVolume` in `test/cluster` is marked as expected to fail.

## Whether it has a fix

The second reader of [D27](d27-majority-with-a-copy-of-the-bucket.md#whether-it-has-a-fix) named these cases as having none.

Another second reader agreed, for a mount that lasts longer than the disks have room. Until then, keeping the files is right in both histories, as it was for D27.
But there a returning replica ends the wait and tells them apart. Here nothing ever does, so every healthy cluster would keep its disks full, and that only moves the three hours for which it keeps its files now.

## The bucket's identity

An outside review of f5a61808 found that the two histories differ for any copy that is made object by object: the store says when each object was made. So the verdict holds only for a clone of the volume, or a folder whose file system keeps no time of birth.

From cluster version 12 the bucket has an object `identity`, and the catalog records its content and its birth. A leader compares them before it writes a manifest, so with a copy nothing is sealed and the replicas keep their files. `PUT /admin/bucket` clears the record, and the nodes make a new one.

| Option | Outcome |
|---|---|
| Keep the birth in the bucket, as a data folder does | No change to the catalog, but an empty mount would pass for a new bucket. Lost on paper |
| A file's inode, or the time of its last change | Some network mounts make up inodes, and `chown` changes that time. A false alarm stops all sealing. Lost on paper |
| Compare only at a start | A mount can change under a running node |
| The catalog's record, before each manifest | Chosen. It costs two small requests for each, and one command after a real move |

`TestNothingIsSealedIntoACopyOfTheBucketAtItsOwnAddress` and `TestAClusterGoesOnWithACopyOfItsBucketOnceItsOperatorSaysSo` in `test/cluster` have the two histories.
