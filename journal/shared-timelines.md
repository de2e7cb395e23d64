# Timelines in place of tiles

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
