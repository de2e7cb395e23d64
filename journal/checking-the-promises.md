# Checking the promises of the pager, dashboards, history and the rest

Date: 2027-01-01. Kind: record. Status: replaced by [a later check](promise-check-after-the-fixes.md).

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

**Deleting without pause wears a cluster down.** This is most of the two long runs' failures, which grew with time. It is not fully explained, and **only its first part is mended**: a node now passes on two of a tenant's deletions at a time, and the others wait there without polling. The cache was mended later too.
The 30-minute run was then repeated on bd6333a, before the cache's fix, with the same seed and kinds of load, and with processor time ahead of the machine's other work. It kept every promise, with 38,629,980 points, 1,938 real pages and 643 deletions.
It had more cores than the first, so it does not show how much the fix did.

- After about 12 minutes the largest tenant had its 64 deletions waiting, as the documents say it may. The test went on adding more, and retried each for ever. Each waiting request polls every replica, and in one profile they were a fifth of the processor time.
- A partition came to have about 160 blocks after 26 minutes, and the test reads the whole run's range after each deletion. The cache of the bucket counts each piece as 1 MiB however small it is, so it dropped pieces at 100 MB. Fetching them again was 17 and 38% of two profiles.
- The nodes, held to 3 or 4 processors each, went from half a core to between one and two. Queries then took over 10 s after faults, and in two bursts with no fault at all, when writes stalled too. The deletions were steady through those bursts, so other work on the machine probably set them off.

