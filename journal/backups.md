# A backup is files, a restore is writes

Date: 2027-01-01. Status: current, but the bucket's copy of the list of blocks [has been replaced](one-head-in-the-bucket.md), and so have [a restore that overwrites settings](restores-and-edits.md) and [rules that start at once after it](restored-tokens.md).

**Problem.** A backup must be cheap for a busy cluster, and must restore onto a cluster of another size.

| | Backup | Restore |
|---|---|---|
| Physical | Copy the checkpoints' files, already compressed. Nearly free. | Found each group on its checkpoint. The new cluster must have the old seed and partitions, and be made for the purpose. |
| Logical | Decode every point on the nodes. Competes with dashboards. | Send the points again. Any cluster will do. |

The log's host first had both halves of the physical way (`FoundFrom`, last in `aacabd5`). Thinking the restore through showed that it would bring back more than points: a list of
intakes that no longer exist, which every watermark would [wait for](late-data.md), and rule state from which every group would work through all the windows since the backup, paging for a gap that nobody can fill.
Each needed a special case.

So the backup is physical and the restore logical. The command itself opens each checkpoint with the shard's own code and sends the points as backfill. The servers have no restore code at all. It
works into a cluster that is in use, for one tenant, and twice; rules start from the present because they are new. The price is time, which grows with points and not with bytes, and that
historic series count as active for a while. The two ways were not timed against each other.

A trap on the way: Prometheus's generated protobuf code leaves out a value that equals 0, and -0 does, so it would have come back as 0. The restore encodes samples itself.

## How long it takes

One run (a9013d8), with everything on two cores of a shared machine: three nodes with 512 partitions and three copies, under `tidemark bench --scale 0.06`. That is 60 tenants and 300,000 series, with an hour of history.

| | |
|---|---|
| The backup, under that load | 9 s for 131 MB, which is 2.0 bytes a point. The command itself used under a second of processor time. |
| The load meanwhile | No write failed, no answer was marked or wrong, and no page was false or missed. Dashboard p99 was 341 ms in those 30 s, and 609 in the 30 before. |
| The restore, onto two nodes with 64 partitions and one copy | 25 s for 66 million points. The command used 19 s of processor time, more than half of what there was. |
| Comparing the two clusters | No difference in any tenant's limits or rules, nor in the count, least, greatest and sum of each metric and service over 66 million points. Three tenants' 1.3 million points were compared one by one. |

So the command is the first bottleneck of a restore, at 3.6 million points for each second of its processor time. Nothing larger has been tried.

## A restore that deleted points

Restoring into a cluster that is in use has a danger that the physical way does not: the backup's settings replace those in force. A reading of the code found that this included `retention_days`. If the retention had been raised
since the backup, a restore lowered it again, and live points expired. Through the defaults, that reached tenants that were not even in the backup. A restore now never shortens the retention of a tenant that is there already (18bc711).

## Recovering from a minority

Forcing every survivor of a group to go on alone is right for three replicas, where there is only one. For the catalog's five there may be two, and they would become two catalogs. So the survivor with the lowest ID is the heir, and the
others delete their replicas. The nodes' copies of the catalog may also be ahead of the heir's log; the first change after a recovery therefore leaps in version, which makes every copy start afresh.

## Incremental backups, and the bucket as a backup

Once history was in [blocks](history.md) that never change, most of each backup repeated the one before. One pool of blocks beside all the backups would have needed a collector, and a lock against a backup that is under way.
Instead a block stays in the archive that first copied it, and a manifest lists the earlier archives that it needs. Nothing is ever deleted by Tidemark, and a full backup is what it was.
The price is that a restore reads each of those archives to its end, and that the operator must keep them. We did not build the pool, and have measured neither.

