# Fine print: storage

The constants and rare cases behind [the manual's page](../../docs/storage.md), whose headings these follow.

## Blocks

1. **Cut.** Once an hour, at a different minute for each partition, the leader writes a cut into the log. The entries between two cuts are a *period*. A period ends sooner if it has 134 million points, or 262,144 new series that are at least half of those in memory, or when a backfill pauses for 15 seconds.
2. **Seal.** The leader writes the period's points to blocks, one for each day that they fall in and for each retention that their tenants have. Each block has its own index. The leader then writes the new list of blocks into the log.
3. **Adopt.** Each replica fetches the new blocks from another. Only when it has them does it read from the new list, and drop its own files of that period.
4. **Merge.** Between 4 and 16 hours after a day has ended, the leader merges its blocks into one. Where the retention is 80 days or more, it later merges 16 days into one, if they are under 256 MiB together. Blocks in which more than 262,144 series begin are left apart, which bounds the list of series that a merge holds. Their labels, however long, take a few tens of MiB: the rest are sorted in temporary files.

None of this is part of a snapshot or holds up the log. If the leader dies with the only copy of a new block, the next leader builds it again from its own files.

A point that comes after its hour has been sealed goes into a later block for the same day. If it repeats a point that is stored already, the first value stands and is returned once.

## The bucket

The store must honour `If-Match` and `If-None-Match` on a write, and answer 404 for a missing object. A node tries that before it first seals, and logs what fails. A new cluster then seals nothing. An upgrade from version 8 or before is refused.

A block is uploaded, read back and checked. The leader then names it in the partition's *head*, one object that holds the list of blocks, and logs that list once most replicas have read it. Each replica keeps a copy of the last three hours. Older blocks are read in pieces of 1 MiB, through a cache on disk whose size is `--cache-size`.
A query gives up its core while it waits for the bucket. A block that has been replaced or has expired is deleted from the bucket a minute or two later.

A replica drops its own copy of any point only once it has seen the block in its own bucket. It keeps a copy of a block while any other replica says that its bucket lacks it, or has said so and is now silent. So one node with another bucket or none costs disk, and no data.

| While the bucket is | |
|---|---|
| Down, refusing, or behind a proxy that answers for it | Writes go on, and so do queries and rules that look back less than three hours, or five minutes less than that for native histograms. An answer that needs an uncached block lacks that partition and is marked incomplete; a rule that needs one waits. Nothing is sealed, so the replicas' disks fill as they would without a bucket, and each replica keeps about three more files open for each hour. Memory and the log do not grow. |
| Slow | A replica waits three seconds for a piece, and then another is tried. Once the bucket has failed a read, that node fails the others at once, until a piece arrives or ten seconds have passed. |
| Returning damaged data | A page that fails its checksum is never used. The piece is dropped from the cache, and the answer is marked if no replica gets a good one. |

`TidemarkHistoryNotSealed` in the [runbook](../../docs/runbook.md#tidemarkhistorynotsealed) says when sealing has stopped.

## A copy of a cluster

A cluster that is started from copies of another's data folders has the same ID and names the same blocks. **Give it another `--cluster-secret`,** or a node of the copy may be taken for one of the original that has moved. A node that finds its original running refuses to start, and one that hears so from a peer later stops. Give it a copy of the bucket too, as in a move, or use [a restore](../../docs/backup.md) instead. If it does share the bucket:

- **Nothing is deleted from the bucket once two processes have run as one node, or a node has started in a new place.** Its place is its peer address and the path of its data folder, and also its machine's name if the address is a loopback one.
  A node deletes nothing in its first 40 seconds, which is time enough to notice. All nodes then log "nothing is deleted from the bucket" and raise [`TidemarkBucketNotCleaned`](../../docs/runbook.md#tidemarkbucketnotcleaned).
- **Of two that run at once, the one that has moved, or else the later, also seals nothing.** A node that has moved and meets no other seals after 40 seconds, unless its disk is old or it has been recovered. If it was a copy after all, the original marks its answers when it returns, and sets the copy's points aside.
- **If you have only moved a node, or the other copy will never run again,** delete the object `CLUSTER/shared`. Until then, deleted and expired points stay in the bucket. Give nodes a name as `--advertise` if their IP addresses change.
- **If the original has sealed more since the copy was made,** the copy [marks its answers](../../docs/backup.md#what-a-recovery-marks). Once it may seal, it [sets the later points aside](../../docs/backup.md#samples-that-are-set-aside). It also keeps the dashboards there that are newer than its own. The same goes for a cluster that is put back on old disks.
- **A [recovery](../../docs/backup.md#when-a-majority-is-gone-for-good) may list the other's deletions,** and repeats only those that you choose. The notes of deletions stay for as long as `CLUSTER/shared` does, so the list may also have old ones.
- **One case cannot be noticed:** a copy with the very same addresses and paths, as on a separate network, while the original is stopped. That is what a restart looks like, so the copy becomes the real one.

## Downsampling

**Some queries get exactly the same answer from them, to the last bit,** and use them over any range. Their step is a whole number of hours, and their windows begin and end on the hour (UTC) or five minutes before, as those of `[5m]`, `[1h]` and `[1d]` do when Grafana aligns the start.
Besides the functions above, this serves `timestamp`, `delta` and `first_over_time`.

Raw points are read for every other function, such as `avg_over_time` and `irate`, and for what is left to Prometheus's engine. They are also read for the last day or two, for native histograms, for series with a point less often than every minute or two,
for the rate of a gauge, and for a series that has late points in the range which have not been merged.

## What a node needs

The figures are for the benchmark's hosts, which have eight to ten labels a series and jittered timestamps.

| | About | |
|---|---|---|
| Memory | 200 bytes for each active series on the node; up to 340 if tenants have only a host or two each. | `tidemark_shard_memory_bytes`. It is outside the Go heap. |
| The kernel's cache | 500 bytes a series, for an hour at 15 s. | Without it, dashboards read from the disk. A container's limit should leave room for it. |
| Disk | 1.4 bytes a point once a day is merged, downsampled points included, 1.5 until then and 2.8 in the first hour, besides the log. With a bucket, only the last five hours or so, and the cache. | `tidemark_shard_disk_bytes` |
| Open files | About 20 for each replica and 2,048 at most for blocks, whatever the retention, besides connections. | `tidemark_shard_files`, `tidemark_blocks_open_files`. Give a node a hard limit (`ulimit -Hn`) of 100,000 or more. A node that runs out waits, as it does for a full disk, and loses nothing. |
| Address space | Tens of gigabytes, mostly never touched. | Don't set `ulimit -v` or `vm.overcommit_memory=2`. |

## Idle series

A series without a point for 20 minutes stops counting as active. It leaves memory after 75 minutes, or at the next
snapshot if many fell idle together. Its points can be read as before.

Label listings know when a series began and ended to about a minute, and do not know of its
gaps. So they may name the labels of a series that has no point in the range asked for.

So memory and disk stay level when series keep being replaced, as those of pods are. [The journal](../history.md#level-under-churn) has a measurement.

## Retention

Nothing is dropped by a node that cannot confirm the retention with the catalog. A query at such a node asks most replicas of the tenant's first partition instead. So a change of `retention_days`, and a write that only a raised retention admits, get 503 until those have the change.
Tenants share a block only with others of the same retention, so a block is dropped whole and nothing is rewritten.

When a retention is lowered, the blocks that it has made expire go within a minute, and their files with the next snapshot, five minutes later at most. Where the tenant shares a block, that is rewritten in the background if a tenth or more of it is the tenant's.
A smaller share stays until the block is merged or expires.

Stops and jumps of the clock that are over a minute count for 15 minutes in all, or a tenth of the retention if that is less. After a longer stop, points expire later by the rest of it, or by one retention at most.
Until senders have agreed with the date since the nodes started, all points expire later by the length of the long stops.

## Damage

Each partition's leader also reads all its blocks from the bucket once in 30 days. It counts one that is missing or damaged there in the same way, and puts it back if any replica has all of it, on its disk or in its cache. Otherwise it logs the block's name and the times that it covers.
It also puts back missing blocks each time that the list of blocks changes, which is at least hourly while there are writes. A bucket that has none of a partition's blocks is taken for the wrong one, and nothing is put there.

If a partition's only replica finds a damaged page among the points that it is about to seal, it seals the rest, and logs the name of a block that records which series lost points. That block counts as lost, as below, except that only the reads of those series fail. If the page was of an index, so that the series are unknown, all of their tenant's reads of that time fail.

## Giving up a lost block

A block of which no good copy is left costs the reads that need it: their answers are marked incomplete, and [their rules wait](../../docs/rules.md#deferred-evaluations). Deletions that reach into it are not purged, and replaced blocks that are older than it stay in the bucket.
Backups leave it out, name it and exit with 3. If it is on the disk of a partition's only replica, that partition cannot be given more replicas. This lasts until the block expires, its tenants are deleted, or you give it up.

The leader refuses if it, another replica or the bucket has a good copy. A replica that never saw the block may have its points in its own files, and first builds them into new blocks. So the answer is 503 while a replica is down, until it is back or has been removed.
