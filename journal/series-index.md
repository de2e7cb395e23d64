# One index for a node, and an archive for the rest

Date: 2027-01-01. Status: current, but blocks without labels [have been replaced](history.md), and so has [the index's entry for each series](rows.md).

**Problem.** Files belong to partitions, so that a replica can move. The index in memory need not. One for each partition is
simpler: it goes when its shard does, and no two logs share a lock. But a large tenant is on hundreds of partitions, each
with one series of a host, so every label would be stored, and every matcher looked up, hundreds of times.

We built both (per partition is `9c16ed8`, with `-tags perpartition`, all but the cardinality report; removed in `8bb48b6`).
`BenchmarkNode -scale 0.0625`, CPU time, three alternating runs on a shared, overloaded machine. The node has only 16
partitions there, which flatters the loser: the stand-in's has 256.

| | For the tenant and node | For the tenant and partition |
|---|---|---|
| Index, bytes a series | **52** | 98 |
| Resident in all | 245–247 | 307–312 |
| Selecting a rule's series, µs | **4–12** | 24–30 |
| One host's | 2–6 | 19–21 |
| By a regular expression | 12–19 | 62 |
| A whole metric | 160–280 | 230–300 |
| Opening a shard, µs a series | 1.6–2.1 | 2.1–2.2 |

One for the node won. At full size a rule's 14 series take 41 µs to select, where we had aimed at 10; a
try at checking the metric by the series' key instead of its labels changed nothing. With 30,000 tenants on the same 2.5
million series the index takes 113 bytes a series and the store 371, as small tenants share fewer labels.

## Its price: a lock that several logs share

A query over a tenant's three million new series must not hold up the log that adds the next, because neighbours wait in
that log too. So nothing in the index takes long under its lock. Hash tables split a page at a time and never rehash.
Slices grow into address space that was reserved but not touched. Searches let go every 256 series, and copy values out
before running a regular expression on them. Series are never deleted in place: once a quarter are gone, the index is
copied beside the running one.

`BenchmarkBurst` gives a node 1.5 million new series while their tenant searches them without pause, then forgets them.
In two runs an entry of 250 new series took at most 4 and 6 ms, and a neighbour's query in the same shard 0.35 ms at the
99th percentile and 19 ms at worst. The store grew by 274 and 296 MiB, and one checkpoint after the series were forgotten
all but 41 and 50 MiB were back. The longest stall of a log, 20 to 23 ms, is once a checkpoint, to copy the roster
of a shard with 385,000 series.

## Series that are gone

Blocks hold no labels; most series outlive hundreds of them. A series is written to an index on disk, the archive, once,
when it leaves memory. The archive is the same sorted table as a block, so it merges and expires by the same rules.

The first version (`c2c71d8`) archived a series as soon as it was forgotten, 20 minutes after its last point. Then any churn at all
sent every last-hour query to the archives of each of its partitions: selecting one host's series took 640 µs (on 64 partitions). Filters
in front of the files would have cured it. It was simpler not to go there: a forgotten series now lingers in memory until it is 75 minutes
old, and the same selection takes 8 µs on 256 partitions. Only a quarter as many may linger as the shard knows, and the tenant
with the most goes first, so a burst still leaves at once and its neighbours keep their speed. A tenant that churns
faster than that pays for the archive on each query.

## Twenty days

`TestMemoryAndDiskLevelOff -days 20 -hosts 30 -retention 168h` runs one shard whose series all live half an hour. It checks
one host's whole history each day. The figures are each day's highest.

| Day | Series so far | In memory | Memory, kB | Files | Disk, MB |
|---|---|---|---|---|---|
| 1 | 46,497 | 1,994 | 257 | 15 | 10.8 |
| 4 | 183,716 | 2,076 | 260 | 21 | 43.0 |
| 8 | 366,215 | 2,081 | 255 | 28 | 85.7 |
| 14 | 640,016 | 2,064 | 253 | 30 | 83.3 |
| 20 | 913,270 | 2,046 | 258 | 29 | 83.2 |

The process stayed at 15 to 17 MiB. Blocks were written at 47 MB a day, flushes and merges together.
