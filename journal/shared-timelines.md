# Timelines in place of tiles

Date: 2027-01-08. Status: current, but the heads' share of the pool of huge pages [has been replaced](huge-pages-that-last.md).

**Problem.** Applying a point three times cost 0.9 µs, and a series' head took 76 to 95 bytes. A target's series have the same timestamps, and each kept its own copy. An append also missed the cache twice in a row: for the series' stream, and for the end of that stream.

A prototype kept *tiles*: 30 series of one target for 20 scrapes, with one column of times. It needs whole scrapes in one order, and a second kind of head for all else. Half of [the irregular fleet](irregular-fleet.md) would have been in that second kind. So we looked for one mechanism.

**Design.** A series has a position in a *timeline*. Series whose times agree share one, in whatever order and through whichever queue they come. One that disagrees moves to a copy of the part that it has had. Timelines only grow, so a position never changes its meaning. `TestSeriesThatPartWaysAgreeWithPlainLists` checks that against plain lists.

`BenchmarkNode -scale 0.5 -history 6m -irregular` has 1.36 million series. Each row is one run on a busy machine, and includes the rows above it. Times include decoding the batch.

| | Applying, ns a point | The leader's lookup | Head, bytes a series |
|---|---|---|---|
| Before | 200 | 152 | 96 |
| Timelines, a series' latest bytes beside its state, pooled huge pages, and a lookup that hashes once | 170 to 177 | 105 to 109 | 62 |
| A series repeats the bookkeeping of the one before it; real prefetch instructions | 157 | 106 | 62 |
| One loop decodes a scrape | 125 | 77 | 62 |

Huge pages alone, on the old slabs, gave 183 and 129 ns, but 849 resident bytes a series where there were 263: the untouched end of every slab became real. So the hot tables are now lists of 8 KiB pages, which fill huge pages without gaps.

## All of it together

3650af9d against this, `-scale 0.25 -history 15m`, three runs each in alternating order. The ranges are of all runs.

| | Regular, before | After | Irregular, before | After |
|---|---|---|---|---|
| Applying, ns a point | 126 to 181 | 92 to 94 | 153 to 209 | 95 to 134 |
| The leader's lookup, ns a point | 66 to 82 | 42 to 45 | 116 to 151 | 58 to 83 |
| Snapshots, ns a point | 77 to 86 | 65 to 85 | 90 to 112 | 82 to 105 |
| A new series, µs | 1.4 to 1.6 | 1.4 to 1.9 | 1.8 to 2.0 | 1.7 to 2.1 |
| A restart, µs a series | 0.91 to 1.04 | 0.78 to 0.90 | 1.19 to 1.41 | 1.00 to 1.17 |
| Head, bytes a series | 88 | 55 | 90 | 59 |
| Resident, bytes a series | 223 | 196 | 241 | 215 |

With 2.45 million regular series the store was resident at 217 bytes a series, and is at 190. With 7,500 tenants of a host or two it went from 315 to 289. In three nodes with a million irregular series, one profile each, applying fell from 290 to 200 ns a point and copy, and the lookup from 220 to 100. The intake had changed between those two runs too.

Reading a series out of a cold head of 5, 10 or 20 points took 132 to 204, 243 to 301 and 402 to 428 ns. It takes 93 to 134, 183 to 210 and 282 to 299. Both heads were in one process, and took turns. At first the new one was no quicker: a piece often spans two cache lines, and we fetched only the first ahead.

**The cost.** A series that shares its times with none takes a tenth more: 157 bytes for 20 points with 5 s of jitter, where it took 143.

## What we missed

- **The prototype's fivefold gain.** Tiles applied a point in 47 ns, without decoding a batch or keeping the evidence for watermarks. We expected cache misses to be nearly all of the cost. Once they were fetched ahead they were a quarter, and the rest is spread over a dozen functions. We did not build tiles into a shard, so the two were never compared on equal terms.
- **Snapshots.** A writer now encodes a target's times once, deals series out where it sorted them, divides by multiplying, and looks at each chunk once in a merge. Each of those left the profile, and the sum is within the noise. A snapshot costs about 1.5 µs for each *series*, in fifteen places, none above a seventh. Only longer intervals would halve it, at the cost of memory and of a longer replay.
- **New series.** The index takes a label from the series before if it is the same, and checking ten labels takes 44 ns where it took 78. That shows in a restart, but not in the benchmark's first scrape, where much of the time is the first touch of fresh memory.
- **170 bytes a series.** What is left is 64 of series table, 44 of index, 56 of head, and 26 in part-filled pages and Go's heap. That last was 20 before the pool. We estimate 7 bytes from four-byte entries in the hash table, and 5 to 12 from storing a series' label numbers as edits of its neighbour's. The first would slow new series and the second every query, and both together would not reach 170. Neither was built.
