# A target's times and labels, once in a block

Date: 2027-01-08. Status: current.

**Problem.** An hour's block took 2.07 bytes a point, of which the values were 1.1. Most of the rest was said thirty times over: each series of a host had its own copy of the host's jittered timestamps and of its labels. The aim was 1.4.

A block goes by metric, so that a panel reads few pages. A host's series therefore lie far apart, and no page compressor can see that they agree. We kept that order, and let a row *refer* to another. The rows that are referred to go by serial number, as the series of one metric do, so a query passes through them once. [The format](../docs/formats/block.md#compact-blocks) has the bytes.

## Sizes

`BenchmarkNode -scale 0.03125 -history 130m`. Sizes are the same in every run.

| Bytes a point | Regular, in hourly blocks | In all, short first blocks included | Irregular, in all |
|---|---|---|---|
| Before | 2.07 | 2.21 | 3.65 |
| **Shared times and labels, packed postings** | **1.49** | **1.58** | **2.26** |
| And Zstandard for the index (3a6aac5f) | 1.48; 1.47 at its default level | 1.56; 1.55 | |

We had expected a tenth from Zstandard. But once the labels are shared, half of a series' row is its random ID. It made a search of the index twice as slow, so it went again.

Of the 1.58, chunks are 1.25, series' rows 0.17, postings 0.09, and the lists of labels, the shared times and the shared labels 0.01 to 0.02 each. The three changes were not measured apart. So 1.4 needs smaller values, which means an entropy coder in place of bit packing, and much slower queries. We stopped there.

Merged blocks repeat the index less often. After three days of 200 hosts (`BenchmarkHistory -days 3 -hosts 200 -retention 720h -bucket`), all that is kept took 1.78 bytes a point, and takes **1.38**, downsampled points included.

## What it costs

Old and new blocks, side by side on one core, three runs, for a series' last hour:

| A panel of | Old, µs | New |
|---|---|---|
| One host | 20.8, 18.6, 20.3 | 21.3, 21.5, 22.9 |
| One service | 8.7, 8.4, 9.4 | 8.6, 7.9, 10.4 |
| One gauge of every host | 4.8, 5.1, 6.7 | 5.0, 5.2, 7.1 |
| Six counters of every host | 4.1, 3.7, 5.2 | 3.9, 3.7, 5.3 |

A host's panel reads one more page of each block. In one run, finding a host's or a service's series in a block's index was a third quicker, and finding all of a metric's took as long as before.

From a bucket that is 30 ms away, with a cold cache, in three runs of that benchmark. The new code also has quicker decoding.

| One metric over | 3650af9d, ms | Now |
|---|---|---|
| A day | 388, 375, 386 | 354, 325, 332 |
| Three days | 657, 628, 640 | 591, 569, 538 |
| A day, downsampled | 212, 280, 292 | 272, 304, 282 |
| Three days, downsampled | 269, 342, 315 | 297, 354, 385 |

So cold downsampled reads are about a tenth slower. Their last hours are raw, and a read learns where a block's times are only once it has the chunks. We take that second trip to be the cause, but have not shown it.

## Smaller things

- A writer cannot know whether anyone will share a column of times. So the first chunk keeps its own, and the row is written only when a second comes. That costs 0.015 bytes a point, and a series whose times are its own pays nothing.
- Times without jitter take about four bytes, and stay in their chunk.
- Columns are found by their first time and their sum, and then compared in full. No hash is trusted.
- A merge reads blocks from the bucket through a window of 4 MiB. Each metric refers to all the shared rows again, so a large tenant's would have been fetched once for every metric. Reading the code showed that, and no test did, since theirs are small. A merge now keeps those rows, up to 128 MiB.
- An old posting is a new one with an empty value, so there is one reader. But the last release would take a packed row for a single posting, and answer short. Hence the table's new version, which it refuses.

`TestScrapesSurviveAnyHistory` checks all this against a plain model, through late points, churn, deletions, crashes, sealing, and merges of old blocks with new. The earlier histories gave each series random times, so they would have shared nothing.