**One failure was the test's.** With `--url`, seed 310501 injected `stall-partition` while two nodes were cut off from outside. The order to stall reached them only when the link was back, so the partition was down for its 21 s after the checker had
seen the fault end: 56 `not-visible` and 11 `writes-stalled`. That is inferred from the times, which agree to the second. The order [now has an end](changed-fault-tests.md#an-order-to-stall-has-an-end).

[A second reader](changed-fault-tests.md#a-second-reader-before-the-final-check) agrees, and notes that nothing as strict has taken its place.

## The final check, on separate machines

Its author had written no part of Tidemark. Three clusters ran side by side, each with its own machine for the checker. The power cuts were real: they dropped whatever had not been synced.
The machines' network took some of their processor time, about a quarter of the smallest ones'.

| Cluster; seed | Nodes | Load | Faults |
|---|---|---|---|
| A; 320410 | 5 of 8 cores | 1,000 tenants, 5 million series and a burst of 3 million, 15,003 rules and 512 partitions, at true speed, with panels | `three-failures`: the burst, a stalled disk, and a partition 90 s behind in a failover |
| B; 320411 | 6 of 8 cores | The same, with deletions and items | 2 power cuts of all and 3 of one (one silent, and one node came back empty), a pause, a split of 2 from 4, a one-way cut, a lossy link, a burst, a flood, refusals, reshardings and a receiver that was down |
| C; 320412 | 4 of 2 cores | 32,334 series at twice true speed, with varied senders, pairs, panels, items and a deletion every 2 s, sealed every 30 s into an S3 server | 8 power cuts of all and 3 of one, a pause, a split, a disk at 20 operations a second, 27 stepped clocks, reshardings and a receiver that was down |

**A and B kept every promise that they were judged on. C never did.** No run showed a lost point, a wrong value, a lost item or a false page. But C's audit did not read everything back, and its first run's alerts never caught up.

| Run | Commit | Points | Real pages; items | Broke |
|---|---|---|---|---|
| A | eda6ddd | 250,905,840 | 8,097; none | |
| B | eda6ddd | 370,963,800 | 13,798; 1,890 | |
| C | eda6ddd | 7,010,817 | 800; 1,763 | **51 `short-answer`, all in one answer; 15,966 `not-visible`; 28 `alerts-stalled`.** 103 of the audit's 159 queries timed out. |
| C, with a fix of the cache | eda6ddd with one like 4f3c528 | 3,806,640 | 958; 1,873 | **170 `not-visible`.** 6 of the audit's 103 queries timed out. |
| A | 475fb11 | 249,487,620 | 8,122; none | |
| B, **stopped before its audit** | 475fb11 | 337,723,860 | Not counted | Nothing in 16 minutes, which had all its faults |
| C, **stopped as its audit began** | 475fb11 | 3,905,937 | Not counted | **2 `short-answer`, 160 `not-visible`** |

About a dozen fixes came between eda6ddd and 475fb11, among them the cache's, so the same seeds were run again. Time ran out for two of them. Their answers and pages were judged as they came,
but neither read its points back, and B never got to the judging of missed pages. Their longest delays of a window were 420 and 233 s. Later commits had [one run of C on larger nodes](#c-on-larger-nodes), and then [all three again](#the-check-repeated).

These are the pages' delays in seconds, as the median, the 99th percentile and the longest. B and C had a fault every half minute or so, which no target covers.

| Run | Pages whose points had arrived | Doubtful pages | Caught up after the faults |
|---|---|---|---|
| A on eda6ddd | 16.5, 19.4, 110 | 16.5, 118, 195 | 92 |
| B on eda6ddd | 16.2, 102, 327 | 113, 362, 419 | 96 |
| C on eda6ddd | 9.5, 140, 162 | 73, 310, 671 | Never |
| C with the fix | 9.5, 141, 170 | 66, 201, 225 | 88 |
| A on 475fb11 | 16.5, 20.6, 108 | 16.5, 180, 202 | 91 |

An evaluator with a fixed delay would have raised 42, 352, 71 and 63 false pages in the first four runs. The tenants' pagers sent 2,489 pages in them, and repeated none. No checker's machine took a scrape late.

In the first runs of B and C, and in C with the fix, nodes were unready only for a planned fault. B's were all ready within 18 s of being started after a cut of all, and no write was refused while there was a majority. Its slowest took 9.05 s, of the 10 allowed.
One of A's nodes failed its health check for 2 s with no fault, in the first seconds, when 5 million series were new at once and writes took up to 7.6 s.

### A pair without a steady interval hid its newest point

At 961 s, two and a half minutes after the last fault, a complete answer lacked one acknowledged scrape of one host's 51 series. Later answers had it.

The host was scraped by a pair, at irregular intervals of 2 to 11 s. Only four hosts were both. Its preferred half had sent the scrape before. The next came 4.4 s later from the other half, which was still delivering a backlog.
So that half's nearest point was far away, and the merge took the interval from earlier points, as 7.65 s. It uses the other half's newest point only once the preferred one is nine tenths of an interval late.

The checker does not record the second copies, so the backlog is inferred from its schedule. Given the same timestamps, `pair.Merge` hides the point until the backlog is complete, and only if `b` is preferred. A probe of that tenant showed that it was.
With both halves complete, the merge hides no point of that world.

On 475fb11 it happened to another of the four hosts, as a split began. Two complete answers lacked one scrape, 1.4 and 5.2 s after it was acknowledged. It had come 3.7 s after the one before, from a half with a backlog, and the replay and the probe agree again.

At first this was not mended, and the promise was narrowed instead. [The merge has since learnt to tell such series](pairs.md#series-without-a-steady-interval), and the promise is whole again. The checker was not changed.

### The bucket's cache brought C down, and it stayed down

From the twelfth minute until the run gave up, 15 minutes after the last fault, about a quarter of all queries took over 10 s, in all 20 tenants. Alerts fell further behind, to over 14 minutes, and 17 tenants were told so. Writes took under a second throughout.

This is [the cache that counted each piece as 1 MiB](#what-they-found). It had room for about 800 pieces, and each node had 2,200 blocks, and later 5,000. So it held 35 to 45 MB of some 800, while each node fetched 600 to 1,300 pieces a second. Fetching was 27% of a profile.
With the pieces counted by their size, the same seed and faults ended with 10,000 fetches in a node's last four minutes, and alerts caught up in 88 s.
We sampled the first run's nodes every 3 s from minute 7 to minute 12, and took two short profiles. That added a little load as the collapse began, but it went on for 17 minutes without. The later runs were not sampled.

### C's largest tenants still wait over 10 s

The fix leaves 170 `not-visible`. Away from the pause, nearly all slow queries were those of two tenants, and mostly of the largest. The first run had such waits too, before its cache was full.
**They were growing when the run ended:** 119 came in its last two minutes, with no fault, and on 475fb11 126 of the 160 did. So these runs do not show that the cluster would have stayed up.

The cause is only partly known. In the first run the nodes had about one core each for Tidemark, with a pressure of 0.3 to 1, and tens of reads waited for a turn whenever queries were slow. Before the cache was full, reading small blocks was a quarter of a profile.
A node gains about 200 blocks a minute here, and the checker reads the whole run's range after each deletion, so each minute costs more than the last. We did not tell waiting for a processor from being paced.
Blocks of 30 s on 2 cores are far from the defaults, but the promise has no such exception.

The cause [was found later, and mended](deleting.md#deleting-without-pause): purging kept the blocks from being merged.

### C on larger nodes

C had never read all its points back, so nothing showed that sealing into S3 survives power cuts. One of Tidemark's authors therefore ran the same checker, seed and faults on 1865872, which has all the fixes, with 8 cores for each node and not 2.
That is an easier test, and it does not replace the one that failed.

Its audit found every one of 3,494,163 points, after 398 deletions. All 949 real pages came, and no false one. The slowest query with a majority took 420 ms, so the long waits above need scarce cores.
**It broke promise 2 once,** for the same host and at the same moment as on 475fb11. We take that for the pair without a steady interval again, but did not replay it.

### Also seen

During B's split and after its power cuts, replicas logged 94 times that they could not fetch a block that the log had named, in some cases because no other replica had a copy. They keep their own files until they can.
The failures stopped by themselves, and the audit found every point. We did not trace where those blocks had gone.

## The promises, listed once more

About a hundred commits later, another reader who had written none of Tidemark listed the promises from the brief, the README and the documents, and then compared them with [the table above](#the-promises-and-what-judges-each).
The brief's promises and the six guarantees are all in it. These are new, or were left out.

| Promise | Judged under faults and load by |
|---|---|
| A pair's series with uneven times loses no point | `short-answer`, with `--pairs --varied` |
| Deleting without pause does not slow queries more and more | `not-visible`, with `--delete` and small blocks, and only at 10 s |
| The log's new entries, compressed snapshots and the rules' batches change no answer | Every check, since a new cluster starts at version 2 |
| A tenant is held while it is throttled, so its late writes page nobody | `false-page`, but only if a `flood` or `burst` saturates a node. No run reports whether one did |
| A stall of up to 4 s beside a dead node marks no answer | **Nothing.** The checker excuses marks when two nodes are out |
| A write has its answer within 9 or 10 s | `writes-stalled`, but only with a majority |
| A repeated notification has the same `Idempotency-Key` or `Message-Id` | **Nothing.** The checker does not record headers |
| One alert that a receiver refuses holds up no other | **Nothing.** Its receivers take all or nothing |
| Tidemark's own alerts outlast an outage of an hour, and their resolutions are sent until taken | **Nothing.** `silent-delay` asks only that the tenant is told |
| A block that the bucket has lost is put back from a replica | **Nothing.** No fault removes an object |
| A backup takes nothing from a damaged file; a restore from the bucket gives a later tenant nothing of a deleted one | **Nothing** on separate machines. `lost-from-backup` reads only points, and only from a backup |
| The catalog always fits a node, and can be sent to one that joins | **Nothing.** The checker has 15,000 rules |
| A node that began alone learns of its peers from its bucket | **Nothing.** The checker's clusters begin whole |

Most of those that nothing judges have a test of their own, of which this reader saw only the name. The earlier list of what no record judges still stands.

## The check repeated

That reader then ran the three clusters again, on separate machines of the same sizes and with the same power cuts and splits. A and B had new seeds, and C the one that had failed. The checker's judgement had not changed.
The scripts that start the nodes had to be written again, from the earlier runs' logs. The one known difference is that C's nodes had their metrics read every 10 s.

**A and C kept every promise. B broke the first, through two bugs,** which a064b88 mends. On 71da6e6, which has that code, B and C were run once more with the same seeds, and kept every promise. A was not run again.
Every run read all its points back, and none had a false or a missed page.

| Run; seed | Commit | Points | Real pages; items | Broke |
|---|---|---|---|---|
| A; 420410 | ace454d | 260,798,760 | 8,072; none | |
| B; 420411 | ace454d | 393,048,780 | 13,843; 1,938 | **6 `lost-item`, all one point; 82 `stray-item`** |
| C; 320412 | ace454d | 3,575,661 | 919; 2,119 | |
| B; 420411 | 71da6e6 | 368,816,220 | 13,821; 1,921 | |
| C; 320412 | 71da6e6 | 3,575,661 | 934; 2,122 | |

| Run | Pages whose points had arrived | Doubtful pages | Caught up | Slowest write and query with a majority | A fixed delay's false pages |
|---|---|---|---|---|---|
| A on ace454d | 16.5, 19.4, 105 | 16.7, 122, 199 | 92 | 1.6, 0.4 | 34 |
| B on ace454d | 16.2, 80, 256 | 102, 350, 417 | 94 | 2.1, 1.6 | 314 |
| C on ace454d | 9.5, 67, 141 | 45, 198, 215 | 37 | 1.4, 8.0 | 60 |
| B on 71da6e6 | 16.2, 101, 266 | 98, 357, 416 | 96 | **9.8**, 3.8 | 333 |
| C on 71da6e6 | 9.4, 101, 140 | 45, 200, 223 | 37 | 1.3, 5.9 | 54 |

Those are seconds, and the delays are the median, the 99th percentile and the longest. No checker's machine took a scrape late.

Nodes were unready only for a planned fault, except in B's second run. There three nodes failed their health checks four times, for about a second each, in the 15 s after they had returned from a power cut of all. The checker excuses that.
That run's slowest write took 9.8 s of the 10 allowed, and one write was refused with a majority. We did not trace either.

### An acknowledged point of a deleted tenant was in no answer

A tenant was deleted at 661.5 s, and the power of all was cut two seconds later. At 682.2 s, before any node was ready, one acknowledged a point for that name. All six then gave complete answers without it, and a request to delete the tenant found nothing to do.
The next write created the name again, and the point appeared in the new tenant, which is 6 of the `stray-item`. Without that write it would have stayed hidden.

The node had started from its saved catalog, in which the tenant still lived. That was inferred from the record and the code, and then reproduced on one machine: kill a node, delete 30 tenants, kill and start all, and write to each at that node at once.
On ace454d, 4 and 17 of the 30 acknowledged points were missing. With [the fix](deleting.md#a-later-tenant-of-the-name), none was in 11 tries. A seed does not repeat the timing, so that is better evidence than B's second run.

### A node whose clock was behind listed a resolved alert

The other 76 were alerts that had been resolved, and were still listed as firing, for 24 ms at most. A resolution counts from when the leader took it, by the leader's clock, and the node that was asked compared that with its own.
The node that gave 52 of them was about 12 ms behind the checker. A clock that is seconds behind would have made it seconds. Silences already allowed for this. On one machine all nodes share a clock, so no run there had shown it.

### C passes, with little to spare

A node now has 1,100 blocks open at most and ends with about 550, and the run no longer slows down as it goes. From minute 12 to 14, after the power cuts, no complete answer took over half a second.
But around the faults the largest tenant's took up to 9.2 s, and the others' up to 5.2. During the pause some took 11.8 s, which the checker excuses, since its 10 s start again with each fault.

**A rehearsal of C did fail.** It ran on one machine with a load average of over 50, with two threads for each node (1a4689e, seed 4). Half a minute after all nodes had been killed, the largest tenant had 5 `not-visible`, and the others waited up to 5.7 s.
We did not tell waiting for a processor from being paced, and did not run it again. So when cores are scarce, the largest tenant can still wait over 10 s.
