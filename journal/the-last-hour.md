# Where the last hour lives

Date: 2027-01-01. Status: current, but the head's layout [has been replaced](shared-timelines.md), and so has [the merging of files](history.md).

**Problem.** A node of the stand-in has 2.5 million series and should stay near 1.1 GiB in all. An hour of a series is over 200 points,
about 400 bytes. Keeping that in memory, as the prototype did (810–880 bytes a series, from prototypes), spends the
whole budget on points before the first label. Yet the last hour is what dashboards read.

So we asked how much slower it is not to keep it. A shard holds only the points since its last checkpoint, five minutes
at most. The rest is in blocks, read with `pread` through the kernel's cache. Two things make that bearable. A series'
key begins with a hash of its metric, so what one query wants is side by side, and one 4 KiB read serves about ten
series. And blocks are merged early, so the last hour is in three or four files, not twelve.

We built three ways to get at a block's pages (`316fd7f`, tags `mapped` and `resident`; removed in `8bb48b6`).
`BenchmarkNode -scale 0.0625`: 161,000 series after 70 minutes, queries at random, one thread's CPU time with selection
and labels, three alternating runs. The machine was shared and badly overloaded, hence the ranges.

| | Read each page | Map the files | Copy them into memory |
|---|---|---|---|
| Resident bytes a series, after the queries | **245–247** | 727 | 743–745 |
| A series' hour, µs: in a whole metric | 2.0–4.6 | 3.8–4.4 | 3.8–4.2 |
| in one service | 5.2–8.0 | 3.5–6.2 | 4.9–6.0 |
| in the services that a regular expression picks | 5.6–9.2 | 3.0–5.4 | 4.5–5.3 |
| in one host | 11–21 | 7–14 | 13–14 |
| A series of a rule over five minutes, µs | 2.5–5.9 | 3.5–5.0 | 3.5–4.7 |

Reading won. The large queries, which set the p99, are no slower. Scattered ones are up to 1.8 times slower, but they
are small: a host's panel loses ten microseconds. A mapped page counts as resident as soon as a neighbour is touched,
so mapping saved nothing over a copy. Reading also makes a failing disk an error instead of a signal, and lets every
page be checked each time it comes in.

It is not free memory. The kernel needs about 500 bytes a series of cache for the last hour to be this fast. The
difference is that it can take them back, and then queries go to the disk instead of the node being killed. We did not
measure queries with a cold cache. Nor did we build an hour of per-series chunks in memory; the third column is the
nearest thing to it.

At full size (2.5 million series, one run, load average about 130) the store was resident at **230 bytes a series**:
62 for the list of series, 53 for the index, 88 for the *head*, which has the points since the checkpoint. A series' hour took 4.9 µs in a whole metric and 10 to 16 µs in
part of one. We had hoped for one or two.

## The backfill that stayed in memory

The first full benchmark showed 1.8 GiB a node outside the Go heap, three times what we expected. Checkpoints were due by age
or by the size of the log, and a backfilled hour is dense enough in the log to reach neither, so it sat in the heads.
Since `21522db` a shard says how much a checkpoint would free, and when a node's shards add up to 160 MiB the largest go
first. They leave out a series' first few points, whose room the next scrape would take again; otherwise a node with
enough series would checkpoint without pause. Three nodes of 500,000 series then peaked at 1.01 GiB between them during
a fill.

Reading that code again turned up its twin. A checkpoint that failed left its head for the next one, and started
another, with a table of 32 bytes a series. Retried every two seconds while writes went on, that would have filled the memory in
minutes. A failed checkpoint now folds its head into the one before.

## What appending costs

We aimed at 100 to 200 ns a point, and missed. In a loop it takes 300 ns with 161,000 series and 590 ns with
2.5 million; in a running node, with the leader's check, about 1.3 µs, an eighth of the node's CPU. Requests bring a
partition a series or two at a time, so each pays for three cache misses in a row: the hash table, the series, the end
of its stream. Within a request the next series is guessed to be in the next slot, which skips the first.

A profile blamed a quarter of it on the map of tenants, so we found the tenant by way of the series instead. Side by side
in two clusters, three times, that took 2.08, 2.06 and 1.71 s of CPU against 1.97, 2.33 and 1.81: nothing. The map's misses had
been overlapping the others. What would help is to look up all the series of several log entries at once. [Doing so for one entry](cores.md#reading-ahead) later helped a little.
