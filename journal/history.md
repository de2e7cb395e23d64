# Where does history live?

Date: 2027-01-01. Status: current, but the way in which a list of blocks is committed to a bucket [has been replaced](one-head-in-the-bucket.md), and so has [a block's layout](compact-blocks.md).

## The problem

Every replica kept all its history in files of its own, and merged them as part of its snapshots. That did well on three weeks of a small fleet, but a review of what it would mean at 13 months found:

- Replicas merge at different moments, so no two have the same files. A node that was away for 8 minutes fetched its whole history again.
- A replica that took over 30 s to hash its own files never caught up, because the sender gave the transfer up meanwhile.
- One tenant's lowered retention rewrote 74% of a shard, inside a snapshot, and the shared log filled until another partition refused writes.
- Open files grew with the retention, and merging wrote 8.9 times what it kept, on each of three replicas.

All four have one cause: history was part of a replica's state. [Storage](../docs/storage.md#blocks) describes what replaced that. This page is about the choices, and ends with [the targets and what was measured](#targets-and-measurements).

## How do replicas agree on what a block replaces?

A block built by the leader lets a follower drop some of its own points, but which? Their files were cut at different entries.

| Option | |
|---|---|
| Seal by timestamp: "everything before 10:00" | A point for 9:59 may be applied while the block is being built. Each replica would have to rewrite its files to separate such points from the sealed ones. |
| **Seal by position in the log** | A cut entry ends a *period*, and no head or file mixes periods. Sealing drops whole files. The builder then divides the period's points by day. |

The second needs no special case for late points: they are in a later period, so they get a small block of their own for the old day, and the order of the list keeps the first value. The first was ruled out by argument and never built.

Tenants' numbers and series' keys already followed from the log, so blocks use them. A series that is in memory is read from a block with no look-up in the block's index. That index is searched only when a series
that has left memory could be in the block. This is what allows sealing within seconds of the cut, although last-hour dashboards then read from blocks. Sealing only after 75 minutes would have left up to two and a quarter hours in files that differ between replicas.

## When is a block safe?

Our first sketch had the leader wait until a majority held a block before naming it. Then every change of membership must also count copies of blocks: a learner may not be promoted, nor a drained node removed, until they have moved.

Instead a replica has two lists: the one in the log, and the one that it reads from. It changes over only when it holds the blocks, and only then drops its own files. The blocks that it must keep are files of its Raft snapshot.
So each replica is complete by itself, as it always was, and transfer, repair, promotion and backup needed no new rule. If the leader dies with the only copy of a block, the next one publishes its own list again and seals afresh.

With a bucket that way back is closed, because an older list may name objects that have been deleted. There a block is uploaded and read back first. We considered publishing first and uploading later, so that sealing would go on while the bucket is down,
and gave it up on paper: a list that mixes the two kinds of block can be neither adopted for certain nor abandoned safely. The price is that replicas keep their own files during an outage.

Deleting from the bucket uses no clock for its safety. An object's name has the version of the list that it was built for, so any accepted list, however stale, can tell which objects will never be named again.

## How much should a replica merge its own files?

They last an hour, and each replica repeats the work. `BenchmarkNode -scale 0.03125 -history 4h` has 79,000 series and a snapshot every five minutes. Processor time, one run each, side by side on a busy machine:

| | Snapshots, ns a point on each replica | Sealing, on the leader | Three replicas | Reading an hour of 2,000 series, ns a series | One host's hour, µs | Bytes a point |
|---|---|---|---|---|---|---|
| Before (ab3d8f4) | 262 | | 787 | 3,190 | 27 | 1.72 |
| Merge beyond 3 files | 221 | 62 | 725 | 3,630 | 36 | 2.25 |
| Merge beyond 6 | 177 | 68 | 599 | 4,140 | 37 | 2.27 |
| **Merge beyond 14, so usually never** | 131 | 75 | 469 | 4,400 | 42 | 2.32 |

The variants differ only in `maxChunkFiles`. Upkeep falls by 40%, and reading the last hour costs 40 to 55% more. At 60 million series upkeep was 20% of all processor time and scans 11%, so we took the trade.
The first hours also take more disk than they did, because each hour's block repeats the labels. No day was merged in this run; that brings it to 1.7 bytes a point and costs the leader a second pass, which the table leaves out.

### Winning back the last hour

That trade was wrong for a product whose main job is last-hour dashboards. A profile of the reads showed two costs of about the same size: a system call and a checksum for one page of each file,
and the headers of chunks that hold only twenty points. The merge that had been removed cured both, but most of its cost was in decoding and encoding, which only the second needs.
So a merge now copies chunks as they are, and the decoder reads headers with functions that can be inlined.

`BenchmarkNode -scale 0.015625 -history 130m`, processor time, the median of three runs made side by side on a busy machine:

| | Snapshots, ns a point | An hour of 1,200 series, ns a series | Of one service | Of one host |
|---|---|---|---|---|
| Before blocks (ab3d8f4) | 263 | 3,250 | 5,150 | 13,200 |
| No merging | 137 | 4,680 | 7,480 | 24,200 |
| The quicker decoder | 139 | 4,130 | 7,110 | 23,900 |
| **And copying merges beyond 3 files** | 150 | 4,000 | 5,860 | 15,500 |
| The same beyond 2 files, two runs | 150, 152 | 4,150, 4,200 | 5,680, 6,950 | 15,400, 18,000 |

Reads were 44 to 83% dearer than before blocks, and are now 14 to 23% dearer, for 13 ns a point. Reads of five minutes did not change. The price is in bytes written: over 30 days, chunk files came to 2.8 times the raw bytes kept, where they had been 1.65 times. The next section's tables are from before this.

## Living through the days

`BenchmarkHistory` feeds two shards a scrape every 15 s on a fast clock, with a bucket that is a folder 30 ms away. There is no log and no network, and the shards are their own leaders.

    go test ./internal/shard -run XXX -bench History -v -days 30 -hosts 20 -retention 1200h -bucket

| 600 series | Day 1 | Day 8 | Day 30 |
|---|---|---|---|
| In blocks, kB | 5,724 | 42,926 | 159,803 |
| On the replicas' disk, kB | 1,148 | 1,192 | 1,182 |
| Open files | 15 | 17 | 17 |
| Memory for series, kB | 100 | 96 | 99 |
| One snapshot's state, bytes | 2,757 | 3,690 | 6,379 |

The state grows by the description of one block a day. With 60 series and a retention of 400 days there were 58 blocks and 11 open files on day 200.

| | 9,000 series, 2 days | 600 series, 30 days | 60 series, 200 days |
|---|---|---|---|
| Bytes kept for a point | 1.69 | 1.73 | 1.82 |
| Written for each byte kept: chunk files | 1.56 | 1.62 | 1.61 |
| The same for blocks | 2.01 | 2.28 | 3.24 |
| Sent to a replica after an hour away, over the chunk files that it missed: median and most of 24 | 1.39, 1.85 | 1.42, 1.91 | 1.58, 2.12 |
| Reading one metric over the whole run: points | 9.5 million | 9.9 million | 7.0 million |
| With a cold cache, and a warm one, ms | 423, 55 | 252, 93 | 647, 102 |

The reads had three, two and one cores. What a returning replica is sent was added up from the sizes of files, and not transferred. Without a bucket it is also sent any day that was merged meanwhile.

### Three bytes written for each one kept

We aimed at 3, and write 4.6. That is on the leader, or on any replica without a bucket; with one, a follower writes no merged block. The hour's block and the day's make 2.05 between them, so a replica's own files would have to stay under 0.95.
Five minutes of a series make a chunk of 20 points, which costs 2.8 bytes a point. So we varied `maxChunkFiles` and the time between snapshots in `BenchmarkHistory -days 4 -hosts 30`, and took the costs from `BenchmarkNode -scale 0.015625 -history 130m`, one run each:

| Snapshots every | Merging a replica's files | Written for each byte kept | Memory, bytes a series | Snapshots, ns a point | An hour of 1,200 series, ns a series |
|---|---|---|---|---|---|
| **5 minutes** | **Beyond 3** | 4.6 | 269 | 115 | 5,200 |
| 5 minutes | Beyond 6 | 4.5 | | | |
| 5 minutes | Never | 3.5 | | | |
| 10 minutes | Beyond 3 | 3.9 | | | |
| 15 minutes | Never needed | 2.9 | 411 | 67 | 4,600 |
| 30 minutes | Never needed | 2.6 | | | |

Fifteen minutes would meet the target, partly because a period's last points are sealed straight from memory. **We kept five.** Fifteen takes half as much memory again for each series, three times the log to keep and to replay after a crash,
and three times as long until deleted points have left the disks. What it saves is cheap: at Harborlight's size the 4.6 come to 8 MB a second on each of 24 nodes, whose logs write 25.
The better a series compresses, the worse the ratio, since short chunks gain least. Counters alone are kept in 1.16 bytes a point, and come to 6.2.

## Waiting for the bucket

A read that blocked on the bucket would hold one of the query cores, and would wait for each block in turn. So a read never blocks. It notes the pieces that it lacks in every block, gives up its core, fetches them together and starts again.
That is why 30 cold days above take only five round trips longer than warm ones.

## Downsampling

The usual design keeps aggregates for every five minutes and every hour, and gives approximate answers. We wanted a dashboard that is zoomed out to show the same numbers. These were weighed on paper:

| Option | |
|---|---|
| A subset of the raw points, for any window | A rate extrapolates only if its first point is within 1.1 average gaps of the window's edge. With a subset that test fails by chance, so rates would be biased low, by up to a few per cent. |
| The same every five minutes | It would serve more steps, but keeps 2 to 4 points of 20, and those compress worse. We estimated a third more bytes. |
| **A subset for each hour, with counts of what was left out, only for windows that fit it** | Exact. A second boundary five minutes before the hour makes `rate(…[5m])` fit too. |

Falls are kept only for series that seldom fall, since a gauge would keep every point. A late point, a deletion or a retention can make a block's choice wrong, so such a series is read raw.
`TestDownsampledPointsGiveTheSameBitsAsRawOnes` compares twelve functions over series with jitter, gaps, resets and staleness markers.

`BenchmarkHistory -days 30 -hosts 10 -retention 1200h -bucket`, reading one counter's 1,416 series over the whole run on two cores, once:

| | Points | Processor time, ms: warm cache, and cold | Waited, cold, ms | Bytes kept for a point |
|---|---|---|---|---|
| Raw | 4.5 million | 75, 195 | 253 | 1.72 |
| Downsampled | 137,000 | 17, 99 | 229 | 1.87 |

That leaves out evaluating the query, which also falls with the points. The cold read gains little here, because these blocks are only a few pieces each.

### Real dashboards do not fit

Grafana's `$__rate_interval` is a step and one scrape more, and a month in 720 steps seldom has a step of a whole hour. So the panels that most needed downsampling still read raw points, 1.7 billion of them for 10,000 series.
The same rows now serve those too, [as estimates](../docs/storage.md#downsampling) over seven days or more: a point is interpolated on each side of a window's edge, so that the rate's test for extrapolating passes as it would on raw points.
The format did not change, and the queries that fit are still exact. The benchmark asks at steps that fall on no round time, and fails if a sum is more than 1% from the true one.

## A copy of a cluster

A cluster that is started from copied data folders, as for a rehearsal, has the original's IDs. Each took the other's new blocks for garbage, and deleted the blocks that it had merged and the other had not.
A partition that was recovered from an old replica did the same to the blocks that came after it. Waiting for hours before every deletion would have broken the promise that deleted series leave the bucket in minutes, and would only have put the loss off.

Two checks replaced that trust. Each process writes a token under its node's ID, and one that finds another's stops all deletion. A leader that finds a later list in the bucket proposes its own under a new ID;
if it is merely stale the log refuses that, so no clock is needed to tell the two apart. [One case is left](../docs/storage.md#a-copy-of-a-cluster), since it is the same as moving a cluster.

The same reading found that moving to a bucket uploaded every block again after any failure, so that a stale leader's damaged upload could replace a copy that had been checked. A good copy is now left alone.
In a folder, two nodes that put one object shared a temporary name, and one could rename the other's half-written file. Neither of these has a test.

## What else is in the bucket

A cluster that was restored from its bucket had its points, rules and pagers, but no dashboards and no silences, so its first act was to page for all that had been silenced. Those two live in partitions and not in the catalog.
Putting them into the saved list of blocks would have left them up to an hour old, and missing where a partition has no points. Each leader now saves them as an object of their own within ten seconds of a change, after asking a majority whether it still leads.

## What went wrong

- **Damaged pieces outlived the fault.** A read dropped the damaged piece that it met and failed, but the pieces that it had fetched for other blocks stayed in the cache. After the bucket was mended, each block failed one more query.
  The test with real processes found it. The simulation had been excusing it, and no longer does. A read now drops every damaged block's pieces and tries each once more.
- **A read inherited an old failure.** Now and then the simulation had a read refused after the bucket was back: it had joined a fetch that began during the outage. A read now fails only for a fetch that is no older than itself.
- **The first builder decoded a whole series at once,** where the old merge had streamed. One dense series could have filled a node. It now halves the range of time until a slice fits in 32 MiB.
- **It also held every series of a day in memory,** which for a tenant whose series all live briefly is millions. Periods and merges are now bounded by the series that begin in them. Both of these were found by reading, not by a test.
- **The first test of a slow repair passed without the fix,** because the replica already had every file and so never asked for one. With one file to fetch it fails as the review said. The receiver now sends keepalives, and a replica that is only behind hashes nothing.
- **A damaged read undid a damaged write** in our faulty bucket, and so [fooled the check after an upload](changed-fault-tests.md#a-bucket-whose-reads-repaired-its-writes). It shows what that check cannot do: once the replicas have dropped a block, its safety is the bucket's.

## How it is tested

`TestReplicasKeepEveryPointThroughSealingAndFaults` runs three replicas against a plain map. Any of them acts as leader however stale it is, proposals are lost or committed unheard, disks crash, fill and are replaced, retentions change, and the bucket fails in four ways.
We broke the code in eight places to see whether it noticed. Its nine usual seeds caught five. The other three were a stale list accepted by the log, a replica that is behind publishing to a bucket, and a merge overtaking another block; each has a test of its own that fails without it.

## Targets and measurements

    tidemark-lab bench --history 720h --scale 0.1 --nodes 4 --partitions 8 --scenario upkeep,lose
    tidemark-lab bench --history 9480h --history-series 1000 --scale 0.02 --rules 0 --nodes 4 --partitions 8 --scenario lose

Four real nodes live through the days on a fast clock, with a point every 15 s and a million series that come and go: 1.6 billion points in the month, and 2.0 billion in the 13 months. The bucket is a folder, made 30 ms distant for all that is timed.
Each node could use six cores of a crowded machine of 32, ahead of its other work, and had room in its cache for all that was read. Every answer was checked, and none was wrong. Times are medians, with the slowest in brackets.

| | Target | Measured | |
|---|---|---|---|
| A node back after an hour | Moves twice what it missed | 2.8 bytes for each point missed, and 7.9 in a second run. It would have written about 5 to its own files for the point, which is 1.16 once merged. | Met against what it would have written, but not against the merged size |
| A lost node, with a bucket | Three replicas in 5 minutes | 3.5 s from when it is given up, with 30 days and with 395 | Met |
| 10,000 series over a day | 200 ms | 133 ms (178). While the caches fill, 188 (611). | Met when warm |
| Over 30 days | 1 s | 276 ms (356) | Met |
| The same with a cold cache | 3 s | 837 ms | Met |
| 1,000 series over 13 months | 1 s | 175 ms (279), and 657 cold | Met |
| Labels of an hour | 20 ms | 1.3 to 1.5 ms, and 8 to 14 just after a backfill | Met |
| A month's 50,000 pods | Twice VictoriaMetrics' time | 42 to 51 ms against 32 to 34. Just after a backfill, 64 to 66 against 26 to 30. | Met, but not after a backfill |
| A month's label names, or metric names | The same | 3.5 to 4.3 ms against 0.7 to 1.1 | **Missed** |
| Bytes written for each byte kept | 3 | 4.6, and 6.2 for counters alone | **Missed**, [by choice](#three-bytes-written-for-each-one-kept) |
| On days 40, 197 and 394: open files | Level | 32, 32, 26 | Met |
| Memory | Level | 454, 475, 385 MB | Met |
| Restart | Level | 1.2, 1.5, 1.3 s | Met |
| Last-hour p99 while a tenant is deleted, 1.4 GB of blocks are built and long queries run | 1.2 times the steady figure, and 10 ms | 15.7 ms against 14.5, with 500,000 series and 50 queries a second | Met |

Those are from one run of each, of 31c34a1. A second month, lived by 2932bdf, was as level, and wrote 6.4 bytes for each one kept.
Its day took 66 ms (249), its month 247 (445) and 628 cold, and its last-hour p99 was 13 ms during upkeep against 15 before. The benchmark's own listing of a month's pods, not made in turns with VictoriaMetrics, took 63 and 65 ms in the two runs, which is just twice its time.
Writes went on through 12 hours without the bucket, the last hour was answered and a new rule fired; a node's open files rose from 26 to 221 meanwhile.

What the table does not show:

- **Long queries need free cores.** The day takes 0.7 s of processor time, as it reads 52 million raw points, and the month 3.5 s. Asked back to back within a minute of a restart, two sets of four queries of the month had medians of 1.9 and 1.1 s, much of it waiting for turns.
  On nodes that had no priority on the crowded machine, the day took 0.5 to 0.9 s and the month 3 to 4 s.
- **The cache must hold what is asked for.** With 400 MiB, the month's queries pushed each other's pieces out, and listing three label names took 116 ms.
- **The clock leaps.** Only the first three hours and the last two pass in strides of five minutes. In between a stride is six hours, or three days in the long run, so fewer and larger blocks are sealed than in real time.
- **Idle series are forgotten by a timer that the fast clock does not hasten.** In the long run weeks of dead series were therefore in memory beside the 1,000 live ones, and the returning node moved 32 bytes for each point missed.
  Most of that was their labels, since a replica that is behind is sent the labels of all series in memory: 38 bytes each, where an hour of one's points is 600.
  In the second month's run, 9.4 of the node's 13.4 MB of new files were indexes of dead series that had just left memory. Where series churn that fast in real time, a returning node will move more than twice what it missed.
- **The nodes were small.** The lost one held under 1 GB. What it must be sent is its last hours, so the time grows with the ingest, and we have not timed a large one with a bucket.

## Not done

- A block that is lost from the bucket is noticed within 30 days, but cannot be mended.
- A read of a folder that hangs, as a dead network mount does, cannot be cancelled. Queries give up on it, but that replica cannot be closed until it returns.
- A restore brings back neither metadata nor exemplars.

## Level under churn

In 14 simulated days in which every series was new each half hour, a million in all, with three days' retention, each day's
peak of memory was 383 to 399 kB, and from the fourth day on that of the disk was 59 to 61 MB. That is two shards on their own, without the log:

    go test ./internal/shard -run LevelOff -v -days 14 -hosts 40 -retention 72h
