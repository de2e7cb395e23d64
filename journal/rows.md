# Rows in memory, and no shapes on the wire

Date: 2027-01-10. Status: current.

**Problem.** [At full size](where-the-time-goes-again.md) the nodes took 63 cores and 127 GiB, for targets of 55 and 110. A target's series are created together and written together, but all that follows
from that was stored, and worked out, for each series. The plan was rows from the socket to the head: the intake hashes the raw labels of a scrape into one *shape*, the leader looks up one row, and the replicas append to one *tile*.
It was to bring a sixth of Harborlight from 8.5 cores and 18.4 GiB to 3.9 and 12.

**The profile ruled out that figure for cores.** All the work on points is a quarter of the time, so rows that cost nothing would leave 6.5 cores.

| Stage, at full size | % of all cores | Bytes for a series and copy |
|---|---|---|
| Applying writes, three times | 9.1 | Head 56, series table 64, index 43 |
| Snapshots | 4.0 | |
| Decoding, hashing and encoding | 6.4 | |
| The leader, of which 1.5 is decoding and lookup | 3.1 | |
| Counting running series | 0.5, or 3.5 on the irregular fleet | |

Memory was the larger prize: series were two thirds of it. So we made rows where they need no new format, and no promise from a sender.

## What was built

1. **The series table** (361eab32). A slot keeps an ID, a metric's hash and a row's number. The row has the tenant, the lifetime, the watermark's evidence, and the difference between serial number and slot.
   A write works out the new trail once, and changes the row in place if it has all its members. Otherwise its series move to another row, which they share with any that have just come to the same state. So nothing has to say what a target is,
   and a shuffled or split scrape costs four bytes of writing for each series. Counts of running series read rows.
2. **The index** (22554101). Consecutive series share a row with their partition, first serial number, first slot and label numbers. Each has its metric's hash, and its labels as edits of the row's.
3. **[Huge pages that last](huge-pages-that-last.md)** (359c12e4), and a batch's tenant is copied where it was looked up in a map (73691573).

Which series share a row never shows in an answer or a file, so replicas may differ in it, and an upgrade needs no switch. `TestSeriesThatShareRowsAgreeWithPlainRecords` and `TestDocsInRowsAgreeWithPlainLists` check both kinds against plain lists,
and `TestASeriesFaresInABatchAsItWouldAlone` checks a scrape against its series one by one.

## What each gains

`BenchmarkNode -scale 0.5` has 1.3 million series. The builds ran side by side on a busy machine, whose speed changed from round to round, so compare within a round. Each column includes those before it.

| | Before | 1 | 2 | 3 |
|---|---|---|---|---|
| Series table; index, bytes a series | 64; 43 | 39; 43 | 39; 22 | |
| The same, irregular | 64; 56 | 39; 56 | 39; 30 | |
| Resident, bytes a series; irregular | 194; 214 | 166; 189 | **147; 161** | |
| Applying, ns a point, three rounds | 162, 122, 174 | 124, 97, 139 | | **111, 93, 127** |
| The same, irregular | 154, 180, 223 | 132, 154, 205 | | **125, 151, 174** |
| The leader's lookup | 71, 57, 78 | 67, 56, 76 | | 60, 50, 69 |
| The same, irregular | 98, 107, 128 | 96, 112, 140 | | 87, 110, 123 |

Three nodes with 5 million series, rules and dashboards ran side by side with and without rows, **once for each line**. No answer was wrong. The profile is of one node for 30 s, so a tenth of a second in it is noise.

    tidemark-lab bench --nodes 3 --partitions 64 --probes --scale 1 --serve-arg=--memory=4GiB --mix host=600,service=295,tenant=100,large=5 \
        --qps 50 --rules 13333 --interval 16800ms --fill 3m --write-requests 6000 --warmup 35s --duration 45s --incidents 0

