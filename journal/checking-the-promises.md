# Checking the promises of the pager, dashboards, history and the rest

Since [the last reading](fault-testing.md#a-fourth-reading), Tidemark has gained a pager, saved dashboards, exemplars, usage, remote read, deletion, a bucket and a cache of results. Each came with promises.
A fifth reader, who wrote none of that code, listed the promises again from the brief, the README and the documents, and only then opened the checker. It read parts of the server after the first runs.

## The promises, and what judges each

A name in the second column is a check of `tidemark-lab verify`, which judges a record of what clients sent and got back while nodes failed. Those marked *new* had none before.

| Promise | Judged by |
|---|---|
| **The brief** | |
| An acknowledged point survives a minority's crash, and a power cut of all | `lost-point`, `ack-without-quorum`. Only real power cuts show a missing fsync for certain. |
| A retried point is stored once, and the first value stays | `duplicate`, `wrong-value`, `phantom-point` |
| A series is in order; an answer is whole or marked, and whole within 10 s | `out-of-order`, `short-answer`, `unmarked`, `not-visible` |
| A window waits for the watermarks, and late data never pages | `early-watermark`, `wrong-window`, `false-page`, `false-resolution` |
| A refusal can be retried, and is never an acknowledgement | `wrong-refusal`, and reading everything back |
| A burst stops no neighbour; a lagging partition pages nobody; a stalled shard shortens no answer | All of these and `writes-stalled`, in the scenario `three-failures` |
| **Alerts** | |
| No window is skipped, state survives failover, and nothing pages twice | `missed-page`, `lost-state`, `stuck-alert`, `double-page` |
| Alerts catch up, a long wait is announced, and pages are as prompt as stated | `alerts-stalled`, `silent-delay`, `late-page` |
| A rule group that was accepted is listed, or the list is marked; deleting it resolves its alerts | *New:* `lost-item`, `stray-item`, `stuck-alert` |
| A pair counts once, and one late half pages nobody | The brief's checks, with `--pairs` |
| **The pager** | |
| A silence or an alert that was acknowledged survives, and is listed at any node | *New:* `lost-item`, `stray-item` |
| A silence mutes, also across a failover or a stepped clock | *New:* `false-page` |
| A notification that was due is sent by the next leader, or when the receiver is back | *New:* `missed-page`, `stuck-alert` |
| It is repeated only if nobody can know whether it arrived | *New:* `double-page`, which excuses any repeat near a fault. The report counts them all. |
| A rule's alert fires until the rule resolves it | *New:* `false-resolution` |
| **What else is stored** | |
| A saved dashboard survives, and a list that may be old says so | *New:* `lost-item`, `stray-item` |
| An exemplar is served at any node once its write is answered, and is deleted with its series | *New:* the same |
| Remote read, on which `tidemark export` rests, is whole or gets 503; label values are whole or marked | *New:* the same, sampled and streamed |
| Usage never goes down, is never high, and loses 30 s at most in a crash | *New:* `wrong-usage`, for the total of points |
| **Deletion and history** | |
| Deleted points are in no complete answer, and later writes are kept | `deleted-point`, with `--delete` |
| A later tenant of a deleted name starts empty | *New:* `stray-item` |
| A point is returned until it passes the retention and no longer, and a clock that jumps expires nothing | *New:* `lost-item`, `stray-item` |
| Sealing loses nothing; while the bucket fails, writes and recent reads go on, and damage is never served | The brief's checks, with `--block-duration`, `--bucket` and its three faults |
| A refreshed panel is the same as without the cache | The same, with `--panels` |
| A backup has all that was acknowledged before it began | `lost-from-backup` |
| **Operating** | |
| A node returns by itself, with any disk; a rolling restart or an upgrade disturbs nobody | `no-recovery`, `disturbed` |

**No record under faults judges these.** Most have tests of their own, which this reader did not audit.

- That deleted bytes leave the disks and the bucket within 20 minutes. No client can see it.
- The merging of days, downsampling, and the dropping of blocks that are days old. A run lasts an hour.
- That a backup, or the bucket, brings back dashboards, silences, rules and settings. `verify` reads back only points.
- A dashboard's `If-Match`; the pager's inhibitions, time intervals and integrations other than a webhook; metadata.
- Tokens, TLS, `--roles`, the overshoot of limits, `max_stored_bytes` and `recover`.
- How *little* a neighbour or a dashboard slows. The checker fails at 10 s, and the rest is for the benchmark.

## One model for seven stores

The new promises look different, but nearly all say that something which was acknowledged stays until it is removed, and then stays gone. So `verify --items` treats a dashboard, a silence, a posted alert,
a rule group, a series with an exemplar, an expiring point and a tenant alike, as a numbered *item*, and one function judges every listing of them.

The alternative was to overwrite a few keys again and again, and search the record for an order that explains it. But a request that timed out may take effect at any later time, so after the first pause almost any old value would be excused.
An item is added once and removed once, and one whose addition failed is never removed. No request can then undo a later one, and the judge needs four times for each item and no search. The price is that edits are not tested.

**The checks can fail.** Each has forgeries in the checker's tests. Tidemark was also broken in six places at once, and run for two minutes with cut links (seed 310205). That gave 76 `lost-item`, 39 `stray-item` and 11 `false-page`.

| Breakage | Caught |
|---|---|
| Dashboards, the pager's state and exemplars are each read from a replica that has not caught up | All three |
| Remote read gives an incomplete answer | Sampled and streamed |
| One silence in five mutes nothing | Yes |
| Usage is read from a replica that has not caught up | **No.** It is read only every 20 s, because a reading makes the nodes save their counts, and would hide what a crash loses. |

One guess was wrong. A silence starts at the time of the node that takes it, so one made at a node whose clock is 10 minutes ahead should mute nothing yet. Six minutes of stepped clocks showed no such page: the pager goes by the heartbeats' steady clock.

## The runs

All were on one machine that others kept at a load average of 100 to 300, so none had a real power cut. Each seed was new, and one was repeated after a fix. The two long runs had 4 nodes and 91,000 series at twice real speed,
with varied senders, panels, a deletion every 2 s, a block each minute in a bucket, and every kind of fault that fits such a cluster. The others had about 2,000 series.

**No run lost a point, paged falsely or missed a page, and no item was lost.** Three failed.

| Run | Commit; seed | Points; real pages; items | Broke |
|---|---|---|---|
| 54 minutes, 142 faults. Stopped before its audit, for the cores that it took. | 31c34a1; 310117 | 13,570,437; 3,095; none | 2,751 `not-visible`, 16 `writes-stalled` |
| 30 minutes, 89 faults, and a restore | 1cbb5c3; 310302 | 10,524,105; 2,182; 3,566 | 1,716 `not-visible`, 13 `writes-stalled` |
| 6 minutes of kills, pauses and cut links | 31c34a1; 310201 | 193,710; 146; 815 | |
| 6 minutes of faults of disks and members | 31c34a1; 310202 | 178,410; 146; 978 | |
| 6 minutes of stepped clocks | dce029a; 310203 | 259,740; 216; 1,110 | |
| 8 minutes of pauses, starvation and cut links | dce029a; 310204 | 377,820; 325; 1,050 | |
| 8 minutes of kills and restarts, with varied senders | f7e6406; 310402 | 256,040; 320; none | |
| 8 minutes of all usual kinds, with pairs | f7e6406; 310401 | 349,160; 313; 1,184 | 12 `short-answer`, all in one answer |
| The same, after the fixes of the pair and the pause | 1a38dc0 with those; 310401 | 323,900; 303; 1,192 | |
| 2 minutes of deletions and a failing bucket, after the fix of the bucket's garbage | 310602 | 112,240; 79; none | |

The tenants' pagers sent 4,362 pages in these runs, and repeated none.

### What they found

**A pair hid an acknowledged point.** A host was dead for three scrapes. Then one half's copy of its next scrape was stored, and the other half's copy of the one after. The merge takes a series' interval from a point's neighbours,
so it took the gap for the interval, and the two scrapes for one. The point came back with the next scrape. The merge now also looks at the three intervals before a gap. A seed does not repeat the timing, so the evidence for the fix is its unit test and not the second run. After a silence of over a minute or so it still can't tell, as [the page on pairs](../docs/sending.md#pairs-of-prometheus-servers) now says.

**A pause was charged to one tenant.** After a node had been stopped for 9 s, one small tenant got no answer there for 18 s more, while all others did. Its query had been in a turn when the signal came. Small turns are timed by the wall clock, so the scheduler
took it for a flood. A unit test showed a wait of 10.4 s. Such a turn is now charged 100 ms at most. Parsing is still timed by the wall clock, but a pause seldom finds a node in it.

**The largest tenant was paced to nothing after faults,** for up to 25 s, in the run on 31c34a1. That was known, and [pacing has been changed](dashboards-under-load.md#pacing). The run on 1cbb5c3 had the first part of that change, and no such wait in its first 20 minutes.
**It is not gone.** On c0be716, four nodes held to two processors of the crowded machine had 24 `not-visible` in 14 minutes (seed 310502). The ten that were listed are all the largest tenant's.

**Deleted points stayed in the bucket.** The documents give a replaced block a minute or two. After the 30-minute run the bucket had 18,854 blocks, of which about 5,000 were in use, and the partitions with the most deletions still had nearly every block that they had ever written.
A leader collected its garbage only when it had nothing to compact, and while deletions keep coming it always has. Collecting now comes first. In one pair of five-minute runs with a block every 5 s, the bucket ended with 179 blocks beyond those in use, where it had had 517.

**Deleting without pause wears a cluster down.** This is most of the two long runs' failures, which grew with time. It is not fully explained, and **only its first part is mended**: a node now passes on two of a tenant's deletions at a time, and the others wait there without polling. The long runs have not been repeated since.

- After about 12 minutes the largest tenant had its 64 deletions waiting, as the documents say it may. The test went on adding more, and retried each for ever. Each waiting request polls every replica, and in one profile they were a fifth of the processor time.
- A partition came to have about 160 blocks after 26 minutes, and the test reads the whole run's range after each deletion. The cache of the bucket counts each piece as 1 MiB however small it is, so it dropped pieces at 100 MB. Fetching them again was 17 and 38% of two profiles.
- The nodes, held to 3 or 4 processors each, went from half a core to between one and two. Queries then took over 10 s after faults, and in two bursts with no fault at all, when writes stalled too. The deletions were steady through those bursts, so other work on the machine probably set them off.

**One failure was the test's.** With `--url`, seed 310501 injected `stall-partition` while two nodes were cut off from outside. The order to stall reached them only when the link was back, so the partition was down for its 21 s after the checker had
seen the fault end: 56 `not-visible` and 11 `writes-stalled`. That is inferred from the times, which agree to the second. On a cluster elsewhere, `stall-partition` should not be mixed with splits.
