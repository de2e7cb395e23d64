# U200: a restore of ten times a node's room makes it refuse some live writes

Area: Storage, backups and imports

**This bug is open.**

## Known issue

A restore of millions of series into a node of 128 MiB can give up on a busy machine, after a minute of 503s. Some of that tenant's live writes of new series used to get 503 for memory meanwhile, and may still. No test shows it yet.

## How it showed

`TestARestoreOfMoreSeriesThanFitIntoMemoryRefusesNoLiveSender` was run with 500,000 series a day for eight days, on a node of 128 MiB. The restore ended, and 278 of some 6,000 live writes of new series got 503. At least 44 of those came afterwards, during the test's last query, which was too large for that node. With 100,000 a day none does.

## The causes

Our first account blamed the lists of `shard.findForgotten`. Profiles of the heap at the refusals themselves did not show those, but three other things. Each figure is of one run, on a machine with three to six runnable threads for each core.

| Cause | Fix | Live writes refused for memory |
|---|---|---|
| The restore took its half of the pool for writes. Its own buffers then shrank that pool below what it held, and live writes had no share | Backfill counts against them for half of the pool at most. `TestBackfillLeavesRoomForLiveWritesInAPoolThatShrinks` | With three days: 33 of about 4,000, all for this. No later run had one |
| Sealing listed up to 262,144 series, in 46 MB | A node under 1 GiB cuts a period, and bounds a merge, at one new series for each 4 KiB of its memory | With eight days: 481 in eight minutes before, and 11 of about 7,300 in ten minutes after |
| The restore's requests held about 40 MB of buffers, where the pool for writes has 25 MiB | A request has about 4,096 series at most. `TestARestoreSendsShortSeriesAFewThousandAtATime` | Those 11, by a profile at the first. Eight days have not been run since, so the bug stays open |

In both runs with eight days the restore itself gave up, after 14 of 16 partitions, since a leader kept refusing it for overload. Whether it does so on a quiet machine was not tried.

## The second fix had a cost

With 100,000 series a day the test then failed once in CI, at 120 of 128 MiB. A partition's 37,500 series had been sealed only after the restore. With the lower bound they were sealed during it, and a node ran one build for every eight cores, and one more, whatever its memory. A profile showed 23 MB in a single build, about 700 bytes a series where we had assumed 250. So 32 cores could ask for 115 MB.

A node now runs one build for each 512 MiB at most (`TestANodeBuildsNoMoreBlocksAtOnceThanItsMemoryHolds`). Our first guess was the requests alone, and smaller ones left the peak where it was. Each row is one restore of the test's 600,000 series on two busy cores, with `tidemark_memory_used_bytes` read every 150 ms or so:

| `GOMAXPROCS` | Program | Peak, MiB | Live writes refused for memory | Restore |
|---|---|---|---|---|
| 8 | 0571d6ba | 101 | 0 | 44 s |
| 8 | Smaller requests | 102 | 0 | 48 s |
| 32 | 0571d6ba | 142 | 3 | 37 s |
| 32 | Smaller requests, and one build | 102 | 0 | 29 s |

Refusals begin at 115 MiB.

## Eight days again

On 2027-01-10 the run with 500,000 series a day was repeated, on four cores that it shared with other clusters. No live write was refused for memory, in about six minutes.
But the restore gave up for the third time in three, now after 8 of 16 partitions, so its second half is unproved. Of about 150 retries, 104 were for "has not stored the write in time: a node: it does not answer", on a single node.

We suspected `shard.findForgotten` once more, and were wrong again. In a profile of a second run, 90% of the node's time went to comparing a batch with what was stored. That searches the indexes on disk for the batch's series, and read the labels of every other series too, at a page each: 84%.
It now rules those out by their IDs first (`TestASearchOfTheDiskPassesOverTheSeriesThatAreNotWanted`). The search still visits every row. The restore has not been run with that change, so the bug stays open.