| Without, and with | Cores | GiB | Dashboard p99, ms | Applying, s |
|---|---|---|---|---|
| 1 and 2, tenants on 8 partitions | 2.43, 2.39 | 3.69, 3.08 | 48, 52 | 3.21, 2.86 |
| All three, narrow tenants, `--fill 9m` | 1.67, 1.62 | 4.09, 3.28 | 29, 28 | 1.62, 1.36 |
| All three, narrow tenants, `--irregular --fill 5m` | 1.73, 1.63 | 4.92, 3.93 | 48, 46 | 1.70, 1.19 |

In the last two lines the build without rows also spent more on snapshots during the profile, which may be chance, so not all of the difference in cores is a gain.
Counting running series took 0.17, 0.07 and 0.05 s without rows, and 0.01 or less in the last two with them. A sixth of Harborlight was not run.

**A real Prometheus** scraped 200 targets of 500 series every 5 s, of which one scrape in a hundred failed, and each target gained a series every 20 s. It wrote to one node of each build.
Both gave the same 175,000 points, before and after a restart. It gains memory and no time.

| Without, and with | One queue | Eight |
|---|---|---|
| Series table and index, bytes a series | 93, 45 | 94, 48 |
| Processor seconds, three stretches of 25 s | 1.39, 1.52; 1.51, 1.51; 1.46, 1.47 | 1.33, 1.31; 1.38, 1.48; 1.39, 1.42 |

## What it costs

- **Selecting a series reads three places where it read one.** With 1 and 2, and one run each, a selection of thousands took 180 to 310 ns a series where it took 100 to 200. Selecting and reading took from 10% less to 22% more, by query.
  We then joined two lookups into one, and did not time that alone. In the clusters' profiles, selecting and reading took 1.00 and 1.16 s in the first line, 0.76 and 0.78 s in the second, and 0.64 and 0.53 s in the last.
- **A series that shares nothing** takes 12 bytes more in the table, and about 11 more in the index, by the sizes of the structures.
- Tenants of a host or two gain less, since their labels' text is most of their memory: 295 bytes a series became 265, with `-scale 0.25 -tenants 7500 -history 15m`.
- Creating a series took 3 to 15% longer, in each of six pairs of runs.

## What was not built, and what lost

- **Shapes.** They could save at most 7% of the cores, less the cost of walking and hashing the bytes. But behind a load balancer nearly every request's labels are read anyway, by the survey of senders, so that must change first.
  Routing a wide tenant and naming a pair's halves need labels too. A shape that the leader does not know costs a second trip, and less than half of the irregular fleet's points come in repeated runs. This is an estimate, and no experiment.
- **Tiles.** A full tile was 42 to 61 bytes a series in its prototype, and today's head averages 56. What is left of applying is mostly a chain of cache misses for each *batch*: tenant, serial number, row, timeline. A tile would shorten that by one.
- **Hashing a target's labels once for a run** (e89d3de6) took an ID from 57 to 50 ns, and from 94 to 83 with long labels, at the best of 60 tries. Hashing the bytes alone is 19 and 38. That is 0.15% of the cores for a second copy of the rule for IDs.
- **Our wrong guess** was that applying would halve, since a scrape now touches 3 lines of the table where it touched 24. Those lines had been fetched ahead, side by side, so they were cheap.
- At first a slot's key was checked by its serial number alone, to save a cache miss. A recovery can give a number again, so it compares the metric too, as it always had (c274c397).

## What stands between this and the floor

| | Now | Next |
|---|---|---|
| Applying | 93 to 174 ns a point, against 47 for tiles with no decoding or evidence | Fetch ahead for all the entries that a replica is about to apply. Finding slots is still a quarter to a third of it |
| Decoding and hashing | 5.8% of cores, in a dozen functions | Shapes, once the survey can do without labels |
| Snapshots | About 65 to 85 ns a point [as before](shared-timelines.md) | Take a chunk's times from its timeline, which is a sixth of their time |
| Memory | Head 56, table 39, index 22 | Four-byte entries in the hash table would save 6 |