A bucket had every sealed point but could not be read without the log, which says which blocks count and which series have been deleted. The leader now saves that as the state of a shard that has nothing but blocks,
so the restore opens it with the code that opens any snapshot. The restore stays logical, and so it sends every point again, which for thirteen months of a large cluster is far too slow to be the first resort.
Adopting the blocks in place would need the new cluster to have the old one's partitions and tenants' numbers, and is not done.

## Three ways to lose the last copy

[A reading](taking-stock.md#bugs-that-the-reading-found) found the first two, and the search for more found the third. Each has a test that failed before its fix.

**A reset partition was saved over its own dashboards and silences.** Its blocks are safe because a new list has a new ID, but a partition has no list until its first seal, and nothing else in it tells one life from the next.
A leap in Raft's term would, and so would a new field, but the first changes the log for the sake of a copy, and the second needs a cluster version. A note left by `recover` is on one node only, and another may soon lead.
So the leader does not ask whether there was a reset. It reads the copy before each save, and removes only what it has seen deleted, or what belongs to a tenant or a pager that is gone. The format is the same.
The price was one more read for each save, and that a dashboard deleted between one leader's last save and the next one's first stayed in the copy. [That was later undone](#the-bucket-must-say-whose-it-is).

**An incremental backup knew an earlier archive by its name.** It now compares the checksum that it would record with the one in that backup's manifest, and copies the blocks again if they differ.

**A backup to S3 succeeded with half an archive.** An answer that is cut short ends with `io.ErrUnexpectedEOF`, which the S3 client takes for the end of an upload of unknown length.
The manifest then had the checksum of the half. Backups to a folder were not affected, and no test had failed a node during one to S3.

## The bucket must say whose it is

Three faults had one cause: an object in the bucket outlives the history that wrote it, and did not say which that was. Two tests of real processes showed all three before the fix.

**A later tenant got a deleted one's points and dashboards.** A list of blocks from before a reset is never replaced, so no later deletion reaches it. Lists and documents now record each tenant's generation, and a restore takes only what matches its catalog.

| Where the generation could come from | Verdict |
|---|---|
| The partition's own record of deletions | A reset erases that, and the living tenant's points would then pass for an earlier one's. |
| Marking the old lists when a tenant is deleted | A deletion would depend on the bucket, or be forgotten in a crash. |
| The catalog, read before a barrier in the partition's log | Built. The catalog has a later tenant only once every partition has committed the deletion, so after the barrier this replica has applied it. |

**A deleted dashboard came back, and a newer one was overwritten.** A leader could not tell a deletion that it had missed from a loss. We had rejected the leap in Raft's term for that, but a recovery leaps already, and a reset can begin at any term.
So the term divided by 2²⁰ now names the log's *life*, and the copy records it. In the same life the partition is right about everything. In another, what it lacks or has in an older version stays until it is changed.
That replaced each leader's memory of what it had seen.

**Newer settings and rules were overwritten.** Merging two catalogs has no right answer, since a rule that the recovered one lacks may be lost or deleted. So the earlier one is kept beside it if they differ, and the operator chooses.

**Not mended:** a replica that was behind may have missed a tenant's deletion, and then serves those points to a later tenant itself. Sending every deletion again after a recovery would close that, but in a partition that was once reset it would delete the living tenant's points.

## Damage on the way into a backup, and in the bucket

A backup's checksums were taken of what the node sent, so a flipped bit on its disk went into a backup that looked good. A test showed that backup succeeding and its restore failing.
The snapshot's manifest already has a checksum of each file, so the node now compares that as it sends, and hangs up if it differs. Checking first would give the client a better message, but would read everything twice.
The price is that a partition whose only replica is damaged cannot be backed up at all.

A block that the bucket has lost is put back from any replica's copy or cache. The monthly reading of the bucket would seldom find one in time, since replicas keep a block for three hours.
But the leader lists the partition's objects after each seal, to find garbage, and so sees a missing one within the hour at no cost. The trap was a node with the wrong `--bucket`: it would have filled that with its recent blocks, and then taken it for the right one.
